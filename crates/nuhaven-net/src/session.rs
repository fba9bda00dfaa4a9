//! An established session: converts between packets and encrypted datagrams.

use std::{net::SocketAddr, time::Duration};

use bytes::Bytes;
use nuhaven_proto::types::Class;

use crate::cipher::{CIPHER_OVERHEAD, Cipher};
use crate::context::{Context, find_earliest};
use crate::parity::{self, GroupPart, ParityDecoder};
use crate::queue::{ClassSet, SendQueues};
use crate::reassembly::Reassembly;
use crate::receiver::Receiver;
use crate::scheduler::Turn;
use crate::sender::Sender;
use crate::socket::get_header_size;
use crate::wire::{self, Plaintext, Prefix};

/// A new handshake starts if nothing arrives for this long after a report request. The session stays in use.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(2);

pub struct Session {
    pub cipher: Cipher,
    pub sender: Sender,
    receiver: Receiver,
    parity_decoder: ParityDecoder,
    pub reassembly: Reassembly,
    /// The source of the newest authenticated datagram.
    pub address: SocketAddr,
}

/// The parity group that is being sent.
#[derive(Default)]
struct ParityGroup {
    size: u8,
    accumulator: Vec<u8>,
}

impl Session {
    pub fn new(cipher: Cipher, address: SocketAddr, round_trip_time: Duration) -> Box<Self> {
        Box::new(Self {
            cipher,
            sender: Sender::new(round_trip_time),
            receiver: Receiver::default(),
            parity_decoder: ParityDecoder::default(),
            reassembly: Reassembly::default(),
            address,
        })
    }

    pub fn round_trip_time(&self) -> Duration {
        self.sender.round_trip_time()
    }

    /// The time from which a new handshake is to replace this session.
    pub fn get_replacement_time(&self) -> Option<Duration> {
        if self.cipher.needs_rekey() {
            return Some(Duration::ZERO);
        }
        self.sender.unanswered_since.map(|request_time| request_time + RESPONSE_TIMEOUT)
    }

    /// Returns whether the peer has left a report request unanswered for [`RESPONSE_TIMEOUT`].
    pub fn is_unresponsive(&self, now: Duration) -> bool {
        self.sender.unanswered_since.is_some_and(|request_time| request_time + RESPONSE_TIMEOUT <= now)
    }

    /// Handles the plaintext of the authenticated datagram with `nonce`. Returns the `request_nonce` of a report.
    pub fn handle_plaintext(
        &mut self,
        context: &mut Context,
        nonce: u32,
        plaintext: &[u8],
        handler: &mut impl FnMut(Class, Bytes),
    ) -> Option<u32> {
        self.sender.unanswered_since = None;
        let Some((plaintext, is_report_requested)) = Plaintext::parse(plaintext) else {
            context.counters.rejected_datagrams += 1;
            return None;
        };
        if is_report_requested {
            self.receiver.request_report(context.now, nonce);
        }
        match plaintext {
            Plaintext::Unsequenced(body) => self.deliver_frames(context, body, handler),
            Plaintext::Sequenced(prefix, body) => {
                if self.receiver.accept_sequence(context.now, prefix) {
                    self.deliver_frames(context, body, handler);
                }
                if let Some(index) = prefix.group.checked_sub(1) {
                    let first = Prefix { sequence: prefix.sequence.saturating_sub(index.into()), ..prefix };
                    self.handle_group_part(context, first, GroupPart::Data { index }, body, handler);
                }
            }
            Plaintext::Parity(first, body) => {
                self.handle_group_part(context, first, GroupPart::Parity { group_size: first.group }, body, handler);
                self.receiver.advance_to(context.now, first, first.sequence + u32::from(first.group));
            }
            Plaintext::Probe(prefix) => self.receiver.advance_to(context.now, prefix, prefix.sequence),
            Plaintext::Report(report, missing) => {
                self.sender.handle_report(context, report, missing);
                return Some(report.request_nonce);
            }
        }
        None
    }

    /// The classes of `queues` that can be sent now.
    pub fn get_sendable_classes(&self, queues: &SendQueues) -> ClassSet {
        let is_sendable = |class: &Class| !queues.needs_repair(*class) || self.sender.is_window_open();
        queues.iter_non_empty(ClassSet::ALL).filter(is_sendable).fold(ClassSet::default(), ClassSet::with)
    }

