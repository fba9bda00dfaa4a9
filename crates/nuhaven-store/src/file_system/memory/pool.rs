//! Dictionary compression of log blocks. Every simulated node logs the same messages and message references.

use std::{borrow::Cow, fs::File, hash::BuildHasher, ops::Range, sync::Arc};

use bytes::Bytes;
use foldhash::fast::FixedState;
use hashbrown::HashTable;
use parking_lot::{RwLock, RwLockReadGuard};

use super::content::clip_range;
use super::spill::SpillFile;
use crate::record::{CHECKSUMS_SIZE, packed_reference};

/// The tags of the records and entries that start with an encoded reference.
const REFERENCE_TAGS: [u8; 5] = [0, 1, 2, 8, 9];
/// A record tag, a length prefix and a reference.
const TAGGED_REFERENCE_SIZE: usize = 2 + packed_reference::SIZE;
/// A run of this many bytes without a reference is usually a part of a roster, which every node logs.
const MIN_POOLED_RUN_SIZE: usize = 1024;
const MIN_SPILLED_SIZE: usize = 256;
/// A read decodes a whole [`Packed`], so an index file is split into parts of this size.
const PACKED_PAGES_SIZE: usize = 16 << 10;

/// Byte strings that the file systems of one simulation share. It releases none before it is dropped.
#[derive(Clone, Default)]
pub struct StringPool {
    strings: Arc<RwLock<Strings>>,
    spill_file: Option<Arc<SpillFile>>,
}

#[derive(Default)]
struct Strings {
    values: Vec<Bytes>,
    indexes: HashTable<u32>,
}

/// Both a message and a reference start with a cryptographic value.
fn hash_prefix(bytes: &[u8]) -> u64 {
    FixedState::default().hash_one(&bytes[..bytes.len().min(16)])
}

impl Strings {
    fn find_index(&self, bytes: &[u8]) -> Option<u32> {
        let is_equal = |value: &[u8]| std::ptr::eq(value, bytes) || value == bytes;
        self.indexes.find(hash_prefix(bytes), |&index| is_equal(&self.values[index as usize])).copied()
    }

    fn intern_string(&mut self, bytes: Bytes) -> u32 {
        self.find_index(&bytes).unwrap_or_else(|| {
            let index = self.values.len() as u32;
            self.indexes.insert_unique(hash_prefix(&bytes), index, |&index| hash_prefix(&self.values[index as usize]));
            self.values.push(bytes);
            index
        })
    }
}

impl StringPool {
    /// Keeps the bytes that nodes do not share in the empty `file`, instead of in memory.
    pub fn with_spill_file(file: File) -> Self {
        Self { spill_file: Some(Arc::new(SpillFile::new(file))), ..Self::default() }
    }

    pub(super) fn should_spill(&self, bytes: &[u8]) -> bool {
        self.spill_file.is_some() && bytes.len() >= MIN_SPILLED_SIZE
    }

    /// Returns the pool's copy of `bytes`.
    pub fn intern_string(&self, bytes: &Bytes) -> Bytes {
        let index = self.strings.read().find_index(bytes);
        let index = index.unwrap_or_else(|| self.strings.write().intern_string(bytes.clone()));
        self.strings.read().values[index as usize].clone()
    }

    pub(super) fn pack_metadata(&self, metadata: &[u8]) -> Packed {
        self.pack_references(metadata, MIN_POOLED_RUN_SIZE)
    }

    pub(super) fn pack_pages(&self, pages: &[u8]) -> impl Iterator<Item = Packed> {
        pages.chunks(PACKED_PAGES_SIZE).map(|part| self.pack_references(part, usize::MAX))
    }

    /// Pools everything that looks like a reference. A false match only adds an unused string to the pool.
    fn pack_references(&self, mut metadata: &[u8], min_pooled_run_size: usize) -> Packed {
        let is_reference =
            |pair: &[u8]| usize::from(pair[1]) == packed_reference::SIZE && REFERENCE_TAGS.contains(&pair[0]);
        let mut encoder = Encoder::new(self);
        while !metadata.is_empty() {
            let (literal, rest) =
                metadata.split_at(metadata.windows(2).position(is_reference).unwrap_or(metadata.len()));
            if literal.len() >= min_pooled_run_size {
                encoder.push_token(&[], literal, || Bytes::copy_from_slice(literal));
                metadata = rest;
                continue;
            }
            let (string, rest) = rest.split_at_checked(TAGGED_REFERENCE_SIZE).unwrap_or((rest, &[]));
            encoder.push_token(literal, string, || Bytes::copy_from_slice(string));
            metadata = rest;
        }
        encoder.into_packed()
    }

    /// Pools every chunk except checksums.
    pub(super) fn pack_data(&self, chunks: &[Bytes]) -> Packed {
        let (mut encoder, mut chunks, empty) = (Encoder::new(self), chunks.iter().peekable(), Bytes::new());
        while chunks.peek().is_some() {
            let literal = chunks.next_if(|chunk| chunk.len() == CHECKSUMS_SIZE).unwrap_or(&empty);
            let string = chunks.next().unwrap_or(&empty);
            encoder.push_token(literal, string, || string.clone());
        }
        encoder.into_packed()
    }
}

