//! Reads node logs of format 1, which release 0.1 wrote.
//!
//! An entry means what it meant to the release that wrote it. So `stored` and `apply` are frozen
//! copies of that release's types and rules, and must never change. They replay a whole log, and
//! `convert` turns the final state into today's. Only `convert` follows changes to the state.

mod apply;
mod convert;
mod stored;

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
        }
        Ok(true)
    }

    /// Applies the uncommitted tail too: any of it may have been acked without this member knowing.
    fn finish(mut self) -> Result<ReplayedV1, Malformed> {
        let committed = convert::commit_point(&self.state);
        let mut memberships = vec![convert::membership(&self.state.membership)];
        for entry in &self.tail {
            self.state.apply(entry)?;
            if entry.changes_members {
                memberships.push(convert::membership(&self.state.membership));
            }
        }
        let state_machine = convert::state_machine(self.state);
        Ok(ReplayedV1 { state_machine, committed, memberships, halted: self.halted })
    }
}
