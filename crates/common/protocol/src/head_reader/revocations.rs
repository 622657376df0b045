//! Keeps a store's list of revoked machines. It has what its host lists, and asks one cell each second.

use super::cell_session::BelievedCell;
use crate::frame::Answer;
use crate::ids::{MachineTag, Route};
use crate::revoked_page::RevocationsFrom;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const INTERVAL: Duration = Duration::from_secs(1);
/// A cell that is silent for this long loses its turn.
const PATIENCE: Duration = Duration::from_secs(2);
/// A node of release 0.7 has no list to give, and may log a refusal each time.
const PAUSE_WITHOUT_A_LIST: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct RevocationWatch {
    /// The host may take one back, as when an order was withdrawn before any cell had it.
    briefed: BTreeSet<MachineTag>,
    learned: BTreeSet<MachineTag>,
    has_news: bool,
    pub has_heard: bool,
    cells: BTreeMap<Route, WatchedCell>,
    pub open: Option<OpenQuestion>,
    due_at: Duration,
}

#[derive(Default)]
struct WatchedCell {
    due_at: Duration,
    /// Of the list that was last read to its end.
    checksum: Option<u64>,
}

#[derive(Clone, Copy)]
pub(super) struct OpenQuestion {
    pub cell: BelievedCell,
    pub from: RevocationsFrom,
    /// The first page's. A list that changes meanwhile is read again.
    checksum: Option<u64>,
    deadline: Duration,
}

impl RevocationWatch {
    pub fn take_briefing(&mut self, revoked: &BTreeSet<MachineTag>) {
        self.has_news |= self.briefed != *revoked;
        self.briefed.clone_from(revoked);
    }

    pub fn take_news(&mut self) -> Option<BTreeSet<MachineTag>> {
        std::mem::take(&mut self.has_news).then(|| &self.briefed | &self.learned)
    }

    pub fn ask_next(&mut self, cell: Route) {
        self.cells.entry(cell).or_default().due_at = Duration::ZERO;
    }

    /// The question that is to replace the open one, if it is time for that.
    pub fn next_question(
        &mut self,
        listed: &[BelievedCell],
        now: Duration,
    ) -> Option<OpenQuestion> {
        if now < self.open.map_or(self.due_at, |open| open.deadline) {
            return None;
        }
        let due_at = |cell: &&BelievedCell| {
            self.cells.get(&cell.route).map_or(Duration::ZERO, |it| it.due_at)
        };
        let &cell = listed.iter().filter(|it| due_at(it) <= now).min_by_key(due_at)?;
        self.cells.entry(cell.route).or_default().due_at = now + INTERVAL;
        self.due_at = now + INTERVAL;
        let from = RevocationsFrom::FIRST;
        Some(OpenQuestion { cell, from, checksum: None, deadline: now + PATIENCE })
    }

    /// Takes the answer to the open question, and gives the question for the next page.
    pub fn take_answer(&mut self, answer: Answer, now: Duration) -> Option<OpenQuestion> {
        let open = self.open?;
        let cell = self.cells.entry(open.cell.route).or_default();
        self.has_heard = true;
        let Answer::Revocations(page) = answer else {
            cell.due_at = now + PAUSE_WITHOUT_A_LIST;
            return None;
        };
        for machine in page.machines.into_iter().flatten() {
            self.has_news |= self.learned.insert(machine);
        }
        let checksum = open.checksum.or(Some(page.checksum));
        match page.next().filter(|_| cell.checksum != checksum) {
            Some(from) => Some(OpenQuestion { from, checksum, deadline: now + PATIENCE, ..open }),
            None => {
                cell.checksum = checksum;
                None
            }
        }
    }
}
