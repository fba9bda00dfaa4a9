//! The steps of a frame, as a bit stream. A *code* is the Elias gamma code of a number plus one.
//!
//! | Part | Encoding |
//! |---|---|
//! | Snapshot | 1 bit; if set, for each list of [`PendingSenders`] a code of its length and 13 bits per sender |
//! | Tip steps | a sequence of senders; values |
//! | Ready steps, then commit steps | a sequence of positions in the list of pending senders, each minus its rank; a sequence of other senders; values |
//! | Padding | zeros up to a whole byte, and up to [`get_min_size`] |
//!
//! A *sequence* of ascending numbers is a code of its length and, unless that is 0, its Elias-Fano encoding: a width
//! (4 bits), the increments of the numbers' high parts in unary, and their low parts of that width. For positions, width
//! 0 makes it a bitmap. *Values* come in blocks of 56: a bitmap of those above 0, and a code of each of these minus one.

use smallvec::SmallVec;

use super::bits::{BitReader, BitWriter, MAX_BIT_COUNT, SPARE_OFFSET_COUNT};
use crate::cpu_features::run_with_cpu_features;
use crate::prefetch::load_value;
use crate::roster::MAX_MEMBER_COUNT;
use crate::types::{MemberId, Seq};

const WIDTH_BITS: u32 = 4;
const SENDER_BITS: u32 = MAX_MEMBER_COUNT.ilog2() + 1;

/// A sequence at peak load needs no allocation.
type Numbers = SmallVec<[u16; 512]>;

/// A change relative to the voter's tip in the sender's current chain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Step {
    pub sender: MemberId,
    pub value: u32,
}

/// The compression context of a stream: the senders that are likely to have a ready step, and a commit step.
///
/// A step adds its sender to the list of the next kind, and one that reaches the tip removes it from the list of its own
/// kind. Nothing else changes the lists, so the encoder and a decoder that start from one snapshot stay equal.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PendingSenders([SenderList; 2]);

/// Unsorted and without duplicates. Which steps change it is unpredictable, so it is updated without branches.
#[derive(Clone, Debug, Default, Eq)]
struct SenderList {
    senders: Vec<MemberId>,
    membership: Vec<u32>,
}

impl PartialEq for SenderList {
    fn eq(&self, other: &Self) -> bool {
        self.senders == other.senders
    }
}

impl SenderList {
    /// Must precede the insertion of `max_sender` or a lower sender.
    #[inline(always)]
    fn grow_membership(&mut self, max_sender: u16) {
        self.membership.resize(self.membership.len().max(usize::from(max_sender / 32) + 1), 0);
    }

    #[inline(always)]
    fn insert_senders(&mut self, steps: &[Step]) {
        let mut length = self.senders.len();
        self.senders.reserve_exact(steps.len());
        self.senders.resize(length + steps.len(), MemberId(0));
        let (senders, membership) = (&mut self.senders[..], &mut self.membership[..]);
        for &Step { sender, .. } in steps {
            let (word, bit) = (&mut membership[sender.index() / 32], 1 << (sender.0 % 32));
            senders[length] = sender;
            length += usize::from(*word & bit == 0);
            *word |= bit;
        }
        self.senders.truncate(length);
    }

    /// Removes the senders at the ascending `positions` whose element of `steps` reaches the tip. Overwrites `positions`.
    #[inline(always)]
    fn remove_senders(&mut self, positions: &mut [u16], steps: &[Step]) {
        let mut removed_count = 0;
        for (index, step) in steps[..positions.len()].iter().enumerate() {
            positions[removed_count] = positions[index];
            removed_count += usize::from(step.value == 0);
        }
        let (length, membership) = (self.senders.len() - removed_count, &mut self.membership[..]);
        let (senders, removed_positions) = (&mut self.senders[..], &positions[..removed_count]);
        for (last_position, &position) in (length..senders.len()).zip(removed_positions).rev() {
            let last = senders[last_position];
            let sender = std::mem::replace(&mut senders[usize::from(position)], last);
            membership[sender.index() / 32] ^= 1 << (sender.0 % 32);
        }
        self.senders.truncate(length);
    }

