//! How a node selects the members that it pulls from.

use std::sync::Arc;

use nuhaven_proto::types::Class;
use nuhaven_proto::wire::Packet;
use parking_lot::Mutex;

use crate::support::{Script, SimulationExt};

#[test]
fn member_that_served_the_header_is_asked_for_the_payload() {
    let mut simulation = Script::new().with_load(0..1, 5..6).start();
    let requests = Arc::new(Mutex::new(Vec::new()));
    let recorded = requests.clone();
    // Node 0 gets no push, and too few votes for the message to be popular.
    simulation.set_packet_filter(Some(Box::new(move |packet| {
        if let (0, Class::Control, Some(Packet::Pull { is_header_only, .. })) =
            (packet.sender.index(), packet.class, Packet::decode(&packet.bytes))
        {
            recorded.lock().push((packet.receiver, is_header_only));
        }
        let is_dropped =
            matches!((packet.class, packet.sender.index()), (Class::Inject | Class::Push, _) | (Class::Vote, 4..));
        packet.receiver.index() != 0 || !is_dropped
    })));
    simulation.run_until_ms(1500);
    let requests = requests.lock().clone();
    assert_eq!(requests[..2], [(requests[0].0, true), (requests[0].0, false)]);
    simulation.set_packet_filter(None);
    simulation.assert_all_delivered();
}
