//! The search for pruned history waits for every reachable member that serves it, and for nothing else.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use nuhaven_harness::scenario::Operation::{Heal, Kill, Partition, Pause, Restart, Resume, Wipe};
use nuhaven_harness::simulator::{Action, DiskSpeed, Packet, Throttle};
use nuhaven_proto::config::WORKING_SPACE_BYTES;
use nuhaven_proto::engine::Settings;
use nuhaven_proto::message::{Content, Draft, Header};
use nuhaven_proto::types::{Class, MemberId, SendQueues, Seq, Slot};
use nuhaven_proto::wire;
use nuhaven_store::{FileId, FileSystem};

use crate::gaps::GAP_TIMEOUT_MS;
use crate::script::{Run, Script, TOTALITY_MS, check_cases};

const RETURNING: usize = 0;
const HOLDER: usize = 6;
const RESTART_MS: u64 = 40_000;
/// Many deadlines long.
const MINUTE_MS: u64 = 60_000;
/// The holder in the tests of a long search. It votes, while members 5 and 6 are offline.
const SLOW_HOLDER: usize = 4;

/// Node 1 publishes `message_count` messages, which only `holders` retain until [`RESTART_MS`].
fn create_script(message_count: u64, holders: &[usize]) -> Script {
    let mut script = Script::new(7).with_retention(10_000, holders);
    (0..message_count).for_each(|index| _ = script.add_publication(1000 + 2 * index, 1, &[]));
    script
}

fn run_until_pruned(script: &Script) -> Run {
    let mut run = script.start_run();
    run.apply_operations(&[Kill], &[RETURNING]);
    run.run_until(RESTART_MS);
    run
}

/// Prolongs a search, by passing one response per second and node for the first 100 slots of node 1.
struct SlowSearch {
    /// A bit for each node that has got its response in this second.
    served_nodes: Arc<AtomicU64>,
}

impl SlowSearch {
    /// `is_passed` filters all other packets.
    fn start(run: &mut Run, is_passed: impl Fn(&Packet) -> bool + Send + Sync + 'static) -> Self {
        let served_nodes = Arc::new(AtomicU64::new(0));
        let (served, chain) = (served_nodes.clone(), run.get_publication(1, 0).header.slot().chain());
        let is_searched = move |header: Header| (chain..chain.with_index(100)).contains(&header.slot());
        run.drop_packets(&[RETURNING], move |packet| {
            if packet.class == Class::Pull && Header::decode(packet.bytes.clone()).is_ok_and(is_searched) {
                served.fetch_or(1 << packet.receiver.0, Ordering::Relaxed) >> packet.receiver.0 & 1 == 1
            } else {
                !is_passed(packet)
            }
        });
        Self { served_nodes }
    }

    fn run_until(&self, run: &mut Run, end_ms: u64) {
        while run.get_time_ms() < end_ms {
            run.run_until(end_ms.min(run.get_time_ms() + 1000));
            self.served_nodes.store(0, Ordering::Relaxed);
        }
    }
}

/// The holder does not know the speed of its uplink, so its first responses fill the link's queue.
#[test]
fn history_that_a_slow_holder_serves_is_not_a_gap() {
    let cases = [(25_000, 2000, 1000), (10_000, 2000, 400), (25_000, 60_000, 35)];
    check_cases(
        (1..=5).flat_map(|seed| cases.map(|case| (seed, case))),
        |(seed, (uplink, payload_size, message_count))| {
            let mut script = create_script(message_count, &[HOLDER]);
            script.set_payload_size(payload_size);
            script.arguments.seed = seed;
            let mut run = run_until_pruned(&script);
            let throttle = Throttle::Link { downlink: 1_000_000, uplink };
            run.simulation.apply_action(&Action::SetThrottle(vec![HOLDER], Some(throttle)));
            run.apply_operations(&[Restart], &[RETURNING]);
            run.run_for(MINUTE_MS + TOTALITY_MS);
            assert_eq!(run.list_gaps(RETURNING), []);
            assert!(!run.is_ready(RETURNING), "precondition: the transfer outlasts many deadlines");
            // Five minutes at 25 kB/s. Pulls that time out in its queue double the transfer.
            run.run_for(5 * MINUTE_MS * 25_000 / uplink);
            assert_eq!(
                (run.list_gaps(RETURNING), run.list_publications(RETURNING).len() as u64),
                (Vec::new(), message_count)
            );
        },
    );
}

/// Asserts that [`RETURNING`] gets 35 messages of 60 kB from a holder with `uplink` bytes per second. Unless that speed
/// `is_configured`, responses to pulls from before the search fill the link's queue, and the answers wait behind them.
fn check_large_messages_of_slow_holder(uplink: u64, is_configured: bool) {
    check_cases(1..=20, |seed| {
        let mut script = create_script(35, &[HOLDER]);
        script.set_payload_size(60_000);
        script.arguments.seed = seed;
        let setting = if is_configured { uplink } else { Settings::default().uplink_bytes_per_second };
        script.options.configured_uplink_by_node.insert(HOLDER, setting);
        let mut run = run_until_pruned(&script);
        let throttle = Throttle::Link { downlink: 1_000_000, uplink };
        run.simulation.apply_action(&Action::SetThrottle(vec![HOLDER], Some(throttle)));
        run.apply_operations(&[Restart], &[RETURNING]);
        run.wait_until(14 * MINUTE_MS, 1000, |run| run.is_ready(RETURNING));
        assert_eq!((run.list_gaps(RETURNING), run.list_publications(RETURNING)), (Vec::new(), Vec::from_iter(0..35)));
    });
}

#[test]
fn large_messages_of_a_holder_with_a_configured_uplink_of_10_kb_per_second_are_not_a_gap() {
    check_large_messages_of_slow_holder(10_000, true);
}

#[test]
fn large_messages_of_a_holder_with_an_unconfigured_uplink_of_15_kb_per_second_are_not_a_gap() {
    check_large_messages_of_slow_holder(15_000, false);
}

/// The holder's requests for reports wait in its own queue for longer than the timeout of its sessions.
#[test]
fn large_messages_of_a_holder_with_an_unconfigured_uplink_of_10_kb_per_second_are_not_a_gap() {
    check_large_messages_of_slow_holder(10_000, false);
}

