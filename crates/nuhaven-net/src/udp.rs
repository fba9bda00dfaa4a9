//! The Linux UDP socket: `sendmmsg` and `recvmmsg` with segmentation offload in both directions.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::time::{Duration, Instant, UNIX_EPOCH};
use std::{io, mem, ptr};

use smallvec::SmallVec;
use socket2::{Domain, SockAddr, SockAddrStorage, Type};

use crate::control_message::ControlBuffer;
use crate::{Datagrams, Socket};

/// Messages per system call.
const BATCH_SIZE: usize = 32;
/// Holds the largest datagram, and the largest batch that receive offload builds. The excess over 64 KiB maps the
/// slots to different cache sets.
const SLOT_SIZE: usize = 65 * 1024;
/// Requested kernel buffer size. The kernel limits it to `net.core.rmem_max` and `net.core.wmem_max`.
const KERNEL_BUFFER_SIZE: usize = 8 << 20;
const ERROR_LOG_INTERVAL: Duration = Duration::from_secs(60);
const MAX_UNROUTABLE_COUNT: usize = 16_384;
const UNROUTABLE_DURATION: Duration = Duration::from_secs(35);

pub struct UdpSocket {
    socket: std::net::UdpSocket,
    local_address: SocketAddr,
    /// `BATCH_SIZE` slots. Only the pages that a datagram was written to become resident.
    receive_buffer: Vec<u8>,
    kernel_buffer_size: usize,
    next_error_log: Duration,
    /// The time of the last send to each address that failed for lack of a route.
    unroutable_addresses: HashMap<SocketAddr, Duration>,
    /// The instant at which the caller's monotonic time was zero, or the lowest upper bound of it so far. A caller
    /// that is descheduled between reading its clock and the socket therefore shifts no arrival time.
    origin: Option<Instant>,
}

/// The arrays that one `sendmmsg` or `recvmmsg` call refers to.
struct Messages {
    headers: [libc::mmsghdr; BATCH_SIZE],
    vectors: [libc::iovec; BATCH_SIZE],
    controls: [ControlBuffer; BATCH_SIZE],
}

impl Messages {
    /// Points header `index` at its vector and control message. `self` must not move before the system call.
    fn prepare_header(&mut self, index: usize, bytes: *mut u8, size: usize) -> &mut libc::msghdr {
        self.vectors[index] = libc::iovec { iov_base: bytes.cast(), iov_len: size };
        let header = &mut self.headers[index].msg_hdr;
        header.msg_iov = &raw mut self.vectors[index];
        header.msg_iovlen = 1;
        header.msg_control = (&raw mut self.controls[index]).cast();
        header.msg_controllen = size_of::<ControlBuffer>() as _;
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
        let local_address = socket.local_addr()?;
        // If this fails, datagrams arrive one by one.
        let _ = set_option(&socket, libc::SOL_UDP, libc::UDP_GRO, 1);
        set_option(&socket, libc::SOL_SOCKET, libc::SO_TIMESTAMPNS, 1)?;
        // Without IP fragmentation, and without trust in ICMP, every size limit is one that `path_mtu` detects.
        set_option(&socket, libc::SOL_IP, libc::IP_MTU_DISCOVER, libc::IP_PMTUDISC_PROBE)?;
        if local_address.is_ipv6() {
            set_option(&socket, libc::SOL_IPV6, libc::IPV6_MTU_DISCOVER, libc::IPV6_PMTUDISC_PROBE)?;
        }
        match local_address {
            _ if !local_address.ip().is_unspecified() => {}
            SocketAddr::V4(_) => set_option(&socket, libc::SOL_IP, libc::IP_PKTINFO, 1)?,
            SocketAddr::V6(_) => set_option(&socket, libc::SOL_IPV6, libc::IPV6_RECVPKTINFO, 1)?,
        }
        Ok(Self {
            local_address,
            kernel_buffer_size: options.recv_buffer_size()?,
            socket,
            receive_buffer: vec![0; BATCH_SIZE * SLOT_SIZE],
            next_error_log: Duration::ZERO,
            unroutable_addresses: HashMap::new(),
            origin: None,
        })
    }

