//! Pseudorandom values on which all members agree.

/// A fixed, non-cryptographic permutation of 64-bit values (the SplitMix64 finalizer). It is part of the wire format.
pub fn mix(value: u64) -> u64 {
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}