    /// Puts the steps of listed senders first, in the list's order, and sorts the others. Returns the listed positions.
    fn sort_steps(&self, steps: &mut [Step]) -> Vec<u16> {
        steps.sort_by_key(|step| step.sender);
        let mut located: Vec<_> = steps.iter().map(|&step| (usize::MAX, step)).collect();
        for (position, sender) in self.senders.iter().enumerate() {
            if let Ok(index) = steps.binary_search_by_key(sender, |step| step.sender) {
                located[index].0 = position;
            }
        }
        located.sort_by_key(|&(position, _)| position);
        steps.iter_mut().zip(&located).for_each(|(target, &(_, step))| *target = step);
        located.iter().map_while(|&(position, _)| position.try_into().ok()).collect()
    }
}

impl PendingSenders {
    /// Loads up to `max_count` senders of each list into the cache.
    pub(crate) fn load_senders(&self, max_count: usize) {
        for list in &self.0 {
            load_value(&list.senders[..list.senders.len().min(max_count)]);
            load_value(&list.membership[..]);
        }
    }

    #[inline(always)]
    fn grow_membership(&mut self, max_sender: Option<u16>) {
        self.0.iter_mut().for_each(|list| list.grow_membership(max_sender.unwrap_or(0)));
    }

    #[inline(always)]
    fn record_steps(&mut self, kind: usize, positions: &mut [u16], steps: &[Step]) {
        if kind > 0 {
            self.0[kind - 1].remove_senders(positions, steps);
        }
        if let Some(next_list) = self.0.get_mut(kind) {
            next_list.insert_senders(steps);
        }
    }
}

/// A subscriber limits a voter's frames by their size, so a frame has at least one byte for each step beyond the first
/// 64. The tag of a tip step takes at least two.
fn get_min_size([tips, readies, commits]: &[Vec<Step>; 3]) -> usize {
    (readies.len() + commits.len()).saturating_sub(tips.len() + 64)
}

pub fn encode_steps(
    buffer: &mut Vec<u8>,
    lists: &[Vec<Step>; 3],
    snapshot: Option<&PendingSenders>,
    pending: &mut PendingSenders,
) {
    let min_end = buffer.len() + get_min_size(lists);
    let mut writer = BitWriter::new(buffer);
    writer.write_bits(snapshot.is_some().into(), 1);
    if let Some(snapshot) = snapshot {
        for SenderList { senders, .. } in &snapshot.0 {
            writer.write_code(senders.len() as u32);
            senders.iter().for_each(|sender| writer.write_bits(sender.0.into(), SENDER_BITS));
        }
        pending.clone_from(snapshot);
    }
    for (kind, mut steps) in lists.iter().cloned().enumerate() {
        let mut positions = Vec::new();
        if kind > 0 {
            positions = pending.0[kind - 1].sort_steps(&mut steps);
            let numbers = positions.iter().enumerate().map(|(rank, &position)| usize::from(position) - rank);
            write_sequence(&mut writer, numbers.collect());
        }
        write_sequence(&mut writer, steps[positions.len()..].iter().map(|step| step.sender.index()).collect());
        for block in steps.chunks(MAX_BIT_COUNT as usize) {
            block.iter().for_each(|step| writer.write_bits((step.value > 0).into(), 1));
            block.iter().filter_map(|step| step.value.checked_sub(1)).for_each(|value| writer.write_code(value));
        }
        pending.grow_membership(steps.iter().map(|step| step.sender.0).max());
        pending.record_steps(kind, &mut positions, &steps);
    }
    writer.pad_to_byte();
    buffer.resize(buffer.len().max(min_end), 0);
}

/// Returns the remaining input.
pub fn decode_steps<'a>(
    bytes: &'a [u8],
    lists: &mut [Vec<Step>; 3],
    snapshot: &mut Option<PendingSenders>,
    pending: &mut PendingSenders,
) -> Option<&'a [u8]> {
    let mut reader = BitReader::new(bytes);
    *snapshot = None;
    if reader.read_bits(1) == 1 {
        *pending = PendingSenders([read_sender_list(&mut reader)?, read_sender_list(&mut reader)?]);
        pending.grow_membership(pending.0.iter().flat_map(|list| &list.senders).map(|sender| sender.0).max());
        *snapshot = Some(pending.clone());
    }
    let size = run_with_cpu_features(
        #[inline(always)]
        || read_lists(reader, lists, pending),
    )?;
    bytes.get(size.max(get_min_size(lists))..)
}

