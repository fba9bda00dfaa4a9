//! Tests of the public interface, on a seeded in-memory network and on loopback sockets.

mod addresses;
mod congestion;
mod diagnosis;
mod fork_notices;
mod introductions;
mod link;
mod loopback;
mod network;
mod path_mtu;
mod sessions;
mod slow_links;
mod uplink_rate;
mod versions;
