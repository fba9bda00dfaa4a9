//! The HTTP API of whole nodes that talk over loopback sockets.

mod deliveries;
mod faults;
mod network;
mod operations;
mod publish;
