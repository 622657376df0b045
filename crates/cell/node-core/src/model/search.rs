//! A depth-first walk over every state of a scenario.

use super::promises::Broken;
use super::scenario::Scenario;
use super::world::{Model, World};
use crate::quorum::LARGE_ROUND;
use foldhash::HashSet;
use std::hash::{BuildHasher, Hash};

pub struct Violation {
    pub broken: Broken,
    /// The steps that led to it, the last one first.
    steps: Vec<String>,
}

impl From<Broken> for Violation {
    fn from(broken: Broken) -> Self {
        Self { broken, steps: Vec::new() }
    }
}

impl std::fmt::Debug for Violation {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        writeln!(f, "{:?}, after:", self.broken)?;
        self.steps.iter().rev().try_for_each(|step| writeln!(f, "  {step}"))
    }
}

/// A state is remembered by 64 bits. Among 100 million, two collide in one search of 4,000.
pub fn hash(value: impl Hash) -> u64 {
    foldhash::quality::FixedState::default().hash_one(value)
}

/// Returns how many states there are.
pub fn search(scenario: Scenario) -> Result<usize, Violation> {
    let is_busy = scenario.is_busy;
    let walk = || {
        let (mut model, world) = Model::start(scenario);
        let mut seen = HashSet::default();
        visit(&mut model, &world, &mut seen).map(|()| seen.len())
    };
    if is_busy { LARGE_ROUND.shrink_alone(walk) } else { walk() }
}

fn visit(model: &mut Model, world: &World, seen: &mut HashSet<u64>) -> Result<(), Violation> {
    if !seen.insert(hash(world)) {
        return Ok(());
    }
    let volume_state = |end| model.logs.state_machine(end).volume_state(model.logs.volume);
    world.history.check(&world.ends().into_iter().map(volume_state).collect::<Vec<_>>(), model)?;
    model.check_recoveries(world)?;
    let successors = model.successors(world);
    model.check_progress(world, &successors)?;
    for (step, next) in successors {
        let outcome = next.map_err(Violation::from).and_then(|next| visit(model, &next, seen));
        if let Err(mut violation) = outcome {
            violation.steps.push(model.describe(&step));
            return Err(violation);
        }
    }
    Ok(())
}
