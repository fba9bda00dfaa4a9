//! Replaces `crc32fast` in fuzz builds. Every checksum is 0, so mutated log bytes reach the parsers behind it.

pub fn hash(_bytes: &[u8]) -> u32 {
    0
}

#[derive(Clone, Default)]
pub struct Hasher;

impl Hasher {
    pub fn new() -> Self {
        Self
    }

    pub fn new_with_initial_len(_checksum: u32, _size: u64) -> Self {
        Self
    }

    pub fn combine(&mut self, _other: &Self) {}

    pub fn update(&mut self, _bytes: &[u8]) {}

    pub fn finalize(self) -> u32 {
        0
    }
}
