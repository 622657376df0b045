//! The root holders keep a cell to one line of identities, and any quorum of them can continue it.
//!
//! The model takes every order of signatures, lost records, new records and waivers, at a small
//! size. Any step may use any old file, or never happen, so it covers every number of workstations
//! and every cut. An identity counts as serving from the moment that it could be activated.
//! The documents, the records and the rules between them are the product's own.

mod documents;
mod rules;
mod world;

use rules::Rules;
use stateright::{Checker, HasDiscoveries, Model, Property};
use std::sync::{Mutex, MutexGuard};
use world::{Step, World};

const ONE_LINE: &str = "of two confirmed identities of one cell, one descends from the other";
const CAN_REOPEN: &str = "any quorum with records accepts a source that has every acked write";
const STAYS_ABANDONED: &str =
    "an earlier founding has no successor unless a holder goes back to it";
const ONE_FOUNDING: &str = "only one founding of a cell gets volumes";
const GOES_ON: &str = "two successors are confirmed in turn";

#[derive(Debug, Clone, Copy)]
struct Bounds {
    holders: usize,
    threshold: u8,
    /// Otherwise the keys are older than their records, and each holder must start one.
    keys_are_new: bool,
    foundings: u8,
    /// Holders enrol with foundings that wait for their word.
    has_vouching: bool,
    /// An earlier release activated one successor, and gave up another of a higher generation.
    has_unrecorded_plans: bool,
    plans: u8,
    waivers: usize,
    losses: u8,
    record_starts: u8,
}

impl Bounds {
    fn last_generation(self) -> u8 {
        self.plans + 2 * u8::from(self.has_unrecorded_plans)
    }

    fn majority(self) -> u32 {
        self.holders as u32 / 2 + 1
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Flaw {
    /// A holder with no record starts one by signing a founding charter.
    FoundingStartsRecord,
    /// A record counts for a source from a second founding, or from after a waiver.
    LineIsUnchecked,
    /// A holder gives its word for a founding, whatever its record says.
    VouchesTwice,
    SourceIsUnchecked,
    /// A holder takes no source but the identity that it confirmed, or one that descends from it.
    SourceMustDescend,
    ConfirmsEarlierPlan,
    ThresholdIsQuorum,
    RecordIsRestored,
    StartsRecordFromSavedAnswer,
    StartsRecordFromInactive,
    /// A holder that renews its record can still confirm its last plan.
    RenewalKeepsPlan,
    /// A holder with no record starts one by signing a waived plan.
    WaiverStartsRecord,
    /// A waiver's signers stop vouching once a majority has renewed its records.
    MajorityRenews,
    /// What a waiver's signers vouch for is untrue.
    NobodyVouches,
}

struct Succession(Mutex<Rules>);

impl Succession {
    fn new(bounds: Bounds, flaw: Option<Flaw>) -> Self {
        Self(Mutex::new(Rules::new(bounds, flaw)))
    }

    fn rules(&self) -> MutexGuard<'_, Rules> {
        self.0.lock().unwrap()
    }
}

impl Model for Succession {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::new(&mut self.rules())]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        world.steps(self.rules().bounds, steps);
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        world.after(step, &mut self.rules())
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_LINE, |_, world: &World| !world.has_forked()),
            Property::always(CAN_REOPEN, |it: &Self, world: &World| {
                world.can_reopen(&mut it.rules())
            }),
            Property::always(STAYS_ABANDONED, |_, world: &World| !world.has_revived_a_founding()),
            Property::always(ONE_FOUNDING, |it: &Self, world: &World| {
                let rules = it.rules();
                !rules.bounds.has_vouching || world.foundings_in_use(&rules) <= 1
            }),
            Property::sometimes(GOES_ON, |_, world: &World| world.confirmed_successors() >= 2),
        ]
    }
}

/// Two of three holders must sign, and nothing goes wrong with their records.
const PLAIN: Bounds = Bounds {
    holders: 3,
    threshold: 2,
    keys_are_new: true,
    foundings: 1,
    has_vouching: false,
    has_unrecorded_plans: false,
    plans: 2,
    waivers: 0,
    losses: 0,
    record_starts: 0,
};
const THREE_PLANS: Bounds = Bounds { plans: 3, ..PLAIN };
const LOST_RECORD: Bounds = Bounds { losses: 1, record_starts: 1, ..PLAIN };
const UPGRADED: Bounds =
    Bounds { keys_are_new: false, has_unrecorded_plans: true, record_starts: 4, ..PLAIN };
