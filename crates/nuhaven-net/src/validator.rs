//! Checks that a peer receives at its source address, so that it cannot direct its traffic at a third party.
//!
//! A report repeats the nonce of the datagram that requested it. A challenge is such a request after a random number
//! of skipped nonces, so every implementation of wire version 1 answers it.

use std::{net::SocketAddr, ops::Range, time::Duration};

use nuhaven_proto::roster::Member;

use crate::context::Context;
use crate::session::Session;

const CHALLENGE_INTERVAL: Duration = Duration::from_millis(250);

/// Every `session` argument is the peer's newest session.
#[derive(Default)]
pub struct AddressValidator {
    /// The last address at which the peer answered a challenge.
    validated_address: Option<SocketAddr>,
    challenge: Option<Challenge>,
}

struct Challenge {
    /// All later nonces were sent only to the address under validation.
    skipped_nonces: Range<u32>,
    retry_time: Duration,
}

impl AddressValidator {
    /// While this is true, the peer must be sent no packet.
    pub fn is_pending(&self) -> bool {
        self.challenge.is_some()
    }

    pub fn get_retry_time(&self) -> Option<Duration> {
        self.challenge.as_ref().map(|challenge| challenge.retry_time)
    }

    /// Called after each change of the session or its address. A DNS name exempts no address, because the member
    /// controls its records.
    pub fn check_address(&mut self, context: &mut Context, session: &mut Session, member: &Member) {
        self.challenge = None;
        let is_listed = member.addresses.iter().any(|name| name.parse() == Ok(session.address));
        if !is_listed && self.validated_address != Some(session.address) {
            self.start_challenge(context, session);
        }
    }

    pub fn handle_report(&mut self, context: &mut Context, session: &mut Session, request_nonce: u32) {
        let Some(challenge) = self.challenge.take_if(|challenge| request_nonce >= challenge.skipped_nonces.start)
        else {
            return;
        };
        if (challenge.skipped_nonces.end..session.cipher.next_nonce()).contains(&request_nonce) {
            self.validated_address = Some(session.address);
        } else {
            // `request_nonce` was never sent. Each guess gets a new challenge.
            self.start_challenge(context, session);
        }
    }

    pub fn send_challenge(&mut self, context: &mut Context, session: &mut Session) {
        if let Some(challenge) = &mut self.challenge {
            challenge.retry_time = context.now + CHALLENGE_INTERVAL;
            session.sender.force_request();
            session.send_probe(context);
        }
    }

    fn start_challenge(&mut self, context: &mut Context, session: &mut Session) {
        self.challenge = Some(Challenge {
            skipped_nonces: session.cipher.skip_nonces(context.identity.entropy.generate_bytes()),
            retry_time: context.now,
        });
        self.send_challenge(context, session);
    }
}
