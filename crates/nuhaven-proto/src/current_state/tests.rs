use std::collections::BTreeMap;
use std::sync::mpsc::{Sender, channel};
use std::time::Duration;

use super::fetch::{Fetch, FetchContext};
use super::*;
use crate::message::{AttributeValues, Content, Draft};
use crate::roster::Reservations;
use crate::sample::Samples;
use crate::test_support::{create_key, create_roster, create_signed_roster, create_slot};
use crate::verify::BatchVerifier;

const UNIX_MICROS: u64 = 1_800_000_000_000_000;
const MEMBER_COUNT: u16 = 600;
const SENDER: u16 = 7;

fn create_range() -> MissingRange {
    let last = create_slot(SENDER, 1, 900).seq;
    MissingRange { first: Slot { sender: MemberId(SENDER), seq: Seq(0) }, last, min_end: last }
}

fn sign_entry(index: u32, payload: &str) -> Message {
    let attributes = AttributeValues { subject: Some(&index.to_string()), ..Default::default() }.encode().unwrap();
    let content = Content { attributes, payload: payload.to_owned().into(), ..Content::default() };
    let prev = Some(MessageRef { slot: create_slot(SENDER, 1, index - 1), id: MessageId::default() });
    Draft { slot: create_slot(SENDER, 1, index), prev, content, ..Draft::default() }.sign(&create_key(SENDER)).unwrap()
}

fn create_listing(completeness: Completeness, messages: &[&Message]) -> Listing {
    let to_entry = |message: &&Message| ListedEntry {
        seq: message.header().slot().seq,
        id: message.header().id(),
        size: message.bytes().len() as u32,
    };
    Listing { completeness, end: create_range().last, entries: messages.iter().map(to_entry).collect() }
}

/// Lacks one range, and holds no entry.
struct EmptyStore {
    jobs: Sender<StateJob>,
    durable_end: Seq,
    completeness: Completeness,
}

impl StateStore for EmptyStore {
    fn set_rosters(&mut self, _: &RosterHistory) {}

    fn set_unconfirmed_senders(&mut self, _: BTreeSet<MemberId>) {}

    fn check_absent_entries(&mut self, _: u64) {}

    fn expect_cited_gap(&mut self, _: Slot) {}

    fn get_end_position(&self) -> u64 {
        0
    }

    fn poll_position(&self, _: u64) -> bool {
        true
    }

    fn is_fetching(&self) -> bool {
        self.completeness == Completeness::Missing
    }

    fn find_by_id(&self, _: MessageId) -> Option<MessageRef> {
        None
    }

    fn get_applied_seq(&self, _: MemberId) -> Seq {
        Seq(0)
    }

    fn find_payload_size(&self, _: MemberId, _: u64, _: &str) -> Option<u64> {
        None
    }

    fn read_usage(&self, _: MemberId, _: u64, _: &[&str]) -> SenderUsage {
        SenderUsage::default()
    }

    fn get_missing_range(&self, _: MemberId) -> Option<MissingRange> {
        None
    }

    fn list_ranges(&self, completeness: Completeness, _: MemberId, _: usize) -> Vec<MissingRange> {
        Vec::from_iter((completeness == self.completeness).then(create_range))
    }

    fn get_durable_end(&self, _: MemberId) -> Seq {
        self.durable_end
    }

    fn contains_entry(&self, _: MessageRef) -> bool {
        false
    }

    fn start_job(&mut self, job: StateJob) {
        self.jobs.send(job).unwrap();
    }
}

fn run_fetch(respond: impl FnMut(usize, &StateRequest) -> Option<StateReply>) -> Option<FetchedRange> {
    run_fetch_with_log(Completeness::Missing, |_| Seq(0), respond).map(|(_, fetched)| fetched)
}

