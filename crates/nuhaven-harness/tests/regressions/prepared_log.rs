//! Writes deliveries into the log of a stopped node, to test the records that its HTTP API makes of them.

use nuhaven_proto::keys::NodeKey;
use nuhaven_proto::message::{Content, Draft, Message};
use nuhaven_proto::roster::SignedRoster;
use nuhaven_proto::storage::{DeliveryNotes, Record, Storage};
use nuhaven_proto::types::{MemberId, Seq, Slot};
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
    let (mut writer, mut flusher, ..) =
        nuhaven_store::open(node.file_system.clone(), nuhaven_store::Config::new(rand::random())).unwrap();
    let delivered_at_micros = std::time::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64;
    for (message, notes) in deliveries {
        writer.append(Record::Message(message));
        writer.append(Record::Delivery(message.header(), &DeliveryNotes { delivered_at_micros, ..notes.clone() }));
    }
    writer.start_sync();
    flusher.flush_batches().unwrap();
    drop((writer, flusher));
    node.start();
}

/// Returns the JSON Lines of the response, without the client library's interpretation of them.
pub fn read_records(request: RequestBuilder) -> Vec<Value> {
    request.expect_status(200).text().unwrap().lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}
