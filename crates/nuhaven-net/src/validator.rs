//! Checks that a peer receives at its source address, so that it cannot direct its traffic at a third party.
//!
//! A report repeats the nonce of the datagram that requested it. A challenge is such a request after a random number
//! of skipped nonces.

use std::ops::Range;

use crate::cipher::Cipher;
use crate::context::Context;

pub struct Challenge {
    /// All later nonces were sent only to the address under validation.
    skipped_nonces: Range<u32>,
}

pub enum Verdict {
    /// The report answers a request from before the challenge.
    Unrelated,
    Correct,
    /// The report names a nonce that was never sent.
    Incorrect,
}

impl Challenge {
    pub fn new(context: &mut Context, cipher: &mut Cipher) -> Self {
        Self { skipped_nonces: cipher.skip_nonces(context.identity.entropy.generate_bytes()) }
    }

    pub fn check_answer(&self, cipher: &Cipher, request_nonce: u32) -> Verdict {
        if request_nonce < self.skipped_nonces.start {
            Verdict::Unrelated
        } else if (self.skipped_nonces.end..cipher.next_nonce()).contains(&request_nonce) {
            Verdict::Correct
        } else {
            Verdict::Incorrect
        }
    }
}
