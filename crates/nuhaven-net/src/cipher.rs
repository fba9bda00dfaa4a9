//! Encryption and replay protection of one session's datagrams.

use std::ops::Range;

use bytes::BufMut;
use nuhaven_proto::types::MemberId;
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};

use crate::wire;

/// Type, sender, session tag and nonce.
const DATA_HEADER_SIZE: usize = wire::HEADER_SIZE + 5;
const TAG_SIZE: usize = 16;
/// Size of a datagram minus the size of its plaintext.
pub const CIPHER_OVERHEAD: usize = DATA_HEADER_SIZE + TAG_SIZE;
/// Usage of a key at which it stops encrypting. TLS 1.3 allows an AES-GCM key 2^38.5 bytes.
const MAX_KEY_USAGE: u64 = 1 << 37;
/// Usage that a datagram adds on top of its size. It limits a key to 2^30 nonces.
const USAGE_PER_DATAGRAM: u64 = 128;
/// Allows about 64 address challenges per session before a new handshake starts.
const MAX_SKIPPED_NONCE_COUNT: u32 = 1 << 24;
const REPLAY_WORD_COUNT: u32 = 32;

/// `ring` stores its keys inline, so they are prefetched with the session. See `journal/cpu.md`.
pub struct Cipher {
    sending_key: LessSafeKey,
    receiving_key: LessSafeKey,
    own_id: MemberId,
    /// One byte of the handshake hash. It saves a trial decryption under most other sessions' keys.
    session_tag: u8,
    next_nonce: u32,
    key_usage: u64,
    replay_window: ReplayWindow,
}

/// An authenticated datagram that was not received before.
pub struct Decrypted {
    pub nonce: u32,
    pub plaintext_size: usize,
    /// True if `nonce` is the highest so far.
    pub is_newest: bool,
}

impl Cipher {
    /// Takes the keys of a finished handshake. `snow`'s own transport mode has no associated data and copies.
    pub fn new(own_id: MemberId, handshake: &mut snow::HandshakeState) -> Self {
        let (first, second) = handshake.dangerously_get_raw_split();
        let keys = if handshake.is_initiator() { [first, second] } else { [second, first] };
        let [sending_key, receiving_key] =
            keys.map(|key| LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &key).expect("the key has 32 bytes")));
        let session_tag = handshake.get_handshake_hash()[0];
        let replay_window = ReplayWindow::default();
        Self { sending_key, receiving_key, own_id, session_tag, next_nonce: 1, key_usage: 0, replay_window }
    }

    pub fn next_nonce(&self) -> u32 {
        self.next_nonce
    }

    /// Skips a random number of nonces and returns them. They count as key usage, which keeps nonces from wrapping.
    pub fn skip_nonces(&mut self, random_bytes: [u8; 4]) -> Range<u32> {
        let first_nonce = self.next_nonce;
        if self.key_usage < MAX_KEY_USAGE {
            let count = u32::from_le_bytes(random_bytes) % MAX_SKIPPED_NONCE_COUNT;
            self.next_nonce += count;
            self.key_usage += u64::from(count) * USAGE_PER_DATAGRAM;
        }
        first_nonce..self.next_nonce
    }

    /// Makes [`Self::needs_rekey`] true after `byte_count` further bytes at the latest.
    pub fn limit_key_usage(&mut self, byte_count: u64) {
        self.key_usage = self.key_usage.max((MAX_KEY_USAGE / 2).saturating_sub(byte_count));
    }

    pub fn needs_rekey(&self) -> bool {
        self.key_usage >= MAX_KEY_USAGE / 2
    }

    /// Appends a datagram with the plaintext that `write_plaintext` appends, or nothing if the key is exhausted.
    pub fn write_datagram(&mut self, output: &mut Vec<u8>, write_plaintext: impl FnOnce(&mut Vec<u8>)) {
        let start = output.len();
        wire::write_header(output, wire::DATA, self.own_id);
        output.put_u8(self.session_tag);
        output.put_u32_le(self.next_nonce);
        write_plaintext(output);
        if self.key_usage >= MAX_KEY_USAGE {
            return output.truncate(start);
        }
        let (header, plaintext) = output[start..].split_at_mut(DATA_HEADER_SIZE);
        self.key_usage += plaintext.len() as u64 + USAGE_PER_DATAGRAM;
        let tag =
            self.sending_key.seal_in_place_separate_tag(expand_nonce(self.next_nonce), Aad::from(header), plaintext);
        self.next_nonce += 1;
        output.extend_from_slice(tag.expect("a datagram is below the AES-GCM size limit").as_ref());
    }

    /// Decrypts `datagram` into the start of `output`. Returns `None` for a forgery or a replay.
    pub fn decrypt_datagram(&mut self, datagram: &[u8], output: &mut [u8]) -> Option<Decrypted> {
        let (header, rest) = datagram.split_first_chunk::<DATA_HEADER_SIZE>()?;
        let (ciphertext, tag) = rest.split_last_chunk::<TAG_SIZE>()?;
        let nonce = u32::from_le_bytes(*header.last_chunk()?);
        if header[wire::HEADER_SIZE] != self.session_tag || !self.replay_window.is_new(nonce) {
            return None;
        }
        let output = output.get_mut(..ciphertext.len())?;
        output.copy_from_slice(ciphertext);
        self.receiving_key
            .open_in_place_separate_tag(expand_nonce(nonce), Aad::from(header), (*tag).into(), output, 0..)
            .ok()?;
        self.replay_window.insert(nonce);
        Some(Decrypted { nonce, plaintext_size: output.len(), is_newest: nonce == self.replay_window.highest })
    }
}

