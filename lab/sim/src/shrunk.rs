//! Seeds in which every size limit of rounds, drains, shards, checkpoints and snapshots is one or
//! two, so that a handful of volumes takes each of them through several steps.

use crate::faults::{Fault, NodeFault};
use crate::operator::Chore;
use crate::plan::{FaultRates, Plan};
use crate::rng::{SeededRng, ms};
use crate::story::{Run, begins_lower, lower_level, run_with};
use tallyguard_protocol::planted::Size;

fn draw(rng: &mut SeededRng) -> Plan {
    let plan = Plan::draw(rng);
    Plan { volumes: plan.volumes + 4, ..plan }
}

/// Each change of voters and each revocation begins a drain, which slow links draw out.
fn draw_overlapping_drains(rng: &mut SeededRng) -> Plan {
    Plan {
        cells: 1,
        voters: 3,
        volumes: 16,
        hop: ms(10),
        chaos: ms(3000),
        between_calls: ms(100),
        between_reads: None,
        between_faults: ms(200),
        peer_fault_rates: FaultRates::default(),
        host_fault_rates: FaultRates::default(),
        faults: vec![Fault::Node(NodeFault::Kill)],
        chores: vec![Chore::RevokeHost],
        careful: true,
        ..draw(rng)
    }
}

pub fn run_as(seed: u64, has_keepers: bool) -> Run {
    let plan = |rng: &mut SeededRng| {
        let plan = match seed {
            _ if seed % 4 == 3 => draw_overlapping_drains(rng),
            _ if begins_lower(seed) => draw(rng).on_an_earlier_release(lower_level(seed), rng),
            _ => draw(rng),
        };
        if has_keepers { plan.with_keepers(rng) } else { plan }
    };
    Size::shrink_all(|| run_with(seed, plan))
}
