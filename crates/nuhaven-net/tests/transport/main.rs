//! Tests of the public interface, on a seeded in-memory network and on loopback sockets.

mod addresses;
mod link;
mod loopback;
mod network;
mod sessions;
