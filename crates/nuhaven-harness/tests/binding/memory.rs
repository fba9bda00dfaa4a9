//! The resident memory of an engine, its store and its transport while a fifth of the members fill their limits.
//!
//! Each test measures the whole process, so run the ignored ones one at a time.

use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use nuhaven_harness::scenario::Scenario;
use nuhaven_node::allocator::AllocatorSwitch;
use nuhaven_proto::engine::{NodeState, Protocol};
use nuhaven_proto::message::Draft;
use nuhaven_proto::roster::{Budget, Quota};
use nuhaven_proto::types::{Class, MemberId, MessageRef, Seq, Slot, Votes};
use nuhaven_proto::wire::{ChainVotes, Frame, Packet};
use nuhaven_store::{Config, DiskFileSystem};
use rusty_fork::rusty_fork_test;

use super::full_transport::create_full_endpoint;
use super::node::{COMMITTED, DELIVERED, ECHOED, FEEDBACK_THRESHOLD, Node};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// What remains of 512 MB without the rows of `docs/bounds.md` that these tests do not fill.
const MAX_RESIDENT_BYTES: u64 = 512_000_000 - UNFILLED_BYTES;
/// The payload layer, peers' requests, most of the store's indexes, the sessions' loss repair, and the fence.
const UNFILLED_BYTES: u64 = (40 + 30 + 34 + 8 + 5) * 1_000_000;
/// The limits of the transport sum to 119 MB, to which the allocator adds.
const MAX_TRANSPORT_BYTES: u64 = 150_000_000;
const HOSTILE_SENDERS: Range<u16> = 2400..3000;
const HOSTILE_VOTER_COUNT: usize = 100;
const SAMPLE_SIZE: usize = 512;
/// All hostile senders are hubs, whose echo window is then 1,299, of which this is guaranteed.
const CHAIN_LENGTH: u32 = 811;
/// The senders offer this many messages beyond it, which the node must refuse.
const EXCESS_COUNT: u32 = 30;
/// Up to this many messages of each sender are delivered, one every 3 s, so that no chain is idle.
const DELIVERED_COUNT: u32 = 100;

/// An open message in the engine, the store and the allocator. A shorter chain lowers the bound by this for each missing message.
const BYTES_PER_MESSAGE: u64 = 260;

struct Attack {
    chain_length: u32,
    link_count: usize,
    /// The voters that echo the tips.
    echo_count: usize,
    /// Selects the indexes that the node gets.
    is_sent: fn(u32) -> bool,
    fills_transport: bool,
}

const ATTACK: Attack = Attack {
    chain_length: CHAIN_LENGTH,
    link_count: 0,
    echo_count: HOSTILE_VOTER_COUNT,
    is_sent: |_| true,
    fills_transport: true,
};

fn send_votes(node: &mut Node, ranks: Range<usize>, references: &[MessageRef], votes: Votes) {
    let frame =
        Frame { explicit: references.iter().map(|&reference| (reference, votes)).collect(), ..Frame::default() };
    let tip = node.sign_message(None, 0);
    node.send_frame(ranks, &frame, &tip);
    node.sent_packets.clear();
}

/// Each hostile voter names as many unknown chains and ids of its own as the node keeps.
fn fill_claim_limits(node: &mut Node) {
    let tip = node.sign_message(None, 0);
    for rank in SAMPLE_SIZE - HOSTILE_VOTER_COUNT..SAMPLE_SIZE {
        let create_slot =
            |sender, number| Slot { sender: MemberId(sender), seq: Seq::new(1, 4 * rank as u32 + number, 0) };
        for (number, ends) in [(0, ECHOED), (1, COMMITTED), (2, [0, 1, 0, 0])] {
            let create_chain = |sender| ChainVotes { tip: create_slot(sender, number), ends, is_current: true };
            node.send_frame([rank], &Frame { chains: (0..3000).map(create_chain).collect(), ..Frame::default() }, &tip);
        }
        for (number, votes) in [(0, Votes::ECHO), (1, Votes::COMMIT)] {
            let create_reference = |sender| MessageRef { slot: create_slot(sender, number), id: tip.header().id() };
            send_votes(node, rank..rank + 1, &Vec::from_iter((0..1024).map(create_reference)), votes);
        }
    }
}

