//! Random records, crashes and full disks, compared with a model.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use nuhaven_proto::message::{Evidence, Header, Message};
use nuhaven_proto::storage::{DeliveryNotes, EntryKey, Gap, Lookup, Record, Recovered, Storage};
use nuhaven_proto::types::{MemberId, MessageId, MessageRef, Seq, Slot, Votes};
use nuhaven_store::*;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::support::*;

const SENDER_COUNT: u16 = 3;
const KEY_COUNT: u64 = 12;

#[test]
fn crashes_keep_a_prefix_with_every_durable_batch() {
    run_schedules(Config::new(0).min_snapshot_change_count);
}

#[test]
fn crashes_keep_the_votes_and_messages_in_snapshots() {
    run_schedules(1);
}

/// `NUHAVEN_STORE_SEED_COUNT` selects a longer run.
fn run_schedules(min_snapshot_change_count: u64) {
    let seed_count = std::env::var("NUHAVEN_STORE_SEED_COUNT").map_or(40, |count| count.parse().unwrap());
    let mut coverage = Coverage::default();
    for seed in 0..seed_count {
        println!("seed {seed}");
        run_schedule(seed, min_snapshot_change_count, &mut coverage);
    }
    let Coverage { lost_suffix_count, failed_flush_count, pruned_log_count } = coverage;
    assert!(lost_suffix_count > 0 && failed_flush_count > 0 && pruned_log_count > 0);
}

#[test]
fn power_loss_at_any_step_of_closing_a_segment_keeps_its_roster() {
    let (roster, messages) = (Bytes::from(vec![1; MIN_SEGMENT_SIZE as usize]), create_chain(0, 0..1, 10));
    for (operation_count, seed) in (0..24).flat_map(|count| (0..64).map(move |seed| (count, seed))) {
        let disk = MemoryFileSystem::default();
        let mut store = TestStore::open(&disk, 1);
        store.deliver_messages(&messages);
        store.commit_records(&[Record::Roster(&roster)]);
        disk.set_operation_limit(Some(operation_count));
        assert!(store.advance_minutes(1).is_ok() || operation_count < 23, "closing a segment needs more operations");
        disk.lose_power(seed);
        disk.set_operation_limit(None);
        let store = TestStore::open(&disk, 2);
        assert_eq!((store.read_all_entries().unwrap().len(), store.recovered.rosters), (1, vec![roster.clone()]));
    }
}

#[derive(Default)]
struct Coverage {
    lost_suffix_count: usize,
    failed_flush_count: usize,
    pruned_log_count: usize,
}

fn run_schedule(seed: u64, min_snapshot_change_count: u64, coverage: &mut Coverage) {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let disk = MemoryFileSystem::default().with_sector_size(if seed % 4 == 3 { 4096 } else { 512 });
    let config = Config {
        max_bytes: *[MIN_MAX_BYTES, 200_000, 1 << 30].choose(rng).unwrap(),
        segment_size: *[MIN_SEGMENT_SIZE, 20_000].choose(rng).unwrap(),
        max_age: Duration::from_mins(*[10, 100_000].choose(rng).unwrap()),
        scrub_bytes_per_second: 10_000,
        min_snapshot_change_count,
        working_bytes: *[0, 100_000].choose(rng).unwrap(),
        nonce: 0,
    };
    let (mut durable, mut pending, mut now) = (Model::default(), Vec::<Event>::new(), Default::default());
    let mut last_cursor: Option<Cursor> = None;
    for _ in 0..25 {
        disk.set_operation_limit(rng.random_bool(0.7).then(|| rng.random_range(0..80)));
        disk.set_capacity(rng.random_bool(0.2).then(|| disk.get_used_bytes() + rng.random_range(0..20_000)));
        match TestStore::try_open(disk.clone(), Config { nonce: rng.random(), ..config.clone() }) {
            Err(error) => assert!(matches!(error, StoreError::Io(_)), "{error}"),
            Ok(mut store) => {
                // Of several prefixes with one state, any is as good as the others.
                let mut unconfirmed = std::mem::take(&mut pending).into_iter();
                while !durable.matches_recovered(&mut store) {
                    durable.apply_event(&unconfirmed.next().expect("the recovered state is no prefix of the appends"));
                }
                coverage.lost_suffix_count += unconfirmed.len().min(1);
                let parsed = last_cursor.map(|cursor| store.reader.parse_cursor(&cursor.to_string()));
                assert!(matches!(parsed, None | Some(Ok(_) | Err(ReadError::Pruned { .. }))), "{parsed:?}");
                durable.check_reader(&store, rng);
                store.now = now;
                if run_process(&mut store, &mut durable, &mut pending, rng).is_err() {
                    coverage.failed_flush_count += 1;
                    disk.set_operation_limit(None);
                    disk.set_capacity(None);
                    store.writer.start_sync();
                    assert!(matches!(store.flusher.flush_batches(), Err(StoreError::Failed(_))));
                }
                assert_eq!((store.writer.take_damaged(), store.reader.get_statistics().repair_count), (Vec::new(), 0));
                coverage.pruned_log_count += usize::from(store.reader.get_oldest_cursor().position() > 0);
                (now, last_cursor) = (store.now, Some(store.reader.get_end_cursor()));
            }
        }
        if rng.random_bool(0.7) {
            disk.lose_power(rng.random());
        }
        assert_eq!(verify(disk.clone()).unwrap().problems, []);
    }
}