/// Copies would keep a slow holder from serving anything new until its deadline has passed.
#[test]
fn holder_answers_the_queued_copies_of_a_pull_with_one_response() {
    let mut run = create_script(2, &[HOLDER]).start_run();
    run.run_until(TOTALITY_MS);
    let targets = [0, 1].map(|index| wire::Target { slot: run.get_publication(1, index).header.slot(), id: None });
    let response_count = Arc::new(AtomicU64::new(0));
    let counter = response_count.clone();
    run.simulation.set_packet_filter(Some(Box::new(move |packet| {
        counter.fetch_add(u64::from(packet.class == Class::Pull), Ordering::Relaxed);
        true
    })));
    let [sender, receiver] = [RETURNING, HOLDER].map(|node| MemberId(node as u16));
    let bytes = wire::Packet::Pull(targets.repeat(4), u32::MAX).encode();
    run.simulation.inject_packet(Packet { sender, receiver, class: Class::Control, bytes });
    run.run_for(1000);
    assert_eq!(response_count.load(Ordering::Relaxed), 2);
}

/// The later update cannot be delivered before the history, and a gap over what a member serves would be a loss.
#[test]
#[should_panic(expected = "known issue M78")]
fn known_issue_m78_slow_holder_delays_later_updates_beyond_the_time_limit() {
    let mut script = create_script(10, &[HOLDER]);
    script.set_payload_size(60_000);
    let later = script.add_publication(RESTART_MS - 1000, 1, &[]);
    let mut run = run_until_pruned(&script);
    let throttle = Throttle::Link { downlink: 1_000_000, uplink: 25_000 };
    run.simulation.apply_action(&Action::SetThrottle(vec![HOLDER], Some(throttle)));
    run.apply_operations(&[Restart], &[RETURNING]);
    run.run_for(GAP_TIMEOUT_MS + TOTALITY_MS);
    let is_in_time = run.list_publications(RETURNING).contains(&later);
    run.wait_until(2 * MINUTE_MS, 1000, |run| run.is_ready(RETURNING));
    assert_eq!(run.list_publications(RETURNING), Vec::from_iter(0..=later));
    assert!(is_in_time, "known issue M78");
}

/// The only holder serves one small message per second, and each extends the search.
#[test]
#[should_panic(expected = "known issue M82")]
fn known_issue_m82_holder_at_the_minimum_rate_delays_the_replies_of_other_senders_without_a_bound() {
    let mut script = create_script(100, &[HOLDER]);
    let later = script.add_publication(RESTART_MS - 2000, 1, &[]);
    let reply = script.add_publication(RESTART_MS - 1000, 2, &[later]);
    let mut run = run_until_pruned(&script);
    let search = SlowSearch::start(&mut run, |_| true);
    run.apply_operations(&[Restart], &[RETURNING]);
    search.run_until(&mut run, RESTART_MS + MINUTE_MS);
    let is_in_time = run.list_publications(RETURNING).contains(&reply);
    run.pass_all_packets();
    run.wait_until(MINUTE_MS, 1000, |run| run.list_publications(RETURNING).contains(&reply));
    assert!(is_in_time, "known issue M82");
}

#[test]
fn history_of_many_holders_that_share_a_slow_downlink_is_not_a_gap() {
    check_cases([(125_000, 60_000), (30_000, 60_000), (30_000, 2000)], |(downlink, payload_size)| {
        let mut script = create_script(40, &Vec::from_iter(8..20));
        script.set_payload_size(payload_size);
        script.arguments.node_count = 20;
        let mut run = run_until_pruned(&script);
        let throttle = Throttle::Link { downlink, uplink: downlink };
        run.simulation.apply_action(&Action::SetThrottle(vec![RETURNING], Some(throttle)));
        run.apply_operations(&[Restart], &[RETURNING]);
        run.wait_until(10 * MINUTE_MS, 1000, |run| run.is_ready(RETURNING));
        assert_eq!((run.list_gaps(RETURNING), run.list_publications(RETURNING).len()), (Vec::new(), 40));
    });
}

#[test]
fn returning_node_delivers_current_updates_within_the_totality_limit_although_a_member_is_offline() {
    let mut script = create_script(100, &[HOLDER]);
    let current = script.add_publication(RESTART_MS - 1000, 1, &[]);
    script.arguments.retention_bytes = Some(64 << 20);
    let mut run = run_until_pruned(&script);
    run.apply_operations(&[Kill], &[HOLDER]);
    run.apply_operations(&[Restart], &[RETURNING]);
    // No round trip fits between the holder's return and the limit.
    run.run_for(TOTALITY_MS - 1);
    assert_eq!(run.list_publications(RETURNING), [current]);
    assert_eq!(Vec::from_iter(run.list_gaps(RETURNING).iter().map(|gap| gap.last.end())), [100]);
    run.apply_operations(&[Restart], &[HOLDER]);
    run.run_for(TOTALITY_MS);
    let violations = run.simulation.finish().violations;
    assert!(violations.is_empty(), "{violations:#?}");
}

#[test]
fn gap_is_recorded_at_once_if_every_member_lacks_the_history() {
    let mut run = run_until_pruned(&create_script(100, &[RETURNING]));
    // The second node is told by the first, which retains its own gap across a restart, that it lacks those slots too.
    for node in [RETURNING, HOLDER] {
        run.apply_operations(&[Wipe, Restart], &[node]);
        run.run_for(TOTALITY_MS);
        assert_eq!(Vec::from_iter(run.list_gaps(node).iter().map(|gap| gap.last.end())), [100], "node {node}");
        assert!(run.is_ready(node));
        run.apply_operations(&[Kill, Restart], &[node]);
    }
}

