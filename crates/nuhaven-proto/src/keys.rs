//! Node keys, authority keys and their text encodings.
//!
//! A key is written as a prefix that names its kind and format version, then the key and a 4-byte checksum in hex.

use std::{fmt, str::FromStr, sync::Arc};

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use curve25519_dalek::edwards::CompressedEdwardsY;
use serde::{Deserialize, Serialize};

const NODE_PUBLIC_PREFIX: &str = "nuhaven-node-1-";
const NODE_PRIVATE_PREFIX: &str = "nuhaven-private-node-1-";
const AUTHORITY_PUBLIC_PREFIX: &str = "nuhaven-authority-1-";
const AUTHORITY_PRIVATE_PREFIX: &str = "nuhaven-private-authority-1-";
const CHECKSUM_SIZE: usize = 4;

/// The messages never quote the input, which may be a private key.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum KeyError {
    #[error("expected a key that starts with `{0}`")]
    Prefix(&'static str),
    #[error("expected {expected} hex digits after the key prefix, found {actual} characters")]
    Size { actual: usize, expected: usize },
    #[error("the key does not match its checksum; it is mistyped or corrupt")]
    Checksum,
    #[error("the key is not a valid Ed25519 public key")]
    InvalidPoint,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PublicKeys {
    /// Ed25519 key that verifies messages.
    pub signing: [u8; 32],
    /// X25519 static key of the Noise handshake.
    pub transport: [u8; 32],
}

impl fmt::Display for PublicKeys {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&encode_key(NODE_PUBLIC_PREFIX, [self.signing, self.transport].as_flattened()))
    }
}

impl FromStr for PublicKeys {
    type Err = KeyError;

    fn from_str(text: &str) -> Result<Self, KeyError> {
        let [signing, transport] = decode_key(NODE_PUBLIC_PREFIX, text)?;
        Ok(Self { signing: check_point(signing)?, transport })
    }
}

/// One 32-byte seed, from which the signing key, the transport key and the sample secret derive.
#[derive(Clone)]
pub struct NodeKey {
    seed: [u8; 32],
    /// Signing is a bulk publisher's largest cost, and this library is the faster one. See `journal/batches.md`.
    signing: Arc<Ed25519KeyPair>,
}

impl NodeKey {
    pub fn from_seed(seed: [u8; 32]) -> Self {
        let signing = Ed25519KeyPair::from_seed_unchecked(&blake3::derive_key("nuhaven 1 signing key", &seed));
        Self { seed, signing: Arc::new(signing.expect("any 32 bytes are a seed")) }
    }

    /// Parses the content of a key file.
    pub fn from_file_text(text: &str) -> Result<Self, KeyError> {
        decode_key(NODE_PRIVATE_PREFIX, text).map(|[seed]| Self::from_seed(seed))
    }

    /// The content of a key file.
    pub fn to_file_text(&self) -> String {
        encode_key(NODE_PRIVATE_PREFIX, &self.seed) + "\n"
    }

    pub fn public_keys(&self) -> PublicKeys {
        PublicKeys {
            signing: self.signing.public_key().as_ref().try_into().expect("an Ed25519 public key has 32 bytes"),
            transport: curve25519_dalek::MontgomeryPoint::mul_base_clamped(self.transport_secret()).0,
        }
    }

    pub fn transport_secret(&self) -> [u8; 32] {
        blake3::derive_key("nuhaven 1 transport key", &self.seed)
    }

    pub fn sample_secret(&self) -> [u8; 32] {
        blake3::derive_key("nuhaven 1 sample secret", &self.seed)
    }

    pub fn sign(&self, bytes: &[u8]) -> [u8; 64] {
        self.signing.sign(bytes).as_ref().try_into().expect("an Ed25519 signature has 64 bytes")
    }
}

/// Verifies one Ed25519 signature under ZIP 215.
pub fn verify_signature(signing_key: [u8; 32], bytes: &[u8], signature: [u8; 64]) -> bool {
    ed25519_zebra::VerificationKey::try_from(signing_key).is_ok_and(|key| key.verify(&signature.into(), bytes).is_ok())
}

/// An offline Ed25519 key that signs rosters.
#[derive(Clone)]
pub struct AuthorityKey {
    seed: [u8; 32],
    signing: ed25519_zebra::SigningKey,
}

