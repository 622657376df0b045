//! The only source of chance in a run.

use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use std::ops::Range;
use std::time::Duration;

pub const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

pub struct SeededRng(pub SmallRng);

impl SeededRng {
    pub fn new(seed: u64) -> Self {
        Self(SmallRng::seed_from_u64(seed))
    }

    pub fn chance(&mut self, share: f64) -> bool {
        share > 0.0 && self.0.random_bool(share)
    }

    pub fn within(&mut self, range: Range<usize>) -> usize {
        self.0.random_range(range)
    }

    pub fn one_of<T: Clone>(&mut self, options: &[T]) -> T {
        options[self.within(0..options.len())].clone()
    }

    pub fn any<T>(&mut self, options: impl IntoIterator<Item = T>) -> Option<T> {
        options.into_iter().choose(&mut self.0)
    }

    /// Each of `options` with an even chance, so that some runs press hard on a few.
    pub fn some_of<T: Copy>(&mut self, options: &[T]) -> Vec<T> {
        options.iter().copied().filter(|_| self.chance(0.5)).collect()
    }

    pub fn up_to(&mut self, longest: Duration) -> Duration {
        Duration::from_nanos(self.0.random_range(0..=longest.as_nanos() as u64))
    }

    /// From half of `usual` to half as much again.
    pub fn about(&mut self, usual: Duration) -> Duration {
        usual / 2 + self.up_to(usual)
    }

    /// From a millisecond to four seconds, so that it falls on both sides of every timeout.
    pub fn spell(&mut self) -> Duration {
        let longest = self.one_of(&[5, 30, 150, 600, 1500, 4000]);
        ms(1) + self.up_to(ms(longest))
    }
}
