use super::*;

fn create_roster(edit: impl FnOnce(&mut [Member])) -> Result<SignedRoster, RosterError> {
    let mut members: Vec<_> = (0..5).map(create_member).collect();
    edit(&mut members);
    SignedRoster::create_single_authority(
        SEED,
        members,
        Budget { messages_per_second: 1000, bytes_per_second: 1 << 20 },
    )
}

fn list_rates(signed: &SignedRoster) -> Vec<u64> {
    let reservations = Reservations::new(signed.roster());
    signed.roster().members.iter().map(|member| reservations.get_rate(member)).collect()
}

#[test]
fn roster_without_stated_rates_divides_the_budget_by_quota() {
    let signed = create_roster(|members| (members[0].quota, members[4].is_revoked) = (Quota::HUB, true)).unwrap();
    assert_eq!(list_rates(&signed), [958_698, 29_959, 29_959, 29_959, 0]);
    assert_eq!(signed.encode()[8], 1);
}

#[test]
fn members_without_a_stated_rate_share_the_rest_equally() {
    let signed = create_roster(|members| {
        (members[0].quota, members[1].reserved_bytes_per_second) = (Quota::HUB, Some(1 << 18));
        (members[4].is_revoked, members[4].reserved_bytes_per_second) = (true, Some(1 << 30));
    });
    let signed = signed.unwrap();
    assert_eq!(list_rates(&signed), [1 << 18, 1 << 18, 1 << 18, 1 << 18, 0]);
    let decoded = SignedRoster::decode(signed.encode()).unwrap();
    assert_eq!((signed.encode()[8], decoded.verify(), decoded.roster()), (2, Ok(()), signed.roster()));
}

#[test]
fn stated_rate_raises_a_lower_quota() {
    let signed = create_roster(|members| members[0].reserved_bytes_per_second = Some(1 << 18)).unwrap();
    let [stated, other] = [0, 1].map(|id| Reservations::new(signed.roster()).get_quota(&signed.roster().members[id]));
    assert_eq!((stated.messages_per_second, stated.bytes_per_second, other), (250, 1 << 18, Quota::DEFAULT));
}

#[test]
fn stated_rates_must_fit_the_budget() {
    let reserve = |rate| {
        create_roster(|members| {
            members[..2].iter_mut().for_each(|member| member.reserved_bytes_per_second = Some(rate))
        })
    };
    let full = reserve(1 << 19).unwrap();
    let expected = RosterError::ReservedAboveBudget { reserved: (1 << 20) + 2, budget: 1 << 20 };
    assert_eq!(reserve((1 << 19) + 1).unwrap_err(), expected);
    assert!(reserve(0).is_err() && reserve(u64::MAX).is_err());
    let smaller =
        Roster { budget: Budget { bytes_per_second: 1 << 19, ..full.roster().budget }, ..Roster::clone(full.roster()) };
    assert!(matches!(smaller.validate(), Err(RosterError::ReservedAboveBudget { .. })));
}

#[test]
fn log_restores_a_change_of_a_stated_rate() {
    let first = create_roster(|_| {}).unwrap();
    let second = first.create_successor(SEED, |draft| draft.members[2].reserved_bytes_per_second = Some(7)).unwrap();
    let mut log = RosterLog::default();
    let records = [&first, &second].map(|roster| log.create_record(roster));
    assert_eq!(RosterLog::open(&records).unwrap().last().unwrap().encode(), second.encode());
}
