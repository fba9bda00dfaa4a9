//! Rules for the addresses that an edit adds. Nodes do not apply them, so they invalidate no signed roster.

use std::collections::HashMap;
use std::net::{Ipv4Addr, SocketAddr};

use anyhow::{Result, ensure};
use nuhaven_proto::roster::{Member, Role};

/// Refuses a voter without an address, and an address that names no single host or is listed twice, unless `old_members` has
/// the same fault.
pub fn check_new_addresses(old_members: &[Member], members: &[Member]) -> Result<()> {
    let mut owners = HashMap::new();
    for (id, Member { name, role, addresses, .. }) in
        members.iter().enumerate().filter(|(_, member)| !member.is_revoked)
    {
        let is_old = old_members.get(id).is_some_and(|old| !old.is_revoked && old.addresses == *addresses);
        ensure!(
            !addresses.is_empty() || *role == Role::Observer || (is_old && old_members[id].role == *role),
            "voter {name:?} has no address; give it one with --address, or make it an observer with --role observer"
        );
        for address in addresses {
            let ip = address.parse().ok().map(|address: SocketAddr| address.ip().to_canonical());
            ensure!(
                is_old || !ip.is_some_and(|ip| ip.is_unspecified() || ip.is_multicast() || ip == Ipv4Addr::BROADCAST),
                "address {address} of {name:?} is an unspecified, multicast or broadcast address; use the address at \
                 which other members reach the node, not its `listen` value"
            );
            let (host, port) = address.rsplit_once(':').unwrap_or((address, ""));
            let host = ip.map_or_else(|| host.trim_end_matches('.').to_lowercase(), |ip| ip.to_string());
            if let Some((owner, is_owner_old)) = owners.insert((host, port.parse::<u16>().ok()), (name, is_old)) {
                ensure!(
                    is_old && is_owner_old,
                    "duplicate address: {address} of {name:?} is already listed for {owner:?}; each node needs its own \
                     HOST:PORT"
                );
            }
        }
    }
    Ok(())
}