/// The nonce encoding of Noise's AESGCM: 32 zero bits and a big-endian `u64`.
fn expand_nonce(nonce: u32) -> Nonce {
    let mut bytes = [0; 12];
    bytes[8..].copy_from_slice(&nonce.to_be_bytes());
    Nonce::assume_unique_for_key(bytes)
}

/// A ring of bitmap words that ends at the word of the highest nonce.
#[derive(Default)]
struct ReplayWindow {
    highest: u32,
    words: [u64; REPLAY_WORD_COUNT as usize],
}

impl ReplayWindow {
    fn is_new(&self, nonce: u32) -> bool {
        nonce > self.highest
            || self.highest / 64 - nonce / 64 < REPLAY_WORD_COUNT
                && self.words[(nonce / 64 % REPLAY_WORD_COUNT) as usize] >> (nonce % 64) & 1 == 0
    }

    fn insert(&mut self, nonce: u32) {
        for word_index in (self.highest / 64 + 1..=nonce / 64).take(REPLAY_WORD_COUNT as usize) {
            self.words[(word_index % REPLAY_WORD_COUNT) as usize] = 0;
        }
        self.highest = self.highest.max(nonce);
        self.words[(nonce / 64 % REPLAY_WORD_COUNT) as usize] |= 1 << (nonce % 64);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::handshake::tests::create_ciphers;

    #[test]
    fn replay_window_matches_a_set() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(0);
        let (mut window, mut accepted) = (ReplayWindow::default(), HashSet::new());
        for round in 0..200_000 {
            let nonce = window
                .highest
                .saturating_add_signed(random.random_range(-2500..if round % 1000 == 0 { 5000 } else { 50 }));
            if window.is_new(nonce) {
                assert!(accepted.insert(nonce));
                window.insert(nonce);
            } else {
                assert!(accepted.contains(&nonce) || window.highest - nonce > 64 * (REPLAY_WORD_COUNT - 1));
            }
        }
    }

    #[test]
    fn key_requests_a_rekey_before_it_stops_encrypting() {
        let [mut sender, mut receiver] = create_ciphers();
        for (usage, expected) in [(0, (false, true)), (MAX_KEY_USAGE / 2, (true, true)), (MAX_KEY_USAGE, (true, false))]
        {
            sender.key_usage = usage;
            let mut datagram = Vec::new();
            sender.write_datagram(&mut datagram, |output| output.push(0));
            assert!(sender.decrypt_datagram(&datagram, &mut [0]).is_none(), "a reflected datagram was accepted");
            assert_eq!((sender.needs_rekey(), receiver.decrypt_datagram(&datagram, &mut [0]).is_some()), expected);
        }
    }
}
