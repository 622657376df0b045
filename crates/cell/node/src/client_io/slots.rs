//! Numbered places for requests that mostly leave in the order in which they came.
//!
//! A slab hands out the place that was freed last, which soon scatters neighbouring requests over
//! memory. These are handed out in order, so the processor fetches the next one ahead of time.

pub struct Slots<T> {
    slots: Vec<Option<T>>,
    used: usize,
    /// Where the search for a free slot goes on.
    next: usize,
}

impl<T> Slots<T> {
    pub fn new() -> Self {
        Self { slots: Vec::new(), used: 0, next: 0 }
    }

    /// At least half of the slots that a pass looks at are free, so the search is short on average.
    pub fn insert(&mut self, value: T) -> usize {
        self.used += 1;
        loop {
            if self.next >= 2 * self.used {
                self.next = 0;
            }
            let slot = self.next;
            self.next += 1;
            match self.slots.get_mut(slot) {
                Some(Some(_)) => continue,
                Some(free) => *free = Some(value),
                None => self.slots.push(Some(value)),
            }
            return slot;
        }
    }

    pub fn get(&self, slot: usize) -> &T {
        self.slots[slot].as_ref().expect("the slot is in use")
    }

    pub fn remove(&mut self, slot: usize) -> T {
        self.used -= 1;
        self.slots[slot].take().expect("the slot is in use")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::VecDeque;

    #[test]
    fn requests_that_stay_keep_their_slots_and_do_not_make_it_grow() {
        let (mut slots, mut passing) = (Slots::new(), VecDeque::new());
        let mut staying = Vec::new();
        for value in 0..100_000 {
            let held = (slots.insert(value), value);
            if value % 10_000 == 0 {
                staying.push(held)
            } else {
                passing.push_back(held)
            }
            if passing.len() > 90 {
                let (slot, value) = passing.pop_front().unwrap();
                assert_eq!(slots.remove(slot), value);
            }
        }
        assert!(staying.iter().all(|(slot, value)| slots.get(*slot) == value));
        assert!(slots.slots.len() <= 2 * 101);
    }
}