/// Returns the size of the input up to the end of the lists.
#[inline(always)]
fn read_lists(mut reader: BitReader, lists: &mut [Vec<Step>; 3], pending: &mut PendingSenders) -> Option<usize> {
    let (mut positions, mut senders) = (Numbers::new(), Numbers::new());
    for (kind, steps) in lists.iter_mut().enumerate() {
        steps.clear();
        let mut listed_count = 0;
        if kind > 0 {
            let candidates = &pending.0[kind - 1].senders[..];
            let positions = read_sequence(&mut reader, &mut positions, candidates.len(), 1)?;
            steps
                .extend(positions.iter().map(|&position| Step { sender: candidates[usize::from(position)], value: 0 }));
            listed_count = positions.len();
        }
        let senders = read_sequence(&mut reader, &mut senders, MAX_MEMBER_COUNT, 0)?;
        steps.extend(senders.iter().map(|&sender| Step { sender: MemberId(sender), value: 0 }));
        read_values(&mut reader, steps).filter(|()| steps.len() <= MAX_MEMBER_COUNT)?;
        pending.grow_membership(senders.last().copied());
        pending.record_steps(kind, &mut positions[..listed_count], steps);
    }
    Some(reader.count_read_bytes())
}

#[inline(always)]
fn read_sender_list(reader: &mut BitReader) -> Option<SenderList> {
    let (mut list, mut steps) = (SenderList::default(), Vec::new());
    for _ in 0..read_length(reader)? {
        steps.push(Step { sender: to_member_id(reader.read_bits(SENDER_BITS))?, value: 0 });
    }
    list.grow_membership(steps.iter().map(|step| step.sender.0).max().unwrap_or(0));
    list.insert_senders(&steps);
    Some(list)
}

#[inline(always)]
fn read_length(reader: &mut BitReader) -> Option<usize> {
    Some(reader.read_code()? as usize).filter(|&length| length <= reader.count_remaining_bits().min(MAX_MEMBER_COUNT))
}

#[inline(always)]
fn read_values(reader: &mut BitReader, steps: &mut [Step]) -> Option<()> {
    let mut all_bits = 0;
    for block in steps.chunks_mut(MAX_BIT_COUNT as usize) {
        let bitmap = reader.read_bits(block.len() as u32);
        reader.read_codes(bitmap, |index, value| (block[index].value, all_bits) = (value, all_bits | value));
    }
    to_index(all_bits.into()).map(drop)
}

fn write_sequence(writer: &mut BitWriter, numbers: Vec<usize>) {
    writer.write_code(numbers.len() as u32);
    let Some(last) = numbers.last() else { return };
    let (width, mut previous) = ((last / numbers.len()).max(1).ilog2(), 0);
    writer.write_bits(width.into(), WIDTH_BITS);
    for high_part in numbers.iter().map(|number| number >> width) {
        (std::mem::replace(&mut previous, high_part)..high_part).for_each(|_| writer.write_bits(0, 1));
        writer.write_bits(1, 1);
    }
    numbers.iter().for_each(|&number| writer.write_bits(number as u64 & ((1 << width) - 1), width));
}

/// Returns the numbers, which it stores in `buffer`, each plus `rank_factor` times its rank. Fails unless all are below
/// `end`, which is at most [`MAX_MEMBER_COUNT`].
#[inline(always)]
fn read_sequence<'a>(
    reader: &mut BitReader,
    buffer: &'a mut Numbers,
    end: usize,
    rank_factor: u16,
) -> Option<&'a [u16]> {
    let count = read_length(reader)?;
    if count == 0 {
        return Some(&[]);
    }
    let width = Some(reader.read_bits(WIDTH_BITS) as u32).filter(|&width| width < SENDER_BITS)?;
    while buffer.len() < count + SPARE_OFFSET_COUNT {
        buffer.extend_from_slice(&[0; 256]);
    }
    // That of the last one. It keeps all results within 16 bits.
    let max_offset = ((end >> width) + count) as u16;
    reader.read_one_offsets(buffer, count, max_offset).filter(|()| buffer[count - 1] <= max_offset)?;
    // In a bitmap, the offsets of the ones are the result.
    if (width, rank_factor) != (0, 1) {
        for (rank, number) in buffer[..count].iter_mut().enumerate() {
            *number = (*number - rank as u16) << width;
        }
        reader.read_low_bits(buffer, count, width);
        let numbers = &mut buffer[..count];
        numbers
            .iter()
            .zip(&numbers[1..])
            .fold(true, |is_sorted, (first, second)| is_sorted & (first <= second))
            .then_some(())?;
        for (rank, number) in numbers.iter_mut().enumerate() {
            *number += rank_factor * rank as u16;
        }
    }
    Some(&buffer[..count]).filter(|numbers| usize::from(numbers[count - 1]) < end)
}

