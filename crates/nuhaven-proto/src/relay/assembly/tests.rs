use super::*;
use crate::relay::unit::EncodedUnit;
use crate::test_support::create_messages;
use crate::verify::{BatchVerifier, Verifier};

const OWN_STRIPE: usize = 31;
const REPAIR_DELAY: Duration = Duration::from_millis(100);

struct Fixture {
    assembly: Assembly,
    unit: Unit,
    encoded: EncodedUnit,
    key: UnitKey,
    now: Duration,
}

impl Fixture {
    fn new(edit_shards: impl FnOnce(&mut Vec<Bytes>)) -> Self {
        let layout = Layout {
            federation: Default::default(),
            own_stripe: OWN_STRIPE,
            stripe_count: 32,
            max_held_bytes: 1 << 20,
            min_witness_count: 17,
        };
        let unit = Unit::new(&create_messages(1, &[1000, 3000]), 5, 22);
        let mut shards = unit.encode(32).shards;
        edit_shards(&mut shards);
        let encoded = EncodedUnit::from_shards(unit.descriptor, shards);
        let key = encoded.description.compute_identity(layout.federation).1;
        Self {
            assembly: Assembly { repair_delay: REPAIR_DELAY, ..Assembly::new(layout) },
            unit,
            encoded,
            key,
            now: Duration::ZERO,
        }
    }

    fn describe_unit(&mut self) {
        self.assembly.describe_unit(self.now, self.key, self.encoded.description, &self.encoded.shards[OWN_STRIPE]);
        self.assembly.record_turn(self.now, self.key);
    }

    fn insert_shards(&mut self, stripes: std::ops::Range<usize>) {
        stripes
            .for_each(|stripe| self.assembly.insert_shard(self.now, stripe, self.key, 0, &self.encoded.shards[stripe]));
    }

    fn poll_units(&mut self) -> Vec<DecodedUnit> {
        let mut verifier = BatchVerifier::new([0; 32]);
        self.assembly.poll_units(self.now, |message| verifier.verify_payload(message))
    }

    fn take_requests(&mut self) -> Vec<(usize, u8)> {
        let to_request =
            |event| if let Event::Request { stripe, round, .. } = event { Some((stripe, round)) } else { None };
        self.assembly.events.drain(..).filter_map(to_request).collect()
    }

    fn find_liars(&mut self) -> Option<Liars> {
        self.unit.messages.iter().rev().find_map(|message| self.assembly.find_liars(self.now, message))
    }
}

#[test]
fn unit_without_an_offer_is_confirmed_by_its_label_and_yields_the_own_shard() {
    let mut fixture = Fixture::new(|_| ());
    fixture.insert_shards(5..26);
    assert!(fixture.poll_units().is_empty());
    fixture.insert_shards(26..27);
    let [DecodedUnit { unit, regenerated, .. }] = &fixture.poll_units()[..] else { panic!("expected one unit") };
    assert_eq!(unit.messages, fixture.unit.messages);
    assert_eq!(*regenerated, Some((fixture.encoded.description, fixture.encoded.shards[OWN_STRIPE].clone())));
    assert_eq!(fixture.assembly.held_bytes(), 0);
}

#[test]
fn missing_shards_are_requested_after_the_repair_delay_and_complete_the_unit() {
    let mut fixture = Fixture::new(|_| ());
    fixture.describe_unit();
    fixture.insert_shards(0..19);
    fixture.poll_units();
    assert!(fixture.take_requests().is_empty() && fixture.assembly.is_arriving(fixture.unit.descriptor.first));
    fixture.now += REPAIR_DELAY;
    fixture.poll_units();
    assert_eq!(fixture.take_requests(), [(0, 1), (1, 1), (2, 1)]);
    for (stripe, expected_count) in [(3, 0), (0, 0), (2, 1)] {
        let shard = compute_shard(fixture.key, &fixture.unit.content, get_index(stripe, 1));
        fixture.assembly.insert_shard(fixture.now, stripe, fixture.key, 1, &shard);
        assert_eq!(fixture.poll_units().len(), expected_count);
    }
}

