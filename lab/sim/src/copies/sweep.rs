//! Many seeds of a volume with copies.

use super::story::run;
use crate::sweep::{Failure, on_all_cores};
use serde::Serialize;
use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::sync::Mutex;

#[derive(Debug, Default, Serialize)]
pub struct CopiesSummary {
    pub seeds: u64,
    pub virtual_ms: u64,
    pub acked_writes: u64,
    /// In how many seeds each state was reached.
    pub hard_states: BTreeMap<&'static str, u64>,
    pub failures: Vec<Failure>,
}

pub fn sweep_copies(seeds: Range<u64>) -> CopiesSummary {
    let summary = Mutex::new(CopiesSummary::default());
    on_all_cores(seeds, |seed| {
        let (world, played) = run(seed);
        let mut summary = summary.lock().unwrap();
        summary.seeds += 1;
        summary.virtual_ms += world.now.as_millis() as u64;
        summary.acked_writes += world.programs.iter().map(|it| it.acked_writes).sum::<u64>();
        world.reached.iter().for_each(|state| *summary.hard_states.entry(state).or_default() += 1);
        summary.failures.extend(played.err().map(|violation| Failure { seed, violation }));
    });
    let mut summary = summary.into_inner().unwrap();
    summary.failures.sort();
    summary
}

impl fmt::Display for CopiesSummary {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { seeds, virtual_ms, acked_writes, hard_states, failures } = self;
        writeln!(f, "{:>9}  Hard state", "Seeds")?;
        for (state, seeds) in hard_states {
            writeln!(f, "{seeds:>9}  {state}")?;
        }
        for Failure { seed, violation } in failures {
            writeln!(f, "seed {seed} failed: {violation}")?;
        }
        if let Some(Failure { seed, .. }) = failures.first() {
            writeln!(f, "replay one with: tallyguard sim --copies --seeds {seed} --log debug")?;
        }
        let (failed, seconds) = (failures.len(), virtual_ms / 1000);
        write!(
            f,
            "{failed} of {seeds} seeds failed; {acked_writes} writes were acked in {seconds} simulated seconds"
        )
    }
}
