//! The founder that makes a new identity's first state.
//!
//! In a recovery that state starts from one log, but an acked write may be only a tip in the
//! others. So the bootstrap node first fetches the tips of every log that the plan binds, from the
//! node that read it. If the plan leaves that node out, the operator brings them instead, and the
//! chosen log too.

use crate::carried_logs::{ArrivingLogs, Unpacked};
use crate::message::Message;
use crate::output::Output;
use crate::quorum::Tips;
use crate::state::{Peer, State, StateMachine};
use std::collections::BTreeSet;
use std::time::Duration;
use tallyguard_protocol::cell::Seat;
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::founding::LogPart;
use tallyguard_protocol::ids::{Hash, MemberId, SeatId};
use tallyguard_protocol::keys::CellSecret;
use tallyguard_protocol::planted::Bug;
use tallyguard_protocol::signed::Signed;
use tallyguard_protocol::wire::Malformed;

/// Millions of tips take a while to send, and they are lost only with their link.
const ASK_AGAIN: Duration = Duration::from_secs(5);

pub(crate) struct Bootstrapper {
    secret: CellSecret,
    /// None until it has been brought.
    inherited: Option<StateMachine>,
    /// The seats that the plan adds to it, and those that it has.
    pub planned_seats: Vec<Seat>,
    pub arriving: ArrivingLogs,
    /// The cell is new, and every founder runs this image, so all read what this node reads.
    pub is_of_one_release: bool,
    generation: u16,
    floors: FloorLevels,
    founders: Vec<(SeatId, Peer)>,
    /// The hash of each log's tips that has yet to come, and the node that holds them.
    awaited: BTreeSet<(MemberId, Hash)>,
    /// The highest for each volume so far. Only that one may be folded: a tip whose claim the chosen
    /// log lacks leaves a record with no owner, which a second tip of that ballot would not raise.
    tips: Tips,
    ask_at: Duration,
}

impl Bootstrapper {
    pub fn new(
        secret: CellSecret,
        inherited: impl Into<Option<StateMachine>>,
        generation: u16,
        floors: FloorLevels,
        founders: Vec<(SeatId, Peer)>,
        awaited: BTreeSet<(MemberId, Hash)>,
    ) -> Self {
        Self {
            secret,
            inherited: inherited.into(),
            planned_seats: Vec::new(),
            arriving: ArrivingLogs::default(),
            is_of_one_release: false,
            generation,
            floors,
            founders,
            awaited,
            tips: Tips::default(),
            ask_at: Duration::ZERO,
        }
    }

    /// Keeps those of `logs` that are the ones in the plan.
    pub fn take_tips(&mut self, from: MemberId, logs: &[Tips]) {
        for tips in logs.iter().filter(|tips| self.awaited.remove(&(from, tips.hash()))) {
            self.tips.merge(tips);
        }
    }

    pub fn take_part(&mut self, part: &Signed<LogPart>) -> Result<(), Malformed> {
        match self.arriving.take(part)? {
            Some(Unpacked::Tips(logs)) => self.take_tips(part.unverified().reader, &logs),
            Some(Unpacked::State(chosen)) => self.inherited = Some(*chosen),
            None => {}
        }
        Ok(())
    }

    pub fn link_up<T>(&self, peer: MemberId, out: &mut Vec<Output<T>>) {
        if self.awaited.iter().any(|&(holder, _)| holder == peer) {
            out.push(Message::WantTips.to(peer));
        }
    }

    pub fn poll<T>(&mut self, now: Duration, out: &mut Vec<Output<T>>) {
        if now >= self.ask_at {
            self.ask_at = now + ASK_AGAIN;
            out.extend(self.awaited_nodes().into_iter().map(|node| Message::WantTips.to(node)));
        }
    }

    pub fn awaited_nodes(&self) -> BTreeSet<MemberId> {
        self.awaited
            .iter()
            .map(|&(holder, _)| holder)
            .chain(self.arriving.awaited_nodes())
            .collect()
    }

    pub fn is_ready(&self) -> bool {
        self.awaited.is_empty() && self.inherited.is_some()
    }

    pub fn first_state(self) -> (CellSecret, State) {
        assert!(self.is_ready(), "a recovery keeps the tips of every log that it read");
        let mut inherited = self.inherited.expect("it is ready");
        for (volume, tip) in self.tips.iter() {
            inherited.fold_recovered(volume, tip, self.tips.guards(volume));
        }
        let mut state = inherited.into_state();
        self.planned_seats.iter().for_each(|seat| state.membership.take_planned_seat(seat));
        // Only now, because a program that the charter shuts out keeps the writes that were acked.
        if !Bug::FloorsFollowOpening.is_planted() {
            state.floors.raise_to(&self.floors);
        }
        (self.secret, state.found(self.generation, self.founders.into_iter()))
    }
}
