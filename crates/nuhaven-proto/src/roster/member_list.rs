//! The members of one roster version, in chunks that versions share.

use std::fmt;
use std::ops::{Index, IndexMut};
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer, ser::SerializeSeq};

use super::Member;

pub(super) const CHUNK_MEMBER_COUNT: usize = 64;

pub(super) type Chunk = Arc<[Arc<Member>]>;

/// It is encoded as a plain list. Changing a member copies only the pointers of its chunk.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct MemberList {
    /// All but the last have [`CHUNK_MEMBER_COUNT`] members, and none is empty.
    chunks: Vec<Chunk>,
}

impl MemberList {
    pub fn len(&self) -> usize {
        self.chunks.last().map_or(0, |last| (self.chunks.len() - 1) * CHUNK_MEMBER_COUNT + last.len())
    }

    pub fn is_empty(&self) -> bool {
        self.chunks.is_empty()
    }

    #[inline]
    pub fn get(&self, index: usize) -> Option<&Arc<Member>> {
        self.chunks.get(index / CHUNK_MEMBER_COUNT)?.get(index % CHUNK_MEMBER_COUNT)
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Arc<Member>> + Clone {
        self.chunks.iter().flat_map(|chunk| chunk.iter())
    }

    pub(super) fn chunks(&self) -> &[Chunk] {
        &self.chunks
    }

    /// Makes each chunk and each member that is equal in `other` share that allocation.
    pub(super) fn share_with(&mut self, other: &Self) {
        for (chunk, other_chunk) in self.chunks.iter_mut().zip(&other.chunks) {
            if chunk == other_chunk {
                *chunk = other_chunk.clone();
                continue;
            }
            for (member, other_member) in Arc::make_mut(chunk).iter_mut().zip(other_chunk.iter()) {
                if member == other_member {
                    *member = other_member.clone();
                }
            }
        }
    }
}

impl FromIterator<Arc<Member>> for MemberList {
    fn from_iter<Members: IntoIterator<Item = Arc<Member>>>(members: Members) -> Self {
        Self { chunks: Vec::from_iter(members).chunks(CHUNK_MEMBER_COUNT).map(Chunk::from).collect() }
    }
}

impl Index<usize> for MemberList {
    type Output = Arc<Member>;

    fn index(&self, index: usize) -> &Arc<Member> {
        &self.chunks[index / CHUNK_MEMBER_COUNT][index % CHUNK_MEMBER_COUNT]
    }
}

impl IndexMut<usize> for MemberList {
    fn index_mut(&mut self, index: usize) -> &mut Arc<Member> {
        &mut Arc::make_mut(&mut self.chunks[index / CHUNK_MEMBER_COUNT])[index % CHUNK_MEMBER_COUNT]
    }
}

impl fmt::Debug for MemberList {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_list().entries(self.iter()).finish()
    }
}

impl Serialize for MemberList {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut sequence = serializer.serialize_seq(Some(self.len()))?;
        self.iter().try_for_each(|member| sequence.serialize_element(member))?;
        sequence.end()
    }
}

impl<'de> Deserialize<'de> for MemberList {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Vec::<Arc<Member>>::deserialize(deserializer).map(Self::from_iter)
    }
}