#[test]
fn search_soon_after_another_waits_for_a_paused_holder() {
    let mut script = create_script(1, &[HOLDER]);
    let held = script.add_publication(RESTART_MS + 10_000, 2, &[]);
    let mut run = script.start_run();
    run.apply_operations(&[Kill], &[RETURNING, HOLDER]);
    run.run_until(RESTART_MS);
    run.apply_operations(&[Restart], &[RETURNING, HOLDER]);
    run.apply_operations(&[Kill], &[5]);
    // The second message reaches the returning node neither by push nor by pull before the others have pruned it.
    let has_claimed = Arc::new(AtomicU64::new(0));
    let claim_count = has_claimed.clone();
    run.simulation.set_packet_filter(Some(Box::new(move |packet| {
        let control = wire::Packet::decode(&packet.bytes).filter(|_| packet.class == Class::Control);
        let is_claim = matches!(control, Some(wire::Packet::Holdings(holdings, _)) if !holdings.ranges.is_empty());
        claim_count.fetch_add(u64::from(is_claim && packet.receiver.index() == RETURNING), Ordering::Relaxed);
        packet.receiver.index() != RETURNING || packet.class <= Class::Control
    })));
    while has_claimed.load(Ordering::Relaxed) == 0 {
        assert!(run.get_time_ms() < RESTART_MS + MINUTE_MS, "precondition: the holder claims the second message");
        run.run_for(100);
    }
    run.apply_operations(&[Pause], &[HOLDER]);
    run.run_for(GAP_TIMEOUT_MS - 1500);
    assert_eq!(Vec::from_iter(run.list_gaps(RETURNING).iter().map(|gap| gap.last.sender.index())), [1]);
    run.simulation.set_packet_filter(None);
    run.apply_operations(&[Resume], &[HOLDER]);
    run.run_for(TOTALITY_MS);
    assert_eq!(run.list_publications(RETURNING), [held]);
}

/// [`HOLDER`] catches up from `SOURCE`, whose responses never reach [`RETURNING`].
#[test]
fn member_that_gets_the_history_after_its_denial_is_asked_again() {
    const SOURCE: usize = 5;
    check_cases([0, 1000, 2000], |delay_ms| {
        let mut run = create_script(20, &[SOURCE, HOLDER]).start_run();
        run.apply_operations(&[Kill], &[RETURNING, HOLDER]);
        run.run_until(RESTART_MS);
        run.apply_operations(&[Restart], &[RETURNING, HOLDER]);
        let has_denied = Arc::new(AtomicBool::new(false));
        let denial_flag = has_denied.clone();
        run.drop_packets(&[RETURNING, HOLDER], move |packet| {
            let control = wire::Packet::decode(&packet.bytes).filter(|_| packet.class == Class::Control);
            let is_denial = matches!(control, Some(wire::Packet::Holdings(holdings, _)) if holdings.ranges.is_empty());
            let is_to_returning = (packet.sender.index(), packet.receiver.index()) == (HOLDER, RETURNING);
            denial_flag.fetch_or(is_denial && is_to_returning, Ordering::Relaxed);
            packet.class == Class::Pull
        });
        run.wait_until(TOTALITY_MS, 10, |_| has_denied.load(Ordering::Relaxed));
        run.run_for(delay_ms);
        run.drop_packets(&[RETURNING], |packet| {
            packet.class == Class::Pull && (packet.sender.index(), packet.receiver.index()) == (SOURCE, RETURNING)
        });
        run.run_for(GAP_TIMEOUT_MS + TOTALITY_MS);
        assert_eq!(run.list_publications(HOLDER).len(), 20, "precondition: the holder has caught up");
        assert_eq!((run.list_gaps(RETURNING), run.list_publications(RETURNING)), (Vec::new(), Vec::from_iter(0..20)));
    });
}

#[test]
fn searching_node_votes_for_the_senders_whose_history_it_has() {
    let mut script = create_script(100, &[SLOW_HOLDER]);
    let unrelated =
        Vec::from_iter((0..100).map(|index| script.add_publication(RESTART_MS + 6000 + 50 * index, 2, &[])));
    let related = script.add_publication(RESTART_MS + 11_000, 1, &[]);
    let mut run = run_until_pruned(&script);
    run.apply_operations(&[Kill], &[5, 6]);
    run.apply_operations(&[Restart], &[RETURNING]);
    SlowSearch::start(&mut run, |_| true).run_until(&mut run, RESTART_MS + 13_000);
    assert!(!run.is_ready(RETURNING), "precondition: the search waits for the holder");
    // Two senders' updates have no order without a link.
    let delivered: (Vec<_>, Vec<_>) = run.list_publications(3)[100..].iter().partition(|&&index| index != related);
    assert_eq!(delivered, (unrelated, vec![related]));
    assert_eq!(run.simulation.get_engine(RETURNING).get_counters().following_starts, 0);
}

#[test]
fn outages_of_the_searching_node_suspend_its_deadline_without_restarting_it() {
    let mut run = run_until_pruned(&create_script(100, &[HOLDER]));
    run.simulation.set_packet_filter(Some(Box::new(|packet| packet.class != Class::Pull)));
    run.apply_operations(&[Restart], &[RETURNING]);
    run.run_for(GAP_TIMEOUT_MS - 1000);
    run.apply_operations(&[Pause], &[RETURNING]);
    run.run_for(20_000);
    run.apply_operations(&[Resume], &[RETURNING]);
    run.run_for(1000);
    assert_eq!(run.list_gaps(RETURNING), []);
    run.run_for(GAP_TIMEOUT_MS - 1500);
    assert_eq!(run.list_gaps(RETURNING).len(), 1);
}

/// Returns what [`RETURNING`] delivers if `holders` retain the first 50 of 100 messages, and no member retains the rest.
fn fetch_prefix_from(holders: &[usize]) -> Vec<u32> {
    let mut script = create_script(50, holders);
    (0..50).for_each(|index| _ = script.add_publication(6000 + index, 1, &[]));
    script.arguments.node_count = 20;
    let mut run = script.start_run();
    run.run_until(5000);
    run.apply_operations(&[Kill], holders);
    run.run_until(RESTART_MS);
    assert_eq!(run.list_publications(1).len(), 100, "precondition: the holders have missed 50 messages");
    run.apply_operations(&[Restart], holders);
    run.run_for(TOTALITY_MS);
    run.apply_operations(&[Wipe, Restart], &[RETURNING]);
    run.run_for(GAP_TIMEOUT_MS + 2 * TOTALITY_MS);
    assert!(run.is_ready(RETURNING));
    run.list_publications(RETURNING)
}

#[test]
fn history_before_a_gap_is_delivered_if_enough_holders_report_it() {
    assert_eq!(fetch_prefix_from(&[14, 15, 16, 17, 18, 19]), Vec::from_iter(0..50));
}

/// One holder's word is no path to a confirmed id.
#[test]
fn history_before_a_gap_is_part_of_that_gap_if_one_member_holds_it() {
    assert_eq!(fetch_prefix_from(&[HOLDER]), Vec::<u32>::new());
}

