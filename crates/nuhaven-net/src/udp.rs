//! The Linux UDP socket: `sendmmsg` and `recvmmsg` with segmentation offload in both directions.

use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::{io, mem, ptr, time::Duration};

use smallvec::SmallVec;
use socket2::{Domain, SockAddr, SockAddrStorage, Type};

use crate::{Datagrams, Socket};

/// Messages per system call.
const BATCH_SIZE: usize = 32;
/// Holds the largest datagram, and the largest batch that receive offload builds. The excess over 64 KiB maps the
/// slots to different cache sets.
const SLOT_SIZE: usize = 65 * 1024;
/// Requested kernel buffer size. The kernel limits it to `net.core.rmem_max` and `net.core.wmem_max`.
const KERNEL_BUFFER_SIZE: usize = 8 << 20;
const ERROR_LOG_INTERVAL: Duration = Duration::from_secs(60);

pub struct UdpSocket {
    socket: std::net::UdpSocket,
    local_address: SocketAddr,
    /// `BATCH_SIZE` slots. Only the pages that a datagram was written to become resident.
    receive_buffer: Vec<u8>,
    kernel_buffer_size: usize,
    next_error_log: Duration,
}

/// A control message with a segment size: a `u16` for `UDP_SEGMENT`, a `c_int` for `UDP_GRO`.
#[repr(C)]
struct ControlMessage<T> {
    header: libc::cmsghdr,
    segment_size: T,
}

/// The arrays that one `sendmmsg` or `recvmmsg` call refers to.
struct Messages<T> {
    headers: [libc::mmsghdr; BATCH_SIZE],
    vectors: [libc::iovec; BATCH_SIZE],
    controls: [ControlMessage<T>; BATCH_SIZE],
}

impl<T> Messages<T> {
    /// Points header `index` at its vector and control message. `self` must not move before the system call.
    fn prepare_header(&mut self, index: usize, bytes: *mut u8, size: usize) -> &mut libc::msghdr {
        self.vectors[index] = libc::iovec { iov_base: bytes.cast(), iov_len: size };
        let header = &mut self.headers[index].msg_hdr;
        header.msg_iov = &raw mut self.vectors[index];
        header.msg_iovlen = 1;
        header.msg_control = (&raw mut self.controls[index]).cast();
        header.msg_controllen = size_of::<ControlMessage<T>>() as _;
        header
    }
}

impl UdpSocket {
    /// Binds `address`. A socket on `[::]` also reaches IPv4 peers.
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = socket2::Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
        if address.is_ipv6() {
            socket.set_only_v6(false)?;
        }
        socket.bind(&address.into())?;
        Self::from_std(socket.into())
    }

    /// Takes over a bound socket.
    pub fn from_std(socket: std::net::UdpSocket) -> io::Result<Self> {
        socket.set_nonblocking(true)?;
        let options = socket2::SockRef::from(&socket);
        options.set_recv_buffer_size(KERNEL_BUFFER_SIZE)?;
        options.set_send_buffer_size(KERNEL_BUFFER_SIZE)?;
        let enabled: libc::c_int = 1;
        // SAFETY: the pointer and size describe `enabled`. If the call fails, datagrams arrive one by one.
        unsafe { libc::setsockopt(socket.as_raw_fd(), libc::SOL_UDP, libc::UDP_GRO, (&raw const enabled).cast(), 4) };
        Ok(Self {
            local_address: socket.local_addr()?,
            kernel_buffer_size: options.recv_buffer_size()?,
            socket,
            receive_buffer: vec![0; BATCH_SIZE * SLOT_SIZE],
            next_error_log: Duration::ZERO,
        })
    }

    /// Sends a non-empty prefix of `batch` and returns its length. An error refers to `batch[0]`.
    fn send_prefix(&self, batch: &[Datagrams<'_>]) -> io::Result<usize> {
        let batch = &batch[..batch.len().min(BATCH_SIZE)];
        // SAFETY: all fields are integers or raw pointers, for which zero is valid.
        let mut messages: Messages<u16> = unsafe { mem::zeroed() };
        let mut addresses = [const { None }; BATCH_SIZE];
        for (index, (datagrams, address)) in batch.iter().zip(&mut addresses).enumerate() {
            // Linux accepts an IPv4 destination on a dual-stack socket.
            let address: &SockAddr = address.insert(datagrams.address.into());
            let control = &mut messages.controls[index];
            control.header.cmsg_len = (size_of::<libc::cmsghdr>() + size_of::<u16>()) as _;
            control.header.cmsg_level = libc::SOL_UDP;
            control.header.cmsg_type = libc::UDP_SEGMENT;
            control.segment_size = datagrams.segment_size as u16;
            let header = messages.prepare_header(index, datagrams.bytes.as_ptr().cast_mut(), datagrams.bytes.len());
            header.msg_name = address.as_ptr().cast_mut().cast();
            header.msg_namelen = address.len();
            if datagrams.bytes.len() <= datagrams.segment_size {
                header.msg_controllen = 0;
            }
        }
        let headers = messages.headers.as_mut_ptr();
        // SAFETY: the first `batch.len()` headers point into `messages`, `addresses` and `batch`, which outlive the
        // call. The kernel only reads the datagram bytes.
        let count = unsafe { libc::sendmmsg(self.socket.as_raw_fd(), headers, batch.len() as _, 0) };
        usize::try_from(count).map_err(|_| io::Error::last_os_error())
    }
}

