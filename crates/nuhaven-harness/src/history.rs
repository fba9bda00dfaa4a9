//! What clients sent and received. This is the checker's only input besides the scenario.
//!
//! Each distinct message is stored once in a [`Catalog`], so a delivery takes 8 bytes. All times are relative to the
//! start of the schedule.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::time::Duration;

use nuhaven_proto::message::Header;
use nuhaven_proto::storage::{DeliveryNotes, Gap};
use nuhaven_proto::types::{MemberId, MessageId, Slot};

use crate::checker::Violations;
use crate::scenario::{Scenario, parse_content_type};

const TICK_MICROS: u64 = 10;

#[derive(Debug, Default)]
pub struct History {
    pub catalog: Catalog,
    /// The honest nodes that this host observed.
    pub nodes: Vec<NodeHistory>,
    /// Violations that clients noticed directly, such as a wrong payload.
    pub violations: Violations,
    /// When the observation ended.
    pub end: Duration,
    /// The start of the schedule on the nodes' wall clocks, if they agree.
    pub start_unix_micros: Option<u64>,
    /// The rosters after the scenario's first.
    pub rosters: Vec<std::sync::Arc<nuhaven_proto::roster::Roster>>,
}

/// The fields of a delivery record that are equal at every node, and the signature.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Version {
    pub id: MessageId,
    pub slot: Slot,
    pub prev: Option<MessageId>,
    /// Sorted, unverified links included.
    pub links: Vec<MessageId>,
    pub timestamp_micros: u64,
    pub size: u32,
    /// The publication index in the content type.
    pub publication: Option<u32>,
    pub signature: [u8; 64],
}

impl Version {
    /// Returns the index of the publication that this message carries, if its sender is that publication's node.
    pub fn find_publication(&self, scenario: &Scenario) -> Option<u32> {
        let publication = scenario.publications.get(self.publication? as usize)?;
        self.publication.filter(|_| publication.node == self.slot.sender.index())
    }

    pub fn from_header(header: &Header) -> Self {
        let mut links: Vec<_> = header.links().map(|link| link.id).collect();
        links.sort_unstable();
        links.dedup();
        Self {
            id: header.id(),
            slot: header.slot(),
            prev: header.prev().map(|prev| prev.id),
            links,
            timestamp_micros: nuhaven_client::convert_timestamp(header.timestamp_micros()).as_microsecond() as u64,
            size: header.payload_size() as u32,
            publication: parse_content_type(header.content_type()),
            signature: header.signature(),
        }
    }
}

#[derive(Debug, Default)]
pub struct Catalog {
    versions: Vec<Version>,
    indexes: HashMap<MessageId, u32>,
    /// Further signatures by version index. A Byzantine sender can create many valid signatures of one id.
    other_signatures: BTreeSet<(u32, [u8; 64])>,
    /// The slots of each version's links, if its header is known. A Byzantine sender can pair a slot with any id.
    link_slots: HashMap<u32, Vec<Slot>>,
}

impl Catalog {
    /// Returns the index of `version`. Different fields under a known id get a new index, which the checker rejects.
    pub fn intern(&mut self, version: Version) -> u32 {
        let next_index = self.versions.len() as u32;
        let index = *self.indexes.entry(version.id).or_insert(next_index);
        if let Some(known) = self.versions.get(index as usize)
            && (*known == version || *known == Version { signature: known.signature, ..version.clone() })
        {
            self.other_signatures.extend((known.signature != version.signature).then_some((index, version.signature)));
            return index;
        }
        self.versions.push(version);
        next_index
    }

    pub fn set_link_slots(&mut self, index: u32, slots: Vec<Slot>) {
        self.link_slots.extend((!slots.is_empty()).then_some((index, slots)));
    }

    pub fn get_link_slots(&self, index: u32) -> &[Slot] {
        self.link_slots.get(&index).map_or(&[], Vec::as_slice)
    }

    /// Returns a copy of a version for each further signature that it was delivered with.
    pub fn list_signature_variants(&self) -> Vec<Version> {
        let to_variant = |&(index, signature)| Version { signature, ..self.versions[index as usize].clone() };
        self.other_signatures.iter().map(to_variant).collect()
    }

    pub fn find_index(&self, id: &MessageId) -> Option<u32> {
        self.indexes.get(id).copied()
    }

    pub fn versions(&self) -> &[Version] {
        &self.versions
    }
}

/// The node-local marks of a delivery record.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Marks {
    pub is_late: bool,
    /// Set if the record is an alias.
    pub duplicate_of: Option<MessageId>,
    pub unverified_links: Vec<MessageId>,
}