/// The packets that reach [`RETURNING`] offer as little proof as those of an honest single holder before a gap.
#[test]
fn second_version_of_pruned_history_is_not_delivered_from_its_only_holder() {
    const SENDER: usize = 5;
    let create_content = |payload: &'static str| Content { payload: payload.into(), ..Content::default() };
    let mut run = create_script(0, &[HOLDER]).start_run();
    run.apply_operations(&[Kill], &[RETURNING]);
    run.run_until(1000);
    run.set_reachability(|sender, receiver| (sender, receiver) == (SENDER, HOLDER));
    let second_version = run.inject_message(SENDER, u32::MAX, create_content("open"));
    run.run_for(500);
    // The holder never learns of the decided version, and so keeps offering its own.
    run.set_reachability(|sender, receiver| {
        ![sender, receiver].contains(&HOLDER) && ![sender, receiver].contains(&RETURNING)
    });
    run.run_for(TOTALITY_MS);
    let decided = run.inject_message(SENDER, u32::MAX, create_content("closed"));
    let successor = run.inject_successor(decided, create_content("still closed"));
    run.inject_successor(successor, create_content("closed all day"));
    run.run_until(RESTART_MS);
    assert!(run.find_delivery(1, decided.id).is_some(), "precondition: the other version is decided");
    run.set_reachability(|sender, receiver| {
        ![sender, receiver].contains(&HOLDER) || [sender, receiver].contains(&RETURNING)
    });
    run.apply_operations(&[Restart], &[RETURNING]);
    run.run_for(GAP_TIMEOUT_MS + 2 * TOTALITY_MS);
    let counters = run.simulation.get_engine(RETURNING).get_counters();
    assert!(counters.pulled_messages > 0, "precondition: the holder serves its version");
    assert!(run.find_delivery(RETURNING, second_version.id).is_none());
    assert_eq!(counters.skipped_messages, 3);
}

#[test]
fn holder_whose_report_cannot_decide_its_messages_does_not_delay_later_ones() {
    let mut script = create_script(50, &[HOLDER]);
    (0..50).for_each(|index| _ = script.add_publication(6000 + index, 1, &[]));
    let later = script.add_publication(RESTART_MS + TOTALITY_MS, 1, &[]);
    let mut run = script.start_run();
    run.run_until(5000);
    run.apply_operations(&[Kill], &[HOLDER]);
    run.run_until(RESTART_MS);
    run.apply_operations(&[Restart], &[HOLDER]);
    run.run_for(TOTALITY_MS);
    assert_eq!(run.list_gaps(HOLDER).len(), 1, "precondition: the holder has missed 50 messages");
    run.apply_operations(&[Wipe, Restart], &[RETURNING]);
    run.run_for(TOTALITY_MS);
    assert_eq!(run.list_publications(RETURNING).last(), Some(&later));
}

#[test]
fn searching_node_votes_for_the_sender_whose_history_it_lacks() {
    let mut script = create_script(100, &[SLOW_HOLDER]);
    let update = script.add_publication(RESTART_MS + TOTALITY_MS, 1, &[]);
    let mut run = run_until_pruned(&script);
    run.apply_operations(&[Kill], &[5, 6]);
    run.apply_operations(&[Restart], &[RETURNING]);
    SlowSearch::start(&mut run, |_| true).run_until(&mut run, RESTART_MS + 3 * TOTALITY_MS);
    assert!(!run.list_publications(RETURNING).contains(&update), "precondition: the search waits for the holder");
    assert!(run.list_publications(3).contains(&update));
}

/// Node 1 restarts at `restart_ms`, while the quorum needs a node that searches its history. Returns whether all updates are
/// delivered during that search, after a crash of the searching node and after a partition.
fn publish_around_a_restart(restart_ms: u64) -> [bool; 2] {
    [(Kill, Restart), (Partition, Heal)].map(|(leave, rejoin)| {
        let mut script = create_script(100, &[SLOW_HOLDER]);
        (script.options.monitor, script.arguments.retention_bytes) = (true, Some(64 << 20));
        let start_ms = RESTART_MS + TOTALITY_MS;
        let first = script.add_publication(start_ms, 1, &[]);
        let reply = script.add_publication(start_ms + 1000, 2, &[first]);
        script.add_publication(start_ms + 2000, 1, &[reply]);
        (0..20).for_each(|index| _ = script.add_publication(start_ms + 6000 + 30 * index, 1, &[reply]));
        let mut run = script.start_run();
        run.apply_operations(&[leave], &[RETURNING]);
        run.run_until(RESTART_MS);
        run.apply_operations(&[Kill], &[5, 6]);
        run.apply_operations(&[rejoin], &[RETURNING]);
        let search = SlowSearch::start(&mut run, |_| true);
        search.run_until(&mut run, restart_ms);
        run.apply_operations(&[Kill, Restart], &[1]);
        search.run_until(&mut run, start_ms + 4000 + 2 * TOTALITY_MS);
        assert!(!run.list_publications(RETURNING).contains(&first), "precondition: the search waits for the holder");
        // The client's retries during the restart can pass each other. The oracle checks the order of their acceptance.
        let has_all_updates = |run: &Run, node| {
            let mut publications = run.list_publications(node);
            publications.sort_unstable();
            publications.into_iter().eq(0..123)
        };
        let is_delivered = has_all_updates(&run, 3);
        run.pass_all_packets();
        run.run_for(TOTALITY_MS);
        assert!(has_all_updates(&run, RETURNING), "{leave:?}");
        run.finish(&[]);
        is_delivered
    })
}

#[test]
fn searching_node_votes_for_restarted_senders_and_for_replies_that_it_cannot_deliver() {
    assert_eq!(publish_around_a_restart(RESTART_MS + 3000), [true; 2]);
}

/// A restarted sender waits until a quorum has delivered its last message, which the searching node cannot do.
#[test]
#[should_panic(expected = "known issue M75")]
fn known_issue_m75_restarted_sender_waits_for_a_voter_that_searches_its_history() {
    assert_eq!(publish_around_a_restart(RESTART_MS + 9000), [true; 2], "known issue M75");
}

