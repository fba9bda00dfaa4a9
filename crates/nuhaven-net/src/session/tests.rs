//! A session whose peer lies.

use nuhaven_proto::types::{MAX_PACKET_SIZE, MemberId};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::batch::Batch;
use crate::context::{MemoryUsage, create_test_context};
use crate::handshake::tests::create_ciphers;
use crate::queue::{LANES, Lane};
use crate::scheduler::Scheduler;
use crate::wire::CLASSES;

static PACKET: [u8; MAX_PACKET_SIZE + 100] = [9; MAX_PACKET_SIZE + 100];

struct Fixture {
    context: Context,
    session: Box<Session>,
    queues: PeerQueues,
}

impl Fixture {
    fn new() -> Self {
        let (context, [cipher, _]) = (create_test_context(), create_ciphers());
        let route = Route { address: ([127, 0, 0, 1], 1).into(), local_ip: None };
        Self {
            session: Session::new(&context, cipher, context.identity.version, route, Duration::ZERO),
            context,
            queues: PeerQueues::default(),
        }
    }

    /// Queues a packet, and runs the timers and one turn a millisecond later.
    fn run_step(&mut self, lane: Lane, packet_size: usize) {
        let Self { context, session, queues } = self;
        queues.push_packet(context, lane, Bytes::from_static(&PACKET[..packet_size]));
        context.now += Duration::from_millis(1);
        context.arrival_time = context.now;
        let mut scheduler = Scheduler::new(None);
        scheduler.push_peer(lane, MemberId(1));
        let turn = scheduler.start_turn(context).unwrap();
        session.handle_timeout(context);
        assert!(session.next_deadline().is_none_or(|deadline| deadline > context.now));
        if turn.lanes == LaneSet::UNSEQUENCED {
            session.send_unsequenced(context, queues, turn);
        } else {
            session.send_sequenced(context, queues, turn);
        }
    }

    fn receive_plaintext(&mut self, nonce: u32, plaintext: &[u8]) {
        let decrypted = Decrypted { nonce, plaintext_size: plaintext.len(), is_newest: true };
        let handler = &mut |_, packet: Bytes| assert!(packet.len() <= MAX_PACKET_SIZE);
        self.session.handle_plaintext(&mut self.context, &decrypted, plaintext, handler);
    }

    fn get_next_sequence(&self) -> u32 {
        self.session.create_prefix(Duration::ZERO).sequence
    }
}

fn encode_report(report: Report) -> Vec<u8> {
    let mut plaintext = vec![wire::REPORT];
    report.write_to(&mut plaintext, std::iter::empty());
    plaintext
}

/// Returns a well-formed plaintext with random fields, most of them near `sequence`.
fn generate_plaintext(random: &mut ChaCha8Rng, sequence: u32) -> Vec<u8> {
    let [floor, next, request_nonce] = std::array::from_fn(|_| match random.random_range(0..2000) {
        0 => u32::MAX >> random.random_range(0..3),
        _ => sequence.saturating_add_signed(random.random_range(-60..10)),
    });
    let kind = random.random_range(wire::UNSEQUENCED..=wire::TIMING_RESPONSE);
    let mut output = vec![kind | random.random::<u8>() & (wire::REPORT_REQUEST_FLAG | wire::EPOCH_MASK)];
    let timestamp = Timestamp(random.random());
    match kind {
        wire::UNSEQUENCED => {}
        wire::TIMING_REQUEST | wire::TIMING_RESPONSE => output.extend([(); 9].map(|()| random.random_range(0..4u8))),
        wire::REPORT => {
            let min_delay = random.random_ratio(1, 2).then(|| timestamp - Timestamp(random.random()));
            let (max_size, recovered_count) = (random.random::<u16>() >> random.random_range(0..10), random.random());
            let request_nonce = request_nonce.saturating_mul(4);
            let start = next.saturating_sub(random.random_range(0..30));
            Report { floor, next, request_nonce, max_size, recovered_count, min_delay, timestamp }
                .write_to(&mut output, std::iter::once(start..start.saturating_add(random.random_range(0..5))));
        }
        _ => {
            let (floor, group) = (next.saturating_sub(random.random_range(0..200)), random.random_range(0..4));
            Prefix { sequence: next, floor, timestamp, round_trip_time: Duration::ZERO, group }.write_to(&mut output);
        }
    }
    for _ in 0..random.random_range(0..4) {
        let packet_size =
            [0, 20, 300, MAX_PACKET_SIZE - random.random_range(0..50), PACKET.len()][random.random_range(0..5)];
        let offset = random.random_range(0..=packet_size);
        let bytes = &PACKET[offset..packet_size.min(offset + random.random_range(0..200))];
        let (class, packet_id) = (CLASSES[random.random_range(0..CLASSES.len())], floor);
        Frame { class, packet_id, packet_size, offset, bytes }.write_to(&mut output);
    }
    output
}

