use std::time::Duration;

use rand::{RngExt, SeedableRng};

use super::*;
use crate::roster::server::MAX_RANGE_VERSION_COUNT;
use crate::roster::signed::encode_value;
use crate::types::MAX_PACKET_SIZE;

const ROUND_TRIP: Duration = Duration::from_millis(100);

/// Peers below `faulty_count` advertise a version in every round trip, before any honest peer. Depending on
/// its id, such a peer is silent, sends a forged manifest, withholds chunks and ranges, or corrupts them.
struct Network {
    honest_history: RosterHistory,
    peer_count: u16,
    faulty_count: u16,
    loss_probability: f64,
    /// Whether faulty peers advertise a false newer version to a node that lacks only older versions.
    is_version_always_false: bool,
}

#[derive(Debug, Default)]
struct Outcome {
    elapsed: Duration,
    received_bytes: usize,
    fault_count: usize,
}

impl Network {
    /// Runs one node in virtual time until it holds the honest history.
    fn synchronize_node(&self, mut history: RosterHistory, seed: u64) -> Outcome {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let (mut sync, mut outcome) = (RosterSync::default(), Outcome::default());
        let forged = history.current().create_successor(SEED, |draft| {
            draft.sample_size = Some(history.current().roster().thresholds.sample_size)
        });
        let forged = sign_modified(&forged.unwrap(), &[9], |roster| roster.authority = create_authority(1, &[9]));
        let mut missing_count = self.honest_history.iter().count() - history.iter().count();
        while missing_count > 0 {
            let now = outcome.elapsed;
            assert!(now < Duration::from_secs(60), "{missing_count} versions are missing");
            for peer in 0..self.faulty_count {
                // A false version would exclude a faulty peer from the requests for older versions.
                let is_current = history.current_version() == self.honest_history.current_version();
                let version =
                    if is_current && !self.is_version_always_false { history.current_version() } else { u16::MAX };
                sync.handle_advertisement(now, MemberId(peer), version, &history);
            }
            let honest_peer = MemberId(rng.random_range(self.faulty_count..self.peer_count));
            sync.handle_advertisement(now, honest_peer, self.honest_history.current_version(), &history);
            outcome.elapsed += ROUND_TRIP;
            for (peer, request) in sync.poll_packets(now, &history) {
                let mut server = RosterSync::default();
                server.handle_packet(now, MemberId(0), request, &mut self.honest_history.clone(), &Default::default());
                let fault = (peer.0 < self.faulty_count).then_some(peer.0 % 4);
                outcome.fault_count += usize::from(fault.is_some());
                let Some((_, mut response)) = server.poll_packets(now, &self.honest_history).pop() else { continue };
                match (fault, &mut response) {
                    (Some(0), _) | (Some(2), RosterPacket::Chunk { .. } | RosterPacket::Range(_)) => continue,
                    (Some(1), RosterPacket::Manifest(manifest)) => **manifest = Manifest::clone(&forged.manifest),
                    (Some(3), RosterPacket::Chunk { bytes, .. }) => *bytes = Bytes::from_static(&[0]),
                    (Some(1 | 3), RosterPacket::Range(deltas)) => {
                        deltas.iter_mut().for_each(|delta| delta.manifest.header.previous_hash[0] ^= 1)
                    }
                    (None, _) if rng.random_bool(self.loss_probability) => continue,
                    _ => {}
                }
                let size = encode_value(&response).len();
                assert!(size < MAX_PACKET_SIZE);
                outcome.received_bytes += size;
                missing_count -=
                    sync.handle_packet(outcome.elapsed, peer, response, &mut history, &Default::default()).len();
            }
        }
        assert!(history.iter().map(SignedRoster::encode).eq(self.honest_history.iter().map(SignedRoster::encode)));
        outcome
    }
}

fn create_honest_network(chain: &[SignedRoster]) -> Network {
    Network {
        honest_history: create_history(chain),
        peer_count: 1,
        faulty_count: 0,
        loss_probability: 0.0,
        is_version_always_false: false,
    }
}

