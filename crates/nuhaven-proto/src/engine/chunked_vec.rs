//! A vector that grows in fixed steps, without moving its items.

use std::ops::{Index, IndexMut};

const CHUNK_SIZE: usize = 64;

#[derive(Default)]
pub struct ChunkedVec<T>(Vec<Box<[T; CHUNK_SIZE]>>);

impl<T: Default> ChunkedVec<T> {
    /// Replaces the item at `index`. Missing items up to the end of its chunk are created with their default value.
    pub fn set_item(&mut self, index: usize, item: T) {
        while self.0.len() <= index / CHUNK_SIZE {
            self.0.push(Box::new(std::array::from_fn(|_| T::default())));
        }
        self[index] = item;
    }
}

impl<T> Index<usize> for ChunkedVec<T> {
    type Output = T;

    fn index(&self, index: usize) -> &T {
        &self.0[index / CHUNK_SIZE][index % CHUNK_SIZE]
    }
}

impl<T> IndexMut<usize> for ChunkedVec<T> {
    fn index_mut(&mut self, index: usize) -> &mut T {
        &mut self.0[index / CHUNK_SIZE][index % CHUNK_SIZE]
    }
}