/// Returns the end time and the result of the first successful round within two minutes. `respond` gets the responder's rank
/// in the sample.
fn run_fetch_with_log(
    completeness: Completeness,
    get_durable_end: impl Fn(Duration) -> Seq,
    mut respond: impl FnMut(usize, &StateRequest) -> Option<StateReply>,
) -> Option<(Duration, FetchedRange)> {
    let rosters = RosterHistory::new(create_signed_roster(MEMBER_COUNT), &[]).unwrap();
    let samples = Samples::new(&create_key(0), rosters.current().roster());
    let ranks = BTreeMap::from_iter(samples.voters().iter().enumerate().map(|(rank, voter)| (voter.member, rank)));
    let (mut fetch, (sender, jobs)) = (Fetch::new(Box::new(BatchVerifier::new([0; 32])), 0, false), channel());
    let mut store = EmptyStore { jobs: sender, durable_end: Seq(0), completeness };
    (0..1200).find_map(|step| {
        let now = Duration::from_millis(100 * step);
        store.durable_end = get_durable_end(now);
        fetch.advance_round(&mut FetchContext {
            now,
            unix_micros: UNIX_MICROS,
            member_id: MemberId(0),
            is_ready: true,
            store: &mut store,
            samples: &samples,
        });
        for (peer, nonce, request) in std::mem::take(&mut fetch.requests) {
            respond(ranks[&peer], &request)
                .into_iter()
                .for_each(|reply| fetch.handle_reply(&rosters, peer, nonce, reply));
        }
        if let Ok(StateJob::Apply(mut ranges)) = jobs.try_recv() { Some((now, ranges.pop()?)) } else { None }
    })
}

fn answer_request(request: &StateRequest, listing: Listing, messages: &[&Message]) -> Option<StateReply> {
    Some(match request {
        StateRequest::List(_, unix_micros) => {
            assert_eq!(*unix_micros, Some(UNIX_MICROS));
            StateReply::Listings(vec![Some(listing)], None)
        }
        StateRequest::Pull(_) => StateReply::Messages(messages.iter().map(|message| message.bytes().clone()).collect()),
    })
}

#[test]
fn hostile_fifth_of_the_sample_cannot_add_omit_or_alter_an_entry() {
    let [first, second, replaced, other_version] =
        [(1, "closed"), (5, "closed"), (3, "replaced"), (5, "open")].map(|(index, payload)| sign_entry(index, payload));
    let alter_byte = |message: &Message, index: usize| {
        let mut bytes = message.bytes().to_vec();
        bytes[index] ^= 1;
        Message::decode(bytes.into()).unwrap()
    };
    let (honest, forged) = ([&first, &second], [alter_byte(&first, 0), alter_byte(&second, second.bytes().len() - 1)]);
    let flood = Vec::from_iter((1..=MAX_LISTED_ENTRIES as u32).map(|index| sign_entry(index, "flood")));
    let attacks: [(&[&Message], Option<&[&Message]>); 5] = [
        (&[], None),
        (&[&first, &replaced, &other_version], Some(&[&replaced, &other_version])),
        (&honest, Some(&[&forged[0], &forged[1], &replaced])),
        (&honest, None),
        (&Vec::from_iter(&flood), None),
    ];
    for (listed, served) in attacks {
        let fetched = run_fetch(|rank, request| match (rank % 5, request) {
            (0, StateRequest::Pull(_)) if served.is_none() => None,
            (0, _) => {
                answer_request(request, create_listing(Completeness::Complete, listed), served.unwrap_or_default())
            }
            _ => answer_request(request, create_listing(Completeness::Complete, &honest), &honest),
        });
        let FetchedRange { last, messages, is_partial, .. } = fetched.unwrap();
        assert_eq!((last, messages, is_partial), (create_range().last, vec![first.clone(), second.clone()], false));
    }
}

