//! [`hash_group`] for many groups at once. With AVX-512, 16 SHA-256 computations share each instruction.
//! With the SHA extensions, two alternate.

use super::{GROUP_SIZE, GroupHash, Nonce, hash_group};

/// Returns the hash of each salt and its ids. No group may have more than [`GROUP_SIZE`] ids.
pub fn hash_groups<'a>(groups: &[(Nonce, impl Iterator<Item = &'a [u8; 32]> + Clone)]) -> Vec<GroupHash> {
    let mut hashes = Vec::with_capacity(groups.len());
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx512bw") {
        for groups in groups.chunks(avx512::LANE_COUNT).take_while(|groups| groups.len() >= avx512::MIN_GROUP_COUNT) {
            // SAFETY: the CPU has the feature that the function requires.
            hashes.extend(&unsafe { avx512::hash_lanes(groups) }[..groups.len()]);
        }
    }
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("sha") && is_x86_feature_detected!("ssse3") {
        for pair in groups[hashes.len()..].as_chunks().0 {
            // SAFETY: the CPU has the features that the function requires.
            hashes.extend(unsafe { sha_extensions::hash_pair(pair) });
        }
    }
    for (salt, ids) in &groups[hashes.len()..] {
        hashes.push(hash_group(*salt, &ids.clone().copied().collect::<smallvec::SmallVec<[_; GROUP_SIZE]>>()));
    }
    hashes
}

#[cfg(target_arch = "x86_64")]
mod sha256 {
    use super::{GROUP_SIZE, Nonce};

    pub const BLOCK_SIZE: usize = 64;
    /// The end marker and the bit length.
    const MIN_PADDING_SIZE: usize = 9;
    pub const MAX_BLOCK_COUNT: usize = (size_of::<Nonce>() + GROUP_SIZE * 32 + MIN_PADDING_SIZE).div_ceil(BLOCK_SIZE);

    /// FIPS 180-4, sections 5.3.3 and 4.2.2.
    pub const INITIAL_STATE: [u32; 8] =
        [0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19];
    pub const ROUND_CONSTANTS: [u32; 64] = [
        0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5, 0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5, 0xd807aa98,
        0x12835b01, 0x243185be, 0x550c7dc3, 0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174, 0xe49b69c1, 0xefbe4786,
        0x0fc19dc6, 0x240ca1cc, 0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da, 0x983e5152, 0xa831c66d, 0xb00327c8,
        0xbf597fc7, 0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967, 0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13,
        0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85, 0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3, 0xd192e819,
        0xd6990624, 0xf40e3585, 0x106aa070, 0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5, 0x391c0cb3, 0x4ed8aa4a,
        0x5b9cca4f, 0x682e6ff3, 0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208, 0x90befffa, 0xa4506ceb, 0xbef9a3f7,
        0xc67178f2,
    ];

    /// Writes the padded input of a group to zeroed `blocks`, and returns its block count.
    #[inline]
    pub fn write_blocks<'a>(
        blocks: &mut [[u8; BLOCK_SIZE]; MAX_BLOCK_COUNT],
        salt: &Nonce,
        ids: impl Iterator<Item = &'a [u8; 32]>,
    ) -> usize {
        let (input, mut size) = (blocks.as_flattened_mut(), salt.len());
        input[..size].copy_from_slice(salt);
        for id in ids {
            input[size..size + id.len()].copy_from_slice(id);
            size += id.len();
        }
        let block_count = (size + MIN_PADDING_SIZE).div_ceil(BLOCK_SIZE);
        input[size] = 0x80;
        input[block_count * BLOCK_SIZE - 8..][..8].copy_from_slice(&(size as u64 * 8).to_be_bytes());
        block_count
    }
}

#[cfg(target_arch = "x86_64")]
mod sha_extensions {
    use std::arch::x86_64::*;

    use bytemuck::must_cast;

    use super::{GroupHash, Nonce, sha256::*};