fn start_node(directory: &Path) -> Node {
    // All messages arrive on one of the 16 stripes, which must carry the default budget.
    let budget = Budget {
        messages_per_second: 16 * Budget::DEFAULT.messages_per_second,
        bytes_per_second: 16 * Budget::DEFAULT.bytes_per_second,
    };
    let edit = |scenario: &mut Scenario| {
        scenario.budget = budget;
        HOSTILE_SENDERS.for_each(|sender| scenario.roles[usize::from(sender)].quota = Quota::HUB);
    };
    Node::start_on(DiskFileSystem::open(directory).unwrap(), Config::new(1), edit).0
}

fn read_peak_bytes() -> u64 {
    procfs::process::Process::myself().unwrap().status().unwrap().vmhwm.unwrap() << 10
}

/// The senders use most of the default budget for their messages, while the pools of unbound votes are full.
fn assert_memory_bound(Attack { chain_length, link_count, echo_count, is_sent, fills_transport }: Attack) {
    let directory = tempfile::tempdir().unwrap();
    let mut node = start_node(directory.path());
    node.run_steps(200);
    send_votes(&mut node, 0..SAMPLE_SIZE, &[], Votes::ECHO);
    node.run_steps(200);
    assert_eq!(node.engine.state(), NodeState::Ready, "precondition: the node echoes");
    let endpoint = fills_transport.then(|| create_full_endpoint(&node, HOSTILE_SENDERS));
    fill_claim_limits(&mut node);
    println!("peak_bytes {} before the messages", read_peak_bytes());
    let (mut tips, mut prefixes) = (Vec::new(), Vec::<Vec<MessageRef>>::new());
    let keys = Vec::from_iter(HOSTILE_SENDERS.map(|sender| node.scenario.derive_key(sender.into())));
    let mut template = Draft::default();
    node.sign_edited(None, |draft| template = draft.clone());
    let (mut delivered_count, mut sent_count) = (0, 0);
    let messages_per_step: u16 = if link_count <= 16 { 200 } else { 75 };
    let mut allocator = AllocatorSwitch::default();
    let period = u32::from(messages_per_step / 4);
    for index in 0..chain_length + chain_length / period + EXCESS_COUNT * (chain_length / CHAIN_LENGTH) {
        allocator.record_load(Duration::ZERO, 0, false);
        let links = prefixes.first().map_or(Vec::new(), |first| first[..link_count].to_vec());
        let mut references = Vec::new();
        for (rank, (sender, key)) in HOSTILE_SENDERS.map(MemberId).zip(&keys).enumerate() {
            let slot = Slot { sender, ..template.slot.with_index(index) };
            let mut draft = Draft { slot, prev: tips.get(rank).copied(), ..template.clone() };
            draft.content.links.extend(links.iter().filter(|link| link.slot.sender != sender));
            draft.content.key_hash.0[..4].copy_from_slice(&index.to_le_bytes());
            let message = draft.sign(key).unwrap();
            if index < DELIVERED_COUNT || is_sent(index) {
                node.engine.handle_packet(node.now, sender, Class::Push, message.bytes().clone());
                sent_count += 1;
            }
            if sender.0 % messages_per_step == 0 {
                node.run_steps(1);
            }
            references.push(message.header().reference());
        }
        tips = references.clone();
        prefixes.extend((index < DELIVERED_COUNT).then(|| references.clone()));
        if index % period == 0 {
            send_votes(&mut node, 0..FEEDBACK_THRESHOLD, &prefixes[delivered_count], Votes::DELIVERED);
            delivered_count += 1;
        } else if index % period == period / 2 && is_sent(index) {
            send_votes(&mut node, SAMPLE_SIZE - echo_count..SAMPLE_SIZE, &references, Votes::ECHO);
        }
    }
    let (delivery_count, version_count) = (node.run_steps(100), node.engine.get_status().tracked_messages);
    let peak_bytes = read_peak_bytes();
    println!("sent_count {sent_count}, version_count {version_count}, peak_bytes {peak_bytes}");
    assert_eq!(delivery_count, delivered_count * HOSTILE_SENDERS.len(), "precondition: every chain advances");
    let max_count = CHAIN_LENGTH as usize * HOSTILE_SENDERS.len();
    assert!(
        version_count >= max_count.min(sent_count - delivery_count) * 99 / 100,
        "precondition: the windows are full"
    );
    assert!(version_count <= max_count * 101 / 100, "version_count {version_count} exceeds {max_count}");
    // A new process has none of the pages that the allocator retains.
    drop((node, endpoint));
    mimalloc::collect(true);
    allocator.record_load(Duration::ZERO, 0, false);
    let mut node = start_node(directory.path());
    node.run_steps(200);
    let _endpoint = fills_transport.then(|| create_full_endpoint(&node, HOSTILE_SENDERS));
    allocator.record_load(Duration::ZERO, 0, false);
    fill_claim_limits(&mut node);
    let peak_bytes = read_peak_bytes();
    println!("peak_bytes {peak_bytes} after a restart");
    let missing_count = u64::from(CHAIN_LENGTH - chain_length) * HOSTILE_SENDERS.len() as u64;
    let max_bytes = MAX_RESIDENT_BYTES - missing_count * BYTES_PER_MESSAGE;
    assert!(peak_bytes <= max_bytes, "peak_bytes {peak_bytes} exceeds {max_bytes}");
}