#[test]
fn tip_beside_a_fork_is_fetched_after_the_members_that_have_pruned_it_restart() {
    let mut run = Script::new(7).with_byzantine(5..6, "silent").with_retention(10_000, &[HOLDER]).start_run();
    let create_content = |payload: &'static str| Content { payload: payload.into(), ..Content::default() };
    run.apply_operations(&[Kill], &[RETURNING]);
    let first = run.inject_message(5, 1, create_content("first"));
    let tip = run.inject_successor(first, create_content("tip"));
    run.run_for(2000);
    let slot = Slot { seq: Seq::new(1, 100_000, 0), ..first.slot };
    let fork = run.inject_draft(Draft { slot, prev: Some(first), content: create_content("fork"), ..Draft::default() });
    run.run_until(RESTART_MS);
    assert_eq!(run.simulation.get_reader(1).find_by_id(fork.id).unwrap(), None, "precondition: the fork is pruned");
    run.apply_operations(&[Kill, Restart], &run.list_honest_nodes());
    run.run_for(TOTALITY_MS);
    assert_eq!([first, tip, fork].map(|message| run.find_delivery(RETURNING, message.id).is_some()), [true; 3]);
}

#[test]
fn holder_is_awaited_while_the_disk_of_the_searching_node_blocks() {
    const MESSAGE_COUNT: u64 = 100 + 2 * MINUTE_MS / 50;
    let mut script = create_script(100, &[HOLDER]);
    (100..MESSAGE_COUNT).for_each(|index| _ = script.add_publication(RESTART_MS + 50 * index, 2, &[]));
    let mut run = run_until_pruned(&script);
    // The transfer lasts until the unsynced writes have reached their limit.
    let search = SlowSearch::start(&mut run, |_| true);
    run.apply_operations(&[Restart], &[RETURNING]);
    search.run_until(&mut run, RESTART_MS + TOTALITY_MS);
    let speed = DiskSpeed { fsync_time: Duration::from_secs(3600), bytes_per_second: None };
    run.simulation.apply_action(&Action::SetThrottle(vec![RETURNING], Some(Throttle::Disk(speed))));
    search.run_until(&mut run, RESTART_MS + MINUTE_MS);
    run.simulation.set_packet_filter(None);
    run.run_for(2 * MINUTE_MS);
    run.simulation.apply_action(&Action::SetThrottle(vec![RETURNING], None));
    run.run_for(2 * TOTALITY_MS);
    let delivered_count = run.list_publications(RETURNING).len() as u64;
    assert_eq!((run.list_gaps(RETURNING), delivered_count), (Vec::new(), MESSAGE_COUNT));
}

#[test]
fn holder_is_awaited_while_the_searching_node_lacks_the_roster_of_its_messages() {
    let mut run = create_script(20, &[HOLDER]).start_run();
    run.run_until(5000);
    run.simulation.apply_action(&Action::RotateKey { node: RETURNING });
    run.simulation.apply_action(&Action::SpreadRoster);
    run.run_until(RESTART_MS);
    run.simulation.set_packet_filter(Some(Box::new(|packet| {
        let control = wire::Packet::decode(&packet.bytes).filter(|_| packet.class == Class::Control);
        !matches!(control, Some(wire::Packet::Roster(_)))
    })));
    run.apply_operations(&[Wipe, Restart], &[RETURNING]);
    run.run_for(2 * MINUTE_MS);
    assert!(run.list_publications(RETURNING).is_empty(), "precondition: roster version 1 is missing");
    run.simulation.set_packet_filter(None);
    run.run_for(2 * TOTALITY_MS);
    assert_eq!((run.list_gaps(RETURNING), run.list_publications(RETURNING)), (Vec::new(), Vec::from_iter(0..20)));
}

#[test]
fn member_with_the_same_fragments_of_pruned_history_does_not_delay_a_gap() {
    let (mut script, lossy_nodes) = (create_script(200, &[]), [RETURNING, HOLDER]);
    // The other members prune the history after 10 s.
    let later = script.add_publication(15_000, 1, &[]);
    let mut run = script.start_run();
    run.simulation.set_packet_filter(Some(Box::new(move |packet| {
        let is_odd = |header: Header| header.slot().index() % 2 == 1;
        packet.class <= Class::Control
            || !lossy_nodes.contains(&packet.receiver.index())
            || !Header::decode(packet.bytes.clone()).is_ok_and(is_odd)
    })));
    run.run_until(15_000 + TOTALITY_MS);
    for node in lossy_nodes {
        assert_eq!(run.list_publications(node).last(), Some(&later), "node {node}");
        assert!(run.list_gaps(node).iter().any(|gap| gap.last.index() == 199), "precondition: a gap at node {node}");
    }
}

const HELD_COUNT: u32 = 300;
const CORRUPT_PUBLICATIONS: [u32; 3] = [75, 150, 225];

/// Flips a bit in the stored header of `publication` at `node`.
fn corrupt_publication(run: &Run, node: usize, publication: u32) {
    let (header, file_system) =
        (run.get_publication(node, publication).header.bytes(), run.simulation.get_file_system(node));
    let mut segments =
        file_system.list_files().unwrap().into_iter().filter(|(file, _)| matches!(file, FileId::Segment(_)));
    let location = segments.find_map(|(file, size)| {
        let bytes = file_system.read_range(file, 0..size).unwrap();
        Some((file, bytes.windows(header.len()).position(|window| window == &header[..])?))
    });
    let (file, offset) = location.expect("precondition: a segment contains the header");
    file_system.flip_bit(file, (offset + header.len() / 2) as u64, 0).unwrap();
}

/// Restarts [`RETURNING`] in a federation of four, in which only node 2 retains the history, and its records of
/// [`CORRUPT_PUBLICATIONS`] are corrupt. Returns the run and the publications that node 2 can serve.
fn start_search_at_corrupt_holder(offline_nodes: &[usize]) -> (Run, Vec<u32>) {
    let mut script = create_script(HELD_COUNT.into(), &[RETURNING, 2]);
    script.arguments.node_count = 4;
    script.set_payload_size(2000);
    script.add_publication(RESTART_MS - 1000, 1, &[]);
    let mut run = run_until_pruned(&script);
    run.apply_operations(&[Kill], &[2]);
    CORRUPT_PUBLICATIONS.into_iter().for_each(|publication| corrupt_publication(&run, 2, publication));
    run.apply_operations(&[Restart], &[2]);
    run.run_for(1000);
    run.apply_operations(&[Kill], offline_nodes);
    run.apply_operations(&[Restart], &[RETURNING]);
    (run, (0..=HELD_COUNT).filter(|publication| !CORRUPT_PUBLICATIONS.contains(publication)).collect())
}

