//! Waiting for the mesh. One thread follows the commits and the checks, and releases whoever waits for them.
//!
//! That thread also reads the volume's link, which spares each answer a wake-up. So it must never wait for the
//! staged changes, whose holder may be waiting for a store on that link.

use crate::staging::{CommitUnderWay, Staging, is_passing};
use crate::waiting::{ChangeNumber, CheckNumber, WaitReason};
use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};
use tallyguard_sdk::{Error, Pending};

/// Tells when changes are saved. Clones are of the same file system.
///
/// Each call waits through any outage. If the file system ends first, its `then` is neither called nor dropped.
/// No `then` may block.
#[derive(Clone)]
pub struct Acks(pub(crate) Arc<Staging>);

/// A write whose call has not returned, so that no sync and no reply waits for it.
#[must_use = "the write's call may return only once it is saved"]
pub struct HeldWrite<'a>(pub(crate) &'a Staging, pub(crate) ChangeNumber);

impl Acks {
    /// Calls `then` once the mesh has acked every change whose call has returned before now, and has
    /// confirmed after now that this instance owns the volume. It never blocks.
    pub fn then(&self, then: impl FnOnce() + Send + 'static) {
        if self.0.add_waiter(WaitReason::Reply, Box::new(then)) {
            self.0.wake_committer();
        }
    }

    /// Calls `then` once the mesh has acked every change whose call has returned before now.
    pub fn when_saved(&self, then: impl FnOnce() + Send + 'static) {
        if self.0.add_waiter(WaitReason::Sync, Box::new(then)) {
            self.0.commit_here();
        }
    }

    /// Blocks for what [`Self::then`] waits for, or until the file system has ended.
    pub fn wait(&self) -> Result<(), Error> {
        let (staging, acked) = (self.0.clone(), Arc::new(OnceLock::new()));
        let mark = acked.clone();
        self.then(move || {
            let _state = staging.state();
            mark.get_or_init(|| ());
            staging.progress.notify_all();
        });
        self.0.wait_until(|_| acked.get().is_some())
    }

    /// Blocks until the file system has ended, and says why.
    pub fn ended(&self) -> Error {
        self.0.wait_for_the_end()
    }
}

impl HeldWrite<'_> {
    /// Like [`Acks::when_saved`], for this write too.
    pub fn when_saved(self, then: impl FnOnce() + Send + 'static) {
        if self.0.add_waiter(WaitReason::HeldWrite(self.1), Box::new(then)) {
            self.0.commit_here();
        }
    }
}

struct AckFollower<'a> {
    staging: &'a Staging,
    commits: VecDeque<CommitUnderWay>,
    /// With more than one at a time, relays would pace this volume's requests.
    check: Option<(CheckNumber, Pending<()>)>,
}

/// Returns why the file system ends.
pub(crate) fn follow(staging: &Staging) -> Error {
    let mut follower = AckFollower { staging, commits: VecDeque::new(), check: None };
    let following = std::future::poll_fn(|context| {
        loop {
            match follower.step(context) {
                Ok(true) => {}
                Ok(false) => return Poll::Pending,
                Err(why) => return Poll::Ready(why),
            }
        }
    });
    staging.volume.confirm().watch().block_on(following)
}

impl AckFollower<'_> {
    /// Returns whether there may be more to do at once.
    fn step(&mut self, context: &mut Context) -> Result<bool, Error> {
        let (acked, acked_bytes) = self.poll_commits(context)?;
        let checked = self.poll_check(context)?;

        let mut state = self.staging.state();
        state.ended.clone().map_or(Ok(()), Err)?;
        state.waiting.note_acked(acked);
        state.waiting.note_checked(checked);
        let has_made_room = state.note_acked_bytes(acked_bytes, self.staging.pace);
        let released = Vec::from_iter(state.waiting.take_released());
        let has_new_commit = self.commits.is_empty() && !state.commits.is_empty();
        self.commits.append(&mut state.commits);
        let may_check = self.check.is_none();
        let check =
            (may_check && state.waiting.wants_a_check()).then(|| state.waiting.begin_check());
        // Otherwise the end of a call that is under way wakes this thread in time.
        state.follower.wakes_for_a_commit = self.commits.is_empty();
        state.follower.wakes_for_a_check = may_check && check.is_none();
        state.follower.waker = Some(context.waker().clone());
        drop(state);

        if let Some(number) = check {
            self.check = Some((number, self.staging.volume.check_owner()));
        }
        released.into_iter().for_each(|then| then());
        if has_made_room {
            self.staging.progress.notify_all();
        }
        Ok(has_new_commit || check.is_some())
    }

    /// The last change that has been acked now, or 0, and how many bytes have.
    fn poll_commits(&mut self, context: &mut Context) -> Result<(ChangeNumber, usize), Error> {
        let (mut last, mut bytes) = (0, 0);
        while let Some(commit) = self.commits.front_mut() {
            match commit.call.as_mut().poll(context) {
                Poll::Pending => break,
                // A later call's success covers this one's writes.
                Poll::Ready(Err(why)) if is_passing(&why) => {
                    commit.call = Box::pin(self.staging.volume.confirm());
                }
                Poll::Ready(outcome) => {
                    (last, bytes) = outcome.map(|()| (commit.last, bytes + commit.bytes))?;
                    self.commits.pop_front();
                }
            }
        }
        Ok((last, bytes))
    }

    /// The check that has succeeded now, or 0.
    fn poll_check(&mut self, context: &mut Context) -> Result<CheckNumber, Error> {
        while let Some((number, call)) = &mut self.check {
            match Pin::new(&mut *call).poll(context) {
                Poll::Pending => break,
                Poll::Ready(Err(why)) if is_passing(&why) => {
                    *call = self.staging.volume.check_owner();
                }
                Poll::Ready(outcome) => {
                    let number = *number;
                    self.check = None;
                    // The replies that waited for it may rest on a call that the kernel has failed.
                    return outcome.and_then(|()| self.staging.connection.check()).map(|()| number);
                }
            }
        }
        Ok(0)
    }
}