fn run_process(
    store: &mut TestStore,
    durable: &mut Model,
    pending: &mut Vec<Event>,
    rng: &mut ChaCha8Rng,
) -> Result<(), ()> {
    let check_error = |error| match error {
        // The start has found a full disk.
        StoreError::Failed(cause) => assert!(cause.contains("no storage space"), "{cause}"),
        error => assert!(matches!(error, StoreError::Io(_)), "{error}"),
    };
    let mut current = durable.clone();
    for _ in 0..rng.random_range(0..20) {
        for _ in 0..rng.random_range(0..20) {
            let event = current.generate_event(rng, store.now.unix_micros);
            store.writer.append(event.to_record());
            current.apply_event(&event);
            pending.push(event);
        }
        let batch = store.writer.start_sync();
        current.check_writer(store, rng);
        assert_eq!(store.reader.get_end_cursor().position(), durable.entries.len() as u64);
        if rng.random_bool(0.7) {
            assert_eq!(store.flush_all_batches().map_err(check_error)?, batch);
            pending.drain(..).for_each(|event| durable.apply_event(&event));
        }
        if rng.random_bool(0.3) {
            store.advance_minutes(1).map_err(check_error)?;
        }
    }
    durable.check_reader(store, rng);
    Ok(())
}

enum Event {
    Message(Message),
    Discard(MessageRef),
    Votes(MessageRef, Votes),
    Delivery(Message, DeliveryNotes),
    Gap(Gap),
    Evidence(Evidence),
    Roster(Bytes),
    UpdateGap(Gap),
    EchoFloor(Slot),
    Entry(EntryKey, Option<Bytes>),
    Blob(EntryKey, Option<Bytes>),
}

impl Event {
    fn to_record(&self) -> Record<'_> {
        match self {
            Self::Message(message) => Record::Message(message),
            Self::Discard(reference) => Record::Discard(*reference),
            Self::Votes(reference, votes) => Record::Votes(*reference, *votes),
            Self::Delivery(message, notes) => Record::Delivery(message.header(), notes),
            Self::Gap(gap) => Record::Gap(*gap),
            Self::Evidence(evidence) => Record::Evidence(evidence),
            Self::Roster(bytes) => Record::Roster(bytes),
            Self::UpdateGap(gap) => Record::UpdateGap(*gap),
            Self::EchoFloor(slot) => Record::EchoFloor(*slot),
            Self::Entry(key, value) => Record::Entry(*key, value.as_deref()),
            Self::Blob(key, value) => Record::Blob(*key, value.as_deref()),
        }
    }
}

#[derive(Clone)]
struct ModelEntry {
    /// `None` for a gap over updates.
    closed_slot: Option<Slot>,
    /// `None` for a repeat, and for a gap over recorded updates.
    visible_slot: Option<Slot>,
    body: EntryBody,
}

impl ModelEntry {
    fn get_header(&self) -> Option<&Header> {
        if let EntryBody::Delivery(delivery) = &self.body { Some(&delivery.header) } else { None }
    }
}