#[test]
fn only_the_corrupt_records_of_a_holder_become_gaps_and_without_a_timeout() {
    let (mut run, intact) = start_search_at_corrupt_holder(&[]);
    run.run_for(TOTALITY_MS);
    assert_eq!(run.list_publications(RETURNING), intact);
    assert!(run.is_ready(RETURNING));
}

#[test]
fn intact_records_between_corrupt_ones_are_delivered_if_a_member_is_offline() {
    let (mut run, intact) = start_search_at_corrupt_holder(&[3]);
    run.run_for(GAP_TIMEOUT_MS + 2 * TOTALITY_MS);
    let delivered = run.list_publications(RETURNING);
    assert_eq!(delivered.last(), intact.last(), "precondition: the search has ended");
    assert!(delivered.len() >= 150, "precondition: the updates outside the corrupt range are delivered");
    assert_eq!(delivered, intact);
}

#[test]
fn intact_records_between_unreadable_ones_are_delivered() {
    // With a working space of 8 MiB, the node has only the headers of most messages until they are the next to deliver.
    for (max_bytes, timeout_count) in [(WORKING_SPACE_BYTES, 1), (8 << 20, CORRUPT_PUBLICATIONS.len() as u64)] {
        let mut script = create_script(HELD_COUNT.into(), &[RETURNING, 2]);
        script.arguments.node_count = 4;
        script.set_payload_size(60_000);
        script.add_publication(RESTART_MS - 1000, 1, &[]);
        script.options.working_space_bytes = Some(max_bytes);
        let mut run = run_until_pruned(&script);
        // A holder claims an unreadable record, and neither serves nor refuses it.
        run.simulation.set_packet_filter(Some(Box::new(|packet| {
            let is_unreadable = |header: Header| CORRUPT_PUBLICATIONS.contains(&header.slot().index());
            packet.class != Class::Pull || !Header::decode(packet.bytes.clone()).is_ok_and(is_unreadable)
        })));
        run.apply_operations(&[Restart], &[RETURNING]);
        run.run_for(timeout_count * (GAP_TIMEOUT_MS + 2 * TOTALITY_MS));
        let intact = Vec::from_iter((0..=HELD_COUNT).filter(|index| !CORRUPT_PUBLICATIONS.contains(index)));
        assert_eq!(run.list_publications(RETURNING), intact, "max_bytes {max_bytes}");
    }
}

/// The later messages exceed the working space, so the others prune them before the node can fetch them.
#[test]
fn unreadable_segment_becomes_a_gap_although_its_holder_could_serve_later_history_without_end() {
    let mut script = create_script(20, &[HOLDER, RETURNING]);
    (0..MINUTE_MS / 50).for_each(|index| _ = script.add_publication(RESTART_MS - 20_000 + 50 * index, 1, &[]));
    script.set_payload_size(60_000);
    (script.options.segment_size, script.options.working_space_bytes) = (Some(256 << 10), Some(8 << 20));
    let mut run = script.start_run();
    run.apply_operations(&[Kill], &[RETURNING]);
    run.run_until(15_000);
    run.apply_operations(&[Kill, Restart], &[HOLDER]);
    run.run_until(RESTART_MS);
    run.simulation.get_file_system(HOLDER).fail_reads(Some("0000000000000000.log"));
    run.apply_operations(&[Restart], &[RETURNING]);
    run.run_for(GAP_TIMEOUT_MS);
    assert_eq!(run.list_gaps(RETURNING), []);
    run.run_for(2 * TOTALITY_MS);
    assert!(!run.list_gaps(RETURNING).is_empty());
    run.run_for(MINUTE_MS);
    let delivered = run.list_publications(RETURNING);
    assert!(delivered.ends_with(&Vec::from_iter(20..20 + MINUTE_MS as u32 / 50)), "delivered {delivered:?}");
}

#[test]
fn holder_serves_the_history_if_its_read_errors_end_before_the_deadline() {
    let mut script = create_script(20, &[HOLDER]);
    script.options.segment_size = Some(16 << 10);
    script.set_payload_size(2000);
    let mut run = run_until_pruned(&script);
    run.apply_operations(&[Kill, Restart], &[HOLDER]);
    run.run_for(TOTALITY_MS);
    run.simulation.get_file_system(HOLDER).fail_reads(Some(".log"));
    run.apply_operations(&[Kill], &[5]);
    // The restarts make the read errors outlast a deadline, but no search.
    for _ in 0..4 {
        run.apply_operations(&[Kill, Restart], &[RETURNING]);
        run.run_for(GAP_TIMEOUT_MS - 1000);
    }
    assert!(run.list_publications(RETURNING).is_empty(), "precondition: the history is unreadable");
    run.simulation.get_file_system(HOLDER).fail_reads(None);
    run.run_for(TOTALITY_MS);
    assert_eq!((run.list_gaps(RETURNING), run.list_publications(RETURNING)), (Vec::new(), Vec::from_iter(0..20)));
}

/// Nodes 1 and 2 cite each other and restart in turn. Their history is several times the working space of [`RETURNING`].
/// Returns once [`RETURNING`], with a working space of 8 MiB, has delivered 30 of the 480 maps that only [`HOLDER`] retains.
fn start_catch_up_from_one_holder() -> Run {
    const ROUND_COUNT: u64 = 10;
    const ROUND_MS: u64 = 2500;
    let (mut script, mut links) = (create_script(0, &[HOLDER, RETURNING]), Vec::new());
    for (round, turn) in (0..ROUND_COUNT).flat_map(|round| (0..4).map(move |turn| (round, turn))) {
        let (start_ms, sender) = (ROUND_MS * round + 1000 + 300 * turn, 1 + turn as usize % 2);
        let last = (0..12).map(|index| script.add_publication(start_ms + index, sender, &links)).max();
        links = Vec::from_iter(last);
    }
    script.set_payload_size(65_536);
    script.options.working_space_bytes = Some(8 << 20);
    let mut run = script.start_run();
    run.apply_operations(&[Kill], &[RETURNING]);
    for round in 1..ROUND_COUNT {
        run.run_until(ROUND_MS * round);
        run.apply_operations(&[Kill, Restart], &[1 + round as usize % 2]);
    }
    run.run_until(RESTART_MS + 2 * TOTALITY_MS);
    run.apply_operations(&[Restart], &[RETURNING]);
    while run.simulation.get_engine(RETURNING).get_counters().delivered_messages < 30 {
        assert!(run.get_time_ms() < RESTART_MS + 4 * TOTALITY_MS, "precondition: the catch-up starts");
        run.run_for(1);
    }
    run
}

