//! Live traffic at a node with a link of 1 Mbit/s.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use nuhaven_harness::scenario::Operation::{Kill, Restart};
use nuhaven_harness::simulator::{Action, Throttle};
use nuhaven_proto::types::Class;

use crate::support::{Script, SimulationExt};

const LINK_RATE: u64 = 125_000;
const MAP_SIZE: usize = 60_000;
const MIXED_SIZES: [u32; 8] = [65_000, 1000, 1000, 1000, 1000, 1000, 1000, 1000];

/// Small updates let the node measure its uplink. A push of one map to all members would take 9 s of it.
#[test]
fn sender_with_the_default_uplink_setting_offers_each_map_once() {
    let mut script = Script::new().with_load(0..50 * 40, 0..1);
    for (index, item) in script.publications.iter_mut().enumerate() {
        item.at = Duration::from_millis(500) * index as u32;
        item.size = if index >= 20 && index % 10 == 0 { MAP_SIZE as u32 } else { 1000 };
    }
    let mut simulation = script.start();
    simulation.apply_action(&Action::SetThrottle(
        vec![0],
        Some(Throttle::Link { downlink: 20 * LINK_RATE, uplink: LINK_RATE }),
    ));
    [Kill, Restart].into_iter().for_each(|operation| simulation.apply_operation_at(0, operation, [0]));
    simulation.run_until_ms(9900);
    let byte_count = Arc::new(AtomicUsize::new(0));
    let filter_count = byte_count.clone();
    simulation.set_packet_filter(Some(Box::new(move |packet| {
        if packet.sender.index() == 0 && matches!(packet.class, Class::Push | Class::Inject) {
            filter_count.fetch_add(packet.bytes.len(), Ordering::Relaxed);
        }
        true
    })));
    simulation.run_until_ms(22_000);
    let (byte_count, delivery_count) = (byte_count.load(Ordering::Relaxed), simulation.list_deliveries(5).len());
    assert!(
        byte_count < 2 * 3 * MAP_SIZE && delivery_count == 40,
        "byte_count {byte_count}, delivery_count {delivery_count}"
    );
}

/// Publishes 55% of node 0's link for 80 s, in updates whose sizes cycle through `sizes`. Returns whether that node has all
/// 5 s later.
fn has_updates_in_time(seed: u64, sizes: &[u32], configured_uplink: Option<u64>) -> bool {
    let mut script = Script::new().with_load(0..50 * 600, 1..4);
    script.arguments.seed = seed;
    script.options.configured_uplink_by_node.extend(configured_uplink.map(|rate| (0, rate)));
    for (index, item) in script.publications.iter_mut().enumerate() {
        (item.at, item.size) = (item.at * 8 / 3, sizes[index % sizes.len()]);
    }
    let mut simulation = script.start();
    simulation
        .apply_action(&Action::SetThrottle(vec![0], Some(Throttle::Link { downlink: LINK_RATE, uplink: LINK_RATE })));
    let mut has_all_at = |at_ms| {
        simulation.run_until_ms(at_ms);
        simulation.get_engine(0).get_counters().delivered_messages == 600
    };
    let is_in_time = has_all_at(85_000);
    assert!(is_in_time || has_all_at(400_000), "the node of seed {seed} has stalled");
    is_in_time
}

#[test]
fn maps_among_small_updates_fit_a_slow_link() {
    for seed in 1..=4 {
        assert!(has_updates_in_time(seed, &MIXED_SIZES, Some(LINK_RATE)), "seed {seed}");
    }
}

/// The first map arrives before the node has measured its link. About one seed in four fails.
#[test]
#[should_panic(expected = "known issue M5")]
fn known_issue_m5_maps_among_small_updates_leave_an_unmeasured_link_behind() {
    assert!(has_updates_in_time(1, &[9000], None), "precondition: the same bytes in equal updates fit");
    assert_eq!((1..=32).find(|&seed| !has_updates_in_time(seed, &MIXED_SIZES, None)), None, "known issue M5");
}
