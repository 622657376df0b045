//! Reads node logs of format 1, which release 0.1 wrote.
//!
//! An entry means what it meant to the release that wrote it. So `stored` and `apply` are frozen
//! copies of that release's types and rules, and must never change. They replay a whole log, and
//! `convert` turns the final state into today's. Only `convert` follows changes to the state.

mod apply;
mod convert;
mod stored;

use super::soundness::{check_counts, check_membership};
use super::{CommitPoint, Membership, StateMachine};
use serde::Deserialize;
use std::collections::VecDeque;
use stored::{Content, Entry, State};
use tallyguard_protocol::wire::Malformed;

/// A record in a node log of format 1.
#[derive(Deserialize)]
pub struct LogRecordV1(Content);

/// The end of a format 1 log, in today's types.
pub(crate) struct ReplayedV1 {
    pub state_machine: StateMachine,
    pub committed: CommitPoint,
    pub memberships: Vec<Membership>,
    pub halted: bool,
}

pub(crate) fn replay_v1(
    records: impl IntoIterator<Item = LogRecordV1>,
) -> Result<Option<ReplayedV1>, Malformed> {
    let mut replay = None;
    for LogRecordV1(content) in records {
        match (content, &mut replay) {
            (Content::Checkpoint { state, tail, halted }, _) => {
                check_counts_of(&state)?;
                replay = Some(Replay { state: *state, tail: tail.into(), halted });
            }
            (Content::Append { .. }, None) => break,
            (Content::Append { entries, committed }, Some(replay)) => {
                if !replay.append(entries, committed)? {
                    break;
                }
            }
        }
    }
    replay.map(Replay::finish).transpose()
}

fn check_counts_of(state: &State) -> Result<(), Malformed> {
    let last_order = state.last_order.as_ref().map_or(0, |last| last.sequence);
    check_counts(&[state.index, state.term, last_order]).map_err(Malformed::Unsound)
}

struct Replay {
    /// Has the entries known to be committed.
    state: State,
    tail: VecDeque<Entry>,
    halted: bool,
}

impl Replay {
    /// False if the entries leave a gap or rewrite what is committed.
    fn append(&mut self, entries: Vec<Entry>, committed: u64) -> Result<bool, Malformed> {
        if let Some(first) = entries.first() {
            match first.index.checked_sub(self.state.index + 1) {
                Some(kept) if kept <= self.tail.len() as u64 => self.tail.truncate(kept as usize),
                _ => return Ok(false),
            }
        }
        self.tail.extend(entries);
        while let Some(entry) = self.tail.pop_front_if(|entry| entry.index <= committed) {
            self.state.apply(&entry)?;
            check_counts_of(&self.state)?;
        }
        Ok(true)
    }

    /// Applies the uncommitted tail too: any of it may have been acked without this member knowing.
    fn finish(mut self) -> Result<ReplayedV1, Malformed> {
        let committed = convert::commit_point(&self.state);
        let mut memberships = vec![convert::membership(&self.state.membership)];
        for entry in &self.tail {
            self.state.apply(entry)?;
            check_counts_of(&self.state)?;
            if entry.changes_members {
                memberships.push(convert::membership(&self.state.membership));
            }
        }
        memberships.iter().try_for_each(check_membership).map_err(Malformed::Unsound)?;
        let state_machine = convert::state_machine(self.state);
        check_membership(&state_machine.state().membership).map_err(Malformed::Unsound)?;
        Ok(ReplayedV1 { state_machine, committed, memberships, halted: self.halted })
    }
}