pub fn to_member_id(value: u64) -> Option<MemberId> {
    (value < MAX_MEMBER_COUNT as u64).then_some(MemberId(value as u16))
}

pub fn to_index(value: u64) -> Option<u32> {
    (value <= Seq::MAX_INDEX.into()).then_some(value as u32)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mix::mix;

    /// About 150 of 3,000 senders.
    fn create_steps(seed: u64) -> Vec<Step> {
        let hashes = (0..3000).map(|sender| (MemberId(sender), mix(seed << 16 | u64::from(sender))));
        let chosen = hashes.filter(|(_, hash)| hash % 20 == 0);
        chosen.map(|(sender, hash)| Step { sender, value: (hash >> 61).saturating_sub(5) as u32 }).collect()
    }

    /// Returns the size of the encoding.
    fn assert_round_trip(
        expected: &[Vec<Step>; 3],
        snapshot: Option<PendingSenders>,
        [encoder, decoder]: &mut [PendingSenders; 2],
    ) -> usize {
        let (mut bytes, mut lists, mut decoded_snapshot) = Default::default();
        encode_steps(&mut bytes, expected, snapshot.as_ref(), encoder);
        assert_eq!(decode_steps(&bytes, &mut lists, &mut decoded_snapshot, decoder), Some(&[][..]));
        lists.iter_mut().for_each(|steps| steps.sort_by_key(|step| step.sender));
        assert_eq!((&lists, decoded_snapshot, decoder), (expected, snapshot, encoder));
        bytes.len()
    }

    #[test]
    fn steps_that_follow_their_tips_take_under_six_bits() {
        let mut contexts = Default::default();
        for number in 2..12 {
            let lists = [0, 1, 2].map(|kind| create_steps(number - kind));
            let size = assert_round_trip(&lists, None, &mut contexts);
            assert!(number == 2 || 8 * size < 6 * lists.iter().flatten().count(), "frame {number} has {size} bytes");
        }
    }

    #[test]
    fn dense_steps_need_their_padding() {
        let (mut bytes, mut lists) = (Vec::new(), [0, 1000, 1000].map(|count| vec![Step::default(); count]));
        assert_eq!(assert_round_trip(&lists, None, &mut Default::default()), 2000 - 64);
        encode_steps(&mut bytes, &lists, None, &mut PendingSenders::default());
        assert_eq!(decode_steps(&bytes[..1900], &mut lists, &mut None, &mut PendingSenders::default()), None);
    }

    #[test]
    fn damaged_input_yields_only_valid_steps() {
        let (mut bytes, lists) = (Vec::new(), [0, 0, 1].map(create_steps));
        encode_steps(&mut bytes, &lists, None, &mut PendingSenders::default());
        for bit in 0..8 * bytes.len() {
            let (mut damaged, mut lists) = (bytes.clone(), Default::default());
            damaged[bit / 8] ^= 1 << (bit % 8);
            if decode_steps(&damaged, &mut lists, &mut None, &mut PendingSenders::default()).is_some() {
                let is_valid = |step: &Step| step.sender.index() < MAX_MEMBER_COUNT && step.value <= Seq::MAX_INDEX;
                assert!(lists.iter().flatten().all(is_valid), "bit {bit}");
            }
        }
    }

    #[test]
    fn snapshot_restores_the_context_after_lost_frames() {
        let mut contexts: [PendingSenders; 2] = Default::default();
        for number in 4..200 {
            let lists = [0, 1, 2].map(|kind| create_steps(number - mix(3 * number + kind) % 4));
            if mix(number).is_multiple_of(4) {
                encode_steps(&mut Vec::new(), &lists, None, &mut contexts[0]);
                assert_round_trip(&Default::default(), Some(contexts[0].clone()), &mut contexts);
            } else {
                assert_round_trip(&lists, None, &mut contexts);
            }
        }
    }
}
