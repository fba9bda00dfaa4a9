//! A Byzantine sender uses what carriers leave behind at the voters.

use std::ops::Range;

use nuhaven_harness::scenario::Operation::{Heal, Kill, Partition, Restart, Wipe};
use nuhaven_harness::scenario::derive_seed;
use nuhaven_proto::keys::NodeKey;
use nuhaven_proto::message::{CarrierDraft, Draft, Header, Prior};
use nuhaven_proto::types::{MemberId, MessageId, MessageRef, Seq, Slot};

use crate::script::{
    ABANDON_TIMEOUT_MS, HIGH_INCARNATION, Run, STALL_TIMEOUT_MS, Script, TOTALITY_MS, check_cases, contains_bytes,
    create_content,
};

/// The majorities of 11 members overlap across one rotation. The new key gets a second id recorded in a renumbered carrier,
/// which node 0 misses, and then carries that id under the `seq` of the first. The voters may restart in between.
#[test]
fn id_of_a_renumbered_record_never_gets_the_seq_of_another() {
    check_cases([false, true], check_renumbered_record);
}

fn check_renumbered_record(should_restart: bool) {
    let mut run = Script::new(11).with_byzantine(10..11, "silent").start_run();
    let slot = create_slot(10, Seq::new(1, HIGH_INCARNATION, 0));
    let [first, second] = ["first", "second"]
        .map(|text| run.sign_draft(Draft { slot, content: create_content(text, &[]), ..Draft::default() }));
    run.send_message(&first);
    run.run_for(TOTALITY_MS);
    run.rotate_key(10);
    run.run_for(TOTALITY_MS);
    let key = NodeKey::from_seed(derive_seed(run.simulation.scenario().arguments.seed, "rotated key", 1));
    run.drop_packets(&[0], |packet| {
        packet.receiver.index() == 0 && Header::decode(packet.bytes.clone()).is_ok_and(|header| header.is_renumbered())
    });
    for (term, is_renumbered) in [(HIGH_INCARNATION + 1, true), (HIGH_INCARNATION + 3, false)] {
        let draft = CarrierDraft { seq: Seq::new(2, term, 0), prev: None, is_renumbered, original: &second };
        run.send_message(&draft.sign(&key).unwrap());
        run.run_for(TOTALITY_MS);
        assert_eq!(run.list_updates(1).len(), 2, "precondition: the second id is recorded");
        if should_restart && is_renumbered {
            run.apply_operations(&[Kill, Restart], &Vec::from_iter(1..10));
            run.run_for(TOTALITY_MS);
        }
    }
    run.pass_all_packets();
    run.run_for(TOTALITY_MS);
    let are_renumbered = Vec::from_iter(run.iter_deliveries(0).map(|delivery| delivery.header.is_renumbered()));
    assert_eq!(are_renumbered, [false, true]);
    run.finish(&[]);
}

const HOSTILE: usize = 9;

fn create_slot(sender: usize, seq: Seq) -> Slot {
    Slot { sender: MemberId(sender as u16), seq }
}

/// Node 0 and [`HOSTILE`] carry an update each, which all members prune. Then `wiped_nodes` lose their disks in turn.
fn start_with_carrier_gaps(wiped_nodes: Range<usize>) -> Run {
    start_script_with_carrier_gaps(Script::new(10), wiped_nodes)
}

fn start_script_with_carrier_gaps(script: Script, wiped_nodes: Range<usize>) -> Run {
    let mut run = script.with_byzantine(9..10, "silent").with_retention(10_000, &[]).start_run();
    run.run_until(2000);
    let carried = run.publish_update(0);
    run.drop_publications(&[0], &[carried]);
    run.run_for(1000);
    run.change_roster(0);
    run.run_for(1000);
    run.pass_all_packets();
    let original = run.sign_draft(Draft { slot: create_slot(HOSTILE, Seq::new(1, 9, 0)), ..Draft::default() });
    let seq = Seq::new(2, HIGH_INCARNATION - 1, 0);
    let carrier = CarrierDraft { seq, prev: None, is_renumbered: false, original: &original };
    run.send_message(&carrier.sign(&run.simulation.scenario().derive_key(HOSTILE)).unwrap());
    run.run_for(30_000);
    for node in wiped_nodes {
        run.apply_operations(&[Wipe, Restart], &[node]);
        run.run_for(4 * TOTALITY_MS);
        let gap_count = run.list_gaps(node).iter().filter(|gap| gap.last.seq.is_carrier()).count();
        assert_eq!(gap_count, 2, "precondition: node {node} has gaps over the carriers");
    }
    run
}

fn invent_update(sender: usize) -> MessageRef {
    MessageRef { slot: create_slot(sender, Seq::new(1, 7, 0)), id: MessageId([7; 32]) }
}

