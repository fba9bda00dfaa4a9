//! Index files are sequences of fixed-size pages. Each ends in a CRC-32 of the log's salt, the file's identity, the
//! page number and the page's body.

use std::ops::Range;

use bytes::Bytes;

use crate::{FileId, FileSystem, StoreError};

pub const PAGE_SIZE: u64 = 1024;
pub const BODY_SIZE: usize = PAGE_SIZE as usize - 4;

#[derive(Clone, Copy)]
pub struct PageFile {
    pub file: FileId,
    pub salt: u64,
}

impl PageFile {
    /// Reads and checks the pages with these numbers and returns their bodies.
    pub fn read_pages(self, file_system: &dyn FileSystem, numbers: Range<u64>) -> Result<Vec<Bytes>, StoreError> {
        let offset = numbers.start * PAGE_SIZE;
        let result = file_system.read_range(self.file, offset..numbers.end * PAGE_SIZE);
        let mut bytes = result.map_err(|error| StoreError::from_read(self.file, offset, error))?;
        numbers
            .map(|number| {
                let body = bytes.split_to(BODY_SIZE);
                let is_intact = bytes::Buf::get_u32_le(&mut bytes) == self.compute_checksum(number, &body);
                is_intact.then_some(body).ok_or_else(|| StoreError::from_damage(self.file, number * PAGE_SIZE))
            })
            .collect()
    }

    fn compute_checksum(self, page_number: u64, body: &[u8]) -> u32 {
        let (first, second) = match self.file {
            FileId::Run(first, end) => (first, end),
            FileId::Table(offset) => (offset, 0),
            FileId::Postings(offset) => (offset, u64::MAX),
            _ => (0, 0),
        };
        let mut hasher = crc32fast::Hasher::new();
        hasher.update([self.salt, first, second, page_number].map(u64::to_le_bytes).as_flattened());
        hasher.update(body);
        hasher.finalize()
    }
}

/// Writes a page file under a temporary name, so that a file with its final name is complete.
pub struct PageWriter {
    target: PageFile,
    temporary_file: FileId,
    page_count: u64,
    buffer: Vec<u8>,
}

impl PageWriter {
    pub fn new(target: PageFile, temporary_file: FileId) -> Self {
        Self { target, temporary_file, page_count: 0, buffer: Vec::new() }
    }

    pub fn page_count(&self) -> u64 {
        self.page_count
    }

    pub fn reserve_pages(&mut self, page_count: usize) {
        self.buffer.reserve_exact(page_count * PAGE_SIZE as usize);
    }

    pub fn push_page(&mut self, body: &[u8; BODY_SIZE]) {
        self.buffer.extend_from_slice(body);
        self.buffer.extend_from_slice(&self.target.compute_checksum(self.page_count, body).to_le_bytes());
        self.page_count += 1;
    }

    /// Writes and syncs the pages pushed so far.
    pub fn flush_pages(&mut self, file_system: &dyn FileSystem) -> Result<(), StoreError> {
        let offset = self.page_count * PAGE_SIZE - self.buffer.len() as u64;
        file_system.write_chunks(self.temporary_file, offset, &[std::mem::take(&mut self.buffer).into()])?;
        Ok(file_system.sync_file(self.temporary_file)?)
    }

    /// Gives the file its final name and returns its size.
    pub fn finish_file(mut self, file_system: &dyn FileSystem) -> Result<u64, StoreError> {
        self.flush_pages(file_system)?;
        file_system.rename_file(self.temporary_file, self.target.file)?;
        Ok(self.page_count * PAGE_SIZE)
    }
}