    /// The bytes of `queues` that would be sent now if the uplink allowed it.
    pub fn count_sendable_bytes(&self, queues: &SendQueues) -> usize {
        let classes = self.get_sendable_classes(queues);
        let sequenced_classes = classes.iter().filter(|class| queues.needs_repair(*class));
        let sequenced_bytes = queues.count_bytes(sequenced_classes.fold(ClassSet::default(), ClassSet::with));
        queues.count_bytes(classes) - sequenced_bytes.saturating_sub(self.sender.get_free_window())
    }

    pub fn next_retransmission_class(&self) -> Option<Class> {
        self.sender.next_retransmission_class()
    }

    pub fn send_retransmissions(&mut self, context: &mut Context, turn: Turn) {
        while turn.has_budget(context)
            && self.next_retransmission_class().is_some_and(|class| turn.classes.contains(class))
        {
            if let Some(prefix) = self.sender.pop_retransmission() {
                self.send_record(context, prefix, None);
            }
        }
    }

    /// Sends new datagrams until `turn` or the window is exhausted.
    pub fn send_queued(&mut self, context: &mut Context, queues: &mut SendQueues, turn: Turn) {
        let capacity = context.mtu - get_header_size(self.address) - CIPHER_OVERHEAD - wire::SEQUENCED_PREFIX_SIZE;
        let needs_parity = context.now < context.parity_until
            && capacity <= parity::MAX_BODY_SIZE
            && queues.count_bytes(turn.classes).min(turn.quantum) > (parity::MIN_BURST_SIZE - 1) * capacity;
        let mut group = needs_parity.then(ParityGroup::default);
        while turn.has_budget(context) {
            let is_sequenced = queues.iter_non_empty(turn.classes).any(|class| queues.needs_repair(class))
                && self.sender.is_window_open();
            let frames = queues.take_frames(context, turn.classes, capacity, is_sequenced);
            if frames.is_empty() {
                break;
            }
            if !is_sequenced {
                self.send_datagram(context, |output| {
                    output.push(wire::UNSEQUENCED);
                    frames.iter().for_each(|frame| frame.write_to(output));
                });
                continue;
            }
            let prefix = self.sender.next_prefix();
            self.sender.push_record(context, frames);
            self.send_record(context, prefix, group.as_mut());
            if let Some(group) = group.as_mut().filter(|group| group.size == parity::MAX_GROUP_SIZE) {
                self.send_parity(context, std::mem::take(group));
            }
        }
        if let Some(group) = group.filter(|group| group.size > 1) {
            self.send_parity(context, group);
        }
    }

    /// Sends a datagram without frames, which announces the next sequence number and may request a report.
    pub fn send_probe(&mut self, context: &mut Context) {
        let flag = self.sender.poll_request_flag(context, self.cipher.next_nonce());
        let prefix = self.sender.next_prefix();
        self.send_datagram(context, |output| prefix.write_to(output, wire::PROBE | flag));
    }

    pub fn next_deadline(&self) -> Option<Duration> {
        find_earliest([self.sender.next_deadline(), self.receiver.next_deadline(), self.reassembly.next_deadline()])
    }

    pub fn handle_timeout(&mut self, context: &mut Context) {
        self.drop_expired(context, context.now);
        while let Some((report, missing)) = self.receiver.poll_report(context.now) {
            self.send_datagram(context, |output| report.write_to(output, missing.into_iter()));
        }
        if self.sender.handle_timeout(context.now) {
            self.send_probe(context);
        }
    }

    /// Releases the buffers that expire by `time`.
    pub fn drop_expired(&mut self, context: &mut Context, time: Duration) {
        self.sender.drop_expired(context, time);
        self.reassembly.drop_expired(context, time);
    }

    fn deliver_frames(&mut self, context: &mut Context, body: &[u8], handler: &mut impl FnMut(Class, Bytes)) {
        for frame in wire::parse_frames(body) {
            if let Some(packet) = self.reassembly.insert_frame(context, &frame) {
                context.counters.received.record_packet(frame.class, packet.len());
                handler(frame.class, packet);
            }
        }
    }