#[test]
fn holder_that_crashes_during_a_catch_up_is_awaited_for_the_next_and_for_the_deferred_messages() {
    let mut run = start_catch_up_from_one_holder();
    run.apply_operations(&[Kill], &[HOLDER]);
    run.run_for(GAP_TIMEOUT_MS - 1000);
    assert_eq!(run.list_gaps(RETURNING), []);
    // A response that the crash has cut off counts as arriving for half a deadline.
    let is_cut_off = run.simulation.get_endpoint(RETURNING).has_partial_response(MemberId(HOLDER as u16));
    run.run_for(2 * TOTALITY_MS + if is_cut_off { GAP_TIMEOUT_MS / 2 } else { 0 });
    assert!(!run.list_gaps(RETURNING).is_empty(), "precondition: the holder crashed before the end of the catch-up");
    assert!(run.is_ready(RETURNING), "gaps {:?}", run.list_gaps(RETURNING));
}

/// The previous test without its extension. The delay decides whether the crash cuts off a response.
#[test]
#[should_panic(expected = "known issue M81")]
fn known_issue_m81_response_that_a_crash_cuts_off_delays_the_gap() {
    for delay_ms in (0..1000).step_by(50) {
        let mut run = start_catch_up_from_one_holder();
        run.run_for(delay_ms);
        run.apply_operations(&[Kill], &[HOLDER]);
        run.run_for(GAP_TIMEOUT_MS - 1000 + 2 * TOTALITY_MS);
        assert!(run.is_ready(RETURNING), "known issue M81: delay_ms {delay_ms}");
    }
}

#[test]
fn holder_that_stops_serving_is_not_awaited_for_each_part_of_a_full_backlog() {
    let mut run = start_catch_up_from_one_holder();
    run.simulation
        .set_packet_filter(Some(Box::new(|packet| packet.sender.index() != HOLDER || packet.class != Class::Pull)));
    run.run_for(2 * GAP_TIMEOUT_MS + TOTALITY_MS);
    assert!(run.is_ready(RETURNING), "gaps {:?}", run.list_gaps(RETURNING));
}

/// The retained message decides the id of the last pruned one, whose header decides all others.
#[test]
fn full_backlog_fetches_the_header_of_a_decided_id() {
    let mut script = create_script(HELD_COUNT.into(), &[HOLDER, RETURNING]);
    script.set_payload_size(60_000);
    script.add_publication(RESTART_MS - 1000, 1, &[]);
    script.options.working_space_bytes = Some(8 << 20);
    let mut run = run_until_pruned(&script);
    run.apply_operations(&[Restart], &[RETURNING]);
    run.simulation.run_for(Duration::from_millis(4 * TOTALITY_MS));
    let counters = run.simulation.get_engine(RETURNING).get_counters();
    assert_eq!((counters.delivered_messages, counters.skipped_messages), (u64::from(HELD_COUNT) + 1, 0));
}

#[test]
fn pruned_history_beyond_the_working_space_is_transferred_about_once() {
    let mut script = create_script(HELD_COUNT.into(), &[HOLDER, RETURNING]);
    script.set_payload_size(60_000);
    script.options.working_space_bytes = Some(8 << 20);
    let mut run = run_until_pruned(&script);
    let pulled_bytes = Arc::new(AtomicU64::new(0));
    let counted_bytes = pulled_bytes.clone();
    run.simulation.set_packet_filter(Some(Box::new(move |packet| {
        let size = if packet.class == Class::Pull { packet.bytes.len() as u64 } else { 0 };
        counted_bytes.fetch_add(size, Ordering::Relaxed);
        true
    })));
    run.apply_operations(&[Restart], &[RETURNING]);
    run.simulation.run_for(Duration::from_millis(4 * TOTALITY_MS));
    let counters = run.simulation.get_engine(RETURNING).get_counters();
    assert_eq!(counters.delivered_messages, u64::from(HELD_COUNT), "precondition: the history is delivered");
    let ratio = pulled_bytes.load(Ordering::Relaxed) as f64 / counters.delivered_payload_bytes as f64;
    assert!(ratio < 1.5, "ratio {ratio}");
}

/// Returns the peak disk usage of [`RETURNING`], in units of its size limit, while it searches under load.
fn measure_disk_usage_of_search(offline_nodes: &[usize]) -> f64 {
    const MAX_BYTES: u64 = 16 << 20;
    const MESSAGE_COUNT: u64 = 1000;
    let mut script = create_script(1, &[]);
    (0..MESSAGE_COUNT).for_each(|index| _ = script.add_publication(RESTART_MS + 50 * index, 1, &[]));
    script.set_payload_size(65_536);
    script.options.retention_bytes_by_node.insert(RETURNING, MAX_BYTES);
    let mut run = run_until_pruned(&script);
    run.apply_operations(&[Kill], offline_nodes);
    run.apply_operations(&[Restart], &[RETURNING]);
    let mut peak_bytes = 0;
    while run.get_time_ms() < RESTART_MS + MINUTE_MS + TOTALITY_MS {
        run.run_for(500);
        peak_bytes = peak_bytes.max(run.simulation.get_file_system(RETURNING).get_used_bytes());
    }
    assert_eq!(run.list_publications(3).len() as u64, 1 + MESSAGE_COUNT, "precondition: node 3 delivers the load");
    peak_bytes as f64 / MAX_BYTES as f64
}

#[test]
fn search_with_an_offline_member_stays_near_the_size_limit() {
    let usage = measure_disk_usage_of_search(&[]);
    assert!(usage <= 2.0, "precondition: usage {usage} with all members online");
    let usage = measure_disk_usage_of_search(&[HOLDER]);
    assert!(usage <= 2.0, "usage {usage}");
}