#[derive(Clone, Default)]
struct Model {
    /// Its `messages`, `votes` and `blob_keys` are unused.
    permanent: Recovered,
    open_messages: BTreeMap<MessageRef, Message>,
    votes: BTreeMap<MessageRef, Votes>,
    blobs: BTreeMap<EntryKey, Bytes>,
    /// All entries, pruned ones included.
    entries: Vec<ModelEntry>,
    all_messages: Vec<Message>,
}

impl Model {
    fn generate_event(&self, rng: &mut ChaCha8Rng, now_micros: u64) -> Event {
        let Recovered { frontier, recorded, .. } = &self.permanent;
        let origin_chain =
            Slot { sender: MemberId(rng.random_range(0..SENDER_COUNT)), seq: Seq::new(1, rng.random_range(1..3), 0) };
        let chain = if rng.random_bool(0.3) { create_carrier_slot(origin_chain, 0) } else { origin_chain };
        let (first_index, update_end) = (frontier.get_next_index(chain), recorded.get_end(origin_chain));
        // A distant slot stays open while retention passes it.
        let slot = chain.with_index(first_index + if rng.random_bool(0.02) { 1000 } else { rng.random_range(0..2) });
        let carried_slot = origin_chain.with_index(update_end.saturating_sub(rng.random_range(0..2)));
        let payload = vec![rng.random_range(0..2); *[0, 1, 100, 100, 1500].choose(rng).unwrap()];
        let mut message = create_message(
            if chain == origin_chain { slot } else { carried_slot },
            rng.random_range(0..KEY_COUNT),
            payload,
        );
        if origin_chain.seq.incarnation() == 1 {
            message = convert_to_format_1(&message);
        }
        if chain != origin_chain {
            message = create_carrier(slot.index(), &message);
        }
        let reference = self.open_messages.keys().copied().choose(rng).unwrap_or(message.header().reference());
        let deliverable = self.open_messages.values().filter(|open| {
            let (slot, origin) = (open.header().slot(), open.header().origin_slot());
            slot.index() == frontier.get_next_index(slot) && origin.index() <= recorded.get_end(origin)
        });
        let key = create_entry_key(rng.random_range(0..KEY_COUNT));
        let value = rng.random_bool(0.7).then(|| vec![rng.random(); *[0, 1, 300].choose(rng).unwrap()].into());
        let last_id = rng.random::<bool>().then_some(reference.id);
        match (rng.random_range(0..110), deliverable.choose(rng)) {
            (0, _) => Event::Roster(vec![rng.random(); rng.random_range(0..300)].into()),
            (1, _) => Event::Evidence(Evidence { first: message.header().clone(), second: message.header().clone() }),
            (2, _) => Event::EchoFloor(carried_slot),
            (3, _) => Event::Gap(Gap { first_index, last: slot, last_id }),
            (4..8, _) => Event::Discard(reference),
            (8..30, _) => Event::Votes(reference, Votes(1 << rng.random_range(0..3))),
            (30..65, Some(message)) => {
                // Another update below the end is a record only if its sender has equivocated.
                let origin = message.header().origin();
                let ids = Vec::from_iter(
                    self.list_records(0)
                        .filter(|header| header.origin_slot() == origin.slot)
                        .map(|header| header.origin().id),
                );
                let is_repeat =
                    recorded.is_below_end(origin.slot) && (ids.is_empty() || ids.contains(&origin.id) || rng.random());
                let is_alias = message.header().is_format_1() && !is_repeat && rng.random();
                let notes = DeliveryNotes {
                    delivered_at_micros: now_micros,
                    is_late: rng.random(),
                    is_repeat,
                    duplicate_of: is_alias.then(|| MessageId(rng.random())),
                    is_possible_duplicate: message.header().is_format_1() && !is_repeat && !is_alias,
                    unverified_links: rng.random(),
                    content_key: None,
                };
                Event::Delivery(message.clone(), notes)
            }
            (100, _) => {
                Event::UpdateGap(Gap { first_index: update_end, last: origin_chain.with_index(update_end), last_id })
            }
            (101..105, _) => Event::Entry(key, value),
            (105.., _) => Event::Blob(key, value),
            _ => Event::Message(message),
        }
    }

    /// Lists the headers of the deliveries from `first_position` on that are no repeats.
    fn list_records(&self, first_position: usize) -> impl Iterator<Item = &Header> + Clone {
        self.entries[first_position..]
            .iter()
            .filter(|entry| entry.visible_slot.is_some())
            .filter_map(ModelEntry::get_header)
    }

