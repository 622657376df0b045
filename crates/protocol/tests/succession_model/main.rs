//! The root holders keep a cell to one line of identities, and any quorum of them can continue it.
//!
//! The model takes every order of signatures, lost records, enrolments and waivers, at a small
//! size. Any step may use any old file, or never happen, so it covers every number of workstations
//! and every cut. An identity counts as serving from the moment that it could be activated.

mod record;
mod world;

use record::Record;
use stateright::{Checker, HasDiscoveries, Model, Property};
use world::{Bounds, Flaw, Step, World};

const ONE_LINE: &str = "of two confirmed identities of one cell, one descends from the other";
const CAN_REOPEN: &str = "any quorum with records accepts a source that has every acked write";
const GOES_ON: &str = "two successors are confirmed in turn";

struct Succession {
    bounds: Bounds,
    flaw: Option<Flaw>,
}

impl Model for Succession {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::new(self.bounds)]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        world.steps(self.bounds, steps);
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        world.after(step, self.bounds, self.flaw)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_LINE, |_, world: &World| !world.has_forked()),
            Property::always(CAN_REOPEN, |it: &Self, world: &World| {
                world.can_reopen(it.bounds, it.flaw)
            }),
            Property::sometimes(GOES_ON, |_, world: &World| world.confirmed_successors() >= 2),
        ]
    }
}

/// Two of three holders must sign, and nothing goes wrong with their records.
const PLAIN: Bounds = Bounds {
    holders: 3,
    threshold: 2,
    first_record: Record::EMPTY,
    foundings: 1,
    plans: 3,
    waivers: 0,
    losses: 0,
    enrolments: 0,
};
const LOST_RECORD: Bounds = Bounds { plans: 2, losses: 1, enrolments: 1, ..PLAIN };
/// The keys are older than the records.
const UPGRADED: Bounds = Bounds { plans: 2, first_record: Record::MISSING, enrolments: 4, ..PLAIN };
/// One signature is all that a founding needs, so two workstations can each activate their own.
const FOUNDED_TWICE: Bounds = Bounds { foundings: 2, ..LOST_RECORD };
const WAIVED: Bounds = Bounds { plans: 2, waivers: 1, losses: 1, enrolments: 3, ..PLAIN };
const LOW_THRESHOLD: Bounds = Bounds { threshold: 1, ..WAIVED };

fn check_every_order(all_bounds: &[Bounds]) {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(4);
    for &bounds in all_bounds {
        let checker = Succession { bounds, flaw: None }.checker().threads(threads);
        let checker = checker.finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
        println!("{} distinct states within {bounds:?}", checker.unique_state_count());
        checker.assert_properties();
    }
}

#[test]
fn one_line_serves_and_any_quorum_can_continue_it() {
    check_every_order(&[PLAIN, LOST_RECORD, UPGRADED, FOUNDED_TWICE, WAIVED, LOW_THRESHOLD]);
}

#[test]
#[ignore = "takes minutes"]
fn the_same_holds_within_larger_bounds() {
    check_every_order(&[
        Bounds { plans: 3, ..FOUNDED_TWICE },
        Bounds { plans: 3, ..WAIVED },
        Bounds { plans: 3, ..LOW_THRESHOLD },
        Bounds { plans: 3, losses: 2, enrolments: 2, ..PLAIN },
        Bounds { plans: 3, ..UPGRADED },
        Bounds { waivers: 2, losses: 3, ..WAIVED },
        Bounds { holders: 5, threshold: 3, ..LOST_RECORD },
        Bounds { plans: 4, ..PLAIN },
    ]);
}

#[test]
fn each_flaw_in_the_design_is_caught() {
    let waived_once = Bounds { plans: 3, waivers: 1, ..PLAIN };
    for (flaw, bounds, broken) in [
        (Flaw::FoundingStartsRecord, LOST_RECORD, ONE_LINE),
        (Flaw::FoundingCountsAsConfirmed, FOUNDED_TWICE, CAN_REOPEN),
        (Flaw::FoundingsShareLine, Bounds { plans: 3, losses: 0, ..FOUNDED_TWICE }, ONE_LINE),
        (Flaw::WaiverContinuesLine, Bounds { threshold: 1, ..waived_once }, ONE_LINE),
        (Flaw::WaiverStartsRecord, Bounds { losses: 1, ..waived_once }, ONE_LINE),
        (Flaw::MajorityRenews, WAIVED, ONE_LINE),
        (Flaw::EnrolmentKeepsPlan, WAIVED, ONE_LINE),
        (Flaw::EnrolsFromSavedAnswer, LOST_RECORD, ONE_LINE),
        (Flaw::EnrolsFromInactive, Bounds { enrolments: 1, ..PLAIN }, ONE_LINE),
        (Flaw::NobodyVouches, WAIVED, ONE_LINE),
        (Flaw::ThresholdIsQuorum, Bounds { threshold: 1, ..PLAIN }, ONE_LINE),
    ] {
        let checker = Succession { bounds, flaw: Some(flaw) }.checker();
        let is_caught = HasDiscoveries::AnyOf([broken].into());
        let checker = checker.finish_when(is_caught).spawn_bfs().join();
        let path = checker.discovery(broken).unwrap_or_else(|| panic!("{flaw:?} went unnoticed"));
        println!("{flaw:?} {}: {:?}", checker.unique_state_count(), path.into_actions());
    }
}
