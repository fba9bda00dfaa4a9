//! Writes histories into the logs of stopped nodes.

use nuhaven_node::files::{read_key, read_roster};
use nuhaven_proto::keys::NodeKey;
use nuhaven_proto::message::{Content, Draft, Message, compute_request_digest};
use nuhaven_proto::storage::{DeliveryNotes, Record, Storage};
use nuhaven_proto::types::{KeyHash, MemberId, Seq, Slot};
use nuhaven_store::{FileId, FileSystem, LegacyRecord, Writer};

use crate::network::{Network, Node};

/// Signs consecutive messages.
pub struct Incarnation {
    key: NodeKey,
    /// The next message.
    pub draft: Draft,
    is_format_1: bool,
}

impl Incarnation {
    pub fn new(network: &Network, sender: u16, number: u32) -> Self {
        let config = &network.nodes[usize::from(sender)].config;
        let federation = read_roster(&config.roster_file).unwrap().roster().federation;
        let slot = Slot { sender: MemberId(sender), seq: Seq::new(1, number, 0) };
        Self {
            key: read_key(&config.key_file).unwrap(),
            draft: Draft { federation, slot, ..Draft::default() },
            is_format_1: false,
        }
    }

    /// Makes it sign like the releases up to 0.6.0.
    pub fn with_format_1(self) -> Self {
        Self { is_format_1: true, ..self }
    }

    /// The default timestamp is 0, at which the key of a fetched message has expired.
    pub fn with_present_time(mut self) -> Self {
        self.draft.timestamp_micros = jiff::Timestamp::now().as_microsecond() as u64;
        self
    }

    pub fn sign_content(&mut self, content: Content) -> Message {
        let Content { key_hash, payload, content_type, links, attributes } = &content;
        let link_ids = Vec::from_iter(links.iter().map(|link| link.id));
        self.draft.request_digest =
            compute_request_digest(*key_hash, blake3::hash(payload).into(), content_type, &link_ids, attributes);
        self.draft.content = content;
        let mut message = self.draft.sign(&self.key).unwrap();
        if self.is_format_1 {
            // Byte 64 is the format, and the omitted bytes are the fields that format 2 has added.
            let mut bytes = [&message.bytes()[..154], &message.bytes()[175..]].concat();
            bytes[64] = 1;
            let id = Message::decode(bytes.clone().into()).unwrap().header().id();
            bytes[..64].copy_from_slice(&self.key.sign(&id.0));
            message = Message::decode(bytes.into()).unwrap();
        }
        self.draft.prev = Some(message.header().reference());
        self.draft.slot = self.draft.slot.with_index(self.draft.slot.index() + 1);
        message
    }

    pub fn sign_text(&mut self, text: &str) -> Message {
        self.sign_reply(text, &[])
    }

    /// `text` is both the payload and the idempotency key.
    pub fn sign_reply(&mut self, text: &str, cited: &[&Message]) -> Message {
        self.sign_content(Content {
            links: cited.iter().map(|message| message.header().reference()).collect(),
            key_hash: KeyHash::from_key(text.as_bytes()),
            payload: text.to_owned().into(),
            ..Content::default()
        })
    }
}

pub fn get_id(message: &Message) -> String {
    message.header().id().to_string()
}

pub fn write_deliveries(node: &Node, deliveries: &[(&Message, DeliveryNotes)]) {
    let delivered_at_micros = jiff::Timestamp::now().as_microsecond() as u64;
    let deliveries: Vec<_> = deliveries
        .iter()
        .map(|(message, notes)| (*message, DeliveryNotes { delivered_at_micros, ..notes.clone() }))
        .collect();
    append_records(
        node,
        deliveries
            .iter()
            .flat_map(|(message, notes)| [Record::Message(message), Record::Delivery(message.header(), notes)]),
    );
}

pub fn append_records<'a>(node: &Node, records: impl IntoIterator<Item = Record<'a>>) {
    write_log(node, |writer| records.into_iter().for_each(|record| writer.append(record)));
}

pub fn append_legacy_record(node: &Node, record: LegacyRecord) {
    write_log(node, |writer| writer.append_legacy_record(record));
}

/// Leaves `message` pending at its sender `node`, as the releases up to 0.6.0 did.
pub fn append_pending_update(node: &Node, message: &Message) {
    append_legacy_record(node, LegacyRecord::Incarnation(message.header().slot().chain().seq));
    append_records(node, [Record::Message(message)]);
}

fn write_log(node: &Node, append: impl FnOnce(&mut Writer)) {
    let config = nuhaven_store::Config::new(rand::random());
    let (mut writer, mut flusher, ..) = nuhaven_store::open(node.file_system.clone(), config).unwrap();
    append(&mut writer);
    writer.start_sync();
    flusher.flush_batches().unwrap();
}

/// Returns the file and offset of every occurrence of `pattern` in the log of `node`.
pub fn find_bytes(node: &Node, pattern: &[u8]) -> Vec<(FileId, u64)> {
    let mut locations = Vec::new();
    for (file, size) in node.file_system.list_files().unwrap() {
        let bytes = node.file_system.read_range(file, 0..size).unwrap();
        let matches = bytes.windows(pattern.len()).enumerate().filter(|(_, window)| *window == pattern);
        locations.extend(matches.map(|(offset, _)| (file, offset as u64)));
    }
    locations
}

pub fn damage_bytes(node: &Node, pattern: &[u8]) {
    for (file, offset) in find_bytes(node, pattern) {
        node.file_system.flip_bit(file, offset, 0).unwrap();
    }
}
