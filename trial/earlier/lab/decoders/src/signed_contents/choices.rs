//! Turning a fuzzer's bytes into choices.

/// Once the bytes have run out, every choice is the first.
pub struct Choices<'a>(pub &'a [u8]);

impl Choices<'_> {
    pub fn below(&mut self, count: usize) -> usize {
        self.0.split_off_first().map_or(0, |&byte| usize::from(byte) % count)
    }

    pub fn flip(&mut self) -> bool {
        self.below(2) == 1
    }

    pub fn one_of<T: Clone>(&mut self, options: &[T]) -> T {
        options[self.below(options.len())].clone()
    }

    pub fn small(&mut self) -> u32 {
        self.one_of(&[1, 1, 1, 0, 2, 3, u32::MAX - 1, u32::MAX])
    }

    /// A counter next to `near`, or next to some edge.
    pub fn counter(&mut self, near: u64) -> u64 {
        const JUMP: u64 = tallyguard_protocol::record::CLAIM_JUMP;
        let base = self.one_of(&[near, near, near, 0, 1 << 20, 1 << 48, 2 << 48, u64::MAX]);
        base.wrapping_add(self.one_of(&[1, 0, 2, JUMP, u64::MAX, JUMP.wrapping_neg()]))
    }
}
