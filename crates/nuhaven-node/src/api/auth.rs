//! Bearer tokens and their scopes.

use std::sync::Arc;

use anyhow::{Result, ensure};
use axum::extract::Request;
use axum::http::{Method, header};
use axum::{Extension, Json};
use nuhaven_client::types::{Scope, TokenScopes};
use nuhaven_proto::types::KeyHash;
use parking_lot::Mutex;

use super::request::NoQuery;
use super::{ApiError, ApiResult};
use crate::config::TokenConfig;
use crate::files::read_token;
use crate::server::Connection;

/// The origin of a request. Every request under `/v1` carries it as an extension.
#[derive(Clone)]
pub struct Caller {
    pub token: Arc<Token>,
    pub connection: Arc<Connection>,
}

pub struct Token {
    /// Identifies the token within this process. A reload keeps it if the token is unchanged, and never reuses it.
    pub index: usize,
    /// The equality of `blake3::Hash` takes constant time.
    secret_hash: blake3::Hash,
    name: String,
    scopes: Vec<Scope>,
}

impl Token {
    pub fn has_scope(&self, scope: Scope) -> bool {
        self.scopes.contains(&scope)
    }

    pub fn check_scope(&self, method: &Method, path: &str) -> ApiResult<()> {
        let (scope, scope_name) = match (method, path) {
            (_, "/v1/token") => return Ok(()),
            // A publisher may follow its update.
            (&Method::GET | &Method::HEAD, _) if path.starts_with("/v1/outbox/") && !self.has_scope(Scope::Read) => {
                (Scope::Publish, "publish")
            }
            (&Method::POST, "/v1/messages" | "/v1/batches") | (&Method::DELETE, _) => (Scope::Publish, "publish"),
            // The current version decides which versions to apply, and the response to `PUT` contains the same roster.
            (&Method::GET | &Method::HEAD, "/v1/roster") if self.has_scope(Scope::Admin) => return Ok(()),
            (&Method::PUT, "/v1/roster") => (Scope::Admin, "admin"),
            _ => (Scope::Read, "read"),
        };
        if !self.has_scope(scope) {
            return Err(ApiError::new(403, "wrong_scope", format!("the token lacks the scope `{scope_name}`")));
        }
        Ok(())
    }

    /// The result is public, and must survive a new secret, so it depends on the token's name and not on its secret.
    pub fn hash_idempotency_key(&self, key: &[u8]) -> KeyHash {
        // A header value contains no NUL, so this equals neither a bare key nor the key of another token.
        KeyHash::from_key(&[key, b"\0", self.name.as_bytes()].concat())
    }
}

pub struct Tokens(Mutex<TokenList>);

#[derive(Default)]
struct TokenList {
    tokens: Vec<Arc<Token>>,
    next_index: usize,
}

impl Tokens {
    pub fn load(configs: &[TokenConfig]) -> Result<Self> {
        let tokens = Self(Mutex::default());
        for (index, config @ TokenConfig { file, scopes, .. }) in configs.iter().enumerate() {
            let (secret, name) = (read_token(file)?, config.get_name());
            ensure!(tokens.find_token(&secret).is_none(), "token file {file:?} repeats an earlier token");
            let (secret_hash, mut list) = (blake3::hash(secret.as_bytes()), tokens.0.lock());
            list.tokens.push(Arc::new(Token { index, secret_hash, name, scopes: scopes.clone() }));
            list.next_index = index + 1;
        }
        Ok(tokens)
    }

    /// Returns the indexes of the tokens that `new_tokens` removes or changes.
    pub fn replace_tokens(&self, new_tokens: Self) -> Vec<usize> {
        let mut list = self.0.lock();
        let mut old_tokens = std::mem::take(&mut list.tokens);
        for token in new_tokens.0.into_inner().tokens {
            let Token { secret_hash, name, scopes, .. } = Arc::into_inner(token).expect("no request has used it");
            let is_unchanged =
                |old: &mut Arc<Token>| old.secret_hash == secret_hash && old.name == name && old.scopes == scopes;
            let unchanged = old_tokens.extract_if(.., is_unchanged).next();
            let index = list.next_index;
            list.tokens.push(unchanged.unwrap_or_else(|| Arc::new(Token { index, secret_hash, name, scopes })));
            list.next_index += 1;
        }
        old_tokens.iter().map(|token| token.index).collect()
    }

    pub fn authenticate(&self, request: &Request) -> ApiResult<Arc<Token>> {
        let password = accepts_password(request).then(|| decode_password(request)).flatten();
        let secret = get_credentials(request, "bearer")
            .or(password.as_deref())
            .ok_or_else(|| ApiError::new(401, "missing_token", "send the header `Authorization: Bearer TOKEN`"))?;
        self.find_token(secret.trim()).ok_or_else(|| {
            ApiError::new(401, "invalid_token", "the token is not valid at this node; use one of its token files")
        })
    }

    fn find_token(&self, secret: &str) -> Option<Arc<Token>> {
        let hash = blake3::hash(secret.as_bytes());
        self.0.lock().tokens.iter().find(|token| token.secret_hash == hash).cloned()
    }
}

fn get_credentials<'a>(request: &'a Request, expected_scheme: &str) -> Option<&'a str> {
    let (scheme, credentials) = request.headers().get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case(expected_scheme).then_some(credentials)
}

/// Feed readers and GIS software know only Basic authentication. A browser repeats a password by itself, also for another
/// site's page, so only the feeds and the payloads that they link to accept one.
pub fn accepts_password(request: &Request) -> bool {
    let path = request.uri().path();
    (path.starts_with("/v1/feeds/") || path.starts_with("/v1/messages/") && path.ends_with("/payload"))
        && matches!(*request.method(), Method::GET | Method::HEAD)
        && get_credentials(request, "bearer").is_none()
}

/// Ignores the user name.
fn decode_password(request: &Request) -> Option<String> {
    let credentials = base64_simd::STANDARD.decode_to_vec(get_credentials(request, "basic")?.trim()).ok()?;
    Some(str::from_utf8(&credentials).ok()?.split_once(':')?.1.to_owned())
}

/// Get the scopes of the request's token
#[utoipa::path(get, path = "/v1/token", responses((status = 200, body = TokenScopes, description = "The scopes")))]
pub async fn get_token(Extension(caller): Extension<Caller>, _: NoQuery) -> Json<TokenScopes> {
    Json(TokenScopes { scopes: caller.token.scopes.clone() })
}