    /// Sends `datagrams` in a form that avoids `error`, or records the error.
    fn handle_send_error(&mut self, now: Duration, datagrams: Datagrams<'_>, error: &io::Error) {
        let code = error.raw_os_error().unwrap_or(0);
        if datagrams.iter().len() > 1 && matches!(code, libc::EIO | libc::EINVAL | libc::EMSGSIZE) {
            // The route has no segmentation offload (IPsec), or its MTU is below the segment size.
            let singles: Vec<_> = datagrams.iter().map(|bytes| Datagrams { bytes, ..datagrams }).collect();
            return self.send(now, &singles);
        }
        let is_unroutable = matches!(code, libc::ENETUNREACH | libc::EADDRNOTAVAIL | libc::EINVAL);
        if is_unroutable && datagrams.local_ip.is_some() {
            // The host does not have the source address: it was removed, or belongs to a NAT.
            return self.send(now, &[Datagrams { local_ip: None, ..datagrams }]);
        }
        if is_unroutable {
            if self.unroutable_addresses.len() >= MAX_UNROUTABLE_COUNT {
                self.unroutable_addresses.clear();
            }
            self.unroutable_addresses.insert(datagrams.address, now);
        }
        // Path MTU probes may exceed the interface's MTU.
        if now >= self.next_error_log && code != libc::EMSGSIZE {
            self.next_error_log = now + ERROR_LOG_INTERVAL;
            tracing::warn!(address = %datagrams.address, %error, "UDP send failed");
        }
    }

    /// Sends a non-empty prefix of `batch` and returns its length. An error refers to `batch[0]`.
    fn send_prefix(&self, batch: &[Datagrams<'_>]) -> io::Result<usize> {
        let batch = &batch[..batch.len().min(BATCH_SIZE)];
        // SAFETY: all fields are integers or raw pointers, for which zero is valid.
        let mut messages: Messages = unsafe { mem::zeroed() };
        let mut addresses = [const { None }; BATCH_SIZE];
        for (index, (datagrams, address)) in batch.iter().zip(&mut addresses).enumerate() {
            // Linux accepts an IPv4 destination on a dual-stack socket.
            let address: &SockAddr = address.insert(datagrams.address.into());
            let control_size = messages.controls[index].write_options(datagrams);
            let header = messages.prepare_header(index, datagrams.bytes.as_ptr().cast_mut(), datagrams.bytes.len());
            header.msg_name = address.as_ptr().cast_mut().cast();
            header.msg_namelen = address.len();
            header.msg_controllen = control_size as _;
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
                self.handle_send_error(now, *first, &error);
                1
            });
            batch = &batch[count..];
        }
    }

    fn receive(&mut self, now: Duration, handler: &mut dyn FnMut(&[Datagrams<'_>])) -> bool {
        // SAFETY: all fields are integers or raw pointers, for which zero is valid.
        let mut messages: Messages = unsafe { mem::zeroed() };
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
        if count == 0 {
            return false;
        }
        let (unix_now, instant) = (UNIX_EPOCH.elapsed().unwrap_or_default(), Instant::now());
        self.origin = self.origin.into_iter().chain(instant.checked_sub(now)).min();
        let read_time = self.origin.map_or(now, |origin| instant - origin);
        let mut batch = SmallVec::<[_; BATCH_SIZE]>::new();
        for (index, storage) in addresses.into_iter().enumerate().take(count) {
            let libc::mmsghdr { msg_hdr: header, msg_len: size } = messages.headers[index];
            // SAFETY: the kernel wrote an address of `msg_namelen` bytes to `storage`.
            let Some(mut address) = unsafe { SockAddr::new(storage, header.msg_namelen) }.as_socket() else { continue };
            address.set_ip(address.ip().to_canonical());
            let bytes = &self.receive_buffer[index * SLOT_SIZE..][..size as usize];
            let metadata = messages.controls[index].parse_metadata(header.msg_controllen as _);
            batch.push(Datagrams {
                address,
                bytes,
                segment_size: metadata.segment_size.unwrap_or(bytes.len()),
                local_ip: metadata.local_ip,
                arrival_time: metadata.unix_time.map(|time| read_time.saturating_sub(unix_now.saturating_sub(time))),
            });
        }
        handler(&batch);
        count == BATCH_SIZE
    }

    fn local_address(&self) -> SocketAddr {
        self.local_address
    }

    fn is_unroutable(&self, now: Duration, address: SocketAddr) -> bool {
        self.unroutable_addresses.get(&address).is_some_and(|time| now < *time + UNROUTABLE_DURATION)
    }

    fn receive_buffer_size(&self) -> usize {
        self.kernel_buffer_size
    }

    fn readable_fd(&self) -> Option<BorrowedFd<'_>> {
        Some(self.socket.as_fd())
    }
}

fn set_option(
    socket: &std::net::UdpSocket,
    level: libc::c_int,
    name: libc::c_int,
    value: libc::c_int,
) -> io::Result<()> {
    // SAFETY: the pointer and size describe `value`.
    let result = unsafe {
        libc::setsockopt(socket.as_raw_fd(), level, name, (&raw const value).cast(), size_of_val(&value) as _)
    };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
