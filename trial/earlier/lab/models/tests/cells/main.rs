//! A mesh of many cells: its names, a cell's retirement, and revocations.
//!
//! Each model obeys the corrected rules of `journal/many-cells-model.md`, and cites them by number.
//! A `Hazard` widens the world that is searched, and a `Bug` leaves a rule out.

mod names;
mod retiring;
mod revoking;

use tallyguard_models::{NOBODY, Outcome};

/// The search must end in `failure`, by way of a step called `cause`. Prints the counterexample.
#[track_caller]
fn breaks(outcome: Outcome, failure: &str, cause: &str) {
    let trace = outcome.failure.clone().map(|(_, trace)| trace).unwrap_or_default();
    let show = |number| if number == NOBODY { String::new() } else { format!("{number} ") };
    for &(who, what, which) in &trace {
        println!("  {}{what} {}", show(who), show(which));
    }
    outcome.expect(Some(failure));
    assert!(trace.iter().any(|step| step.1 == cause), "no step is {cause:?}");
}
