//! The control messages (`cmsg(3)`) of one sent or received UDP message.

use std::{mem, net::IpAddr, time::Duration};

use libc::{c_int, cmsghdr, in_pktinfo, in6_pktinfo};

use crate::Datagrams;

const HEADER_SIZE: usize = size_of::<cmsghdr>();
const ALIGNMENT: usize = size_of::<usize>();

/// Holds a segment size, a timestamp and an IPv6 address.
#[repr(C, align(8))]
pub struct ControlBuffer([u8; 96]);

#[derive(Default)]
pub struct Metadata {
    pub segment_size: Option<usize>,
    pub local_ip: Option<IpAddr>,
    pub unix_time: Option<Duration>,
}

/// A C type without padding, for which every bit pattern is valid.
trait PlainData: Copy {}
impl PlainData for u16 {}
impl PlainData for c_int {}
impl PlainData for cmsghdr {}
impl PlainData for in_pktinfo {}
impl PlainData for in6_pktinfo {}
impl PlainData for libc::timespec {}

impl ControlBuffer {
    /// Writes the segment size and the source address of `datagrams`. Returns the size of the messages.
    pub fn write_options(&mut self, datagrams: &Datagrams<'_>) -> usize {
        let mut size = 0;
        if datagrams.bytes.len() > datagrams.segment_size {
            size = self.write_message(size, libc::SOL_UDP, libc::UDP_SEGMENT, datagrams.segment_size as u16);
        }
        match datagrams.local_ip {
            None => size,
            Some(IpAddr::V4(ip)) => {
                let address = libc::in_addr { s_addr: u32::from_ne_bytes(ip.octets()) };
                let info = in_pktinfo { ipi_ifindex: 0, ipi_spec_dst: address, ipi_addr: address };
                self.write_message(size, libc::SOL_IP, libc::IP_PKTINFO, info)
            }
            Some(IpAddr::V6(ip)) => {
                let info = in6_pktinfo { ipi6_addr: libc::in6_addr { s6_addr: ip.octets() }, ipi6_ifindex: 0 };
                self.write_message(size, libc::SOL_IPV6, libc::IPV6_PKTINFO, info)
            }
        }
    }

    /// Parses the first `size` bytes, which the kernel wrote.
    pub fn parse_metadata(&self, size: usize) -> Metadata {
        let (mut metadata, mut input) = (Metadata::default(), &self.0[..size]);
        while let Some(header) = read_value::<cmsghdr>(input)
            && let Some(data) = input.get(HEADER_SIZE..header.cmsg_len as _)
        {
            match (header.cmsg_level, header.cmsg_type) {
                (libc::SOL_UDP, libc::UDP_GRO) => metadata.segment_size = read_value(data).map(|size: c_int| size as _),
                (libc::SOL_SOCKET, libc::SO_TIMESTAMPNS) => {
                    let time = read_value::<libc::timespec>(data);
                    metadata.unix_time = time.map(|time| Duration::new(time.tv_sec as _, time.tv_nsec as _));
                }
                (libc::SOL_IP, libc::IP_PKTINFO) => {
                    metadata.local_ip =
                        read_value(data).map(|info: in_pktinfo| info.ipi_addr.s_addr.to_ne_bytes().into());
                }
                (libc::SOL_IPV6, libc::IPV6_PKTINFO) => {
                    let info = read_value::<in6_pktinfo>(data);
                    metadata.local_ip = info.map(|info| IpAddr::from(info.ipi6_addr.s6_addr).to_canonical());
                }
                _ => {}
            }
            input = input.get(HEADER_SIZE + data.len().next_multiple_of(ALIGNMENT)..).unwrap_or_default();
        }
        metadata
    }

    /// Returns the offset after the message.
    fn write_message<T: PlainData>(&mut self, offset: usize, level: c_int, kind: c_int, value: T) -> usize {
        // SAFETY: all fields are integers, for which zero is valid.
        let mut header: cmsghdr = unsafe { mem::zeroed() };
        (header.cmsg_len, header.cmsg_level, header.cmsg_type) = ((HEADER_SIZE + size_of::<T>()) as _, level, kind);
        write_value(&mut self.0[offset..], header);
        write_value(&mut self.0[offset + HEADER_SIZE..], value);
        offset + HEADER_SIZE + size_of::<T>().next_multiple_of(ALIGNMENT)
    }
}

fn read_value<T: PlainData>(input: &[u8]) -> Option<T> {
    // SAFETY: `bytes` has the size of `T`, for which every bit pattern is valid.
    input.get(..size_of::<T>()).map(|bytes| unsafe { bytes.as_ptr().cast::<T>().read_unaligned() })
}

fn write_value<T: PlainData>(output: &mut [u8], value: T) {
    // SAFETY: the slice has the size of `T`, which has no padding, so all bytes stay initialized.
    unsafe { output[..size_of::<T>()].as_mut_ptr().cast::<T>().write_unaligned(value) }
}
