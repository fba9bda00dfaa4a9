//! Counts the datagrams that the kernel dropped at the nodes' sockets, as `ss --memory` shows them.

use std::collections::HashMap;
use std::net::{Ipv4Addr, SocketAddr};

/// The drops of each socket by inode. A closed socket keeps its last count.
#[derive(Default)]
pub(super) struct UdpDrops(HashMap<u64, u64>);

impl UdpDrops {
    /// Returns the total over all IPv4 sockets, present and seen earlier, whose local address passes `is_counted`.
    pub fn read_total(&mut self, is_counted: impl Fn(SocketAddr) -> bool) -> u64 {
        let table = std::fs::read_to_string("/proc/net/udp").expect("Linux has /proc/net/udp");
        for row in table.lines().skip(1) {
            let (address, inode, drop_count) = parse_row(row).expect("/proc/net/udp has its documented columns");
            if is_counted(address) {
                self.0.insert(inode, drop_count);
            }
        }
        self.0.values().sum()
    }
}

/// Returns a socket's local address, inode and drops. The `procfs` crate omits the last.
fn parse_row(row: &str) -> Option<(SocketAddr, u64, u64)> {
    let columns: Vec<_> = row.split_whitespace().collect();
    let (host, port) = columns.get(1)?.split_once(':')?;
    let host = Ipv4Addr::from(u32::from_str_radix(host, 16).ok()?.to_ne_bytes());
    let address = (host, u16::from_str_radix(port, 16).ok()?).into();
    Some((address, columns.get(9)?.parse().ok()?, columns.get(12)?.parse().ok()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_the_datagrams_that_overflow_a_socket() {
        const SENT_COUNT: usize = 500;
        let socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        let address = socket.local_addr().unwrap();
        let mut datagram = vec![0; 60_000];
        for _ in 0..SENT_COUNT {
            socket.send_to(&datagram, address).unwrap();
        }
        socket.set_read_timeout(Some(std::time::Duration::from_millis(100))).unwrap();
        let expected = (SENT_COUNT - std::iter::from_fn(|| socket.recv(&mut datagram).ok()).count()) as u64;
        assert!(expected > 0);

        let mut drops = UdpDrops::default();
        assert_eq!(drops.read_total(|other| other == address), expected);
        drop(socket);
        assert_eq!(drops.read_total(|other| other == address), expected);
    }
}
