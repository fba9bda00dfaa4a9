use super::*;

fn add_members(previous: &SignedRoster, count: usize) -> SignedRoster {
    let start = previous.roster().members.len();
    previous.create_successor(SEED, |draft| draft.members.extend((start..start + count).map(create_member))).unwrap()
}

#[test]
fn named_steps_grow_one_member_to_3000() {
    let (mut roster, mut sizes) = (create_chain(1, 1).remove(0), Vec::new());
    while let Err(error) =
        add_members(&roster, 3000 - roster.roster().members.len()).roster().check_growth(roster.roster(), |_| true)
    {
        let RosterError::Growth { max_added_count: count @ 1.., .. } = error else { panic!("{error}") };
        let next = add_members(&roster, count);
        assert_eq!(next.roster().check_growth(roster.roster(), |_| true), Ok(()));
        sizes.push(next.roster().members.len());
        roster = next;
    }
    // docs/roster.md lists these sizes.
    assert_eq!(sizes, [3, 6, 11, 19, 33, 59, 89, 134, 194, 289, 459, 674, 999, 1499, 2269]);
}

#[test]
fn revocation_is_never_refused() {
    let previous = create_chain(20, 1).remove(0);
    let revoke = |draft: &mut RosterDraft| draft.members[1..].iter_mut().for_each(|member| member.is_revoked = true);
    let next = previous.create_successor(SEED, revoke).unwrap();
    assert_eq!(next.roster().check_growth(previous.roster(), |_| false), Ok(()));
}

#[test]
fn refused_step_stays_valid_in_a_history() {
    let first = create_chain(4, 1).remove(0);
    let second = add_members(&first, 16);
    assert!(second.roster().check_growth(first.roster(), |_| true).is_err());
    assert_eq!(create_history(&[first, second]).current_version(), 2);
}