impl Socket for UdpSocket {
    fn send(&mut self, now: Duration, mut batch: &[Datagrams<'_>]) {
        while let Some(first) = batch.first() {
            let count = self.send_prefix(batch).unwrap_or_else(|error| {
                let is_offload_error = matches!(error.raw_os_error(), Some(libc::EIO | libc::EINVAL | libc::EMSGSIZE));
                if is_offload_error && first.iter().len() > 1 {
                    // The route has no segmentation offload (IPsec), or its MTU is below the segment size.
                    let singles: Vec<_> =
                        first.iter().map(|bytes| Datagrams::from_single(first.address, bytes)).collect();
                    self.send(now, &singles);
                } else if now >= self.next_error_log {
                    self.next_error_log = now + ERROR_LOG_INTERVAL;
                    tracing::warn!(address = %first.address, %error, "UDP send failed");
                }
                1
            });
            batch = &batch[count..];
        }
    }

    fn receive(&mut self, _now: Duration, handler: &mut dyn FnMut(&[Datagrams<'_>])) -> bool {
        // SAFETY: all fields are integers or raw pointers, for which zero is valid.
        let mut messages: Messages<libc::c_int> = unsafe { mem::zeroed() };
        let mut addresses: [_; BATCH_SIZE] = std::array::from_fn(|_| SockAddrStorage::zeroed());
        for (index, (slot, address)) in self.receive_buffer.chunks_mut(SLOT_SIZE).zip(&mut addresses).enumerate() {
            let header = messages.prepare_header(index, slot.as_mut_ptr(), SLOT_SIZE);
            header.msg_namelen = address.size_of();
            header.msg_name = ptr::from_mut(address).cast();
        }
        let headers = messages.headers.as_mut_ptr();
        // SAFETY: the headers point into `messages`, `addresses` and `receive_buffer`, which outlive the call.
        let count = unsafe { libc::recvmmsg(self.socket.as_raw_fd(), headers, BATCH_SIZE as _, 0, ptr::null_mut()) };
        let count = usize::try_from(count).unwrap_or(0);
        let mut batch = SmallVec::<[_; BATCH_SIZE]>::new();
        for (index, storage) in addresses.into_iter().enumerate().take(count) {
            let libc::mmsghdr { msg_hdr: header, msg_len: size } = messages.headers[index];
            // SAFETY: the kernel wrote an address of `msg_namelen` bytes to `storage`.
            let Some(mut address) = unsafe { SockAddr::new(storage, header.msg_namelen) }.as_socket() else { continue };
            address.set_ip(address.ip().to_canonical());
            let bytes = &self.receive_buffer[index * SLOT_SIZE..][..size as usize];
            // `UDP_GRO` is the only control message that is enabled.
            let is_coalesced = header.msg_controllen > 0;
            let segment_size = if is_coalesced { messages.controls[index].segment_size as usize } else { bytes.len() };
            batch.push(Datagrams { address, bytes, segment_size });
        }
        handler(&batch);
        count == BATCH_SIZE
    }

    fn local_address(&self) -> SocketAddr {
        self.local_address
    }

    fn receive_buffer_size(&self) -> usize {
        self.kernel_buffer_size
    }

    fn readable_fd(&self) -> Option<BorrowedFd<'_>> {
        Some(self.socket.as_fd())
    }
}
