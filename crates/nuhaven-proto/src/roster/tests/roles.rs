use super::*;
use crate::config::EchoWindows;
use crate::message::MAX_MESSAGE_SIZE;

fn create_observer(index: usize) -> Member {
    Member { role: Role::Observer, addresses: Vec::new(), ..create_member(index) }
}

fn add_observers(first: &SignedRoster, member_count: usize) -> SignedRoster {
    let observers = (first.roster().members.len()..member_count).map(create_observer);
    first.create_successor(SEED, |draft| draft.members.extend(observers)).unwrap()
}

#[test]
fn observers_change_no_threshold_and_are_no_growth() {
    let first = &create_chain(10, 1)[0];
    let second = add_observers(first, 500);
    let (old, new) = (first.roster(), second.roster());
    assert_eq!((second.verify(), new.check_growth(old, |_| false)), (Ok(()), Ok(())));
    assert_eq!((new.thresholds, new.get_follower_parameters()), (old.thresholds, old.get_follower_parameters()));
    let promoted = second
        .create_successor(SEED, |draft| draft.members[..40].iter_mut().for_each(|member| member.role = Role::Voter));
    let result = promoted.unwrap().roster().check_growth(new, |_| true);
    assert!(matches!(result, Err(RosterError::Growth { added_count: 30, holder_count: 10, .. })), "{result:?}");
}

#[test]
fn roster_needs_a_voter() {
    let signed = SignedRoster::create_single_authority(SEED, vec![create_observer(0)], Budget::DEFAULT);
    assert_eq!(signed.unwrap().verify(), Err(RosterError::NoVoter));
}

#[test]
fn all_observers_together_weigh_as_much_as_a_fifth_of_the_voters() {
    let first = &create_chain(10, 1)[0];
    for (member_count, voter_rate, observer_rate) in
        [(11, 1_181_818, 1_181_818), (30, 1_083_333, 108_333), (5000, 1_083_333, 434)]
    {
        let signed = add_observers(first, member_count);
        let (members, reservations) = (&signed.roster().members, Reservations::new(signed.roster()));
        assert_eq!([0, 10].map(|id| reservations.get_rate(&members[id])), [voter_rate, observer_rate]);
        let weights = RoleWeights::new(signed.roster());
        let total_share: f64 = members.iter().map(|member| weights.get_share(member.role)).sum();
        assert!((total_share - 1.0).abs() < 1e-9, "{total_share}");
    }
}

#[test]
fn observers_divide_one_echo_window_and_leave_those_of_the_voters() {
    let first = &create_chain(10, 1)[0];
    let get_window =
        |signed: &SignedRoster, id| EchoWindows::new(signed.roster()).get_window(&signed.roster().members[id]);
    let largest = add_observers(first, MAX_MEMBER_COUNT);
    let window = get_window(&largest, 10);
    assert_eq!(get_window(&largest, 0), get_window(first, 0));
    assert_eq!((window.message_count, window.byte_count.div_ceil(MAX_MESSAGE_SIZE as u64)), (15, 4));
}
