use std::time::Duration;

use super::*;
use crate::version::MAX_WIRE_VERSION;

fn create_requiring(previous: &SignedRoster, wire_version: u8) -> Result<SignedRoster, RosterError> {
    previous.create_successor(SEED, |draft| draft.min_wire_version = wire_version)
}

/// Runs five exchanges with a peer that holds `peer_rosters`, and returns the requests of the last.
fn synchronize_with(
    sync: &mut RosterSync,
    history: &mut RosterHistory,
    peer: u16,
    peer_rosters: &[SignedRoster],
) -> Vec<RosterPacket> {
    let (mut peer_history, peer, mut requests) = (create_history(peer_rosters), MemberId(peer), Vec::new());
    for now in (0..5).map(|index| Duration::from_secs(100 * u64::from(peer.0) + 10 * index)) {
        sync.handle_advertisement(now, peer, peer_history.current_version(), history);
        requests = Vec::from_iter(sync.poll_packets(now, history).into_iter().map(|(_, request)| request));
        let mut server = RosterSync::default();
        for request in requests.clone() {
            server.handle_packet(now, MemberId(0), request, &mut peer_history, &Default::default());
        }
        for (_, response) in server.poll_packets(now, &peer_history) {
            sync.handle_packet(now, peer, response, history, &Default::default());
        }
    }
    requests
}

#[test]
fn node_fetches_the_versions_before_an_unsupported_one_and_names_that() {
    let mut chain = create_chain(4, 2);
    for wire_version in [MAX_WIRE_VERSION, MAX_WIRE_VERSION + 1, MAX_WIRE_VERSION + 2] {
        chain.push(create_requiring(chain.last().unwrap(), wire_version).unwrap());
    }
    let (mut sync, mut history) = (RosterSync::default(), create_history(&chain[..1]));
    assert_eq!(synchronize_with(&mut sync, &mut history, 1, &chain), [RosterPacket::GetManifest { version: 4 }]);
    let expected = UpgradeRequired { roster_version: 4, wire_version: MAX_WIRE_VERSION + 1 };
    assert_eq!((history.current_version(), sync.get_required_upgrade(&history)), (3, Some(expected)));

    // The authorities withdraw a version that no node has applied.
    chain.truncate(3);
    chain.push(chain[2].create_successor(SEED, |_| {}).unwrap());
    synchronize_with(&mut sync, &mut history, 2, &chain);
    assert_eq!((history.current_version(), sync.get_required_upgrade(&history)), (4, None));
}

#[test]
fn requirement_without_the_authoritys_signature_is_ignored() {
    let first = create_chain(4, 1).remove(0);
    let valid = create_requiring(&first, u8::MAX).unwrap();
    let foreign = sign_modified(&valid, &[9], |roster| roster.authority = create_authority(1, &[9]));
    for (roster, is_valid) in [(sign_modified(&valid, &[], |_| {}), false), (foreign, false), (valid, true)] {
        let (mut sync, mut history) = (RosterSync::default(), create_history(std::slice::from_ref(&first)));
        sync.handle_advertisement(Duration::ZERO, MemberId(1), 2, &history);
        let packet = RosterPacket::Manifest(Box::new(Manifest::clone(&roster.manifest)));
        sync.handle_packet(Duration::ZERO, MemberId(1), packet, &mut history, &Default::default());
        assert_eq!(sync.get_required_upgrade(&history).is_some(), is_valid);
    }
}

#[test]
fn requirement_cannot_be_lowered() {
    let second = create_requiring(&create_chain(4, 1)[0], 9).unwrap();
    for actual in [0, 8] {
        assert_eq!(
            create_requiring(&second, actual).err(),
            Some(RosterError::LoweredWireVersion { actual, previous: 9 })
        );
    }
}

#[test]
fn raising_the_requirement_needs_a_quorum_of_upgraded_members() {
    let (first, wire_version) = (create_chain(300, 1).remove(0), MAX_WIRE_VERSION + 1);
    let (second, required_count) = (
        create_requiring(&first, wire_version).unwrap(),
        first.roster().thresholds.ready_threshold.max(first.roster().thresholds.echo_threshold).into(),
    );
    let check_step = |previous: &SignedRoster, upgraded_count| {
        let versions = Vec::from_iter((0..300).map(|index| wire_version - u8::from(index >= upgraded_count)));
        second.roster().check_upgraded_members(previous.roster(), &versions)
    };
    let upgraded_count = required_count - 1;
    assert_eq!(
        check_step(&first, upgraded_count),
        Err(RosterError::OutdatedMembers { wire_version, upgraded_count, required_count })
    );
    assert_eq!([check_step(&first, required_count), check_step(&second, 0)], [Ok(()), Ok(())]);
}
