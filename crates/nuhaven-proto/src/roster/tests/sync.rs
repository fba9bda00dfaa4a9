use std::time::Duration;

use rand::{RngExt, SeedableRng};

use super::*;
use crate::roster::signed::encode_value;
use crate::types::MAX_PACKET_SIZE;

const ROUND_TRIP: Duration = Duration::from_millis(100);

/// Peers below `faulty_count` advertise a version in every round trip, before any honest peer. Depending on
/// its id, such a peer is silent, sends a forged manifest, withholds chunks, or corrupts them.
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
                    (Some(0), _) | (Some(2), RosterPacket::Chunk { .. }) => continue,
                    (Some(1), RosterPacket::Manifest(manifest)) => **manifest = Manifest::clone(&forged.manifest),
                    (Some(3), RosterPacket::Chunk { bytes, .. }) => *bytes = Bytes::from_static(&[0]),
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
fn fetches_newer_and_older_versions_in_two_round_trips_each() {
    let chain = create_chain(4, 7);
    for start in [0, 3, 6] {
        let outcome = create_honest_network(&chain).synchronize_node(create_history(&chain[start..=start]), 0);
        assert_eq!(outcome.elapsed, ROUND_TRIP * 12);
    }
}

#[test]
#[should_panic(expected = "known issue M65")]
fn known_issue_m65_catch_up_of_sixty_versions_exceeds_five_seconds() {
    let chain = create_chain(4, 61);
    let durations = [0, 60]
        .map(|start| create_honest_network(&chain).synchronize_node(create_history(&chain[start..=start]), 0).elapsed);
    assert!(durations.iter().all(|&duration| duration <= Duration::from_secs(5)), "known issue M65: {durations:?}");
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