#[test]
fn fetches_one_version_by_chunk_and_the_others_in_ranges() {
    let chain = create_chain(4, 7);
    for (start, round_trip_count) in [(0, 3), (3, 4), (6, 3)] {
        let outcome = create_honest_network(&chain).synchronize_node(create_history(&chain[start..=start]), 0);
        assert_eq!(outcome.elapsed, ROUND_TRIP * round_trip_count, "start {start}");
    }
}

#[test]
fn each_round_trip_fetches_a_full_range() {
    for version_count in [61, 201] {
        let chain = create_chain(4, version_count);
        let range_count = (version_count - 2).div_ceil(MAX_RANGE_VERSION_COUNT) as u32;
        for start in [0, version_count - 1] {
            let outcome = create_honest_network(&chain).synchronize_node(create_history(&chain[start..=start]), 0);
            println!("{version_count} versions: {outcome:?}");
            assert_eq!(outcome.elapsed, ROUND_TRIP * (2 + range_count));
        }
    }
}

#[test]
fn two_hundred_versions_arrive_within_five_seconds_despite_faulty_peers_and_loss() {
    let chain = create_chain(4, 201);
    for (seed, is_version_always_false) in (0..10).flat_map(|seed| [(seed, false), (seed, true)]) {
        let honest_history = create_history(&chain);
        let network =
            Network { honest_history, peer_count: 20, faulty_count: 4, loss_probability: 0.1, is_version_always_false };
        let start = 200 * (seed % 2);
        let outcome = network.synchronize_node(create_history(&chain[start..=start]), seed as u64);
        println!("{outcome:?}");
        assert!(outcome.fault_count > 0 && outcome.elapsed <= Duration::from_secs(5), "seed {seed}");
    }
}

#[test]
fn version_that_exceeds_a_range_is_fetched_by_chunk() {
    let mut chain = create_chain(1_000, 3);
    let change = |draft: &mut RosterDraft| draft.members.iter_mut().for_each(|member| member.quota = Quota::HUB);
    chain.push(chain[2].create_successor(SEED, change).unwrap());
    chain.push(chain[3].create_successor(SEED, |_| ()).unwrap());
    for start in [0, 4] {
        let outcome = create_honest_network(&chain).synchronize_node(create_history(&chain[start..=start]), 0);
        assert!(outcome.received_bytes < 2 * chain[3].encode().len(), "{outcome:?}");
    }
}

#[test]
fn range_adds_nothing_unless_it_is_requested_and_signed_and_continues_the_held_branch() {
    let chain = create_chain(4, 4);
    let unchanged = chain[0].create_successor(SEED, |_| ()).unwrap();
    let mut held = vec![chain[0].clone(), unchanged.clone()];
    (0..2).for_each(|index| held.push(held[index + 1].create_successor(SEED, |_| ()).unwrap()));
    let unsigned = sign_modified(&held[3], &[], |_| ());
    let forged = sign_modified(&held[3], &[9], |roster| roster.authority = create_authority(1, &[9]));
    for (peer, last, expected_count) in
        [(1, &held[3], 2), (2, &held[3], 0), (1, &unsigned, 1), (1, &forged, 1), (1, &chain[3], 1)]
    {
        let (mut history, mut sync, now) = (create_history(&chain[..1]), RosterSync::default(), Duration::ZERO);
        (1..3).for_each(|peer| sync.handle_advertisement(now, MemberId(peer), 6 - 2 * peer, &history));
        let mut send =
            |peer, packet| sync.handle_packet(now, MemberId(peer), packet, &mut history, &Default::default());
        assert_eq!(send(1, RosterPacket::Manifest(Box::new(Manifest::clone(&unchanged.manifest)))).len(), 1);
        let range = RosterPacket::Range(vec![RosterDelta::new(&held[1], &held[2]), RosterDelta::new(&held[2], last)]);
        assert_eq!(send(peer, range).len(), expected_count);
        assert_eq!(usize::from(history.current_version()), 2 + expected_count);
    }
}