impl AuthorityKey {
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self { seed, signing: blake3::derive_key("nuhaven 1 authority key", &seed).into() }
    }

    /// Parses the content of a key file.
    pub fn from_file_text(text: &str) -> Result<Self, KeyError> {
        decode_key(AUTHORITY_PRIVATE_PREFIX, text).map(|[seed]| Self::from_seed(seed))
    }

    /// The content of a key file.
    pub fn to_file_text(&self) -> String {
        encode_key(AUTHORITY_PRIVATE_PREFIX, &self.seed) + "\n"
    }

    pub fn public_key(&self) -> AuthorityPublicKey {
        AuthorityPublicKey(ed25519_zebra::VerificationKey::from(&self.signing).into())
    }

    pub fn sign(&self, bytes: &[u8]) -> [u8; 64] {
        self.signing.sign(bytes).into()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AuthorityPublicKey(pub [u8; 32]);

impl AuthorityPublicKey {
    pub fn verify_signature(&self, bytes: &[u8], signature: [u8; 64]) -> bool {
        verify_signature(self.0, bytes, signature)
    }
}

impl fmt::Display for AuthorityPublicKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&encode_key(AUTHORITY_PUBLIC_PREFIX, &self.0))
    }
}

impl FromStr for AuthorityPublicKey {
    type Err = KeyError;

    fn from_str(text: &str) -> Result<Self, KeyError> {
        let [key] = decode_key(AUTHORITY_PUBLIC_PREFIX, text)?;
        check_point(key).map(Self)
    }
}

/// Rejects small-order keys, for which anybody can create a signature that is valid under ZIP 215.
fn check_point(key: [u8; 32]) -> Result<[u8; 32], KeyError> {
    let point = CompressedEdwardsY(key).decompress();
    point.filter(|point| !point.is_small_order()).map(|_| key).ok_or(KeyError::InvalidPoint)
}

fn encode_key(prefix: &str, key: &[u8]) -> String {
    format!("{prefix}{}{}", hex::encode(key), hex::encode(&blake3::derive_key(prefix, key)[..CHECKSUM_SIZE]))
}

/// Ignores case, white space and a byte order mark, which editors and mail programs introduce.
fn decode_key<const COUNT: usize>(prefix: &'static str, text: &str) -> Result<[[u8; 32]; COUNT], KeyError> {
    let text = text.trim_start_matches('\u{feff}').split_whitespace().collect::<String>().to_ascii_lowercase();
    let digits = text.strip_prefix(prefix).ok_or(KeyError::Prefix(prefix))?.as_bytes();
    let expected = 2 * (32 * COUNT + CHECKSUM_SIZE);
    if digits.len() != expected {
        return Err(KeyError::Size { actual: digits.len(), expected });
    }
    let mut key = [[0; 32]; COUNT];
    hex::decode_to_slice(&digits[..64 * COUNT], key.as_flattened_mut()).map_err(|_| KeyError::Checksum)?;
    if encode_key(prefix, key.as_flattened()) == text { Ok(key) } else { Err(KeyError::Checksum) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_round_trips_after_editing() {
        let (node, authority) = (NodeKey::from_seed([1; 32]), AuthorityKey::from_seed([2; 32]));
        let edit_text = |text: String| format!("\u{feff} {}\r\n{}\r\n", &text[..50], text[50..].to_uppercase());
        assert_eq!(NodeKey::from_file_text(&edit_text(node.to_file_text())).unwrap().seed, [1; 32]);
        assert_eq!(AuthorityKey::from_file_text(&edit_text(authority.to_file_text())).unwrap().seed, [2; 32]);
        assert_eq!(edit_text(node.public_keys().to_string()).parse(), Ok(node.public_keys()));
        assert_eq!(edit_text(authority.public_key().to_string()).parse(), Ok(authority.public_key()));
    }

    #[test]
    fn mistyped_truncated_private_and_small_order_keys_are_refused() {
        let key = NodeKey::from_seed([1; 32]);
        let text = key.public_keys().to_string();
        for index in NODE_PUBLIC_PREFIX.len()..text.len() {
            let mut mistyped = text.clone();
            mistyped.replace_range(index..=index, if &text[index..=index] == "0" { "1" } else { "0" });
            assert_eq!(mistyped.parse::<PublicKeys>(), Err(KeyError::Checksum));
        }
        for (text, expected) in [
            (text[..text.len() - 1].to_owned(), KeyError::Size { actual: 135, expected: 136 }),
            (key.to_file_text(), KeyError::Prefix(NODE_PUBLIC_PREFIX)),
            (PublicKeys { signing: [0; 32], ..key.public_keys() }.to_string(), KeyError::InvalidPoint),
        ] {
            assert_eq!(text.parse::<PublicKeys>(), Err(expected));
        }
    }
}
