//! Verifies received messages in batches, and bans the peers that send forgeries.

use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha12Rng;

use crate::arrival::Arrival;
use crate::member_table::MemberTable;
use crate::message::{Header, Message};
use crate::relay::CheckedOffer;
use crate::roster::RosterHistory;
use crate::types::{Class, MemberId};
use crate::verify::{SignedId, Verifier};

/// Honest members relay only what they have verified.
const FORGERY_BAN: Duration = Duration::from_secs(300);
const MAX_BATCH_SIZE: usize = 512;

pub struct OfferArrival {
    pub peer: MemberId,
    pub signed_id: SignedId,
    pub offer: CheckedOffer,
}

/// The response to a pull of a header.
pub struct HeaderArrival {
    pub peer: MemberId,
    pub signing_key: [u8; 32],
    pub header: Header,
}

pub struct Payloads {
    verifier: Box<dyn Verifier>,
    /// Draws the offers that are verified.
    rng: ChaCha12Rng,
    arrivals: Vec<Arrival>,
    header_arrivals: Vec<HeaderArrival>,
    offers: Vec<OfferArrival>,
    verified_offers: Vec<CheckedOffer>,
    pub invalid_offer_count: u64,
    banned_until: MemberTable<Duration>,
    /// Whether the peer has advertised this node's current roster. Until then it may be on a branch with other keys, under
    /// which it has verified what is invalid here.
    has_same_roster: MemberTable<bool>,
}

impl Payloads {
    /// `seed` must be secret.
    pub fn new(verifier: Box<dyn Verifier>, seed: [u8; 32]) -> Self {
        Self {
            verifier,
            rng: ChaCha12Rng::from_seed(blake3::derive_key("nuhaven 1 verified offers", &seed)),
            arrivals: Vec::new(),
            header_arrivals: Vec::new(),
            offers: Vec::new(),
            verified_offers: Vec::new(),
            invalid_offer_count: 0,
            banned_until: MemberTable::default(),
            has_same_roster: MemberTable::default(),
        }
    }

    pub fn is_banned(&self, now: Duration, peer: MemberId) -> bool {
        now < self.banned_until[peer]
    }

    /// Returns whether `peer` is banned, and [`Self::record_same_roster`] would lift its ban.
    pub fn is_banned_provisionally(&self, now: Duration, peer: MemberId) -> bool {
        self.is_banned(now, peer) && !self.has_same_roster[peer]
    }

    /// Records that `peer` advertises this node's current roster. Only the first call for a roster lifts its ban.
    pub fn record_same_roster(&mut self, peer: MemberId) {
        if !std::mem::replace(&mut self.has_same_roster[peer], true) {
            self.banned_until[peer] = Duration::ZERO;
        }
    }

    /// Lifts all bans, because this node's keys may have been those of a discarded branch.
    pub fn lift_bans(&mut self) {
        (self.banned_until, self.has_same_roster) = Default::default();
    }

    /// Offers are checked against the topology of one roster version.
    pub fn clear_offers(&mut self) {
        self.offers.clear();
        self.verified_offers.clear();
    }

    pub fn clear_arrivals(&mut self) {
        self.arrivals.clear();
        self.header_arrivals.clear();
    }

    /// Returns whether `header`, which this node has verified earlier, is still valid under `rosters`.
    pub fn verify_stored_header(&mut self, rosters: &RosterHistory, header: &Header) -> bool {
        !rosters.has_replaced_version(header.slot().seq.roster_version())
            || (rosters.get_signing_key(header.slot()))
                .is_some_and(|signing_key| self.verifier.verify_signatures(&[(signing_key, header)])[0])
    }

    pub fn is_empty(&self) -> bool {
        self.arrivals.is_empty()
            && self.header_arrivals.is_empty()
            && self.offers.is_empty()
            && self.verified_offers.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.arrivals.len() + self.header_arrivals.len() + self.offers.len() >= MAX_BATCH_SIZE
    }

    pub fn push_arrival(&mut self, arrival: Arrival) {
        self.arrivals.push(arrival);
    }

    /// Drops the copy of the second root, and further attempts for the same slot, which the queue would not charge.
    /// The signature of any other is verified with `probability`.
    pub fn push_offer(&mut self, mut arrival: OfferArrival, probability: f64) {
        arrival.offer.is_unverified = !self.rng.random_bool(probability);
        let has_same_slot =
            |offer: &CheckedOffer| offer.description.descriptor.first == arrival.offer.description.descriptor.first;
        let is_copy = |other: &OfferArrival| {
            has_same_slot(&other.offer) && (other.peer == arrival.peer || other.signed_id == arrival.signed_id)
        };
        if !self.offers.iter().any(is_copy) && !self.verified_offers.iter().any(has_same_slot) {
            self.offers.push(arrival);
        }
    }

