//! Bit streams, least significant bit first, with Elias gamma codes.

/// One unaligned load provides so many bits.
pub const MAX_BIT_COUNT: u32 = 56;

/// See [`BitReader::read_one_offsets`].
pub const SPARE_OFFSET_COUNT: usize = MAX_BIT_COUNT as usize + 8;

/// For each byte, the offsets of its ones, followed by zeros.
static ONE_OFFSETS: [[u16; 8]; 256] = {
    let (mut table, mut byte) = ([[0; 8]; 256], 0);
    while byte < table.len() {
        let (mut bits, mut rank) = (byte, 0);
        while bits != 0 {
            table[byte][rank] = bits.trailing_zeros() as u16;
            (bits, rank) = (bits & (bits - 1), rank + 1);
        }
        byte += 1;
    }
    table
};

pub struct BitWriter<'a> {
    buffer: &'a mut Vec<u8>,
    bits: u64,
    bit_count: u32,
}

impl<'a> BitWriter<'a> {
    pub fn new(buffer: &'a mut Vec<u8>) -> Self {
        Self { buffer, bits: 0, bit_count: 0 }
    }

    /// `value` must fit in `bit_count` bits, which is at most [`MAX_BIT_COUNT`].
    pub fn write_bits(&mut self, value: u64, bit_count: u32) {
        self.bits |= value << self.bit_count;
        self.bit_count += bit_count;
        while self.bit_count >= 8 {
            self.buffer.push(self.bits as u8);
            (self.bits, self.bit_count) = (self.bits >> 8, self.bit_count - 8);
        }
    }

    /// Writes `n` zeros, a one, and the `n` bits of `value + 1` below its highest bit.
    pub fn write_code(&mut self, value: u32) {
        let biased = u64::from(value) + 1;
        let width = biased.ilog2();
        self.write_bits(1 << width, width + 1);
        self.write_bits(biased - (1 << width), width);
    }

    pub fn pad_to_byte(mut self) {
        self.write_bits(0, 7);
    }
}

/// Reads zeros beyond the end of its input. The caller must check [`Self::count_read_bytes`].
pub struct BitReader<'a> {
    bytes: &'a [u8],
    bit_offset: usize,
}

impl<'a> BitReader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, bit_offset: 0 }
    }

    #[inline(always)]
    fn peek_bits(&self) -> u64 {
        let offset = self.bit_offset / 8;
        let word = self.bytes.get(offset..offset + 8).and_then(<[u8]>::first_chunk).copied();
        u64::from_le_bytes(word.unwrap_or_else(|| read_padded_word(self.bytes, offset))) >> (self.bit_offset % 8)
    }

    /// `bit_count` is at most [`MAX_BIT_COUNT`].
    #[inline(always)]
    pub fn read_bits(&mut self, bit_count: u32) -> u64 {
        let bits = self.peek_bits();
        self.bit_offset += bit_count as usize;
        bits & ((1 << bit_count) - 1)
    }

    #[inline(always)]
    pub fn read_code(&mut self) -> Option<u64> {
        let bits = self.peek_bits();
        let width = Some(bits.trailing_zeros()).filter(|&width| 2 * width < MAX_BIT_COUNT)?;
        self.bit_offset += 2 * width as usize + 1;
        let mask = (1 << width) - 1;
        Some((bits >> (width + 1) & mask) + mask)
    }

    /// Reads a code for each one in `bitmap`, and passes that bit's index and the code's value plus one to `handle_code`.
    /// A code that is longer than [`MAX_BIT_COUNT`] yields a value of at least 2^28.
    #[inline(always)]
    pub fn read_codes(&mut self, mut bitmap: u64, mut handle_code: impl FnMut(usize, u32)) {
        while bitmap != 0 {
            let bits = self.peek_bits();
            let width = (bits | 1 << (MAX_BIT_COUNT / 2)).trailing_zeros();
            handle_code(
                bitmap.trailing_zeros() as usize,
                (bits >> width >> 1) as u32 & ((1 << width) - 1) | 1 << width,
            );
            (self.bit_offset, bitmap) = (self.bit_offset + 2 * width as usize + 1, bitmap & (bitmap - 1));
        }
    }

    /// Stores the offsets of the next `count` ones in `offsets`, and advances past the last of them. Fails if it has to
    /// read at an offset above `max_offset`. `offsets` needs [`SPARE_OFFSET_COUNT`] further elements.
    #[inline(always)]
    pub fn read_one_offsets(&mut self, offsets: &mut [u16], count: usize, max_offset: u16) -> Option<()> {
        let (start, mut found_count, mut base) = (self.bit_offset, 0, 0);
        while found_count < count {
            (base <= max_offset && self.count_remaining_bits() > 0).then_some(())?;
            for byte in &self.read_bits(MAX_BIT_COUNT).to_le_bytes()[..MAX_BIT_COUNT as usize / 8] {
                *offsets[found_count..].first_chunk_mut()? =
                    ONE_OFFSETS[usize::from(*byte)].map(|offset| base + offset);
                (found_count, base) = (found_count + byte.count_ones() as usize, base + 8);
            }
        }
        self.bit_offset = start + offsets[..count].last().map_or(0, |&offset| usize::from(offset) + 1);
        Some(())
    }

    /// Reads `width` bits for each of `count` numbers, and sets them in that element of `numbers`, which needs three
    /// further elements. `width` is at most a quarter of [`MAX_BIT_COUNT`].
    #[inline(always)]
    pub fn read_low_bits(&mut self, numbers: &mut [u16], count: usize, width: u32) {
        let (end, mask) = (self.bit_offset + count * width as usize, (1 << width) - 1);
        for block in &mut numbers.as_chunks_mut::<4>().0[..count.div_ceil(4)] {
            let bits = self.read_bits(4 * width);
            (0..).zip(block).for_each(|(rank, number)| *number |= (bits >> (rank * width)) as u16 & mask);
        }
        self.bit_offset = end;
    }

    pub fn count_remaining_bits(&self) -> usize {
        (8 * self.bytes.len()).saturating_sub(self.bit_offset)
    }

    pub fn count_read_bytes(&self) -> usize {
        self.bit_offset.div_ceil(8)
    }
}

#[cold]
fn read_padded_word(bytes: &[u8], offset: usize) -> [u8; 8] {
    std::array::from_fn(|index| bytes.get(offset + index).copied().unwrap_or(0))
}
