mod forks;
mod format_3;
mod log;
mod reservations;
mod roles;
mod steps;
mod sync;
mod wire_version;

use bytes::Bytes;

use super::*;
use crate::keys::AuthorityKey;

const SEED: [u8; 32] = [0; 32];

fn create_member(index: usize) -> Member {
    let [signing, transport] =
        ["signing", "transport"].map(|kind| blake3::derive_key(kind, &(index as u64).to_le_bytes()));
    let addresses = vec![format!("node{index}.example:7000")];
    Member::new(format!("agency-{index}"), PublicKeys { signing, transport }, addresses, Quota::DEFAULT)
}

/// Returns versions 1 to `version_count`, each of which adds one member to the previous one.
fn create_chain(member_count: usize, version_count: usize) -> Vec<SignedRoster> {
    let members = (0..member_count).map(create_member).collect();
    // The hashes in the tests of the formats cover this budget.
    let budget = Budget { messages_per_second: 12_000, bytes_per_second: 13_000_000 };
    let mut chain = vec![SignedRoster::create_single_authority(SEED, members, budget).unwrap()];
    while chain.len() < version_count {
        let next = chain
            .last()
            .unwrap()
            .create_successor(SEED, |draft| draft.members.push(create_member(draft.members.len())));
        chain.push(next.unwrap());
    }
    chain
}

fn create_history(rosters: &[SignedRoster]) -> RosterHistory {
    RosterHistory::new(rosters[0].clone(), &rosters.iter().map(SignedRoster::encode).collect::<Vec<_>>()).unwrap()
}

fn create_authority(threshold: u8, seeds: &[u8]) -> Authority {
    Authority { threshold, keys: seeds.iter().map(|seed| AuthorityKey::from_seed([*seed; 32]).public_key()).collect() }
}

/// Signs a modified copy of `original` without validating it.
fn sign_modified(original: &SignedRoster, seeds: &[u8], modify: impl FnOnce(&mut Roster)) -> SignedRoster {
    let mut roster = Roster::clone(original.roster());
    modify(&mut roster);
    let keys = seeds.iter().map(|seed| AuthorityKey::from_seed([*seed; 32]));
    keys.fold(SignedRoster::new_unsigned(roster), |roster, key| roster.sign(&key).unwrap())
}

#[track_caller]
fn assert_refused(history: &RosterHistory, roster: SignedRoster, expected: &str) {
    let mut copy = history.clone();
    let message = copy.insert(roster).unwrap_err().to_string();
    assert!(message.contains(expected), "{message}");
    assert!(copy.iter().map(SignedRoster::hash).eq(history.iter().map(SignedRoster::hash)));
}

#[test]
fn file_format_is_stable_and_round_trips() {
    let roster = &create_chain(4, 1)[0];
    let decoded = SignedRoster::decode(roster.encode()).unwrap();
    assert_eq!((decoded.roster(), decoded.encode()), (roster.roster(), roster.encode()));
    assert_eq!(&blake3::hash(&roster.encode()).to_hex()[..16], "5f8e9655e54d096c");
}

#[test]
fn every_truncation_and_flipped_bit_is_refused() {
    let bytes = create_chain(2, 1)[0].encode();
    assert!(SignedRoster::decode([&bytes[..], &[0]].concat().into()).is_err());
    for bit in 0..bytes.len() * 8 {
        assert!(SignedRoster::decode(bytes.slice(..bit / 8)).is_err());
        let mut corrupt = bytes.to_vec();
        corrupt[bit / 8] ^= 1 << (bit % 8);
        assert!(SignedRoster::decode(corrupt.into()).and_then(|roster| roster.verify()).is_err(), "bit {bit}");
    }
}

#[test]
fn stale_conflicting_foreign_and_non_consecutive_rosters_are_refused() {
    let chain = create_chain(4, 4);
    let mut history = create_history(&chain[..2]);
    assert_eq!(history.insert(chain[1].clone()), Ok(false));
    assert_refused(&history, chain[0].clone(), "stale roster: version 1");
    assert_refused(&history, chain[3].clone(), "apply version 3 first");
    let fork = sign_modified(&chain[1], &[0], |roster| roster.budget.messages_per_second = 1);
    assert_refused(&history, fork.create_successor(SEED, |_| {}).unwrap(), "different version 2");
    assert_refused(&history, fork, "different version 2");
    assert_refused(&history, sign_modified(&chain[2], &[0], |roster| roster.federation.0[0] ^= 1), "foreign");
}

