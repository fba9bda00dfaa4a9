//! Salted hashes, each of which binds a group of a frame's tips for all subscribers.

use bytes::{Buf, BufMut};
use sha2::{Digest, Sha256};

use crate::types::MessageId;

/// The salt is unpredictable, so a forgery needs a second preimage.
pub type GroupHash = [u8; 12];

/// For ordinary tips, and for rare ones.
pub const GROUP_SIZES: [usize; 2] = [32, 8];

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct GroupHashes {
    pub salt: u64,
    /// For each tip, whether the voter has seen too few votes for it to be sure that other members hold it.
    pub is_rare: Vec<bool>,
    pub hashes: Vec<GroupHash>,
}

impl GroupHashes {
    pub fn new(salt: u64, is_rare: Vec<bool>, ids: &[MessageId]) -> Self {
        let groups = Self { salt, is_rare, hashes: Vec::new() };
        let hashes = groups.split_tips(ids).iter().map(|ids| compute_group_hash(salt, ids)).collect();
        Self { hashes, ..groups }
    }

    /// Returns the elements of `tips` that each hash binds.
    pub fn split_tips<T: Copy>(&self, tips: &[T]) -> Vec<Vec<T>> {
        let mut classes = [(); 2].map(|()| Vec::with_capacity(tips.len()));
        tips.iter().zip(&self.is_rare).for_each(|(&tip, &is_rare)| classes[usize::from(is_rare)].push(tip));
        classes.iter().zip(GROUP_SIZES).flat_map(|(tips, size)| tips.chunks(size)).map(<[T]>::to_vec).collect()
    }

    pub(super) fn encode(&self, buffer: &mut Vec<u8>) {
        buffer.put_u64_le(self.salt);
        buffer.extend(self.is_rare.chunks(8).map(|bits| bits.iter().rfold(0, |byte, &bit| byte << 1 | u8::from(bit))));
        buffer.put_slice(self.hashes.as_flattened());
    }

    pub(super) fn decode(mut bytes: &[u8], tip_count: usize) -> Option<Self> {
        let salt = bytes.try_get_u64_le().ok()?;
        let (bitmap, hashes) = bytes.split_at_checked(tip_count.div_ceil(8))?;
        let is_rare: Vec<_> = (0..tip_count).map(|index| bitmap[index / 8] >> (index % 8) & 1 == 1).collect();
        let rare_count = is_rare.iter().filter(|&&is_rare| is_rare).count();
        let group_count = (tip_count - rare_count).div_ceil(GROUP_SIZES[0]) + rare_count.div_ceil(GROUP_SIZES[1]);
        (hashes.len() == group_count * size_of::<GroupHash>()).then(|| Self {
            salt,
            is_rare,
            hashes: hashes.as_chunks().0.to_vec(),
        })
    }
}

/// `ids` is one group.
pub fn compute_group_hash<'a>(salt: u64, ids: impl IntoIterator<Item = &'a MessageId>) -> GroupHash {
    let mut input = [[0; 32]; GROUP_SIZES[0]];
    let id_count = input.iter_mut().zip(ids).fold(0, |count, (target, id)| {
        *target = id.0;
        count + 1
    });
    let digest = Sha256::new_with_prefix(salt.to_le_bytes()).chain_update(input[..id_count].as_flattened()).finalize();
    *digest.first_chunk().expect("a digest has 32 bytes")
}
