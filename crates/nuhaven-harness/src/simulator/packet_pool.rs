//! Deduplicates received packets, so that the bytes of a message exist once for all nodes.

use bytes::Bytes;
use dashmap::DashMap;
use rustc_hash::FxBuildHasher;
use xxhash_rust::xxh3::xxh3_64;

/// Enough for a signature.
const HASHED_PREFIX_SIZE: usize = 128;

/// Keyed by a packet's size and the hash of its prefix.
#[derive(Default)]
pub struct PacketPool(DashMap<(usize, u64), Bytes, FxBuildHasher>);

impl PacketPool {
    /// Returns bytes that equal `packet`.
    pub fn intern_packet(&self, packet: Bytes) -> Bytes {
        if packet.len() < HASHED_PREFIX_SIZE {
            return packet;
        }
        let key = (packet.len(), xxh3_64(&packet[..HASHED_PREFIX_SIZE]));
        let pooled = self.0.get(&key).map(|pooled| pooled.clone());
        let pooled = pooled.unwrap_or_else(|| self.0.entry(key).or_insert_with(|| packet.clone()).clone());
        if pooled == packet { pooled } else { packet }
    }

    /// Releases the packets that no node refers to.
    pub fn release_unused(&self) {
        self.0.retain(|_, packet| !packet.is_unique());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_equal_packets_share_memory_while_one_is_in_use() {
        let pool = PacketPool::default();
        let expected = [0, 0, 1].map(|last_byte| [&[7; 200][..], &[last_byte]].concat());
        let actual = expected.clone().map(|packet| {
            pool.release_unused();
            pool.intern_packet(packet.into())
        });
        assert_eq!(actual, expected);
        assert_eq!(actual[0].as_ptr(), actual[1].as_ptr());
        drop(actual);
        pool.release_unused();
        assert!(pool.0.is_empty());
    }
}
