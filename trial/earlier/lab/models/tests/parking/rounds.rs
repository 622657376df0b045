//! One volume: its owner's writes and reads, through any coordinator, and a clone's claim.
//! Raft is one committed log here, which each launch applies when it likes. `raft.rs` checks that.

use crate::batons::{Baton, Log, Protocol, Running, is_majority};
use crate::{Bug, is};
use tallyguard_models::{NOBODY, Step, step};

pub const LOST_WRITE: &str = "a boot lacks an acked write";
pub const STALE_READ: &str = "a fenced owner's read is confirmed";
const READ: u8 = 0;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Memory {
    tip: u8,
    /// Synced, and noted for the baton.
    noted_tip: u8,
    has_applied_freeze: bool,
    /// It has yet to apply an entry that it submitted after it resumed.
    is_catching_up: bool,
    /// Sets of rounds: those that it began, and those whose votes wait for its sync.
    coordinates: u8,
    owes_votes: u8,
}

#[derive(Clone, Copy, Hash)]
struct Round {
    /// All that a vote names: the coordinator's member, and the two parts of the round's number.
    name: (u8, u8, u8),
    write: u8,
    is_after_claim: bool,
    votes: u8,
}

#[derive(Clone, Default, Hash)]
pub struct Volume<const ROUNDS: usize> {
    rounds: Vec<Round>,
    acked: u8,
    is_frozen: bool,
    reports: u8,
    record: u8,
    is_claimed: bool,
    has_stale_read: bool,
}

impl<const ROUNDS: usize> Volume<ROUNDS> {
    fn rounds(now: &Running<Self>, at: usize, out: &mut Vec<(Step, Running<Self>)>) {
        let (launch, rounds) = (now.launches[at], &now.shared.rounds);
        let (me, memory) = (launch.member, launch.memory);
        if memory.owes_votes != 0 && !launch.has_parked {
            step(out, now, (me, "syncs, notes and votes", NOBODY), |w| {
                w.launches[at].memory = Memory { noted_tip: memory.tip, owes_votes: 0, ..memory };
                for (r, round) in w.shared.rounds.iter_mut().enumerate() {
                    round.votes |= (memory.owes_votes >> r & 1) << me;
                }
            });
        }
        if memory.is_catching_up || memory.has_applied_freeze {
            return;
        }
        let may_handle = |write: u8| write == READ || !launch.has_parked;
        let next_write = 1 + rounds.iter().map(|it| it.write).max().unwrap_or(0);
        for write in [READ, next_write] {
            // The members are alike, so the first coordinator may as well be member 0.
            if rounds.len() < ROUNDS && may_handle(write) && (me == 0 || !rounds.is_empty()) {
                step(out, now, (me, "begins a round for write (0 is a read)", write), |w| {
                    let prefix = if is(Bug::ReusesRoundNumbers) { 0 } else { launch.hop };
                    let name = (me, prefix, memory.coordinates.count_ones() as u8);
                    let is_after_claim = w.shared.is_claimed;
                    w.launches[at].memory.coordinates |= 1 << rounds.len();
                    w.shared.rounds.push(Round { name, write, is_after_claim, votes: 0 });
                });
            }
        }
        for (r, round) in rounds.iter().enumerate().filter(|(_, it)| may_handle(it.write)) {
            if round.votes >> me & 1 == 0 && memory.owes_votes >> r & 1 == 0 {
                step(out, now, (me, "accepts round", r as u8), |w| {
                    w.launches[at].memory.tip = memory.tip.max(round.write);
                    if round.write != READ {
                        w.launches[at].memory.owes_votes |= 1 << r;
                    }
                    if round.write == READ || is(Bug::VotesBeforeItNotes) {
                        w.shared.rounds[r].votes |= 1 << me;
                    }
                });
            }
            let same_name = rounds.iter().filter(|it| it.name == round.name);
            let votes = same_name.fold(0, |votes, it| votes | it.votes);
            let is_news = round.write > now.shared.acked || round.is_after_claim;
            if memory.coordinates >> r & 1 == 1 && is_majority(votes) && is_news {
                step(out, now, (me, "acks round", r as u8), |w| {
                    w.shared.acked = w.shared.acked.max(round.write);
                    w.shared.has_stale_read |= round.write == READ && round.is_after_claim;
                });
            }
        }
    }

    fn raft_log(now: &Running<Self>, out: &mut Vec<(Step, Running<Self>)>) {
        let shared = &now.shared;
        let live = || now.launches.iter().enumerate().filter(|(_, it)| !it.has_parked);
        let in_raft = live()
            .filter(|(_, it)| !(it.memory.is_catching_up && is(Bug::CatchesUpBeforeRaft)))
            .fold(0, |set, (_, it)| set | 1 << it.member);
        let commits = is_majority(in_raft);
        if commits && !shared.is_frozen {
            let name = (NOBODY, "a clone's claim freezes the volume", NOBODY);
            step(out, now, name, |w| w.shared.is_frozen = true);
        }
        for (at, launch) in live() {
            let (me, memory) = (launch.member, launch.memory);
            if shared.is_frozen && !memory.has_applied_freeze {
                step(out, now, (me, "applies the freeze", NOBODY), |w| {
                    w.launches[at].memory.has_applied_freeze = true;
                });
            }
            if commits && memory.is_catching_up {
                step(out, now, (me, "applies its own new entry", NOBODY), |w| {
                    w.launches[at].memory.is_catching_up = false;
                    w.launches[at].memory.has_applied_freeze = shared.is_frozen;
                });
            }
            if commits && memory.has_applied_freeze && !shared.is_claimed {
                step(out, now, (me, "reports tip", memory.tip), |w| {
                    let reports = shared.reports | 1 << me;
                    w.shared.record = shared.record.max(memory.tip);
                    w.shared.is_claimed = is_majority(reports);
                    w.shared.reports = if is_majority(reports) { 0 } else { reports };
                });
            }
        }
    }
}

impl<const ROUNDS: usize> Protocol for Volume<ROUNDS> {
    type Memory = Memory;

    fn steps(now: &Running<Self>, out: &mut Vec<(Step, Running<Self>)>) {
        (0..now.launches.len()).for_each(|at| Self::rounds(now, at, out));
        Self::raft_log(now, out);
    }

    fn noted(memory: &Memory) -> (Log, u8, Option<u8>) {
        (Log { frames: memory.noted_tip, contents: memory.noted_tip }, 0, None)
    }

    /// The log's commit index may lag, so the launch has forgotten any freeze that it had applied.
    fn resume(_: &Baton, log: Log) -> Memory {
        let is_catching_up = !is(Bug::VotesBeforeCatchingUp);
        Memory { tip: log.contents, noted_tip: log.contents, is_catching_up, ..<_>::default() }
    }

    fn earlier_logs(log: Log) -> Vec<Log> {
        (0..log.contents).map(|tip| Log { frames: tip, contents: tip }).collect()
    }

    fn violation(&self) -> Option<&'static str> {
        let has_lost = self.is_claimed && self.acked > self.record;
        has_lost.then_some(LOST_WRITE).or(self.has_stale_read.then_some(STALE_READ))
    }

    fn is_goal(&self) -> bool {
        self.is_claimed
    }
}