    fn apply_event(&mut self, event: &Event) {
        match event {
            Event::Message(message) => {
                self.open_messages.insert(message.header().reference(), message.clone());
                self.all_messages.push(message.clone());
            }
            Event::Discard(reference) => {
                self.open_messages.remove(reference);
                let votes = self.votes.remove(reference).unwrap_or_default().without(Votes::ECHO);
                self.votes.extend((!votes.is_empty()).then_some((*reference, votes)));
            }
            Event::Votes(reference, votes) => *self.votes.entry(*reference).or_default() |= *votes,
            Event::Delivery(message, notes) => {
                let header = message.header().clone();
                self.permanent.frontier.advance(header.slot(), Some(header.id()), header.prev().map(|prev| prev.slot));
                self.permanent.recorded.record_delivery(&header);
                let (closed_slot, visible_slot) =
                    (Some(header.slot()), (!notes.is_repeat).then(|| header.origin_slot()));
                let body =
                    EntryBody::Delivery(Delivery { header, payload: Some(message.payload()), notes: notes.clone() });
                self.entries.push(ModelEntry { closed_slot, visible_slot, body });
            }
            Event::Gap(gap) => {
                self.permanent.frontier.advance(gap.last, gap.last_id, None);
                let visible =
                    Gap { first_index: gap.first_index.max(self.permanent.recorded.get_end(gap.last)), ..*gap };
                self.permanent.recorded.record_gap(*gap);
                let visible_slot = (visible.first_index <= gap.last.index()).then_some(gap.last);
                self.entries.push(ModelEntry {
                    closed_slot: Some(gap.last),
                    visible_slot,
                    body: EntryBody::Gap(visible),
                });
            }
            Event::UpdateGap(gap) => {
                self.permanent.recorded.record_update_gap(*gap);
                self.entries.push(ModelEntry {
                    closed_slot: None,
                    visible_slot: Some(gap.last),
                    body: EntryBody::Gap(*gap),
                });
            }
            Event::Evidence(evidence) => self.permanent.evidence.push(evidence.clone()),
            Event::Roster(bytes) => self.permanent.rosters.push(bytes.clone()),
            Event::EchoFloor(slot) => self.permanent.recorded.raise_echo_floor(*slot),
            Event::Entry(key, Some(value)) => _ = self.permanent.entries.insert(*key, value.clone()),
            Event::Entry(key, None) => _ = self.permanent.entries.remove(key),
            Event::Blob(key, Some(value)) => _ = self.blobs.insert(*key, value.clone()),
            Event::Blob(key, None) => _ = self.blobs.remove(key),
        }
        self.open_messages.retain(|reference, _| !self.permanent.frontier.contains(reference.slot));
        self.votes.retain(|reference, _| !self.permanent.frontier.contains(reference.slot));
    }

    fn matches_recovered(&self, store: &mut TestStore) -> bool {
        let (actual, expected) = (&store.recovered, &self.permanent);
        store.reader.get_end_cursor().position() == self.entries.len() as u64
            && actual.messages.iter().eq(self.open_messages.values().map(Message::header))
            && actual.votes.iter().copied().eq(self.votes.clone())
            && (&actual.frontier, &actual.evidence) == (&expected.frontier, &expected.evidence)
            && (&actual.rosters, &actual.recorded, &actual.entries)
                == (&expected.rosters, &expected.recorded, &expected.entries)
            && actual.blob_keys.iter().eq(self.blobs.keys())
            && self.matches_blobs(store)
    }

    fn matches_blobs(&self, store: &mut TestStore) -> bool {
        (0..KEY_COUNT).map(create_entry_key).all(|key| store.writer.read_blob(key).as_ref() == self.blobs.get(&key))
    }

