//! Bearer tokens and their scopes.

use std::sync::atomic::Ordering;

use anyhow::{Result, ensure};
use axum::extract::Request;
use axum::http::{Method, header};
use nuhaven_client::types::Scope;

use super::{ApiError, ApiResult};
use crate::config::TokenConfig;
use crate::files::read_token;
use crate::server::Authenticated;

/// Tokens are held as `blake3::Hash`, whose equality takes constant time.
pub struct Tokens(Vec<(blake3::Hash, Vec<Scope>)>);

impl Tokens {
    pub fn load(configs: &[TokenConfig]) -> Result<Self> {
        let mut tokens = Self(Vec::new());
        for TokenConfig { file, scopes } in configs {
            let token = read_token(file)?;
            ensure!(tokens.find_scopes(&token).is_none(), "token file {file:?} repeats an earlier token");
            tokens.0.push((blake3::hash(token.as_bytes()), scopes.clone()));
        }
        Ok(tokens)
    }

    pub fn authorize(&self, request: &Request) -> ApiResult<()> {
        let (scope, scope_name) = match (request.method(), request.uri().path()) {
            (_, path) if !path.starts_with("/v1") => return Ok(()),
            (&Method::POST, "/v1/messages") => (Scope::Publish, "publish"),
            (&Method::PUT, "/v1/roster") => (Scope::Admin, "admin"),
            _ => (Scope::Read, "read"),
        };
        let value = request.headers().get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
        let (_, token) = value
            .and_then(|value| value.split_once(' '))
            .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"))
            .ok_or_else(|| ApiError::new(401, "missing_token", "send the header `Authorization: Bearer TOKEN`"))?;
        let scopes = self.find_scopes(token.trim()).ok_or_else(|| {
            ApiError::new(401, "invalid_token", "the token is not valid at this node; use one of its token files")
        })?;
        if let Some(Authenticated(flag)) = request.extensions().get() {
            flag.store(true, Ordering::Relaxed);
        }
        if !scopes.contains(&scope) {
            return Err(ApiError::new(403, "wrong_scope", format!("the token lacks the scope `{scope_name}`")));
        }
        Ok(())
    }

    fn find_scopes(&self, token: &str) -> Option<&[Scope]> {
        let hash = blake3::hash(token.as_bytes());
        self.0.iter().find(|(known, _)| *known == hash).map(|(_, scopes)| scopes.as_slice())
    }
}
