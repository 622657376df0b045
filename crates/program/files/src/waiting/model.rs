//! Every order of a few writes, syncs and replies, beside a mesh that answers late and a successor.

use super::{ChangeNumber, CheckNumber, WaitReason, WaitingList};
use std::collections::HashSet;
use tallyguard_protocol::planted::Bug;

const CHANGES: ChangeNumber = 3;
const WAITS: u8 = 3;

/// What the manual promises a waiter, as the program saw things when it began to wait.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct OwedPromise {
    reason: WaitReason,
    /// These must be in every later boot.
    saved: ChangeNumber,
    /// It is a reply that the program sent after the successor's claim.
    is_stale: bool,
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct MountModel {
    list: WaitingList<OwedPromise>,
    staged: ChangeNumber,
    /// The last change whose call has returned.
    returned: ChangeNumber,
    /// What a boot would show.
    in_the_mesh: ChangeNumber,
    is_fenced: bool,
    /// Each, and whether the mesh has said yes to it.
    checks: Vec<(CheckNumber, bool)>,
    waits: u8,
    unreleased: u8,
}

impl MountModel {
    fn wait(&mut self, reason: WaitReason, saved: ChangeNumber) -> Vec<OwedPromise> {
        (self.waits, self.unreleased) = (self.waits + 1, self.unreleased + 1);
        let is_stale = self.is_fenced && reason == WaitReason::Reply;
        Vec::from_iter(self.list.add(reason, OwedPromise { reason, saved, is_stale }))
    }

    /// Each state that the program or a successor can lead to, with the waiters that go at once.
    fn steps_of_others(&self) -> Vec<(Self, Vec<OwedPromise>)> {
        let mut steps = vec![(Self { is_fenced: true, ..self.clone() }, Vec::new())];
        let (change, may_wait) = (self.staged + 1, self.waits < WAITS);
        if change <= CHANGES {
            let mut next = Self { staged: change, returned: change, ..self.clone() };
            next.list.note_answered(change);
            steps.push((next, Vec::new()));
        }
        if change <= CHANGES && may_wait {
            let mut next = Self { staged: change, ..self.clone() };
            let released = next.wait(WaitReason::HeldWrite(change), change);
            steps.push((next, released));
        }
        for reason in [WaitReason::Sync, WaitReason::Reply].into_iter().filter(|_| may_wait) {
            let mut next = self.clone();
            let released = next.wait(reason, self.returned);
            steps.push((next, released));
        }
        steps
    }

    /// Those of the file server and the mesh. A change is committed only if it is wanted, or by the pace.
    fn own_steps(&self, has_a_pace: bool) -> Vec<Self> {
        let mut steps = Vec::new();
        let mut step = |change: &dyn Fn(&mut Self)| change(steps.push_mut(self.clone()));
        let committed = if has_a_pace { self.staged } else { self.list.wanted_change() };
        if !self.is_fenced && self.in_the_mesh < committed {
            step(&|it| it.in_the_mesh += 1);
        }
        for change in 1..=self.in_the_mesh {
            step(&|it| it.list.note_acked(change));
        }
        if self.list.wants_a_check() {
            step(&|it| it.checks.push((it.list.begin_check(), false)));
        }
        for (at, &(check, is_answered)) in self.checks.iter().enumerate() {
            if is_answered {
                step(&|it| it.list.note_checked(check));
            } else if !self.is_fenced {
                step(&|it| it.checks[at].1 = true);
            }
        }
        steps
    }

    fn release(mut self, mut released: Vec<OwedPromise>) -> Result<Self, &'static str> {
        released.extend(self.list.take_released());
        for promise in released {
            if promise.saved > self.in_the_mesh {
                return Err("a boot would lose a change");
            } else if promise.is_stale {
                return Err("a fenced program has replied");
            } else if let WaitReason::HeldWrite(change) = promise.reason {
                self.returned = self.returned.max(change);
            }
            self.unreleased -= 1;
        }
        Ok(self)
    }
}

/// Returns how many states there are.
fn explore() -> Result<usize, &'static str> {
    let (mut seen, mut open) = (HashSet::new(), vec![MountModel::default()]);
    while let Some(state) = open.pop() {
        let is_stuck = state.own_steps(false).iter().all(|next| *next == state);
        if is_stuck && state.unreleased > 0 && !state.is_fenced {
            return Err("a waiter is never released");
        }
        let own = state.own_steps(true).into_iter().map(|next| (next, Vec::new()));
        for (next, released) in own.chain(state.steps_of_others()) {
            let next = next.release(released)?;
            open.extend(seen.insert(next.clone()).then_some(next));
        }
    }
    Ok(seen.len())
}

#[test]
fn in_every_order_each_waiter_is_released_and_none_before_its_promise_holds() {
    assert!(explore().unwrap() > 10_000);
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "planted bugs need debug assertions")]
fn each_planted_bug_breaks_a_promise() {
    for bug in [Bug::SyncSkipsChanges, Bug::ReplySkipsChanges, Bug::HeldWriteSkipsItself] {
        assert_eq!(bug.plant(explore), Err("a boot would lose a change"), "{bug:?}");
    }
    assert_eq!(Bug::ReplyJoinsAnEarlierCheck.plant(explore), Err("a fenced program has replied"));
}
