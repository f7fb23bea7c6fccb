//! A fuzzer's bytes, read as decisions. Once they run out, every decision is the first on offer.

use arbitrary::Unstructured;

/// Where casts, sums and sizes go wrong. Each is also tried one higher and one lower.
const EDGES: [u64; 9] = [0, 1 << 6, 1 << 16, 1 << 28, 1 << 31, 1 << 32, 1 << 62, 1 << 63, u64::MAX - 1];

pub struct Choices<'a>(Unstructured<'a>);

impl<'a> Choices<'a> {
    pub fn new(input: &'a [u8]) -> Self {
        Self(Unstructured::new(input))
    }

    pub fn are_left(&self) -> bool {
        !self.0.is_empty()
    }

    pub fn below(&mut self, limit: usize) -> usize {
        self.0.int_in_range(0..=limit.saturating_sub(1)).unwrap_or(0)
    }

    pub fn one_in(&mut self, odds: usize) -> bool {
        self.below(odds) == odds - 1
    }

    pub fn pick<T: Copy>(&mut self, options: &[T]) -> T {
        options[self.below(options.len())]
    }

    pub fn edge(&mut self) -> u64 {
        self.pick(&EDGES).wrapping_add_signed(self.pick(&[0, -1, 1]))
    }

    /// Mostly below `usual`, so that it names something that exists.
    pub fn number(&mut self, usual: usize) -> u64 {
        if self.one_in(8) { self.edge() } else { self.below(usual) as u64 }
    }

    pub fn maybe<T>(&mut self, odds: usize, make: impl FnOnce(&mut Self) -> T) -> Option<T> {
        self.one_in(odds).then(|| make(self))
    }

    pub fn list<T>(&mut self, most: usize, mut make: impl FnMut(&mut Self) -> T) -> Vec<T> {
        (0..self.below(most + 1)).map(|_| make(self)).collect()
    }

    pub fn bytes(&mut self, most: usize) -> Vec<u8> {
        self.list(most, |choices| choices.below(256) as u8)
    }

    /// Changes a few places. Both protobuf and postcard write numbers as varints, so swapping a byte
    /// for the varint of an edge gives a field a hostile value and leaves the rest in step.
    pub fn mangle(&mut self, bytes: &mut Vec<u8>) {
        for _ in 0..=self.below(3) {
            let start = self.below(bytes.len());
            let (removed, inserted) = match self.below(8) {
                0 => (self.below(8), Vec::new()),
                1 => (0, self.bytes(8)),
                2 => (4, (self.edge() as u32).to_be_bytes().into()),
                3 => (0, bytes.iter().skip(self.below(bytes.len())).take(self.below(32)).copied().collect()),
                4 | 5 => (1, vec![self.below(10) as u8]),
                _ => (1, postcard::to_stdvec(&self.edge()).expect("writing to memory cannot fail")),
            };
            bytes.splice(start..bytes.len().min(start + removed), inserted);
        }
    }
}
