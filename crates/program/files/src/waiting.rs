//! What each sync and each reply waits for. It does no I/O, so that a model can try every order.
//!
//! Changes are numbered as they are staged, and are acked in that order. A change is *answered* once its
//! call may return to the program. A *check* asks the mesh whether this instance still owns the volume.

use tallyguard_protocol::planted::Bug;

pub(crate) type ChangeNumber = u64;
pub(crate) type CheckNumber = u64;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum WaitReason {
    /// The ack of every answered change.
    Sync,
    /// The same, and a check that begins later.
    Reply,
    /// The ack of this change, whose call has been kept from returning.
    HeldWrite(ChangeNumber),
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Reached {
    change: ChangeNumber,
    check: CheckNumber,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(crate) struct WaitingList<W> {
    answered: ChangeNumber,
    last_check: CheckNumber,
    wanted: Reached,
    reached: Reached,
    waiters: Vec<(Reached, W)>,
}

impl<W> Default for WaitingList<W> {
    fn default() -> Self {
        let (wanted, reached) = Default::default();
        Self { answered: 0, last_check: 0, wanted, reached, waiters: Vec::new() }
    }
}

impl Reached {
    fn covers(self, need: Self) -> bool {
        self.change >= need.change && self.check >= need.check
    }
}

impl<W> WaitingList<W> {
    /// Call it before the change's call returns, unless that waits as a [`WaitReason::HeldWrite`].
    pub fn note_answered(&mut self, change: ChangeNumber) {
        self.answered = self.answered.max(change);
    }

    /// Gives `waiter` back if it has nothing to wait for.
    pub fn add(&mut self, reason: WaitReason, waiter: W) -> Option<W> {
        let change = match reason {
            WaitReason::Sync if Bug::SyncSkipsChanges.is_planted() => 0,
            WaitReason::Reply if Bug::ReplySkipsChanges.is_planted() => 0,
            WaitReason::HeldWrite(_) if Bug::HeldWriteSkipsItself.is_planted() => self.answered,
            WaitReason::HeldWrite(change) => change,
            WaitReason::Sync | WaitReason::Reply => self.answered,
        };
        let check = match reason {
            WaitReason::Reply if Bug::ReplyJoinsAnEarlierCheck.is_planted() => {
                self.last_check.max(self.reached.check + 1)
            }
            WaitReason::Reply => self.last_check + 1,
            WaitReason::Sync | WaitReason::HeldWrite(_) => 0,
        };
        let need = Reached { change, check };
        if self.reached.covers(need) {
            return Some(waiter);
        }
        self.wanted.change = self.wanted.change.max(change);
        self.wanted.check = self.wanted.check.max(check);
        self.waiters.push((need, waiter));
        None
    }

    /// The changes up to this one are waited for, so they should be committed now.
    pub fn wanted_change(&self) -> ChangeNumber {
        self.wanted.change
    }

    pub fn wants_a_check(&self) -> bool {
        self.wanted.check > self.last_check
    }

    /// The mesh must be asked only after this.
    pub fn begin_check(&mut self) -> CheckNumber {
        self.last_check += 1;
        self.last_check
    }

    pub fn note_acked(&mut self, change: ChangeNumber) {
        self.reached.change = self.reached.change.max(change);
    }

    pub fn note_checked(&mut self, check: CheckNumber) {
        self.reached.check = self.reached.check.max(check);
    }

    /// In the order in which they came.
    pub fn take_released(&mut self) -> impl Iterator<Item = W> {
        let reached = self.reached;
        self.waiters.extract_if(.., move |(need, _)| reached.covers(*need)).map(|it| it.1)
    }

    pub fn take_all(&mut self) -> impl Iterator<Item = W> {
        self.waiters.drain(..).map(|it| it.1)
    }
}

#[cfg(test)]
mod model;