#[test]
fn signed_but_invalid_content_is_refused() {
    fn get_first(roster: &mut Roster) -> &mut Member {
        Arc::make_mut(&mut roster.members[0])
    }
    let chain = create_chain(10, 2);
    let history = create_history(&chain[..1]);
    let assert_invalid = |expected, modify: fn(&mut Roster)| {
        assert_refused(&history, sign_modified(&chain[1], &[0], modify), expected);
    };
    assert_invalid("unsafe roster", |roster| roster.thresholds.echo_threshold = 6);
    assert_invalid("active member_count 0", |roster| roster.members = MemberList::default());
    assert_invalid("keeps its id", |roster| {
        (roster.members[0], roster.members[1]) = (roster.members[1].clone(), roster.members[0].clone())
    });
    assert_invalid("same name", |roster| get_first(roster).name = "Agency-1".into());
    assert_invalid("same public key", |roster| get_first(roster).keys = create_member(1).keys);
    assert_invalid("invisible character", |roster| get_first(roster).name.push('\u{202e}'));
    assert_invalid("HOST:PORT", |roster| get_first(roster).addresses = vec!["10.0.0.256:1".into()]);
    assert_invalid("burst_messages 16385", |roster| get_first(roster).quota.burst_messages = 16_385);
    assert_invalid("burst_bytes 65536", |roster| get_first(roster).quota.burst_bytes = 65_536);
    assert_invalid("budget messages_per_second 0", |roster| roster.budget.messages_per_second = 0);
    assert_invalid("belongs to another member", |roster| {
        get_first(roster).keys = create_member(99).keys;
        Arc::make_mut(&mut roster.members[10]).keys = create_member(0).keys;
    });
}

#[test]
fn authority_change_needs_both_thresholds_and_retires_the_old_keys() {
    let chain = create_chain(4, 1);
    let mut history = create_history(&chain);
    let change = chain[0].create_successor(SEED, |draft| draft.authority = create_authority(2, &[1, 2, 3])).unwrap();
    assert_refused(&history, sign_modified(&change, &[1, 2], |_| {}), "0 of the 1 required");
    assert_refused(&history, sign_modified(&change, &[0, 1, 1], |_| {}), "1 of the 2 required");
    assert_refused(
        &history,
        sign_modified(&change, &[1, 2], |roster| roster.previous_authority = None),
        "not authorized",
    );
    assert_eq!(history.insert(sign_modified(&change, &[0, 1, 3], |_| {})), Ok(true));

    let next = RosterDraft::from_previous(&change).build().unwrap();
    assert_refused(
        &history,
        sign_modified(&next, &[0], |roster| roster.authority = create_authority(1, &[0])),
        "not authorized",
    );
    assert_eq!(history.insert(sign_modified(&next, &[2, 3], |_| {})), Ok(true));
}

#[test]
fn repeated_signature_does_not_count_twice() {
    let mut roster =
        sign_modified(&create_chain(4, 1)[0], &[1], |roster| roster.authority = create_authority(2, &[1, 2]));
    Arc::make_mut(&mut roster.manifest).signatures.extend_from_within(..);
    assert_eq!(roster.verify(), Err(RosterError::InvalidSignature { version: 1 }));
}

#[test]
fn older_version_is_accepted_only_through_the_hash_chain() {
    let chain = create_chain(4, 3);
    let mut history = create_history(&chain[2..]);
    assert_refused(&history, chain[0].clone(), "stale");
    assert_refused(
        &history,
        sign_modified(&chain[1], &[0], |roster| roster.budget.messages_per_second = 1),
        "conflicting",
    );
    for roster in chain[..2].iter().rev() {
        assert_eq!(history.find_missing_version(), Some(roster.roster().version));
        assert_eq!(history.insert(roster.clone()), Ok(true));
    }
    assert_eq!((history.find_missing_version(), history.current_version()), (None, 3));
}

#[test]
fn configured_roster_may_be_newer_or_older_than_the_stored_ones_and_shares_members() {
    let chain = create_chain(4, 5);
    for (configured, stored) in [(4, [0, 1]), (0, [4, 1])] {
        let history =
            RosterHistory::new(chain[configured].clone(), &stored.map(|index| chain[index].encode())).unwrap();
        assert_eq!((history.current_version(), history.find_missing_version()), (5, Some(4)));
        let member = &history.current().roster().members[0];
        assert!(history.iter().all(|signed| Arc::ptr_eq(&signed.roster().members[0], member)));
    }
}

#[test]
fn revoked_member_returns_only_with_a_new_key() {
    let revoked = create_chain(5, 1)[0].create_successor(SEED, |draft| draft.members[0].is_revoked = true).unwrap();
    assert_eq!(revoked.roster().thresholds.sample_size, 4);
    let reinstate_with =
        |keys| revoked.create_successor(SEED, |draft| draft.members[0] = Member { keys, ..create_member(0) });
    assert_eq!(reinstate_with(create_member(0).keys).err(), Some(RosterError::ReusedKey { name: "agency-0".into() }));
    assert_eq!(reinstate_with(create_member(9).keys).unwrap().verify(), Ok(()));
}

#[test]
fn every_encoding_of_a_small_order_key_is_refused() {
    let chain = create_chain(4, 2);
    let history = create_history(&chain[..1]);
    let encodings = crate::verify::tests::list_small_order_encodings();
    assert_eq!(encodings.len(), 14);
    for key in encodings {
        let with_member =
            sign_modified(&chain[1], &[0], |roster| Arc::make_mut(&mut roster.members[4]).keys.signing = key);
        assert_refused(&history, with_member, "member \"agency-4\": a signing key has small order");
        let with_authority =
            sign_modified(&chain[0], &[0], |roster| roster.authority.keys.push(AuthorityPublicKey(key)));
        assert_eq!(with_authority.verify(), Err(RosterError::SmallOrderKey));
    }
}