/// Literal bytes, and the index of the pooled string that follows them.
type Token<'a> = (&'a [u8], u32);

struct Encoder<'a> {
    pool: &'a StringPool,
    strings: RwLockReadGuard<'a, Strings>,
    tokens: Vec<u8>,
    size: usize,
}

impl<'a> Encoder<'a> {
    fn new(pool: &'a StringPool) -> Self {
        Self { pool, strings: pool.strings.read(), tokens: Vec::new(), size: 0 }
    }

    fn push_token(&mut self, literal: &[u8], string: &[u8], to_bytes: impl FnOnce() -> Bytes) {
        let index = self.strings.find_index(string).unwrap_or_else(|| {
            RwLockReadGuard::unlocked(&mut self.strings, || self.pool.strings.write().intern_string(to_bytes()))
        });
        postcard::to_io::<Token, _>(&(literal, index), &mut self.tokens).expect("a write to a Vec succeeds");
        self.size += literal.len() + string.len();
    }

    fn into_packed(self) -> Packed {
        drop(self.strings);
        let tokens = match self.pool.spill_file.as_ref().filter(|_| self.pool.should_spill(&self.tokens)) {
            Some(file) => Tokens::Spilled(file.clone(), file.append_bytes(&self.tokens)),
            None => Tokens::InMemory(self.tokens[..].into()),
        };
        Packed(Arc::new(PackedData { strings: self.pool.strings.clone(), tokens, size: self.size }))
    }
}

/// A compressed byte string.
#[derive(Clone)]
pub struct Packed(Arc<PackedData>);

struct PackedData {
    strings: Arc<RwLock<Strings>>,
    tokens: Tokens,
    size: usize,
}

/// Encoded [`Token`]s.
enum Tokens {
    InMemory(Box<[u8]>),
    Spilled(Arc<SpillFile>, Range<u64>),
}

impl Packed {
    pub fn size(&self) -> usize {
        self.0.size
    }

    /// A range inside one pooled string is returned by reference.
    pub fn read_range(&self, range: Range<usize>) -> Bytes {
        let tokens = match &self.0.tokens {
            Tokens::InMemory(tokens) => Cow::Borrowed(&tokens[..]),
            Tokens::Spilled(file, file_range) => Cow::Owned(file.read_bytes(file_range)),
        };
        let (strings, mut tokens) = (self.0.strings.read(), &tokens[..]);
        let (mut offset, mut buffer) = (0, Vec::new());
        while offset < range.end {
            let ((literal, index), rest) = postcard::take_from_bytes::<Token>(tokens).expect("range is inside size");
            let string = &strings.values[index as usize];
            buffer.extend_from_slice(&literal[clip_range(&range, offset, literal.len())]);
            let overlap = clip_range(&range, offset + literal.len(), string.len());
            if overlap.len() == range.len() {
                return string.slice(overlap);
            }
            buffer.extend_from_slice(&string[overlap]);
            (tokens, offset) = (rest, offset + literal.len() + string.len());
        }
        buffer.into()
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn every_range_of_arbitrary_bytes_reads_back() {
        let (mut rng, pool) = (ChaCha8Rng::seed_from_u64(1), StringPool::default());
        for size in 0..100 {
            let bytes: Bytes = (0..size).map(|_| [0, 2, 42, 7, 200][rng.random_range(0..5)]).collect();
            let chunks: Vec<_> = bytes.chunks(rng.random_range(7..10)).map(Bytes::copy_from_slice).collect();
            for packed in [pool.pack_metadata(&bytes), pool.pack_data(&chunks)] {
                assert_eq!(packed.size(), size);
                for range in (0..=size).flat_map(|start| (start..=size).map(move |end| start..end)) {
                    assert_eq!(packed.read_range(range.clone()), bytes.slice(range));
                }
            }
        }
    }

    #[test]
    fn spilled_pages_read_back() {
        let (mut rng, pool) =
            (ChaCha8Rng::seed_from_u64(1), StringPool::with_spill_file(tempfile::tempfile().unwrap()));
        let expected: Vec<u8> = (0..40_000).map(|_| [0, 2, 42, 7, 200][rng.random_range(0..5)]).collect();
        let parts: Vec<_> = pool.pack_pages(&expected).collect();
        assert!(parts.iter().all(|part| matches!(part.0.tokens, Tokens::Spilled(..))));
        assert!(parts.iter().flat_map(|part| part.read_range(0..part.size())).eq(expected));
    }

    #[test]
    fn only_equal_messages_share_memory() {
        let (pool, checksums) = (StringPool::default(), Bytes::from(vec![1; CHECKSUMS_SIZE]));
        let messages = [0, 0, 1].map(|last_byte| Bytes::from_iter([7; 99].into_iter().chain([last_byte])));
        let actual = messages.clone().map(|message| pool.pack_data(&[checksums.clone(), message]).read_range(8..108));
        assert_eq!(actual, messages);
        assert_eq!(actual[1].as_ptr(), messages[0].as_ptr());
    }
}
