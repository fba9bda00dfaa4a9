//! Bit streams, least significant bit first, with Elias gamma codes.

/// One unaligned load provides so many bits.
pub const MAX_BIT_COUNT: u32 = 56;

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

    /// Reads a code for each one in `bitmap`, and passes that bit's index and the code's value to `handle_code`.
    #[inline(always)]
    pub fn read_codes(&mut self, mut bitmap: u64, mut handle_code: impl FnMut(usize, u64) -> Option<()>) -> Option<()> {
        while bitmap != 0 {
            let (mut bits, mut bit_count) = (self.peek_bits(), 0);
            while bitmap != 0 && bit_count + 2 * bits.trailing_zeros() < MAX_BIT_COUNT {
                let width = bits.trailing_zeros();
                let mask = (1 << width) - 1;
                handle_code(bitmap.trailing_zeros() as usize, (bits >> (width + 1) & mask) + mask)?;
                (bits, bit_count, bitmap) = (bits >> (2 * width + 1), bit_count + 2 * width + 1, bitmap & (bitmap - 1));
            }
            self.bit_offset += (bit_count > 0).then_some(bit_count as usize)?;
        }
        Some(())
    }

    /// Fills `offsets` with the offsets of the next ones, and advances past the last of them.
    #[inline(always)]
    pub fn read_one_offsets(&mut self, offsets: &mut [usize]) -> Option<()> {
        let (start, mut bits) = (self.bit_offset, self.peek_bits() & ((1 << MAX_BIT_COUNT) - 1));
        for offset in offsets.iter_mut() {
            while bits == 0 {
                self.bit_offset += MAX_BIT_COUNT as usize;
                bits = (self.count_remaining_bits() > 0).then(|| self.peek_bits() & ((1 << MAX_BIT_COUNT) - 1))?;
            }
            *offset = self.bit_offset - start + bits.trailing_zeros() as usize;
            bits &= bits - 1;
        }
        self.bit_offset = start + offsets.last().map_or(0, |offset| offset + 1);
        Some(())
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