#[test]
fn transfers_only_changed_chunks() {
    let chain = create_chain(1_000, 2);
    let outcome = create_honest_network(&chain).synchronize_node(create_history(&chain[..1]), 0);
    assert!(outcome.received_bytes * 10 < chain[1].encode().len(), "{outcome:?}");
}

#[test]
fn largest_chunks_fit_in_a_packet() {
    let mut chain = create_chain(1, 1);
    let quota = Quota {
        messages_per_second: 10_000_000,
        bytes_per_second: 1 << 40,
        burst_messages: 16_384,
        burst_bytes: 1 << 40,
    };
    let addresses = vec![format!("{}:65535", "a".repeat(253)); MAX_ADDRESS_COUNT];
    let create_largest =
        |index| Member::new(format!("{index:0MAX_NAME_SIZE$}"), create_member(index).keys, addresses.clone(), quota);
    chain.push(chain[0].create_successor(SEED, |draft| draft.members.extend((1..130).map(create_largest))).unwrap());
    let outcome = create_honest_network(&chain).synchronize_node(create_history(&chain[..1]), 0);
    assert!(outcome.received_bytes > MAX_PACKET_SIZE);
}

#[test]
fn complete_change_arrives_within_five_seconds_despite_faulty_peers_and_loss() {
    for member_count in [20, 3_000] {
        let mut chain = create_chain(member_count.into(), 1);
        let change = chain[0]
            .create_successor(SEED, |draft| draft.members.iter_mut().for_each(|member| member.quota = Quota::HUB));
        chain.push(change.unwrap());
        let mut network = Network {
            peer_count: member_count,
            faulty_count: member_count / 5,
            loss_probability: 0.1,
            ..create_honest_network(&chain)
        };
        for (seed, is_version_always_false) in (0..20).flat_map(|seed| [(seed, false), (seed, true)]) {
            network.is_version_always_false = is_version_always_false;
            let outcome = network.synchronize_node(create_history(&chain[seed % 2..=seed % 2]), seed as u64);
            println!("{member_count} members: {outcome:?}");
            assert!(outcome.fault_count > 0 && outcome.elapsed <= Duration::from_secs(5));
        }
    }
}

#[test]
fn request_flood_is_bounded_and_does_not_starve_another_peer() {
    let mut history = create_history(&create_chain(64, 1));
    let mut sync = RosterSync::default();
    let mut count_served_bytes = |seconds, peer| {
        let now = Duration::from_secs(seconds);
        for _ in 0..1_000 {
            sync.handle_packet(
                now,
                MemberId(peer),
                RosterPacket::GetChunk { version: 1, index: 0 },
                &mut history,
                &Default::default(),
            );
        }
        encode_value(&sync.poll_packets(now, &history)).len()
    };
    let sizes: Vec<usize> = (0..20).map(|peer| count_served_bytes(0, peer)).collect();
    assert!(sizes.iter().all(|size| (10_000..1_100_000).contains(size)) && sizes.iter().sum::<usize>() < 4_500_000);
    assert_eq!(count_served_bytes(4, 19), sizes[0]);
}

#[test]
fn node_with_all_versions_sends_nothing_and_ignores_unsolicited_manifests() {
    let chain = create_chain(4, 3);
    let (mut history, mut sync) = (create_history(&chain[..2]), RosterSync::default());
    (0..=2).for_each(|version| sync.handle_advertisement(Duration::ZERO, MemberId(1), version, &history));
    let manifest = RosterPacket::Manifest(Box::new(Manifest::clone(&chain[2].manifest)));
    assert!(sync.handle_packet(Duration::ZERO, MemberId(1), manifest, &mut history, &Default::default()).is_empty());
    assert_eq!(sync.poll_packets(Duration::ZERO, &history), []);
}