    /// Returns the offers that [`Self::verify_batch`] has not rejected.
    pub fn take_verified_offers(&mut self) -> Vec<CheckedOffer> {
        std::mem::take(&mut self.verified_offers)
    }

    pub fn verify_payload(&mut self, message: &Message) -> bool {
        self.verifier.verify_payload(message)
    }

    pub fn push_header_arrival(&mut self, arrival: HeaderArrival) {
        self.header_arrivals.push(arrival);
    }

    /// Returns each header arrival, in order, and whether its signature is valid.
    pub fn verify_header_batch(&mut self) -> impl Iterator<Item = (HeaderArrival, bool)> + use<> {
        let arrivals = std::mem::take(&mut self.header_arrivals);
        let items = Vec::from_iter(arrivals.iter().map(|arrival| (arrival.signing_key, &arrival.header)));
        let results = if items.is_empty() { Vec::new() } else { self.verifier.verify_signatures(&items) };
        arrivals.into_iter().zip(results)
    }

    /// Returns each arrival, in order, and whether its signatures and payload are valid. The offers join the batch.
    pub fn verify_batch(&mut self, now: Duration) -> impl Iterator<Item = (Arrival, bool)> + use<> {
        let arrivals = std::mem::replace(&mut self.arrivals, Vec::with_capacity(64));
        let get_message = |index: usize| &arrivals[index].message;
        let mut indexes: Vec<_> = (0..arrivals.len()).collect();
        indexes.sort_unstable_by_key(|&index| get_message(index).header().id());
        let mut copies: Vec<_> =
            indexes.chunk_by(|&first, &second| get_message(first).bytes() == get_message(second).bytes()).collect();
        copies.retain(|copies| {
            arrivals[copies[0]].class == Class::Shard || self.verifier.verify_payload(get_message(copies[0]))
        });
        let distinct = || copies.iter().map(|copies| (&arrivals[copies[0]], get_message(copies[0]).header()));
        let carriers = distinct().filter(|(_, header)| header.is_carrier());
        let originals = Vec::from_iter(carriers.map(|(arrival, header)| (arrival.origin_key, header.to_original())));
        let items = distinct().map(|(arrival, header)| (arrival.signing_key, header));
        let items = items.chain(originals.iter().map(|(key, header)| (*key, header)));
        let items = items.map(|(key, header)| SignedId::from_header(key, header));
        let offers = self.offers.iter().filter(|arrival| !arrival.offer.is_unverified);
        let items = Vec::from_iter(items.chain(offers.map(|arrival| arrival.signed_id)));
        let mut validities = self.verifier.verify_signed_ids(&items);
        let offer_validities = validities.split_off(copies.len() + originals.len());
        self.filter_offers(now, offer_validities);
        let mut origin_validities = validities.split_off(copies.len()).into_iter();
        let mut results = vec![false; arrivals.len()];
        for (copies, is_valid) in copies.iter().zip(validities) {
            let is_origin_valid =
                !get_message(copies[0]).header().is_carrier() || origin_validities.next() == Some(true);
            copies.iter().for_each(|&index| results[index] = is_valid && is_origin_valid);
        }
        for (arrival, _) in arrivals.iter().zip(&results).filter(|(_, is_valid)| !**is_valid) {
            arrival.culprit.into_iter().for_each(|culprit| self.ban_peer(now, culprit));
        }
        arrivals.into_iter().zip(results)
    }

    /// Keeps the valid offers, and the unverified ones of the peers without an invalid one. `validities` are those of the others.
    fn filter_offers(&mut self, now: Duration, validities: Vec<bool>) {
        let mut validities = validities.into_iter();
        self.offers.retain(|OfferArrival { peer, offer, .. }| {
            let is_forged = !offer.is_unverified && validities.next() == Some(false);
            if is_forged {
                self.banned_until[*peer] = now + FORGERY_BAN;
                self.invalid_offer_count += 1;
            }
            !is_forged
        });
        let is_kept = |arrival: &OfferArrival| !arrival.offer.is_unverified || now >= self.banned_until[arrival.peer];
        self.verified_offers.extend(self.offers.drain(..).filter(is_kept).map(|arrival| arrival.offer));
    }

    /// Verifies one header from `peer` outside the batch.
    pub fn verify_header(&mut self, now: Duration, peer: MemberId, signing_key: [u8; 32], header: &Header) -> bool {
        let is_valid = self.verifier.verify_signatures(&[(signing_key, header)])[0];
        if !is_valid {
            self.ban_peer(now, peer);
        }
        is_valid
    }

    pub fn ban_peer(&mut self, now: Duration, peer: MemberId) {
        self.banned_until[peer] = now + FORGERY_BAN;
    }
}
