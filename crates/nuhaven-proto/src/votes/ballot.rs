//! The bound votes for one version that are still to be counted.

/// The voters on whose branch the version lies, and then those with each of the four votes.
pub const PLANE_COUNT: usize = 5;
pub const MATCH_PLANE: usize = 0;

/// A bitmap of voters for each plane. A pass has votes of only one or two kinds for most slots, so it skips the others.
pub struct Ballot {
    words: Vec<u64>,
    word_count: usize,
    /// A bit for each plane that is not all zeros.
    used_planes: u8,
}

impl Ballot {
    pub fn new(word_count: usize) -> Self {
        Self { words: vec![0; PLANE_COUNT * word_count], word_count, used_planes: 0 }
    }

    pub fn word_count(&self) -> usize {
        self.word_count
    }

    pub fn is_empty(&self) -> bool {
        self.used_planes == 0
    }

    #[inline(always)]
    pub fn has_plane(&self, plane: usize) -> bool {
        self.used_planes >> plane & 1 == 1
    }

    #[inline(always)]
    pub fn get_plane(&self, plane: usize) -> &[u64] {
        &self.words[plane * self.word_count..][..self.word_count]
    }

    /// Replaces each word of `plane` with the result of `update` for that word and the next element of `inputs`, which
    /// must have one for each word.
    #[inline(always)]
    pub fn update_plane<T>(
        &mut self,
        plane: usize,
        inputs: impl IntoIterator<Item = T>,
        mut update: impl FnMut(u64, T) -> u64,
    ) {
        let mut all_bits = 0;
        for (word, input) in self.words[plane * self.word_count..][..self.word_count].iter_mut().zip(inputs) {
            *word = update(*word, input);
            all_bits |= *word;
        }
        self.used_planes = self.used_planes & !(1 << plane) | u8::from(all_bits != 0) << plane;
    }

    /// Adds the voters of the last plane, who have reported the delivery, to each other vote.
    pub fn expand_reports(&mut self) {
        let (votes, reports) = self.words.split_at_mut((PLANE_COUNT - 1) * self.word_count);
        for plane in MATCH_PLANE + 1..PLANE_COUNT - 1 {
            votes[plane * self.word_count..].iter_mut().zip(&*reports).for_each(|(word, bits)| *word |= bits);
            self.used_planes |= self.used_planes >> (PLANE_COUNT - 1) << plane;
        }
    }

    /// Returns one word of the union of all planes.
    pub fn get_voters(&self, word: usize) -> u64 {
        self.words[word..].iter().step_by(self.word_count).fold(0, |all_bits, bits| all_bits | bits)
    }

    #[inline(always)]
    pub fn clear(&mut self) {
        if std::mem::take(&mut self.used_planes) != 0 {
            self.words.fill(0);
        }
    }
}
