use super::*;

/// Returns the format version of the file, which must decode to the same roster.
#[track_caller]
fn get_format_version(signed: &SignedRoster) -> u8 {
    let decoded = SignedRoster::decode(signed.encode()).unwrap();
    assert_eq!((decoded.verify(), decoded.roster(), decoded.hash()), (Ok(()), signed.roster(), signed.hash()));
    signed.encode()[8]
}

#[test]
fn only_an_observer_or_a_min_wire_version_needs_format_3() {
    let first = &create_chain(5, 1)[0];
    let with_observer = first.create_successor(SEED, |draft| {
        draft.members.push(Member { role: Role::Observer, reserved_bytes_per_second: Some(7), ..create_member(5) })
    });
    let with_observer = with_observer.unwrap();
    let without_observer = with_observer.create_successor(SEED, |draft| draft.members[5] = create_member(5)).unwrap();
    let with_version = without_observer.create_successor(SEED, |draft| draft.min_wire_version = 8).unwrap();
    let inherited = with_version.create_successor(SEED, |_| {}).unwrap();
    let rosters = [first, &with_observer, &without_observer, &with_version, &inherited];
    assert_eq!((rosters.map(get_format_version), inherited.roster().min_wire_version), ([1, 3, 1, 3, 3], 8));
    let mut log = RosterLog::default();
    let records = rosters.map(|roster| log.create_record(roster));
    assert_eq!(RosterLog::open(&records).unwrap().last().unwrap().encode(), inherited.encode());
}

#[test]
fn min_wire_version_is_signed_together_with_a_previous_authority() {
    let second = create_chain(4, 2).remove(1);
    let create_roster = |min_wire_version| {
        sign_modified(&second, &[0, 1], |roster| {
            roster.previous_authority = Some(std::mem::replace(&mut roster.authority, create_authority(1, &[1])));
            roster.min_wire_version = min_wire_version;
        })
    };
    let rosters = [0, 8, 9].map(create_roster);
    assert_eq!(rosters.each_ref().map(get_format_version), [1, 3, 3]);
    assert!(rosters[0].hash() != rosters[1].hash() && rosters[1].hash() != rosters[2].hash());
}