#[test]
fn shards_of_partners_that_do_not_relay_are_requested_at_once() {
    let mut fixture = Fixture::new(|_| ());
    (19..31).for_each(|stripe| fixture.assembly.contributions.remove_source(stripe));
    fixture.describe_unit();
    fixture.insert_shards(0..9);
    fixture.poll_units();
    assert_eq!(fixture.take_requests().len(), 3);
}

#[test]
fn request_is_served_once_when_the_unit_is_decoded() {
    let mut fixture = Fixture::new(|_| ());
    fixture.insert_shards(0..1);
    for _ in 0..2 {
        fixture.assembly.handle_request(MemberId(9), fixture.key, 2);
        fixture.insert_shards(1..22);
        fixture.poll_units();
    }
    let [Event::Response { peer: MemberId(9), round: 2, shard, .. }] = &fixture.assembly.events[..] else {
        panic!("expected one response")
    };
    assert_eq!(*shard, compute_shard(fixture.key, &fixture.unit.content, 95));
}

#[test]
fn pulled_messages_show_which_partners_have_lied_and_removing_those_repairs_other_units() {
    let create_corrupt = || {
        let mut fixture = Fixture::new(|_| ());
        fixture.describe_unit();
        for stripe in [0, 15] {
            fixture.assembly.insert_shard(fixture.now, stripe, fixture.key, 0, &vec![1; fixture.key.shard_size.into()]);
        }
        fixture.insert_shards(0..25);
        assert!(fixture.poll_units().is_empty() && matches!(fixture.assembly.events[..], [Event::Corrupt(_)]));
        fixture
    };
    assert_eq!(create_corrupt().find_liars(), Some(Liars::Stripes(vec![0, 15])));
    let mut fixture = create_corrupt();
    [0, 15].into_iter().for_each(|stripe| fixture.assembly.remove_shards(stripe, 0));
    assert_eq!(fixture.poll_units()[0].unit.messages, fixture.unit.messages);
}

#[test]
fn sender_that_signs_no_code_word_makes_no_partner_a_liar() {
    let mut fixture = Fixture::new(|shards| shards[3] = shards[4].clone());
    fixture.describe_unit();
    fixture.insert_shards(0..31);
    assert!(fixture.poll_units().is_empty() && matches!(fixture.assembly.events[..], [Event::Corrupt(_)]));
    assert_eq!(fixture.find_liars(), Some(Liars::Sender));
}

#[test]
fn unverified_offer_proves_nothing_against_its_sender() {
    for is_unverified in [false, true] {
        let [mut valid, mut corrupt] = [Fixture::new(|_| ()), Fixture::new(|shards| shards[3] = shards[4].clone())];
        for fixture in [&mut valid, &mut corrupt] {
            fixture.describe_unit();
            if is_unverified {
                fixture.assembly.mark_unverified(fixture.key);
            }
            fixture.insert_shards(0..31);
        }
        assert_eq!(valid.poll_units()[0].is_signed, !is_unverified);
        assert!(corrupt.poll_units().is_empty());
        assert_eq!(corrupt.find_liars(), (!is_unverified).then_some(Liars::Sender));
    }
}

#[test]
fn minority_of_partners_cannot_invent_a_unit() {
    let mut fixture = Fixture::new(|_| ());
    fixture.encoded = Unit::new(&create_messages(1, &[1000]), 5, 11).encode(32);
    fixture.key = fixture.encoded.description.compute_identity(Default::default()).1;
    fixture.insert_shards(0..16);
    for _ in 0..3 {
        assert!(fixture.poll_units().is_empty() && fixture.take_requests().is_empty());
        fixture.now += REPAIR_DELAY;
    }
    fixture.insert_shards(16..17);
    assert_eq!(fixture.poll_units().len(), 1);
}

#[test]
fn unrequested_further_shard_takes_no_memory() {
    let mut fixture = Fixture::new(|_| ());
    fixture.assembly.insert_shard(fixture.now, 0, fixture.key, 1, &fixture.encoded.shards[0]);
    assert!(fixture.assembly.units.is_empty());
}