    fn check_writer(&self, store: &mut TestStore, rng: &mut ChaCha8Rng) {
        assert!(self.matches_blobs(store));
        let pruned_count = store.reader.get_oldest_cursor().position() as usize;
        let retained = self.entries[pruned_count..].iter().filter_map(ModelEntry::get_header);
        let records = self.list_records(pruned_count);
        let samples = self.all_messages.iter().rev().take(8).chain(self.all_messages.sample(rng, 8));
        for message in samples.flat_map(|message| [message.clone(), message.to_original()]) {
            let (reference, slot, key_hash) =
                (message.header().reference(), message.header().slot(), message.header().key_hash());
            let delivered_id = retained.clone().find(|header| header.slot() == slot).map(|header| header.id());
            assert_eq!(store.writer.get_delivered_id(slot), delivered_id);
            assert_eq!(store.look_up(Lookup::Id(slot)).get_id(), delivered_id);

            let origins =
                Vec::from_iter(records.clone().filter(|header| header.origin_slot() == slot).map(Header::origin));
            let is_recorded = origins.contains(&reference);
            assert_eq!(store.writer.find_update(reference.id), is_recorded.then_some(reference));
            let mut pruned_slots = self.entries[..pruned_count].iter().filter_map(|entry| entry.visible_slot);
            match store.look_up(Lookup::Update(reference)).get_reference() {
                found if pruned_slots.any(|last| (last.chain()..=last).contains(&slot)) => {
                    assert!(found.is_none_or(|found| found == reference))
                }
                found if is_recorded => assert_eq!(found, Some(reference)),
                found => assert!(found.map_or(origins.is_empty(), |found| origins.contains(&found))),
            }

            let is_readable =
                is_recorded || delivered_id == Some(reference.id) || self.open_messages.contains_key(&reference);
            assert_eq!(store.writer.read_message(reference).as_ref(), is_readable.then_some(&message));
            // The background reader does not see that a message is closed until that is durable.
            if is_readable || store.writer.try_look_up(Lookup::Message(reference)).is_ok() {
                assert_eq!(store.look_up(Lookup::Message(reference)), is_readable.then(|| message.clone()).into());
            }

            let mut keyed = records.clone().filter(|header| header.is_format_1() && header.key_hash() == key_hash);
            let first = keyed.find(|header| header.slot().sender == slot.sender).map(Header::origin);
            assert_eq!(store.writer.find_by_key(slot.sender, key_hash), first);
            assert_eq!(store.look_up(Lookup::Key(slot.sender, key_hash, 0)), first.into());

            let removed = self
                .entries
                .iter()
                .enumerate()
                .filter(|(position, entry)| *position < pruned_count || entry.get_header().is_none());
            let removed_slots =
                removed.filter_map(|(_, entry)| entry.closed_slot).filter(|last| last.chain() == slot.chain());
            assert_eq!(store.writer.get_retention_floor(slot), removed_slots.map(Slot::end).max().unwrap_or(0));
        }
    }

    fn check_reader(&self, store: &TestStore, rng: &mut ChaCha8Rng) {
        let pruned_count = store.reader.get_oldest_cursor().position() as usize;
        let entries = store.read_all_entries().unwrap();
        let visible = self.entries[pruned_count..].iter().filter(|entry| entry.visible_slot.is_some());
        assert!(entries.iter().map(|entry| &entry.body).eq(visible.map(|entry| &entry.body)));
        for Entry { cursor, body } in entries {
            if let EntryBody::Delivery(delivery) = body {
                assert_eq!(
                    store.reader.read_by_id(delivery.header.origin().id, true).unwrap(),
                    Some((cursor, delivery))
                );
            }
        }

        // The client has seen a prefix, and everything in the chains other than that of the next entry.
        let slots = Vec::from_iter(
            self.entries.iter().enumerate().filter_map(|(position, entry)| Some((position, entry.visible_slot?))),
        );
        let (prefix, suffix) = slots.split_at(rng.random_range(0..=slots.len()));
        let others = suffix.iter().filter(|(_, slot)| slot.chain() != suffix[0].1.chain());
        let seen = Vec::from_iter(prefix.iter().chain(others).map(|(_, slot)| *slot));
        let is_seen = |slot: &Slot| seen.iter().any(|last| (last.chain()..=*last).contains(slot));
        let expected =
            suffix.iter().find(|(_, slot)| !is_seen(slot)).map_or(self.entries.len(), |(position, _)| *position);
        match store.reader.find_resume_cursor(&seen) {
            Ok(cursor) => assert_eq!(cursor.position(), expected as u64),
            Err(error) => assert!(matches!(error, ReadError::Pruned { .. }) && expected < pruned_count),
        }
    }
}

/// The keys differ in their kind, or only in the high bits of their number.
fn create_entry_key(index: u64) -> EntryKey {
    EntryKey { kind: index as u8 % 3, number: (index / 3) << 40 }
}
