//! The values that members claim for each incarnation in one round.

use std::collections::BTreeMap;

use crate::types::Slot;

/// Each liar can invent thousands of incarnations, so a single claim gets no allocation.
#[derive(Default)]
pub struct Claims<T> {
    single: BTreeMap<Slot, T>,
    repeated: BTreeMap<Slot, Vec<T>>,
}

impl<T> Claims<T> {
    pub fn push(&mut self, chain: Slot, value: T) {
        if let Some(values) = self.repeated.get_mut(&chain) {
            values.push(value);
        } else if let Some(first) = self.single.remove(&chain) {
            self.repeated.insert(chain, vec![first, value]);
        } else {
            self.single.insert(chain, value);
        }
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (&Slot, &mut [T])> {
        let single = self.single.iter_mut().map(|(chain, value)| (chain, std::slice::from_mut(value)));
        single.chain(self.repeated.iter_mut().map(|(chain, values)| (chain, &mut values[..])))
    }
}