#[test]
fn listings_count_only_from_members_that_have_the_range_and_are_not_ahead() {
    let entry = sign_entry(1, "closed");
    let run = |create_other: &dyn Fn(usize) -> Option<Listing>| {
        let result = run_fetch_with_log(
            Completeness::Missing,
            |_| Seq(0),
            |rank, request| match rank % 10 {
                0 => answer_request(request, create_listing(Completeness::Complete, &[&entry]), &[&entry]),
                _ => answer_request(request, create_other(rank)?, &[]),
            },
        );
        let (end_time, fetched) = result.unwrap();
        assert!(fetched.is_partial && fetched.entries.is_empty());
        end_time
    };
    let ahead = Listing { end: Seq(u64::MAX), ..create_listing(Completeness::Complete, &[]) };
    assert!(run(&|_| Some(ahead.clone())) > Duration::from_secs(30));
    // The silent members may have the range.
    assert!(run(&|rank| (rank % 2 == 1).then(|| create_listing(Completeness::Missing, &[]))) > Duration::from_secs(30));
    for completeness in [Completeness::Missing, Completeness::Partial] {
        assert!(run(&|_| Some(create_listing(completeness, &[]))) < Duration::from_secs(2));
    }
}

#[test]
fn partial_page_ends_with_the_listings_of_the_holders() {
    let messages = Vec::from_iter((1..=MAX_LISTED_ENTRIES as u32).map(|index| sign_entry(index, "closed")));
    let fetched = run_fetch(|rank, request| match (rank % 2, request) {
        (0, StateRequest::Pull(references)) => {
            let requested = messages.iter().filter(|message| references.contains(&message.header().reference()));
            Some(StateReply::Messages(requested.map(|message| message.bytes().clone()).collect()))
        }
        (0, _) => answer_request(request, create_listing(Completeness::Partial, &Vec::from_iter(&messages)), &[]),
        _ => answer_request(request, create_listing(Completeness::Missing, &[]), &[]),
    });
    let FetchedRange { last, messages: pulled, is_partial, .. } = fetched.unwrap();
    assert_eq!((last, is_partial), (messages.last().unwrap().header().slot().seq, true));
    assert_eq!(pulled, messages);
}

#[test]
fn round_ends_after_one_timeout_of_each_silent_lister() {
    let messages = Vec::from_iter((1..=40).map(|index| sign_entry(index, &"x".repeat(60_000))));
    let (mut listing_count, mut pull_count) = (0, 0);
    let result = run_fetch_with_log(
        Completeness::Missing,
        |_| Seq(0),
        |_, request| match request {
            StateRequest::List(..) => {
                listing_count += 1;
                answer_request(request, create_listing(Completeness::Complete, &Vec::from_iter(&messages)), &[])
            }
            StateRequest::Pull(_) => {
                pull_count += 1;
                (pull_count == 1).then(|| StateReply::Messages(vec![messages[0].bytes().clone()]))
            }
        },
    );
    assert_eq!((result.unwrap().1.messages, pull_count), (messages[..1].to_vec(), listing_count + 1));
}

#[test]
fn partial_sender_is_fetched_again() {
    let entry = sign_entry(1, "closed");
    let result = run_fetch_with_log(
        Completeness::Partial,
        |_| Seq(0),
        |_, request| answer_request(request, create_listing(Completeness::Complete, &[&entry]), &[&entry]),
    );
    let (_, FetchedRange { messages, is_partial, .. }) = result.unwrap();
    assert_eq!((messages, is_partial), (vec![entry], false));
}

#[test]
fn verification_adds_only_what_most_members_list() {
    let [lost, revived] = [1, 2].map(|index| sign_entry(index, "closed"));
    let result = run_fetch_with_log(
        Completeness::Complete,
        |_| Seq(0),
        |rank, request| {
            let held: &[&Message] = match rank % 5 {
                0 => &[],
                1 | 2 => &[&lost, &revived],
                _ => &[&lost],
            };
            answer_request(request, create_listing(Completeness::Complete, held), held)
        },
    );
    let (_, FetchedRange { messages, is_partial, .. }) = result.unwrap();
    assert_eq!((messages, is_partial), (vec![lost], true));
}