    fn handle_group_part(
        &mut self,
        context: &mut Context,
        first: Prefix,
        part: GroupPart,
        body: &[u8],
        handler: &mut impl FnMut(Class, Bytes),
    ) {
        if let Some((sequence, body)) = self.parity_decoder.insert_part(first.sequence, part, body)
            && self.receiver.accept_sequence(context.now, Prefix { sequence, ..first })
        {
            context.counters.recovered_datagrams += 1;
            context.record_loss();
            self.deliver_frames(context, &body, handler);
        }
    }

    /// Sends the buffered frames of `prefix.sequence`, and adds them to `group`.
    fn send_record(&mut self, context: &mut Context, prefix: Prefix, group: Option<&mut ParityGroup>) {
        let flag = self.sender.poll_request_flag(context, self.cipher.next_nonce());
        let prefix = Prefix { group: group.as_ref().map_or(0, |group| group.size + 1), ..prefix };
        let write_plaintext = |output: &mut Vec<u8>| {
            prefix.write_to(output, wire::SEQUENCED | flag);
            let body_start = output.len();
            self.sender.get_frames(prefix.sequence).iter().for_each(|frame| frame.write_to(output));
            if let Some(group) = group {
                group.size += 1;
                parity::xor_into(&mut group.accumulator, &output[body_start..]);
            }
        };
        context.batch.push_datagram(self.address, |output| self.cipher.write_datagram(output, write_plaintext));
    }

    /// Sends the parity of a group that ends with the last new datagram.
    fn send_parity(&mut self, context: &mut Context, group: ParityGroup) {
        let next = self.sender.next_prefix();
        let prefix = Prefix { sequence: next.sequence - u32::from(group.size), group: group.size, ..next };
        self.send_datagram(context, |output| {
            prefix.write_to(output, wire::PARITY);
            output.extend_from_slice(&group.accumulator);
        });
    }

    fn send_datagram(&mut self, context: &mut Context, write_plaintext: impl FnOnce(&mut Vec<u8>)) {
        context.batch.push_datagram(self.address, |output| self.cipher.write_datagram(output, write_plaintext));
    }
}

#[cfg(test)]
mod tests {
    use nuhaven_proto::keys::NodeKey;
    use nuhaven_proto::roster::{Member, Quota};
    use nuhaven_proto::types::{MAX_PACKET_SIZE, MemberId};
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::batch::Batch;
    use crate::context::{MemoryUsage, create_test_context};
    use crate::handshake::tests::create_ciphers;
    use crate::scheduler::Scheduler;
    use crate::validator::AddressValidator;
    use crate::wire::{CLASSES, OutgoingFrame, Report};

    static PACKET: [u8; MAX_PACKET_SIZE + 100] = [9; MAX_PACKET_SIZE + 100];

    /// A session whose peer is the test.
    struct Fixture {
        context: Context,
        session: Box<Session>,
        queues: SendQueues,
    }

    impl Fixture {
        fn new() -> Self {
            let (address, [cipher, _]) = (SocketAddr::from(([127, 0, 0, 1], 1)), create_ciphers());
            let context = create_test_context();
            Self { context, session: Session::new(cipher, address, Duration::ZERO), queues: SendQueues::default() }
        }

        /// Queues a packet, and runs the timers and one turn a millisecond later.
        fn run_step(&mut self, class: Class, packet_size: usize) {
            self.queues.push_packet(&mut self.context, class, Bytes::from_static(&PACKET[..packet_size]));
            self.context.now += Duration::from_millis(1);
            let mut scheduler = Scheduler::new(None);
            scheduler.push_peer(class, MemberId(1));
            let turn = scheduler.start_turn(&self.context).unwrap();
            self.session.handle_timeout(&mut self.context);
            assert!(self.session.next_deadline().is_none_or(|deadline| deadline > self.context.now));
            self.session.send_retransmissions(&mut self.context, turn);
            self.session.send_queued(&mut self.context, &mut self.queues, turn);
        }
    }