#[test]
fn arbitrary_plaintexts_neither_panic_nor_exceed_the_memory_bounds() {
    for seed in 0..40 {
        let (mut random, mut fixture) = (ChaCha8Rng::seed_from_u64(seed), Fixture::new());
        for nonce in 0..5000 {
            let mut plaintext = generate_plaintext(&mut random, fixture.get_next_sequence());
            let index = random.random_range(0..plaintext.len());
            match random.random_range(0..4 + seed * seed) {
                0 => plaintext[index % 32] = random.random(),
                1 => plaintext.truncate(index),
                2 => random.fill(&mut plaintext[index..]),
                _ => {}
            }
            fixture.receive_plaintext(nonce, &plaintext);
            fixture.run_step(LANES[random.random_range(0..LANES.len())], random.random_range(0..3000));
            fixture.context.batch = Batch::default();
            assert!(fixture.context.memory.reassembly <= 4 << 20 && fixture.context.memory.retransmit <= 4 << 20);
        }
        let Fixture { context, session, queues } = &mut fixture;
        assert!(context.counters.retransmitted_datagrams > 0 && context.counters.dropped_packets > 0, "seed {seed}");
        session.release_buffers(context);
        queues.drop_packets(context, LaneSet::ALL, Duration::MAX);
        assert_eq!(context.memory, MemoryUsage::default(), "seed {seed}");
    }
}

#[test]
fn guessed_nonces_validate_no_address_and_never_wrap_the_nonce() {
    let mut fixture = Fixture::new();
    fixture.session.set_route(&mut fixture.context, fixture.session.channel.route, false);
    for nonce in 0..2000 {
        let next_nonce = fixture.session.channel.cipher.next_nonce();
        // The second guess was correct until the first one replaced the challenge.
        for request_nonce in [next_nonce, next_nonce - 1] {
            fixture.receive_plaintext(nonce, &encode_report(Report { request_nonce, ..Report::default() }));
        }
        assert!(!fixture.session.is_validated() && fixture.session.channel.cipher.next_nonce() >= next_nonce);
    }
    assert!(fixture.session.channel.cipher.needs_rekey());
}

#[test]
fn false_loss_reports_add_at_most_half_of_the_traffic() {
    let mut fixture = Fixture::new();
    for nonce in 0..10_000 {
        fixture.run_step(Lane::Push, 10_000);
        // Three of four reports claim that every datagram was lost.
        let next = fixture.get_next_sequence();
        let floor = if nonce % 4 == 0 { 0 } else { next };
        let report = Report { floor, next, request_nonce: u32::MAX, max_size: u16::MAX, ..Report::default() };
        fixture.receive_plaintext(nonce, &encode_report(report));
    }
    let (new_bytes, wire_bytes) =
        (fixture.context.counters.sent.class_bytes[Class::Push as usize], fixture.context.batch.wire_bytes);
    // The initial credit, 10 s of refill and 6% of headers come on top.
    let max_bytes = (new_bytes * 3 / 2 + 2 * INITIAL_WINDOW as u64 + 160_000) * 106 / 100;
    assert!((new_bytes * 3 / 2..max_bytes).contains(&wire_bytes), "{wire_bytes} bytes were sent for {new_bytes}");
}

#[test]
fn timing_requests_cause_a_bounded_rate_of_responses() {
    let mut fixture = Fixture::new();
    for nonce in 0..10_000 {
        fixture.context.now += Duration::from_millis(1);
        fixture.receive_plaintext(nonce, &[wire::TIMING_REQUEST, 0, 0, 0, 0, 0]);
    }
    assert!((50..=66).contains(&fixture.context.batch.datagram_count));
}

#[test]
fn false_size_reports_cause_a_bounded_rate_of_probes() {
    let mut fixture = Fixture::new();
    for nonce in 0..10_000 {
        fixture.run_step(Lane::Vote, if nonce % 5 == 0 { 1200 } else { 0 });
        fixture.session.send_probe(&mut fixture.context, true);
        let max_size = if nonce % 5 == 3 { u16::MAX } else { 0 };
        fixture.receive_plaintext(
            nonce,
            &encode_report(Report { request_nonce: u32::MAX, max_size, ..Report::default() }),
        );
    }
    // The votes and this test's probes take 3.6 MB. Each large vote may be repeated as one probe.
    assert!(fixture.context.batch.wire_bytes < 6_500_000, "{} bytes were sent", fixture.context.batch.wire_bytes);
}
