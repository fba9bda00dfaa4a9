//! Writes deliveries into the log of a stopped node.

use nuhaven_proto::keys::NodeKey;
use nuhaven_proto::message::{Content, Draft, Message};
use nuhaven_proto::roster::SignedRoster;
use nuhaven_proto::storage::{DeliveryNotes, Record, Storage};
use nuhaven_proto::types::{MemberId, Seq, Slot};
use nuhaven_store::FileSystem;
use reqwest::blocking::RequestBuilder;
use serde_json::Value;

use crate::network::{Network, Node, RequestExt};

/// Signs `content` as the first message of `incarnation`, without a `prev`.
pub fn sign_message(network: &Network, sender: usize, incarnation: u32, content: Content) -> Message {
    let roster = SignedRoster::decode(std::fs::read(&network.nodes[0].config.roster_file).unwrap().into()).unwrap();
    let slot = Slot { sender: MemberId(sender as u16), seq: Seq::new(1, incarnation, 0) };
    let draft = Draft { federation: roster.roster().federation, slot, content, ..Draft::default() };
    draft.sign(&NodeKey::from_seed(network.spec.derive_key_seed(sender))).unwrap()
}

pub fn start_with_deliveries(node: &mut Node, deliveries: &[(&Message, DeliveryNotes)]) {
    let now_micros = std::time::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64;
    append_deliveries(node.file_system.clone(), now_micros, deliveries);
    node.start();
}

pub fn append_deliveries(
    file_system: impl FileSystem,
    delivered_at_micros: u64,
    deliveries: &[(&Message, DeliveryNotes)],
) {
    let (mut writer, mut flusher, ..) =
        nuhaven_store::open(file_system, nuhaven_store::Config::new(rand::random())).unwrap();
    for (message, notes) in deliveries {
        writer.append(Record::Message(message));
        writer.append(Record::Delivery(message.header(), &DeliveryNotes { delivered_at_micros, ..notes.clone() }));
    }
    writer.start_sync();
    flusher.flush_batches().unwrap();
}

/// Returns the JSON Lines of the response, without the client library's interpretation of them.
pub fn read_records(request: RequestBuilder) -> Vec<Value> {
    request.expect_status(200).text().unwrap().lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}
