//! A bounded number of places, shared fairly once they run short.

/// Holders are numbered. Two that share a number share their budget.
pub struct Shares {
    capacity: usize,
    total: usize,
    held: Vec<u32>,
    /// How many hold at least one place.
    holders: usize,
}

impl Shares {
    pub fn new(capacity: usize, numbers: usize) -> Self {
        Self { capacity, total: 0, held: vec![0; numbers], holders: 0 }
    }

    /// Anyone may use the first half. The second is kept for holders with less than an even share
    /// of the first, so the greedy cannot fill it.
    pub fn has_room_for(&self, holder: usize) -> bool {
        let half = self.capacity / 2;
        let modest = || self.held[holder] as usize * self.holders < half;
        self.total < half || (self.total < self.capacity && modest())
    }

    pub fn held_by(&self, holder: usize) -> usize {
        self.held[holder] as usize
    }

    pub fn take(&mut self, holder: usize) {
        self.holders += usize::from(self.held[holder] == 0);
        self.held[holder] += 1;
        self.total += 1;
    }

    pub fn give_back(&mut self, holder: usize) {
        self.total -= 1;
        self.held[holder] -= 1;
        self.holders -= usize::from(self.held[holder] == 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn grab(shares: &mut Shares, holder: usize) -> usize {
        let mut taken = 0;
        while shares.has_room_for(holder) {
            shares.take(holder);
            taken += 1;
        }
        taken
    }

    #[test]
    fn a_greedy_holder_leaves_room_for_others() {
        let mut shares = Shares::new(1000, 8);
        assert_eq!(grab(&mut shares, 0), 500);
        assert_eq!(grab(&mut shares, 1), 250);
        shares.give_back(0);
        assert!(!shares.has_room_for(0));
        assert!(shares.has_room_for(2));
    }

    #[test]
    fn no_number_of_holders_passes_the_capacity() {
        let mut shares = Shares::new(1000, 5000);
        assert_eq!((0..5000).map(|holder| grab(&mut shares, holder)).sum::<usize>(), 1000);
    }
}
