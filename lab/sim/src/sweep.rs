//! Many seeds, on all the cores that the process may use.

use crate::hard::Hard;
use crate::story::{Run, has_keepers, run_as};
use serde::Serialize;
use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::sync::Mutex;
use tallyguard_check::Outcome;

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Failure {
    pub seed: u64,
    pub violation: String,
}

/// The size limits that a seed runs with. Under each, the same number is another story.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Limits {
    #[default]
    Usual,
    Shrunk,
}

#[derive(Debug, Default, Serialize)]
pub struct Summary {
    pub limits: Limits,
    pub seeds: u64,
    pub events: u64,
    pub virtual_ms: u64,
    pub calls: u64,
    pub calls_ok: u64,
    /// In how many seeds each state was reached.
    pub hard_states: BTreeMap<Hard, u64>,
    pub failures: Vec<Failure>,
}

/// Runs every seed. `progress` hears of each, with the totals so far.
pub fn sweep(seeds: Range<u64>, limits: Limits, progress: impl Fn(&Summary) + Sync) -> Summary {
    sweep_as(seeds, limits, has_keepers, progress)
}

pub(crate) fn on_all_cores<C>(cases: impl Iterator<Item = C> + Send, play: impl Fn(C) + Sync) {
    let cases = Mutex::new(cases);
    let next_case = || cases.lock().unwrap().next();
    std::thread::scope(|scope| {
        for _ in 0..std::thread::available_parallelism().map_or(1, usize::from) {
            scope.spawn(|| std::iter::from_fn(next_case).for_each(&play));
        }
    });
}

/// Like `find`, on all cores. A panic counts only if no earlier seed is found, so timing decides nothing.
#[cfg(all(test, debug_assertions))]
pub(crate) fn first_seed(
    seeds: impl Iterator<Item = u64> + Send,
    is_it: impl Fn(u64) -> bool + Sync,
) -> Option<u64> {
    use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
    let ends = Mutex::new(BTreeMap::new());
    on_all_cores(seeds.take_while(|_| ends.lock().unwrap().is_empty()), |seed| {
        let outcome = catch_unwind(AssertUnwindSafe(|| is_it(seed)));
        if !matches!(outcome, Ok(false)) {
            ends.lock().unwrap().insert(seed, outcome);
        }
    });
    let (seed, outcome) = ends.into_inner().unwrap().pop_first()?;
    Some(outcome.map_or_else(|panic| resume_unwind(panic), |_| seed))
}

/// Like [`sweep`], with keepers in just those seeds for which `has_keepers` holds.
pub(crate) fn sweep_as(
    seeds: Range<u64>,
    limits: Limits,
    has_keepers: fn(u64) -> bool,
    progress: impl Fn(&Summary) + Sync,
) -> Summary {
    let run = match limits {
        Limits::Usual => run_as,
        Limits::Shrunk => crate::shrunk::run_as,
    };
    let hard_states = Hard::ALL.iter().map(|&state| (state, 0)).collect();
    let summary = Mutex::new(Summary { limits, hard_states, ..Summary::default() });
    on_all_cores(seeds, |seed| {
        let run = run(seed, has_keepers(seed));
        let mut summary = summary.lock().unwrap();
        summary.add(seed, run);
        progress(&summary);
    });
    let mut summary = summary.into_inner().unwrap();
    summary.failures.sort();
    summary
}

impl Summary {
    fn add(&mut self, seed: u64, run: Run) {
        self.seeds += 1;
        self.events += run.events as u64;
        self.virtual_ms += run.virtual_time.as_millis() as u64;
        self.calls += run.history.len() as u64;
        self.calls_ok +=
            run.history.iter().filter(|call| call.outcome == Outcome::Ok).count() as u64;
        run.reached.into_iter().for_each(|state| *self.hard_states.entry(state).or_default() += 1);
        self.failures.extend(run.violation.map(|violation| Failure { seed, violation }));
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { seeds, events, virtual_ms, calls, calls_ok, .. } = self;
        writeln!(f, "{:>9}  Hard state", "Seeds")?;
        for (state, seeds) in &self.hard_states {
            writeln!(f, "{seeds:>9}  {}", state.describe())?;
        }
        for Failure { seed, violation } in &self.failures {
            writeln!(f, "seed {seed} failed: {violation}")?;
        }
        if let Some(Failure { seed, .. }) = self.failures.first() {
            let flag = if self.limits == Limits::Shrunk { " --shrunk" } else { "" };
            writeln!(f, "replay one with: tallyguard sim{flag} --seeds {seed} --log debug")?;
        }
        write!(
            f,
            "{} of {seeds} seeds failed; {events} events in {} simulated seconds; {calls_ok} of {calls} calls succeeded",
            self.failures.len(),
            virtual_ms / 1000
        )
    }
}
