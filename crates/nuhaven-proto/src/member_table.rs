//! A dense table with a value for every member id.

use std::ops::{Index, IndexMut};

use crate::types::MemberId;

/// Members that were never written to have the default value.
#[derive(Clone, Debug, Default)]
pub struct MemberTable<T> {
    values: Vec<T>,
    default: T,
}

impl<T: Default> MemberTable<T> {
    pub fn values(&self) -> impl Iterator<Item = &T> {
        self.values.iter()
    }

    /// Ends before some members that were never written to.
    pub fn as_slice(&self) -> &[T] {
        &self.values
    }

    pub fn as_mut_slice(&mut self) -> &mut [T] {
        &mut self.values
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.values.iter_mut()
    }

    #[cold]
    fn grow(&mut self, member: MemberId) {
        let size = (member.index() + 1).next_multiple_of(16);
        self.values.reserve_exact(size - self.values.len());
        self.values.resize_with(size, T::default);
    }
}

impl<T> Index<MemberId> for MemberTable<T> {
    type Output = T;

    #[inline]
    fn index(&self, member: MemberId) -> &T {
        self.values.get(member.index()).unwrap_or(&self.default)
    }
}

impl<T: Default> IndexMut<MemberId> for MemberTable<T> {
    #[inline]
    fn index_mut(&mut self, member: MemberId) -> &mut T {
        if member.index() >= self.values.len() {
            self.grow(member);
        }
        &mut self.values[member.index()]
    }
}
