//! Sends as fast as congestion control allows between two processes. The receiver prints its Mbit/s.
//!
//! Usage: `bulk_transfer <sender|receiver> <sender address> <receiver address> <seconds>`.
//! `tools/link-sharing/measure.py` runs it beside a TCP flow.

use std::time::{Duration, Instant};

use bytes::Bytes;
use nuhaven_net::{Config, Endpoint, UdpSocket, Waker};
use nuhaven_proto::keys::NodeKey;
use nuhaven_proto::roster::{Budget, Member, Quota, SignedRoster};
use nuhaven_proto::types::{Class, MemberId, SendQueues, Transmit};

const RECEIVER: MemberId = MemberId(1);
const QUEUE_BYTES: usize = 256 << 10;
const MAX_WAIT: Duration = Duration::from_millis(100);

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [role, addresses @ .., seconds] = &<[String; 4]>::try_from(arguments).map_err(|_| "expected 4 arguments")?;
    let (own_id, duration) = (MemberId((role == "receiver").into()), Duration::from_secs(seconds.parse()?));
    let keys = [1, 2].map(|seed| NodeKey::from_seed([seed; 32]));
    let members = [0, 1].map(|index| {
        Member::new(format!("node-{index}"), keys[index].public_keys(), vec![addresses[index].clone()], Quota::DEFAULT)
    });
    let roster = SignedRoster::create_single_authority([0; 32], members.into(), Budget::DEFAULT)?.roster().clone();
    let socket = Box::new(UdpSocket::bind(addresses[own_id.index()].parse()?)?);
    let mut endpoint =
        Endpoint::new(socket, &keys[own_id.index()], own_id, roster, Config { mtu: 1500, ..Config::default() })?;
    let (start, waker, bytes, mut byte_count) = (Instant::now(), Waker::new()?, Bytes::from(vec![0; 16_384]), 0);
    while start.elapsed() < duration {
        while endpoint.receive(start.elapsed(), |_, _, packet| byte_count += packet.len()) {}
        let now = start.elapsed();
        while own_id != RECEIVER && endpoint.get_queued_bytes(RECEIVER) < QUEUE_BYTES {
            endpoint.send(now, Transmit { peer: RECEIVER, class: Class::Pull, bytes: bytes.clone() });
        }
        endpoint.flush(now);
        let timeout = endpoint.next_deadline().map_or(MAX_WAIT, |deadline| deadline.saturating_sub(start.elapsed()));
        endpoint.wait(&waker, timeout.min(MAX_WAIT), true);
    }
    if own_id == RECEIVER {
        println!("{:.1}", byte_count as f64 / 125_000.0 / duration.as_secs_f64());
    }
    Ok(())
}
