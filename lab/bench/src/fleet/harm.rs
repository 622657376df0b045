//! Which groups of hosts have yet to mend, and so whom a `host-loss` or a `store-tamper` takes.
//!
//! The plan cannot know how long mending takes. So the first shard to reach such a fault chooses for all.

use super::Setup;
use std::collections::HashMap;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

#[derive(Default)]
pub struct GroupsHarm(Mutex<HarmLedger>);

#[derive(Default)]
struct HarmLedger {
    /// By group, how many volumes are short of copies.
    damaged: HashMap<usize, usize>,
    /// By group, when the last fault that chose it ends, from the start of the measured time.
    held_until: HashMap<usize, Duration>,
    /// By fault.
    victims: HashMap<usize, Vec<usize>>,
}

impl GroupsHarm {
    fn ledger(&self) -> MutexGuard<'_, HarmLedger> {
        self.0.lock().expect("no holder of the lock panics")
    }

    pub(super) fn note_damaged(&self, setup: &Setup, program: usize) {
        *self.ledger().damaged.entry(group_of(setup, program)).or_default() += 1;
    }

    pub(super) fn note_mended(&self, setup: &Setup, program: usize) {
        *self.ledger().damaged.entry(group_of(setup, program)).or_default() -= 1;
    }

    /// The fault's hosts on this machine. Its first caller is also told how many too few they are.
    pub(super) fn victims(&self, setup: &Setup, fault: usize) -> (Vec<usize>, usize) {
        let (mut ledger, planned) = (self.ledger(), &setup.plan.faults[fault]);
        if let Some(chosen) = ledger.victims.get(&fault) {
            return (chosen.clone(), 0);
        }
        let (during, group_of) =
            (planned.fault.during(), |host| setup.plan.workload.group_of(host));
        let is_free = |&host: &usize| {
            let is_mended = ledger.damaged.get(&group_of(host)).is_none_or(|count| *count == 0);
            let is_held =
                ledger.held_until.get(&group_of(host)).is_some_and(|it| *it >= during.start);
            is_mended && !is_held || planned.fault.kind.lost_zone().is_some()
        };
        let is_here = |host: &usize| setup.has_host(*host);
        let wanted = planned.hosts.iter().copied().filter(is_here).count();
        let hosts = planned.hosts.iter().chain(&planned.substitutes).copied();
        let chosen = Vec::from_iter(hosts.filter(is_here).filter(is_free).take(wanted));
        for &host in &chosen {
            let until = ledger.held_until.entry(group_of(host)).or_default();
            *until = during.end.max(*until);
        }
        ledger.victims.insert(fault, chosen.clone());
        let too_few = wanted - chosen.len();
        (chosen, too_few)
    }
}

fn group_of(setup: &Setup, program: usize) -> usize {
    setup.plan.workload.group_of(setup.plan.workload.host_of(program))
}
