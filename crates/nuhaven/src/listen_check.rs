//! Comparison of a node's `network.listen` with the addresses in the roster.

use std::net::SocketAddr;

use nuhaven_proto::roster::{Member, Roster};

/// Returns the reasons why `member` and its peers may not reach each other. Address translation can make each of
/// these configurations work, so none is an error. Resolves no host name.
pub fn list_warnings(listen: SocketAddr, member: &Member, roster: &Roster) -> Vec<String> {
    let describe_mismatch = |address: &String| {
        let cause = find_mismatch(listen, address)?;
        Some(format!(
            "network.listen {listen} {cause} this node's roster address {address}; unless a router forwards that \
             address, change network.listen or have the roster updated"
        ))
    };
    let mut warnings: Vec<_> = member.addresses.iter().filter_map(describe_mismatch).collect();
    let is_unreachable = |address: &String| address.parse().is_ok_and(|address| !supports_family(listen, address));
    let peers = roster.members.iter().filter(|peer| peer.is_active_voter() && peer.keys != member.keys);
    let unreachable: Vec<_> = peers.filter(|peer| peer.addresses.iter().all(is_unreachable)).collect();
    if let Some(peer) = unreachable.first() {
        warnings.push(format!(
            "{} members, such as {:?}, have no address in the address family of network.listen {listen}; use [::]:{}",
            unreachable.len(),
            peer.name,
            listen.port()
        ));
    }
    warnings
}

fn find_mismatch(listen: SocketAddr, address: &str) -> Option<&'static str> {
    let (host, port) = address.rsplit_once(':')?;
    match address.parse::<SocketAddr>() {
        _ if port.parse() != Ok(listen.port()) => Some("has another port than"),
        Ok(address) if !supports_family(listen, address) => Some("has another address family than"),
        Ok(address) if !listen.ip().is_unspecified() && listen.ip() != address.ip() => {
            Some("has another IP address than")
        }
        Err(_) if listen.ip().is_loopback() && !host.eq_ignore_ascii_case("localhost") => {
            Some("is a loopback address, unlike")
        }
        _ => None,
    }
}

fn supports_family(listen: SocketAddr, address: SocketAddr) -> bool {
    listen.is_ipv4() == address.ip().to_canonical().is_ipv4() || (listen.is_ipv6() && listen.ip().is_unspecified())
}