impl Marks {
    pub fn from_notes(header: &Header, notes: &DeliveryNotes) -> Self {
        let unverified = header.links().enumerate().filter(|(index, _)| notes.unverified_links >> index & 1 == 1);
        let unverified_links = unverified.map(|(_, link)| link.id).collect();
        Self { is_late: notes.is_late, duplicate_of: notes.duplicate_of, unverified_links }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Delivery {
    /// Index into the catalog.
    pub version: u32,
    ticks: u32,
}

impl Delivery {
    pub fn received_at(self) -> Duration {
        Duration::from_micros(u64::from(self.ticks) * TICK_MICROS)
    }
}

/// One delivery log as its client read it. A restart continues the log; a wipe or a rollback opens another.
#[derive(Clone, Debug, Default)]
pub struct Log {
    pub opened_at: Duration,
    pub deliveries: Vec<Delivery>,
    /// Keyed by index into `deliveries`.
    pub marks: BTreeMap<usize, Marks>,
    /// Each gap with the number of deliveries before it.
    pub gaps: Vec<(usize, Gap)>,
}

/// A 201 response.
#[derive(Clone, Copy, Debug)]
pub struct Confirmation {
    pub publication: u32,
    pub id: MessageId,
    pub at: Duration,
}

#[derive(Clone, Debug, Default)]
pub struct NodeHistory {
    pub node: usize,
    /// Logs that a wipe or a rollback ended, oldest first.
    pub closed_logs: Vec<Log>,
    pub log: Log,
    pub confirmations: Vec<Confirmation>,
    /// Confirmed messages that the stream has not shown, and that a search of the stored log has found or reported as lost.
    pub searched_ids: HashSet<MessageId>,
    /// By publication, the number of its links that the client left out because this node had pruned them.
    pub omitted_link_counts: HashMap<u32, usize>,
    /// Members against which this node reported equivocation evidence.
    pub accused: Vec<MemberId>,
    /// When this node signed pending messages again. Only the simulator observes that.
    pub resign_times: Vec<Duration>,
    /// For sampled publications, the time from `delivered_at` in the record until the client had it.
    pub stream_delays: HashMap<u32, Duration>,
    /// The age limit, if the simulator has set one. This node's idempotency keys expire after it.
    pub max_age: Option<Duration>,
    /// The publications that the client sent again more than `max_age` after this node had first accepted them.
    pub expired_retries: HashSet<u32>,
    /// Whether the fault schedule has corrupted this node's disk.
    pub has_damaged_disk: bool,
    /// The oldest message in the stored log at, or just after, each of these ascending times.
    pub oldest_retained: Vec<(Duration, MessageId)>,
    snapshot: Log,
}

impl NodeHistory {
    pub fn new(node: usize) -> Self {
        Self { node, ..Self::default() }
    }

    pub fn record_delivery(&mut self, at: Duration, version: u32, marks: Marks) {
        if marks != Marks::default() {
            self.log.marks.insert(self.log.deliveries.len(), marks);
        }
        let ticks = (at.as_micros() as u64).div_ceil(TICK_MICROS).try_into().unwrap_or(u32::MAX);
        self.log.deliveries.push(Delivery { version, ticks });
    }

    pub fn record_gap(&mut self, gap: Gap) {
        self.log.gaps.push((self.log.deliveries.len(), gap));
    }

    pub fn record_confirmation(&mut self, at: Duration, publication: u32, id: MessageId) {
        self.confirmations.push(Confirmation { publication, id, at });
    }

    /// Saves the client's position together with the data directory.
    pub fn record_snapshot(&mut self) {
        self.snapshot = self.log.clone();
    }

    /// The client continues from the position that it had at the snapshot.
    pub fn record_rollback(&mut self, at: Duration) {
        self.open_log(Log { opened_at: at, ..self.snapshot.clone() });
    }

    /// The client continues from the start of the new log.
    pub fn record_wipe(&mut self, at: Duration) {
        self.open_log(Log { opened_at: at, ..Log::default() });
    }

    pub fn has_lost_data(&self) -> bool {
        self.has_damaged_disk || !self.closed_logs.is_empty()
    }

    pub fn logs(&self) -> impl Iterator<Item = &Log> {
        self.closed_logs.iter().chain([&self.log])
    }

    fn open_log(&mut self, log: Log) {
        self.closed_logs.push(std::mem::replace(&mut self.log, log));
    }
}