fn count_holders(run: &mut Run, draft: Draft) -> usize {
    let id = run.inject_draft(Draft { slot: create_slot(HOSTILE, Seq::new(2, HIGH_INCARNATION, 0)), ..draft }).id;
    run.run_for(2 * TOTALITY_MS);
    (0..HOSTILE).filter(|&node| run.find_delivery(node, id).is_some()).count()
}

#[test]
fn link_to_an_invented_update_below_a_gap_over_carriers_is_not_delivered() {
    check_cases([0, HOSTILE], |sender| {
        let mut run = start_with_carrier_gaps(2..HOSTILE);
        let content = create_content("reply", &[invent_update(sender)]);
        assert_eq!(count_holders(&mut run, Draft { content, ..Draft::default() }), 0);
        run.finish(&[]);
    });
}

#[test]
fn invented_prior_below_a_gap_over_carriers_blocks_no_node() {
    let mut run = start_with_carrier_gaps(2..HOSTILE);
    let prior = Prior::Other(Some(invent_update(HOSTILE)));
    assert_eq!(count_holders(&mut run, Draft { prior, ..Draft::default() }), HOSTILE);
    run.finish(&[]);
}

#[test]
fn gap_over_an_invented_prior_names_its_sender_and_blocks_no_answer_of_the_state() {
    let mut script = Script::new(10);
    script.options.state = true;
    let mut run = start_script_with_carrier_gaps(script, 2..HOSTILE);
    let invented = MessageRef { slot: create_slot(HOSTILE, Seq::new(1, HIGH_INCARNATION, 0)), id: MessageId([7; 32]) };
    let slot = create_slot(HOSTILE, Seq::new(2, HIGH_INCARNATION, 0));
    run.inject_draft(Draft { slot, prior: Prior::Other(Some(invented)), ..Draft::default() });
    for _ in 0..3 * TOTALITY_MS / 20 {
        run.run_for(20);
        assert_eq!((0..HOSTILE).find(|&node| run.simulation.get_engine(node).get_status().is_fetching_state), None);
    }
    for node in 0..HOSTILE {
        assert!(
            run.list_gaps(node).iter().any(|gap| gap.last == invented.slot),
            "precondition: node {node} has the gap"
        );
        assert_eq!(run.simulation.get_state_answer(node).unwrap().incomplete_senders, [HOSTILE]);
    }
}

/// Nodes 0 to 2 have recorded the update, and the others follow their echoes.
#[test]
fn link_to_a_real_update_below_a_gap_over_carriers_is_delivered() {
    let mut run = start_with_carrier_gaps(3..HOSTILE);
    let content = create_content("reply", &[run.get_publication(0, 0).header.origin()]);
    assert_eq!(count_holders(&mut run, Draft { content, ..Draft::default() }), HOSTILE);
    run.finish(&[]);
}

/// Revocations leave an update at node 0 alone, and its sender gets another id recorded at that `origin_seq`. The index is
/// then stable, so node 0 signs a reply that nobody echoes.
#[test]
fn reply_to_a_stranded_update_whose_index_has_another_id_fails_and_unblocks_its_sender() {
    let mut run = Script::new(20).with_byzantine(6..7, "silent").start_run();
    let slot = create_slot(6, Seq::new(1, HIGH_INCARNATION, 0));
    let [stranded, other] = ["stranded", "other"]
        .map(|text| run.sign_draft(Draft { slot, content: create_content(text, &[]), ..Draft::default() }));
    run.apply_operations(&[Partition], &[1, 2, 3, 4, 5]);
    run.send_message(&stranded);
    run.run_for(TOTALITY_MS);
    run.apply_operations(&[Kill], &Vec::from_iter(7..20));
    run.revoke_members(7..20);
    run.drop_packets(&[], |packet| contains_bytes(packet, b"stranded"));
    run.apply_operations(&[Heal], &[]);
    run.run_for(TOTALITY_MS);
    let seq = Seq::new(run.simulation.roster().roster().version, HIGH_INCARNATION + 1, 0);
    let carrier = CarrierDraft { seq, prev: None, is_renumbered: true, original: &other };
    run.send_message(&carrier.sign(&run.simulation.scenario().derive_key(6)).unwrap());
    run.run_for(TOTALITY_MS);
    run.pass_all_packets();
    assert_eq!([0, 1].map(|node| run.list_updates(node).len()), [2, 1], "precondition: only node 0 has both ids");
    run.publish_request(0, create_content("reply", &[stranded.header().reference()])).unwrap();
    run.run_for(ABANDON_TIMEOUT_MS + 2 * STALL_TIMEOUT_MS);
    assert_eq!(run.count_pending(0), 0);
    let later = run.publish_request(0, create_content("later", &[])).unwrap().reference.unwrap();
    run.run_for(TOTALITY_MS);
    assert!(run.find_delivery(1, later.id).is_some());
}