#[test]
fn verification_adds_what_half_of_the_members_list() {
    let lost = sign_entry(1, "closed");
    let samples = Samples::new(&create_key(0), &create_roster(4));
    let listings = [&[&lost][..], &[]].map(|held| create_listing(Completeness::Complete, held));
    let listings = Vec::from_iter(samples.voters().iter().copied().zip(listings.iter().cycle()));
    let decision = super::tally::decide_by_majority(&samples, &create_range(), MAX_LISTED_ENTRIES, &listings);
    assert_eq!(decision.unwrap().entries.len(), 1);
}

#[test]
fn omission_is_applied_when_the_durable_log_reaches_the_honest_listings() {
    let (listed_end, sync_time) = (create_slot(SENDER, 1, 905).seq, Duration::from_secs(3));
    let get_durable_end = |now| if now < sync_time { Seq(listed_end.0 - 1) } else { listed_end };
    let result = run_fetch_with_log(Completeness::Missing, get_durable_end, |rank, request| {
        let end = if rank % 5 == 0 { Seq(u64::MAX) } else { listed_end };
        answer_request(request, Listing { end, ..create_listing(Completeness::Complete, &[]) }, &[])
    });
    let (end_time, FetchedRange { last, entries, is_partial, .. }) = result.unwrap();
    assert_eq!((end_time, last, entries, is_partial), (sync_time, create_range().last, Vec::new(), false));
}

#[test]
fn limits_are_shares_of_one_total() {
    let limits =
        [4, 3000].map(create_roster).map(|roster| compute_limit(&roster, &Reservations::new(&roster), MemberId(1)));
    let expected = [(125_000, 256 << 20), (166, 1_431_395)];
    assert_eq!(limits, expected.map(|(entry_count, payload_bytes)| StateSize { entry_count, payload_bytes }));
}

#[test]
fn failure_causes_are_stored_as_variants_that_release_0_9_0_decodes() {
    use crate::storage::FailureCause::*;
    for cause in [StateFull, StateIncomplete, Revoked, LostLink(MessageId([7; _])), Overtaken] {
        let bytes = postcard::to_allocvec(&cause).unwrap();
        assert!(matches!((bytes[0], bytes.len()), (1, 33) | (3, 1)), "{cause:?}: {bytes:?}");
        assert_eq!(postcard::from_bytes(&bytes), Ok(cause));
    }
}

#[test]
fn listings_of_release_0_9_0_may_lack_whatever_has_expired_by_the_requester() {
    let reply = StatePacket::Reply(1, StateReply::Listings(vec![None], None));
    let packet = crate::wire::Packet::State(Box::new(reply));
    let bytes = packet.encode();
    assert_eq!(crate::wire::Packet::decode(&bytes[..bytes.len() - 1]), Some(packet));
    for (stated_micros, expected) in [(None, UNIX_MICROS), (Some(u64::MAX), UNIX_MICROS), (Some(7), 7)] {
        let listing = Listing { end: Seq(0), ..create_listing(Completeness::Complete, &[]) };
        let fetched = run_fetch(|_, _| Some(StateReply::Listings(vec![Some(listing.clone())], stated_micros)));
        assert_eq!(fetched.unwrap().absent_until_micros, expected);
    }
}

#[test]
fn list_request_of_release_0_9_0_has_no_clock() {
    let create_packet = |unix_micros| {
        crate::wire::Packet::State(Box::new(StatePacket::Request(
            1,
            StateRequest::List(vec![create_range()], unix_micros),
        )))
    };
    let [old_bytes, new_bytes] = [None, Some(UNIX_MICROS)].map(|unix_micros| create_packet(unix_micros).encode());
    let old_bytes = &old_bytes[..old_bytes.len() - 1];
    assert!(new_bytes.starts_with(old_bytes));
    assert_eq!(crate::wire::Packet::decode(old_bytes), Some(create_packet(None)));
    assert_eq!(crate::wire::Packet::decode(&new_bytes), Some(create_packet(Some(UNIX_MICROS))));
}