/// The other members need every vote of [`RETURNING`]. Member 2 cites the searched sender.
#[test]
fn searching_node_with_a_full_backlog_keeps_voting() {
    const MAX_BYTES: u64 = 8 << 20;
    const MESSAGE_COUNT: u32 = 600;
    let start_ms = RESTART_MS + TOTALITY_MS;
    for loses_pushes in [false, true] {
        let mut script = create_script(100, &[SLOW_HOLDER]);
        let first = script.add_publication(start_ms - 2000, 1, &[]);
        for index in 0..MESSAGE_COUNT {
            script.add_publication(
                start_ms + 60 * u64::from(index),
                1 + index as usize % 2,
                &[first][..usize::from(index == 1)],
            );
        }
        script.set_payload_size(65_536);
        (script.options.working_space_bytes, script.options.monitor) = (Some(MAX_BYTES), true);
        let mut run = run_until_pruned(&script);
        run.apply_operations(&[Kill], &[5, 6]);
        run.apply_operations(&[Restart], &[RETURNING]);
        let (federation, lost_keys) = (run.simulation.roster().roster().federation, std::sync::Mutex::new(Vec::new()));
        let search = SlowSearch::start(&mut run, move |packet| {
            let is_lost = |slot: Slot| loses_pushes && slot.index() % 10 == 9;
            let mut lost_keys = lost_keys.lock().unwrap();
            let lost_offer = wire::Offer::decode(&packet.bytes).filter(|wire::Offer { descriptor, .. }| {
                let mut indexes = descriptor.first.index()..descriptor.last().end();
                packet.class == Class::Inject && indexes.any(|index| is_lost(descriptor.first.with_index(index)))
            });
            let describe = nuhaven_proto::unit::Description::from_offer;
            lost_keys.extend(lost_offer.iter().map(|offer| describe(offer).compute_identity(federation).1));
            match packet.class {
                _ if packet.receiver.index() != RETURNING => true,
                Class::Push => !Header::decode(packet.bytes.clone()).is_ok_and(|header| is_lost(header.slot())),
                Class::Inject => lost_offer.is_none(),
                Class::Shard => {
                    !wire::ShardEntries::decode(&packet.bytes).unwrap().any(|entry| lost_keys.contains(&entry.key))
                }
                _ => true,
            }
        });
        search.run_until(&mut run, start_ms + 60 * u64::from(MESSAGE_COUNT) + TOTALITY_MS);
        assert!(!run.list_publications(RETURNING).contains(&first), "precondition: the search waits for the holder");
        assert_eq!(run.list_publications(3).len() as u32, 101 + MESSAGE_COUNT, "loses_pushes {loses_pushes}");
        run.simulation.set_packet_filter(None);
        run.run_for(2 * TOTALITY_MS);
        let mut delivered = run.list_publications(RETURNING);
        delivered.sort_unstable();
        assert_eq!(delivered, Vec::from_iter(0..101 + MESSAGE_COUNT), "loses_pushes {loses_pushes}");
    }
}

/// Node 3 takes part only in the search, so the sender and the two searching nodes are the only voters.
#[test]
fn updates_that_searching_nodes_have_voted_for_survive_the_loss_of_the_senders_disk() {
    const SENDER: usize = 1;
    const SEARCHING_NODES: [usize; 2] = [RETURNING, 2];
    let mut script = create_script(100, &[3]);
    script.arguments.node_count = 4;
    let start_ms = RESTART_MS + TOTALITY_MS;
    let saved = Vec::from_iter((0..100).map(|index| script.add_publication(start_ms + 60 * index, SENDER, &[])));
    script.set_payload_size(65_536);
    script.options.working_space_bytes = Some(8 << 20);
    let mut run = run_until_pruned(&script);
    run.apply_operations(&[Kill], &[2]);
    run.apply_operations(&[Wipe], &[2]);
    run.apply_operations(&[Restart], &SEARCHING_NODES);
    let is_passed = |packet: &Packet| {
        use wire::Packet::{Holdings, Pull, Search};
        let control = wire::Packet::decode(&packet.bytes).filter(|_| packet.class == Class::Control);
        ![packet.sender.index(), packet.receiver.index()].contains(&3)
            || matches!(control, Some(Search(_) | Holdings(..) | Pull(..)))
    };
    SlowSearch::start(&mut run, is_passed).run_until(&mut run, start_ms + 60 * saved.len() as u64 + 2000);
    assert!(run.list_publications(SENDER).ends_with(&saved), "precondition: the sender has delivered the updates");
    for node in SEARCHING_NODES {
        assert!(!run.list_publications(node).contains(&saved[0]), "precondition: node {node} waits for the holder");
    }
    run.apply_operations(&[Kill, Wipe], &[SENDER]);
    run.simulation.set_packet_filter(None);
    run.apply_operations(&[Restart], &[SENDER]);
    run.run_for(2 * TOTALITY_MS);
    for node in 0..4 {
        let delivered = run.list_publications(node);
        assert!(delivered.ends_with(&saved), "node {node} delivered {delivered:?}");
    }
}

/// The rest of that response never arrives, although the holder is heard again.
#[test]
fn holder_that_restarts_during_a_response_is_asked_again_within_the_totality_limit() {
    let mut script = create_script(2, &[HOLDER]);
    script.set_payload_size(60_000);
    let mut run = script.start_run();
    run.apply_operations(&[Partition], &[RETURNING]);
    run.run_until(RESTART_MS);
    let throttle = Throttle::Link { downlink: 1_000_000, uplink: 25_000 };
    run.simulation.apply_action(&Action::SetThrottle(vec![HOLDER], Some(throttle)));
    run.apply_operations(&[Heal], &[]);
    let has_partial_response =
        |run: &mut Run| run.simulation.get_endpoint(RETURNING).has_partial_response(MemberId(HOLDER as u16));
    run.wait_until(TOTALITY_MS, 10, has_partial_response);
    run.apply_operations(&[Kill], &[HOLDER]);
    run.simulation.apply_action(&Action::SetThrottle(vec![HOLDER], None));
    // The search starts meanwhile, and ends the ordinary pulls.
    run.run_for(1500);
    run.apply_operations(&[Restart], &[HOLDER]);
    run.run_for(TOTALITY_MS);
    assert_eq!((run.list_gaps(RETURNING), run.list_publications(RETURNING)), (Vec::new(), vec![0, 1]));
}
