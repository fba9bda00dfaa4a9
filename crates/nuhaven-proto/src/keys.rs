//! A node's private key and the public keys that the roster lists for it.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PublicKeys {
    /// Ed25519 key that verifies messages.
    pub signing: [u8; 32],
    /// X25519 static key of the Noise handshake.
    pub transport: [u8; 32],
}

/// One 32-byte seed, from which the signing key, the transport key and the sample secret derive.
#[derive(Clone)]
pub struct NodeKey {
    seed: [u8; 32],
    signing: ed25519_zebra::SigningKey,
}

impl NodeKey {
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self { seed, signing: blake3::derive_key("nuhaven 1 signing key", &seed).into() }
    }

    pub fn public_keys(&self) -> PublicKeys {
        PublicKeys {
            signing: ed25519_zebra::VerificationKey::from(&self.signing).into(),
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
        self.signing.sign(bytes).into()
    }
}
