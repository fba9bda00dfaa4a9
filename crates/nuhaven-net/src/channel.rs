//! A session's cipher and the state of its network path. Every datagram of the session is sent through it.

use crate::cipher::{CIPHER_OVERHEAD, Cipher};
use crate::context::Context;
use crate::liveness::Liveness;
use crate::path_mtu::PathMtu;
use crate::socket::{Route, get_header_size};
use crate::wire;

pub struct Channel {
    pub cipher: Cipher,
    /// The route of the newest authenticated datagram.
    pub route: Route,
    pub path_mtu: PathMtu,
    pub liveness: Liveness,
}

impl Channel {
    /// Size of an IP packet minus the size of its plaintext.
    pub fn get_overhead(&self) -> usize {
        get_header_size(self.route.address) + CIPHER_OVERHEAD
    }

    /// The most bytes that may follow a plaintext's first byte.
    pub fn get_capacity(&self) -> usize {
        self.path_mtu.mtu - self.get_overhead() - wire::KIND_SIZE
    }

    /// Sends a plaintext of `kind` with the bytes that `write_body` appends.
    pub fn send_datagram(
        &mut self,
        context: &mut Context,
        kind: u8,
        is_report_requested: bool,
        write_body: impl FnOnce(&mut Vec<u8>),
    ) {
        let request_flag = if is_report_requested { wire::REPORT_REQUEST_FLAG } else { 0 };
        let epoch_bits = self.path_mtu.epoch << wire::EPOCH_SHIFT & wire::EPOCH_MASK;
        let (nonce, start_wire_bytes) = (self.cipher.next_nonce(), context.batch.wire_bytes);
        context.batch.push_datagram(self.route, |output| {
            self.cipher.write_datagram(output, |output| {
                output.push(kind | request_flag | epoch_bits);
                write_body(output);
            });
        });
        if kind != wire::PROBE {
            self.path_mtu.record_size((context.batch.wire_bytes - start_wire_bytes) as usize);
        }
        if is_report_requested {
            self.path_mtu.record_request(nonce);
            self.liveness.record_request(context.now, nonce);
        }
    }
}
