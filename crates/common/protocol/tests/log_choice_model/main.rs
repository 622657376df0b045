//! A recovery keeps every committed entry and every acked write, whenever the power is cut.
//!
//! The model runs Raft on three voters and a spare, through one change of voters or one claim,
//! beside one write that bypasses the log. It ranks the logs with the product's own code.

mod recovery;
mod world;

use recovery::Hosts;
use stateright::{Checker, HasDiscoveries, Model, Property};
use tallyguard_protocol::planted::Bug;
use world::{Bounds, Change, Step, World};

const KEEPS_ALL: &str = "a recovery keeps every committed entry and the acked write";
const ONE_LOG_WILL_DO: &str = "one log makes a plan if one of its three voters is vacant";
const OLD_VOTERS_WILL_DO: &str = "a change that has not ended needs only the old voters' logs";
const COMPLETES: &str = "the change completes under the last leader, and the write is acked";

struct LogChoice {
    bounds: Bounds,
    hosts: Hosts,
    bug: Option<Bug>,
}

impl LogChoice {
    fn keeps_all(&self, world: &World) -> bool {
        let check = || !world.is_off || self.hosts.cannot_lose_anything(world);
        self.bug.map_or_else(check, |bug| bug.plant(check))
    }
}

impl Model for LogChoice {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::new(self.bounds)]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        world.steps(self.bounds, steps);
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        world.after(step)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(KEEPS_ALL, Self::keeps_all),
            Property::always(ONE_LOG_WILL_DO, |_, world| recovery::one_log_will_do(world)),
            Property::always(OLD_VOTERS_WILL_DO, |_, world: &World| {
                !world.is_off || recovery::old_voters_will_do(world)
            }),
            Property::sometimes(COMPLETES, |it: &Self, world: &World| {
                world.has_done_everything(it.bounds)
            }),
        ]
    }
}

const SWAP: Bounds =
    Bounds { change: Change::Swap, terms: 2, orders: 0, has_write: true, vacant: 0 };
const CLAIM: Bounds = Bounds { change: Change::Claim, ..SWAP };
const VACATE: Bounds = Bounds { vacant: 0b1000, ..SWAP };
const ORDERS: Bounds = Bounds { change: Change::None, orders: 2, has_write: false, ..SWAP };

fn check_every_order(all_bounds: &[Bounds]) {
    check_every_order_with(Hosts::OneHonestInEachMajority, all_bounds);
}

fn check_every_order_with(hosts: Hosts, all_bounds: &[Bounds]) {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(4);
    for &bounds in all_bounds {
        let model = LogChoice { bounds, hosts, bug: None };
        let checker = model.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures);
        let checker = checker.spawn_dfs().join();
        println!("{} distinct states within {bounds:?}", checker.unique_state_count());
        checker.assert_properties();
    }
}

fn assert_loses(model: LogChoice) {
    let name = format!("{:?} with {:?}", model.bug, model.hosts);
    let checker = model.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    let path = checker.discovery(KEEPS_ALL).unwrap_or_else(|| panic!("{name} went unnoticed"));
    println!("{name}: {:?}", path.into_actions());
}

#[test]
fn a_recovery_keeps_every_entry_and_write() {
    check_every_order(&[
        Bounds { terms: 1, ..SWAP },
        Bounds { has_write: false, ..SWAP },
        Bounds { terms: 1, ..CLAIM },
        ORDERS,
    ]);
}

/// The spare takes the vacant seat's vote, or a real one's.
#[test]
fn the_same_holds_with_a_vacant_seat() {
    for vacant in [0b001, 0b100] {
        check_every_order(&[SWAP, CLAIM, ORDERS].map(|bounds| Bounds { vacant, ..bounds }));
    }
}

/// Node 0 may have written, and may run on, while the others give its vote to a member that never runs.
#[test]
fn the_same_holds_while_a_founders_seat_is_vacated() {
    check_every_order(&[VACATE, Bounds { orders: 1, has_write: false, ..VACATE }]);
}

/// However many hosts show old logs, if each of those ends before a mark in a log that is read.
#[test]
fn old_logs_that_are_witnessed_lose_nothing() {
    let all_bounds = [Bounds { terms: 1, ..SWAP }, Bounds { terms: 1, ..CLAIM }, ORDERS];
    check_every_order_with(Hosts::OldLogsAreWitnessed, &all_bounds);
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "planted bugs need debug assertions")]
fn a_plan_that_ignores_marks_loses_something() {
    let (hosts, bug) = (Hosts::OldLogsAreWitnessed, Some(Bug::MarksAreIgnored));
    assert_loses(LogChoice { bounds: ORDERS, hosts, bug });
}

/// It looks just like an earlier power cut, so the signers vouch that there is none.
#[test]
fn one_lost_end_that_no_log_witnessed_can_lose_something() {
    assert_loses(LogChoice { bounds: ORDERS, hosts: Hosts::OneOldLogIsUnwitnessed, bug: None });
}

/// A founder that died before its first write looks just like one whose disk was wiped.
#[test]
fn a_real_founder_with_no_log_cannot_count_as_vacant() {
    assert_loses(LogChoice { bounds: ORDERS, hosts: Hosts::NoneLosesItsDisk, bug: None });
}

#[test]
#[ignore = "takes minutes"]
fn the_same_holds_within_larger_bounds() {
    check_every_order(&[
        SWAP,
        CLAIM,
        Bounds { terms: 3, orders: 1, ..ORDERS },
        Bounds { orders: 1, has_write: false, ..SWAP },
        Bounds { terms: 3, has_write: false, ..SWAP },
    ]);
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "planted bugs need debug assertions")]
fn each_planted_bug_loses_something() {
    for (bug, bounds) in [
        (Bug::OnlyVotersLogsRanked, SWAP),
        (Bug::LongestLogWins, ORDERS),
        (Bug::SparesCountAsVoters, ORDERS),
        (Bug::OnlyNewestVotersCount, SWAP),
        (Bug::EndedChangeNeedsOnlyOldVoters, Bounds { terms: 1, ..SWAP }),
    ] {
        assert_loses(LogChoice { bounds, hosts: Hosts::OneHonestInEachMajority, bug: Some(bug) });
    }
}

/// A deposed leader's log can end in a claim that the cell went on to refuse. If every host that
/// saw the refusal hides it, that claim fences the write. So the signers vouch for more than this.
#[test]
fn one_honest_holder_of_a_write_is_not_enough() {
    assert_loses(LogChoice { bounds: CLAIM, hosts: Hosts::OneHonestHolderOfTheWrite, bug: None });
}