    /// Returns a well-formed plaintext with random fields, most of them near `sequence`.
    fn generate_plaintext(random: &mut ChaCha8Rng, sequence: u32) -> Vec<u8> {
        let numbers: [u32; 5] = std::array::from_fn(|_| match random.random_range(0..2000) {
            0 => u32::MAX >> random.random_range(0..3),
            _ => sequence.saturating_add_signed(random.random_range(-60..10)),
        });
        let (mut output, kind) = (Vec::new(), random.random_range(wire::UNSEQUENCED..=wire::REPORT));
        let report = Report { floor: numbers[0], next: numbers[1], request_nonce: numbers[2] };
        let prefix = Prefix { sequence: numbers[0], round_trip_time: Duration::ZERO, group: random.random_range(0..4) };
        match kind {
            wire::UNSEQUENCED => output.push(kind),
            wire::REPORT => report.write_to(&mut output, std::iter::once(numbers[3]..numbers[4])),
            _ => prefix.write_to(&mut output, kind | random.random::<u8>() & wire::REPORT_REQUEST_FLAG),
        }
        for _ in 0..random.random_range(0..4) {
            let size =
                [0, 20, 300, MAX_PACKET_SIZE - random.random_range(0..50), PACKET.len()][random.random_range(0..5)];
            let start = random.random_range(0..=size);
            let range = start..size.min(start + random.random_range(0..200));
            let (class, packet_id) = (CLASSES[random.random_range(0..5)], random.random_range(0..3));
            OutgoingFrame { class, packet_id, packet: Bytes::from_static(&PACKET[..size]), range }
                .write_to(&mut output);
        }
        output
    }

    #[test]
    fn arbitrary_plaintexts_neither_panic_nor_exceed_the_memory_bounds() {
        for seed in 0..40 {
            let (mut random, mut fixture) = (ChaCha8Rng::seed_from_u64(seed), Fixture::new());
            for nonce in 0..5000 {
                let mut plaintext = generate_plaintext(&mut random, fixture.session.sender.next_prefix().sequence);
                let index = random.random_range(0..plaintext.len());
                match random.random_range(0..4 + seed * seed) {
                    0 => plaintext[index % 24] = random.random(),
                    1 => plaintext.truncate(index),
                    2 => random.fill(&mut plaintext[index..]),
                    _ => {}
                }
                let handler = &mut |_, packet: Bytes| assert!(packet.len() <= MAX_PACKET_SIZE);
                fixture.session.handle_plaintext(&mut fixture.context, nonce, &plaintext, handler);
                fixture.run_step(CLASSES[random.random_range(0..5)], random.random_range(0..3000));
                fixture.context.batch = Batch::default();
                assert!(fixture.context.memory.reassembly <= 4 << 20 && fixture.context.memory.retransmit <= 8 << 20);
            }
            let Fixture { context, session, queues } = &mut fixture;
            assert!(
                context.counters.retransmitted_datagrams > 0 && context.counters.dropped_packets > 0,
                "seed {seed}"
            );
            session.drop_expired(context, Duration::MAX);
            queues.drop_expired(context, Duration::MAX);
            assert_eq!(context.memory, MemoryUsage::default(), "seed {seed}");
        }
    }

    #[test]
    fn guessed_nonces_validate_no_address_and_never_wrap_the_nonce() {
        let (Fixture { context, session, .. }, mut validator) = (&mut Fixture::new(), AddressValidator::default());
        let member = Member::new("peer", NodeKey::from_seed([1; 32]).public_keys(), Vec::new(), Quota::DEFAULT);
        validator.check_address(context, session, &member);
        for _ in 0..2000 {
            let next_nonce = session.cipher.next_nonce();
            // The second guess was correct until the first one replaced the challenge.
            validator.handle_report(context, session, next_nonce);
            validator.handle_report(context, session, next_nonce - 1);
            assert!(validator.is_pending() && session.cipher.next_nonce() >= next_nonce);
        }
        assert!(session.cipher.needs_rekey());
    }

    #[test]
    fn false_loss_reports_add_at_most_half_of_the_traffic() {
        let mut fixture = Fixture::new();
        for nonce in 0..2000 {
            fixture.run_step(Class::Push, 10_000);
            let (next, mut plaintext) = (fixture.session.sender.next_prefix().sequence, Vec::new());
            Report { floor: 0, next, request_nonce: 0 }
                .write_to(&mut plaintext, std::iter::once(next.saturating_sub(500)..next));
            fixture.session.handle_plaintext(&mut fixture.context, nonce, &plaintext, &mut |_, _| {});
        }
        let percent = fixture.context.counters.retransmitted_datagrams * 100
            / u64::from(fixture.session.sender.next_prefix().sequence);
        assert!((40..=55).contains(&percent), "{percent}% of the datagrams were retransmitted");
    }
}