    /// One computation leaves the hash unit idle for half of each instruction's latency.
    #[target_feature(enable = "sha,ssse3")]
    pub fn hash_pair<'a>(groups: &[(Nonce, impl Iterator<Item = &'a [u8; 32]> + Clone); 2]) -> [GroupHash; 2] {
        let mut inputs = [[[0u8; BLOCK_SIZE]; MAX_BLOCK_COUNT]; 2];
        let block_counts = [0, 1].map(|lane| write_blocks(&mut inputs[lane], &groups[lane].0, groups[lane].1.clone()));
        let constants: [__m128i; 16] = must_cast(ROUND_CONSTANTS);
        let byte_swap = _mm_set_epi32(0x0c0d_0e0f, 0x0809_0a0b, 0x0405_0607, 0x0001_0203);
        let [a, b, c, d, e, f, g, h] = INITIAL_STATE;
        let mut states: [[__m128i; 2]; 2] = [must_cast([f, e, b, a, h, g, d, c]); 2];
        for block_index in 0..block_counts[0].max(block_counts[1]) {
            let mut words: [[__m128i; 4]; 2] = must_cast(inputs.each_ref().map(|blocks| blocks[block_index]));
            let mut variables = states;
            macro_rules! run_rounds {
                ($($step:literal)+) => {$(
                    for ([abef, cdgh], words) in variables.iter_mut().zip(&mut words) {
                        let [first, second, third, last] = *words;
                        let next = if $step < 4 {
                            _mm_shuffle_epi8(first, byte_swap)
                        } else {
                            let partial = _mm_sha256msg1_epu32(first, second);
                            _mm_sha256msg2_epu32(_mm_add_epi32(partial, _mm_alignr_epi8::<4>(last, third)), last)
                        };
                        *words = [second, third, last, next];
                        let sums = _mm_add_epi32(next, constants[$step]);
                        *cdgh = _mm_sha256rnds2_epu32(*cdgh, *abef, sums);
                        *abef = _mm_sha256rnds2_epu32(*abef, *cdgh, _mm_shuffle_epi32::<0x0e>(sums));
                    }
                )+};
            }
            run_rounds!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
            for lane in (0..2).filter(|&lane| block_index < block_counts[lane]) {
                states[lane] = [0, 1].map(|half| _mm_add_epi32(states[lane][half], variables[lane][half]));
            }
        }
        states.map(|state| {
            let [_, _, b, a, _, _, d, c]: [u32; 8] = must_cast(state);
            must_cast([a, b, c, d].map(u32::to_be_bytes))
        })
    }
}

#[cfg(target_arch = "x86_64")]
mod avx512 {
    use std::arch::x86_64::*;

    use bytemuck::must_cast;

    use super::{GroupHash, Nonce, sha256::*};

    pub const LANE_COUNT: usize = 16;
    /// Fewer groups are hashed faster one by one.
    pub const MIN_GROUP_COUNT: usize = 6;
    /// Truth tables of three inputs.
    const XOR: i32 = 0x96;
    const CHOICE: i32 = 0xca;
    const MAJORITY: i32 = 0xe8;

