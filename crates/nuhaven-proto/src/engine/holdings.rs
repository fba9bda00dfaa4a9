//! Finds what this node holds for the pulls and searches of its peers. An original counts whether it is in its own slot
//! or in a carrier.

use std::collections::BTreeSet;
use std::ops::Range;

use super::Engine;
use crate::carried_updates::{CarriedRun, CarriedUpdates, MAX_CARRIED_CHAINS};
use crate::flow::Allowances;
use crate::repair::Extent;
use crate::storage::Lookup;
use crate::types::{MemberId, MessageRef, Slot};
use crate::wire::{Packet, SlotRange, SlotRanges, Target};

impl Engine {
    pub(super) fn handle_pull(&mut self, peer: MemberId, targets: Vec<Target>, extent: Extent, byte_limit: u32) {
        self.responder.start_pull(peer, self.get_role(peer), byte_limit);
        let mut lookups = Vec::with_capacity(targets.len());
        for target in targets {
            match self.find_source(target, extent) {
                Some(source) => lookups.push(source),
                None if self.serve_from_outbox(peer, target) => {}
                None => self.responder.refuse_pull(peer, target.slot),
            }
        }
        self.responder.queue_lookups(self.now.monotonic, &self.limits, peer, &lookups);
    }

    fn find_source(&mut self, Target { slot, id }: Target, extent: Extent) -> Option<(Lookup, Extent)> {
        if self.is_retained(slot) {
            return Some((id.map_or(Lookup::Delivery(slot), |id| Lookup::Message(MessageRef { slot, id })), extent));
        }
        if let Some(stored) = self.broadcast.find_stored(slot, id) {
            return Some((Lookup::Message(stored), extent));
        }
        if let Some(carrier) = self.broadcast.find_stored_original(slot, id) {
            return Some((Lookup::Message(carrier), extent.to_original()));
        }
        if !self.broadcast.recorded().is_below_end(slot) {
            return None;
        }
        // The log finds a record by its id even if it is not durable, or its sender's carriers are not consecutive.
        if let Some(id) = id.filter(|_| !self.broadcast.frontier().contains(slot)) {
            return Some((Lookup::Message(MessageRef { slot, id }), extent));
        }
        let runs = self.list_carried_runs(slot).into_iter().filter(|run| run.origin_indexes.contains(&slot.index()));
        let carrier = runs.map(|run| run.get_carrier(slot.index())).find(|&carrier| self.is_retained(carrier))?;
        Some((Lookup::Delivery(carrier), extent.to_original()))
    }

    /// Returns whether `slot` is delivered, and neither pruned nor in a gap.
    fn is_retained(&mut self, slot: Slot) -> bool {
        let storage = &mut self.durability.log().storage;
        self.broadcast.frontier().contains(slot)
            && (slot.index() >= storage.get_retention_floor(slot)
                || !storage.list_dropped_indexes(slot).iter().any(|indexes| indexes.contains(&slot.index())))
    }

    /// Returns the updates in the delivered carriers of the chain of `slot`, or `None` for a chain of originals.
    fn find_carried_updates(&mut self, slot: Slot) -> Option<CarriedUpdates> {
        let (carrier, origin) = self.durability.log().storage.get_last_carrier(slot)?;
        CarriedUpdates::new(self.broadcast.recorded(), carrier, origin)
    }

    /// Lists the runs of the chain of `origin` in delivered carriers, which may be pruned.
    fn list_carried_runs(&mut self, origin: Slot) -> Vec<CarriedRun> {
        let chains = self.broadcast.frontier().get_chains(origin.sender);
        let later = chains[chains.partition_point(|chain| chain.last.chain() <= origin.chain())..].iter();
        let carriers = later.map(|chain| chain.last).filter(|last| last.seq.is_carrier() && !origin.seq.is_carrier());
        let carriers = Vec::from_iter(carriers.take(MAX_CARRIED_CHAINS));
        carriers.into_iter().filter_map(|carrier| self.find_carried_updates(carrier)?.find_run(origin)).collect()
    }

    pub(super) fn handle_search(&mut self, peer: MemberId, SlotRanges { nonce, ranges }: SlotRanges) {
        let cost =
            ranges.iter().map(|range| Allowances::LOOKUP_COST + self.broadcast.count_versions(range.first)).sum();
        if self.try_charge(peer, cost) {
            let chains = BTreeSet::from_iter(ranges.iter().map(|range| range.first.chain()));
            let carried = chains.into_iter().filter_map(|chain| self.find_carried_updates(chain)).collect();
            let held = ranges.into_iter().flat_map(|range| {
                let mut retained = self.list_intact_indexes(range);
                for run in self.list_carried_runs(range.first) {
                    retained.extend(self.list_carried_indexes(range, &run));
                }
                self.broadcast.list_holdings(range, retained)
            });
            let holdings = SlotRanges { nonce, ranges: held.collect() };
            self.send_reply(peer, &Packet::Holdings(holdings, carried));
        }
    }

    /// Lists the indexes in `range` whose deliveries are retained, and not known to be corrupt.
    fn list_intact_indexes(&mut self, range: SlotRange) -> Vec<Range<u32>> {
        let mut dropped = self.durability.log().storage.list_dropped_indexes(range.first);
        dropped.extend(self.damaged.iter_corrupt_indexes(range));
        dropped.sort_by_key(|indexes| indexes.start);
        let (mut start, end) =
            (range.first.index(), self.broadcast.frontier().get_next_index(range.first).min(range.end));
        let runs = dropped.into_iter().chain(std::iter::once(end..end)).map(|indexes| {
            let run = start..indexes.start.min(end);
            start = start.max(indexes.end);
            run
        });
        runs.filter(|run| !run.is_empty()).collect()
    }

    /// Lists the indexes in `range` whose carriers in `run` are intact.
    fn list_carried_indexes(&mut self, range: SlotRange, run: &CarriedRun) -> Vec<Range<u32>> {
        let Range { start: run_start, end: run_end } = run.origin_indexes;
        let [start, end] = [range.first.index(), range.end].map(|index| index.clamp(run_start, run_end));
        if start >= end {
            return Vec::new();
        }
        let first = run.get_carrier(start);
        let carriers = self.list_intact_indexes(SlotRange { first, end: first.index() + (end - start) });
        let to_origin_index = |carrier_index| carrier_index - first.index() + start;
        carriers.into_iter().map(|indexes| to_origin_index(indexes.start)..to_origin_index(indexes.end)).collect()
    }
}
