//! X25519 from `aws-lc-rs` for `snow`, with the results that depend only on static keys computed once.

use std::sync::Arc;

use aws_lc_rs::agreement::{PrivateKey, UnparsedPublicKey, X25519, agree};
use snow::params::{CipherChoice, DHChoice, HashChoice};
use snow::resolvers::{CryptoResolver, DefaultResolver};
use snow::types::{Cipher, Dh, Hash, Random};

const KEY_SIZE: usize = 32;
type Key = [u8; KEY_SIZE];

pub struct KeyPair {
    secret: Key,
    public_key: Key,
    private_key: PrivateKey,
}

impl KeyPair {
    pub fn new(secret: Key) -> Arc<Self> {
        let private_key = PrivateKey::from_private_key(&X25519, &secret).expect("any 32 bytes are a private key");
        let public_key = private_key.compute_public_key().expect("every private key has a public key");
        Arc::new(Self { secret, public_key: std::array::from_fn(|index| public_key.as_ref()[index]), private_key })
    }

    /// Returns `None` if `public_key` has low order.
    fn compute_shared_secret(&self, public_key: &Key) -> Option<Key> {
        agree(&self.private_key, UnparsedPublicKey::new(&X25519, public_key), (), |secret| {
            secret.try_into().or(Err(()))
        })
        .ok()
    }
}

/// The static keys of this node and one peer.
#[derive(Clone)]
pub struct StaticKeys {
    own: Arc<KeyPair>,
    pub peer_public_key: Key,
    pub shared_secret: Key,
}

impl StaticKeys {
    pub fn new(own: &Arc<KeyPair>, peer_public_key: Key) -> Option<Self> {
        Some(Self { own: own.clone(), peer_public_key, shared_secret: own.compute_shared_secret(&peer_public_key)? })
    }

    pub fn own_secret(&self) -> &Key {
        &self.own.secret
    }
}

/// The keys of one side of one handshake.
pub struct HandshakeKeys {
    pub static_keys: StaticKeys,
    pub ephemeral_secret: Key,
}

/// Yields one ephemeral secret, once.
struct SecretSource(Option<Key>);

impl Random for SecretSource {
    fn try_fill_bytes(&mut self, output: &mut [u8]) -> Result<(), snow::Error> {
        output.copy_from_slice(&self.0.take().ok_or(snow::Error::Rng)?);
        Ok(())
    }
}

impl CryptoResolver for HandshakeKeys {
    fn resolve_rng(&self) -> Option<Box<dyn Random>> {
        Some(Box::new(SecretSource(Some(self.ephemeral_secret))))
    }

    fn resolve_dh(&self, _choice: &DHChoice) -> Option<Box<dyn Dh>> {
        Some(Box::new(KeyExchange { static_keys: self.static_keys.clone(), ephemeral: None }))
    }

    fn resolve_hash(&self, choice: &HashChoice) -> Option<Box<dyn Hash>> {
        DefaultResolver.resolve_hash(choice)
    }

    fn resolve_cipher(&self, choice: &CipherChoice) -> Option<Box<dyn Cipher>> {
        DefaultResolver.resolve_cipher(choice)
    }
}

/// Acts as the static key until `generate` makes it an ephemeral key.
struct KeyExchange {
    static_keys: StaticKeys,
    ephemeral: Option<Arc<KeyPair>>,
}

impl KeyExchange {
    fn key_pair(&self) -> &KeyPair {
        self.ephemeral.as_ref().unwrap_or(&self.static_keys.own)
    }
}

impl Dh for KeyExchange {
    fn name(&self) -> &'static str {
        "25519"
    }

    fn pub_len(&self) -> usize {
        KEY_SIZE
    }

    fn priv_len(&self) -> usize {
        KEY_SIZE
    }

    fn set(&mut self, secret: &[u8]) {
        debug_assert!(secret == self.privkey(), "only the static key is ever set");
    }

    fn generate(&mut self, random: &mut dyn Random) -> Result<(), snow::Error> {
        let mut secret = [0; KEY_SIZE];
        random.try_fill_bytes(&mut secret)?;
        self.ephemeral = Some(KeyPair::new(secret));
        Ok(())
    }

    fn pubkey(&self) -> &[u8] {
        &self.key_pair().public_key
    }

    fn privkey(&self) -> &[u8] {
        &self.key_pair().secret
    }

    /// `snow` passes buffers that are longer than a key.
    fn dh(&self, public_key: &[u8], output: &mut [u8]) -> Result<(), snow::Error> {
        let public_key = public_key.first_chunk().ok_or(snow::Error::Dh)?;
        let shared_secret = if self.ephemeral.is_none() && *public_key == self.static_keys.peer_public_key {
            self.static_keys.shared_secret
        } else {
            self.key_pair().compute_shared_secret(public_key).ok_or(snow::Error::Dh)?
        };
        output[..KEY_SIZE].copy_from_slice(&shared_secret);
        Ok(())
    }
}