    /// Returns one hash for each of at most [`LANE_COUNT`] groups, followed by zeros.
    #[target_feature(enable = "avx512bw")]
    pub fn hash_lanes<'a>(groups: &[(Nonce, impl Iterator<Item = &'a [u8; 32]> + Clone)]) -> [GroupHash; LANE_COUNT] {
        let mut inputs = [[[0u8; BLOCK_SIZE]; MAX_BLOCK_COUNT]; LANE_COUNT];
        let mut block_counts = [0; LANE_COUNT];
        for (lane, (salt, ids)) in groups.iter().enumerate() {
            block_counts[lane] = write_blocks(&mut inputs[lane], salt, ids.clone());
        }

        let byte_swap = _mm512_set4_epi32(0x0c0d_0e0f, 0x0809_0a0b, 0x0405_0607, 0x0001_0203);
        let mut state: [__m512i; 8] = must_cast(INITIAL_STATE.map(|word| [word; LANE_COUNT]));
        let mut hashes = [GroupHash::default(); LANE_COUNT];
        for block_index in 0..block_counts.into_iter().max().unwrap_or(0) {
            let mut words = [_mm512_setzero_si512(); LANE_COUNT];
            for (words, input) in words.iter_mut().zip(&inputs) {
                *words = _mm512_shuffle_epi8(must_cast(input[block_index]), byte_swap);
            }
            compress_blocks(&mut state, transpose_words(words));
            for lane in (0..LANE_COUNT).filter(|&lane| block_counts[lane] == block_index + 1) {
                let state: &[[u32; LANE_COUNT]; 8] = bytemuck::must_cast_ref(&state);
                hashes[lane] = must_cast([0, 1, 2, 3].map(|index| state[index][lane].to_be_bytes()));
            }
        }
        hashes
    }

    /// Four perfect shuffles transpose a matrix of 16 by 16 words.
    #[target_feature(enable = "avx512bw")]
    #[inline]
    fn transpose_words(mut rows: [__m512i; 16]) -> [__m512i; 16] {
        let low_halves = _mm512_setr_epi32(0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
        let high_halves = _mm512_add_epi32(low_halves, _mm512_set1_epi32(8));
        for _ in 0..4 {
            let previous = rows;
            for index in 0..8 {
                rows[2 * index] = _mm512_permutex2var_epi32(previous[index], low_halves, previous[index + 8]);
                rows[2 * index + 1] = _mm512_permutex2var_epi32(previous[index], high_halves, previous[index + 8]);
            }
        }
        rows
    }

    /// The compression function of FIPS 180-4, section 6.2.2, whose variable names it uses.
    #[target_feature(enable = "avx512bw")]
    #[inline]
    fn compress_blocks(state: &mut [__m512i; 8], mut words: [__m512i; 16]) {
        macro_rules! add_all {
            ($first:expr $(, $term:expr)+) => {{ let sum = $first; $(let sum = _mm512_add_epi32(sum, $term);)+ sum }};
        }
        macro_rules! compute_sigma {
            ($word:expr, $first:literal, $second:literal, $shift:expr) => {
                _mm512_ternarylogic_epi32::<XOR>(
                    _mm512_ror_epi32::<$first>($word),
                    _mm512_ror_epi32::<$second>($word),
                    $shift($word),
                )
            };
        }
        let mut variables = *state;
        for (pass, constants) in ROUND_CONSTANTS.as_chunks::<16>().0.iter().enumerate() {
            // Constant indexes keep `words` in registers.
            macro_rules! run_rounds {
                ($($index:literal)+) => {$(
                    if pass > 0 {
                        words[$index] = add_all!(
                            words[$index],
                            words[($index + 9) % 16],
                            compute_sigma!(words[($index + 1) % 16], 7, 18, _mm512_srli_epi32::<3>),
                            compute_sigma!(words[($index + 14) % 16], 17, 19, _mm512_srli_epi32::<10>)
                        );
                    }
                    let [a, b, c, d, e, f, g, h] = variables;
                    let t1 = add_all!(
                        _mm512_set1_epi32(constants[$index] as i32),
                        words[$index],
                        h,
                        _mm512_ternarylogic_epi32::<CHOICE>(e, f, g),
                        compute_sigma!(e, 6, 11, _mm512_ror_epi32::<25>)
                    );
                    let t2 = add_all!(
                        _mm512_ternarylogic_epi32::<MAJORITY>(a, b, c),
                        compute_sigma!(a, 2, 13, _mm512_ror_epi32::<22>)
                    );
                    variables = [add_all!(t1, t2), a, b, c, add_all!(d, t1), e, f, g];
                )+};
            }
            run_rounds!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
        }
        for (word, variable) in state.iter_mut().zip(variables) {
            *word = add_all!(*word, variable);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn hashes_equal_those_of_single_groups() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for group_count in 0..70 {
            let groups: Vec<(Nonce, Vec<[u8; 32]>)> = (0..group_count)
                .map(|index| {
                    (rng.random(), (0..(index * 7 + group_count) % (GROUP_SIZE + 1)).map(|_| rng.random()).collect())
                })
                .collect();
            let expected: Vec<_> = groups.iter().map(|(salt, ids)| hash_group(*salt, ids)).collect();
            assert_eq!(
                hash_groups(&groups.iter().map(|(salt, ids)| (*salt, ids.iter())).collect::<Vec<_>>()),
                expected
            );
        }
    }
}