#[test]
fn flood_of_one_partner_is_bounded_and_removes_only_its_own_shards() {
    let mut fixture = Fixture::new(|_| ());
    fixture.insert_shards(0..12);
    for number in 0..100_000_u128 {
        let key = UnitKey { label: number.to_le_bytes(), data_shard_count: 22, shard_size: 1 };
        fixture.assembly.insert_shard(fixture.now, 0, key, 0, &[0]);
    }
    assert!(fixture.assembly.units.len() < 4000 && fixture.assembly.expiries.len() == fixture.assembly.units.len());
    fixture.insert_shards(12..23);
    assert_eq!(fixture.poll_units().len(), 1);
    fixture.assembly.remove_expired(UNIT_LIFETIME, |_, _| false);
    assert_eq!((fixture.assembly.units.len(), fixture.assembly.held_bytes()), (0, 0));
}

#[test]
fn unit_outlasts_its_wait_in_the_queue_and_is_not_regenerated() {
    let mut fixture = Fixture::new(|_| ());
    fixture.assembly.describe_unit(
        fixture.now,
        fixture.key,
        fixture.encoded.description,
        &fixture.encoded.shards[OWN_STRIPE],
    );
    fixture.assembly.remove_expired(UNIT_LIFETIME, |_, _| true);
    fixture.assembly.record_turn(2 * UNIT_LIFETIME - REPAIR_DELAY, fixture.key);
    fixture.now = 2 * UNIT_LIFETIME;
    fixture.assembly.remove_expired(fixture.now, |_, _| false);
    fixture.insert_shards(0..21);
    assert!(matches!(fixture.poll_units()[..], [DecodedUnit { regenerated: None, .. }]));
    fixture.assembly.remove_expired(3 * UNIT_LIFETIME, |_, _| false);
    assert!(fixture.assembly.units.is_empty());
}

#[test]
fn unit_expires_once_the_queue_has_dropped_its_shard() {
    let mut fixture = Fixture::new(|_| ());
    fixture.assembly.describe_unit(
        fixture.now,
        fixture.key,
        fixture.encoded.description,
        &fixture.encoded.shards[OWN_STRIPE],
    );
    fixture.assembly.remove_expired(UNIT_LIFETIME, |_, _| false);
    assert_eq!((fixture.assembly.units.len(), fixture.assembly.held_bytes()), (0, 0));
}

#[test]
fn overhead_of_a_unit_is_charged_to_one_stripe_until_its_offer_arrives() {
    let mut fixture = Fixture::new(|_| ());
    fixture.insert_shards(0..3);
    let stride = Shards::new(fixture.encoded.shards[0].len()).stride();
    assert_eq!(fixture.assembly.held_bytes[..3], [stride + UNIT_OVERHEAD, stride, stride]);
    fixture.assembly.remove_shards(0, 0);
    assert_eq!(fixture.assembly.held_bytes[..3], [0, stride + UNIT_OVERHEAD, stride]);
    fixture.describe_unit();
    assert_eq!(fixture.assembly.held_bytes(), 3 * stride);
}

#[test]
fn hop_delay_extends_the_lifetimes_until_the_units_fill_their_memory() {
    let mut fixture = Fixture::new(|_| ());
    let (assembly, content) = (&mut fixture.assembly, Bytes::from(vec![0; 1 << 20]));
    assembly.hop_delay = HopDelay(UNIT_LIFETIME);
    let keys = Vec::from_iter((1..=40).map(|shard_size| UnitKey { shard_size, ..fixture.key }));
    keys.iter().for_each(|&key| assembly.insert_own_unit(Duration::ZERO, key, content.clone()));
    assembly.remove_expired(2 * UNIT_LIFETIME, |_, _| false);
    let has_content = |key| matches!(assembly.units[key].state, State::Decoded { content: Some(_), .. });
    assert_eq!((keys.iter().position(has_content), assembly.content_bytes), (Some(9), 31 << 20));
    assembly.hop_delay = HopDelay::default();
    assembly.remove_expired(2 * UNIT_LIFETIME, |_, _| false);
    assert_eq!((assembly.units.len(), assembly.content_bytes), (0, 0));
}