/// One signature is all that a founding needs, so two workstations can each activate their own.
const FOUNDED_TWICE: Bounds = Bounds { foundings: 2, ..LOST_RECORD };
const VOUCHED: Bounds = Bounds { foundings: 2, has_vouching: true, record_starts: 1, ..PLAIN };
const WAIVED: Bounds = Bounds { waivers: 1, losses: 1, record_starts: 3, ..PLAIN };
const LOW_THRESHOLD: Bounds = Bounds { threshold: 1, waivers: 1, ..LOST_RECORD };

fn check_every_order(all_bounds: &[Bounds]) {
    for &bounds in all_bounds {
        let checker = Succession::new(bounds, None).checker();
        let checker = checker.finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
        println!("{} distinct states within {bounds:?}", checker.unique_state_count());
        checker.assert_properties();
    }
}

fn assert_caught(flaws: &[(Flaw, Bounds, &'static str)]) {
    for &(flaw, bounds, broken) in flaws {
        let is_caught = HasDiscoveries::AnyOf([broken].into());
        let checker = Succession::new(bounds, Some(flaw)).checker().finish_when(is_caught);
        let path = checker.spawn_dfs().join().discovery(broken);
        let path = path.unwrap_or_else(|| panic!("{flaw:?} went unnoticed"));
        println!("{flaw:?}: {:?}", path.into_actions());
    }
}

#[test]
fn one_line_serves_and_any_quorum_can_continue_it() {
    check_every_order(&[THREE_PLANS, LOST_RECORD, UPGRADED, FOUNDED_TWICE]);
}

#[test]
fn only_one_founding_gets_volumes_whatever_the_threshold() {
    let older_keys = Bounds { keys_are_new: false, ..VOUCHED };
    check_every_order(&[VOUCHED, Bounds { threshold: 1, ..VOUCHED }, older_keys]);
}

#[test]
fn the_same_holds_with_a_waiver() {
    check_every_order(&[WAIVED, LOW_THRESHOLD]);
}

#[test]
#[ignore = "takes many minutes"]
fn the_same_holds_within_larger_bounds() {
    check_every_order(&[
        Bounds { plans: 4, ..PLAIN },
        Bounds { holders: 5, ..LOST_RECORD },
        Bounds { plans: 3, ..UPGRADED },
        Bounds { plans: 3, losses: 2, record_starts: 2, ..PLAIN },
        Bounds { plans: 3, ..FOUNDED_TWICE },
        Bounds { waivers: 2, losses: 3, ..WAIVED },
        Bounds { plans: 3, ..LOW_THRESHOLD },
        Bounds { plans: 3, ..WAIVED },
    ]);
}

#[test]
fn each_flaw_in_the_choice_of_a_successor_is_caught() {
    assert_caught(&[
        (Flaw::SourceIsUnchecked, PLAIN, ONE_LINE),
        (Flaw::SourceMustDescend, PLAIN, CAN_REOPEN),
        (Flaw::ConfirmsEarlierPlan, PLAIN, ONE_LINE),
        (Flaw::ThresholdIsQuorum, Bounds { threshold: 1, ..PLAIN }, ONE_LINE),
        (Flaw::RecordIsRestored, LOST_RECORD, ONE_LINE),
        (Flaw::StartsRecordFromSavedAnswer, LOST_RECORD, ONE_LINE),
        (Flaw::StartsRecordFromInactive, Bounds { plans: 3, ..LOST_RECORD }, ONE_LINE),
    ]);
}

#[test]
fn each_flaw_in_founding_is_caught() {
    assert_caught(&[
        (Flaw::VouchesTwice, VOUCHED, ONE_FOUNDING),
        (Flaw::ThresholdIsQuorum, Bounds { threshold: 1, ..VOUCHED }, ONE_FOUNDING),
        (Flaw::FoundingStartsRecord, LOST_RECORD, ONE_LINE),
        (Flaw::LineIsUnchecked, FOUNDED_TWICE, STAYS_ABANDONED),
        (Flaw::LineIsUnchecked, Bounds { plans: 3, ..FOUNDED_TWICE }, ONE_LINE),
    ]);
}

#[test]
fn each_flaw_in_the_waiver_is_caught() {
    assert_caught(&[
        (Flaw::LineIsUnchecked, Bounds { threshold: 1, waivers: 1, ..THREE_PLANS }, ONE_LINE),
        (Flaw::WaiverStartsRecord, Bounds { waivers: 1, losses: 1, ..THREE_PLANS }, ONE_LINE),
        (Flaw::RenewalKeepsPlan, WAIVED, ONE_LINE),
        (Flaw::MajorityRenews, WAIVED, ONE_LINE),
        (Flaw::NobodyVouches, WAIVED, ONE_LINE),
    ]);
}