rusty_fork_test! {
    #[test]
    fn full_claim_limits_and_short_chains_stay_within_their_part_of_512_mb() {
        assert_memory_bound(Attack { chain_length: 60, link_count: 64, fills_transport: false, ..ATTACK });
    }

    #[test]
    fn full_transport_stays_within_150_mb() {
        let (node, _) = Node::start();
        let initial_bytes = read_peak_bytes();
        let _endpoint = create_full_endpoint(&node, HOSTILE_SENDERS);
        let byte_count = read_peak_bytes() - initial_bytes;
        println!("byte_count {byte_count}");
        assert!(byte_count <= MAX_TRANSPORT_BYTES, "byte_count {byte_count} exceeds {MAX_TRANSPORT_BYTES}");
    }
}

#[test]
fn sample_is_queried_for_a_stalled_slot_whose_votes_may_have_been_evicted() {
    for is_pool_full in [false, true] {
        let (mut node, first) = Node::start_voting();
        assert_eq!(node.send_ends(0.., &first, DELIVERED), 1);
        if is_pool_full {
            fill_claim_limits(&mut node);
        }
        let second = node.sign_message(Some(&first), 0);
        node.push_message(&second);
        node.run_steps(200);
        let query = (node.voters[0], Packet::Query(vec![second.header().slot()]));
        assert_eq!(node.sent_packets.contains(&query), is_pool_full);
    }
}

#[test]
#[ignore = "signs and verifies 520,000 messages"]
fn full_windows_of_advancing_chains_stay_within_512_mb() {
    assert_memory_bound(ATTACK);
}

#[test]
#[ignore = "signs and verifies 520,000 messages"]
fn full_windows_of_messages_with_links_stay_within_512_mb() {
    assert_memory_bound(Attack { link_count: 64, echo_count: FEEDBACK_THRESHOLD, ..ATTACK });
}

#[test]
#[ignore = "signs and verifies 520,000 messages"]
fn full_windows_that_get_no_echo_stay_within_512_mb() {
    assert_memory_bound(Attack { link_count: 16, is_sent: |index| index != DELIVERED_COUNT, ..ATTACK });
}

#[test]
#[ignore = "signs 520,000 messages"]
fn advancing_chains_with_holes_stay_within_512_mb() {
    assert_memory_bound(Attack { is_sent: |index| index % 2 == 1, ..ATTACK });
}
