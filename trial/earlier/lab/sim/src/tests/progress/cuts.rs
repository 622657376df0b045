//! Every pattern of cut and one-way links that leaves a majority connected.

use super::trial::{Harm, Reach, Trial};
use crate::mesh::Cut;
use crate::rng::ms;
use crate::world::Checked;
use std::collections::BTreeSet;
use std::time::Duration;

/// Long enough for a boot to miss its limit.
const SPELL: Duration = ms(1100);

/// Voters are numbered with the well ones first. The leader is the first of its kind.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Pattern {
    pub voters: u8,
    pub leader_is_well: bool,
    /// From one voter to another.
    pub cuts: Vec<(usize, usize)>,
}

impl Pattern {
    /// One of each set of patterns that differ only in how alike voters are numbered.
    pub fn all(voters: u8) -> Vec<Self> {
        let (count, well) = (usize::from(voters), usize::from(voters / 2 + 1));
        let ways: Vec<(usize, usize)> = (0..count)
            .flat_map(|from| (0..count).map(move |to| (from, to)))
            .filter(|&(from, to)| from != to && from.max(to) >= well)
            .collect();
        let mut patterns = BTreeSet::new();
        for leader_is_well in [true, false] {
            let leader = if leader_is_well { 0 } else { well };
            let keeps_roles = |numbers: &Vec<usize>| {
                numbers[leader] == leader && numbers[..well].iter().all(|&number| number < well)
            };
            let renumberings: Vec<_> =
                permutations(count).into_iter().filter(keeps_roles).collect();
            for set in 0..1u32 << ways.len() {
                let renumbered = |numbers: &Vec<usize>| {
                    let cuts = ways.iter().enumerate().filter(|(bit, _)| set >> bit & 1 == 1);
                    let mut cuts: Vec<_> =
                        cuts.map(|(_, &(from, to))| (numbers[from], numbers[to])).collect();
                    cuts.sort();
                    cuts
                };
                let cuts = renumberings.iter().map(renumbered).min().expect("one changes nothing");
                patterns.insert(Self { voters, leader_is_well, cuts });
            }
        }
        patterns.into_iter().collect()
    }

    pub fn play(&self, seed: u64) -> Checked<Harm> {
        self.play_reaching(None, seed)
    }

    pub fn play_reaching(&self, reach: Option<Reach>, seed: u64) -> Checked<Harm> {
        let mut trial = Trial::reaching(reach, seed, self.voters, self.leader_is_well)?;
        let machines = [trial.well.as_slice(), &trial.troubled].concat();
        let world = &mut trial.world;
        for &(from, to) in &self.cuts {
            let (from, to) = (machines[from], machines[to]);
            world.cells[0]
                .cuts
                .insert((from, to), Cut { until: world.now + 2 * SPELL, holds: false });
        }
        // In the end a node closes a link that has gone silent.
        if let Some(&(from, to)) = world.rng.any(&self.cuts).filter(|_| world.rng.chance(0.5)) {
            let (from, to) = (world.node_on(machines[from]), world.node_on(machines[to]));
            let delay = world.rng.up_to(SPELL / 2);
            world.after(delay, move |world| world.reset_link(from, to));
        }
        trial.run(SPELL)
    }
}

fn permutations(count: usize) -> Vec<Vec<usize>> {
    let Some(last) = count.checked_sub(1) else { return vec![Vec::new()] };
    let insertions = |shorter: Vec<usize>| {
        (0..count).map(move |at| [&shorter[..at], &[last], &shorter[at..]].concat())
    };
    permutations(last).into_iter().flat_map(insertions).collect()
}
