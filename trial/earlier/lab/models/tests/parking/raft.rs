//! Raft's elections and commits, among members that park. Each leader adds one entry, so a log is
//! a set of terms. Of two such sets, the one with the higher top bit is the more advanced.
//!
//! Ballots wait for no sync, and a member that parks loses the entries that it has not synced.

use crate::batons::{Baton, Log, MEMBERS, Protocol, Running, is_majority};
use crate::{Bug, is};
use tallyguard_models::{Step, step};

pub const TWO_LEADERS: &str = "a term has two leaders";
pub const LOST_ENTRY: &str = "a committed entry is lost";

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Role {
    #[default]
    Follower,
    Candidate,
    Leader,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Memory {
    term: u8,
    vote: Option<u8>,
    log: u8,
    synced_log: u8,
    /// The terms whose leaders' logs wait for the disk, in order, each with its ack.
    unsynced: u8,
    role: Role,
}

impl Memory {
    fn hearing(self, term: u8) -> Self {
        if term > self.term {
            Self { term, vote: None, role: Role::Follower, ..self }
        } else {
            self
        }
    }
}

/// Every message of one term. Each can arrive at any time, again and again.
#[derive(Clone, Copy, Default, Hash)]
struct Term {
    candidates_logs: [Option<u8>; MEMBERS as usize],
    votes_for: [u8; MEMBERS as usize],
    leaders_log: Option<u8>,
    acks: u8,
}

#[derive(Clone, Default, Hash)]
pub struct Raft<const TERMS: u8> {
    terms: [Term; 3],
    committed: u8,
    has_two_leaders: bool,
    has_lost_entry: bool,
}

fn last_term(log: u8) -> u32 {
    8 - log.leading_zeros()
}

fn is_prefix(short: u8, long: u8) -> bool {
    long & ((1 << last_term(short)) - 1) == short
}

impl<const TERMS: u8> Raft<TERMS> {
    /// The ack may leave after the member has voted in a later term.
    fn sync(now: &Running<Self>, at: usize, out: &mut Vec<(Step, Running<Self>)>) {
        let me = now.launches[at].member;
        let t = now.launches[at].memory.unsynced.trailing_zeros() as usize;
        let Some(log) = now.shared.terms.get(t).and_then(|term| term.leaders_log) else { return };
        step(out, now, (me, "syncs, notes and acks the log of term", t as u8 + 1), |w| {
            let memory = &mut w.launches[at].memory;
            (memory.synced_log, memory.unsynced) = (log, memory.unsynced & !(1 << t));
            w.shared.terms[t].acks |= 1 << me;
        });
    }

    fn in_term(now: &Running<Self>, at: usize, term: u8, out: &mut Vec<(Step, Running<Self>)>) {
        let (me, before, t) = (now.launches[at].member, now.launches[at].memory, term as usize - 1);
        let (memory, sent) = (before.hearing(term), now.shared.terms[t]);
        // The members are alike, so the first candidate may as well be member 0.
        let has_begun = now.shared.terms[0].candidates_logs[0].is_some();
        if term == before.term + 1 && (me == 0 || has_begun) {
            step(out, now, (me, "campaigns in term", term), |w| {
                w.launches[at].memory = Memory { vote: Some(me), role: Role::Candidate, ..memory };
                w.shared.terms[t].candidates_logs[me as usize] = Some(memory.log);
                w.shared.terms[t].votes_for[me as usize] |= 1 << me;
            });
        }
        if term > before.term && sent.candidates_logs.iter().any(Option::is_some) {
            step(out, now, (me, "hears of term", term), |w| w.launches[at].memory = memory);
        }
        for (candidate, log) in (0..).zip(sent.candidates_logs) {
            let own = if is(Bug::VotesByItsSyncedLog) { memory.synced_log } else { memory.log };
            let is_fit = log.is_some_and(|log| last_term(log) >= last_term(own));
            if is_fit && memory.vote.is_none() {
                step(out, now, (me, "votes for", candidate), |w| {
                    w.launches[at].memory = Memory { vote: Some(candidate), ..memory };
                    w.shared.terms[t].votes_for[candidate as usize] |= 1 << me;
                });
            }
        }
        if memory.role == Role::Candidate && is_majority(sent.votes_for[me as usize]) {
            step(out, now, (me, "leads term", term), |w| {
                w.launches[at].memory.role = Role::Leader;
                w.shared.has_two_leaders |= sent.leaders_log.is_some();
                w.shared.terms[t].leaders_log = Some(memory.log | 1 << t);
            });
        }
        let Some(log) = sent.leaders_log else { return };
        step(out, now, (me, "takes the log of term", term), |w| {
            w.launches[at].memory = Memory { log, unsynced: memory.unsynced | 1 << t, ..memory };
            w.shared.terms[t].acks |= u8::from(is(Bug::AckLeavesWithTheBallots)) << me;
        });
        if memory.role == Role::Leader && is_majority(sent.acks) {
            step(out, now, (me, "commits in term", term), |w| {
                let (short, long) = (log.min(w.shared.committed), log.max(w.shared.committed));
                w.shared.has_lost_entry |= !is_prefix(short, long);
                w.shared.committed = long;
            });
        }
    }
}

impl<const TERMS: u8> Protocol for Raft<TERMS> {
    type Memory = Memory;

    fn steps(now: &Running<Self>, out: &mut Vec<(Step, Running<Self>)>) {
        for (at, launch) in now.launches.iter().enumerate() {
            (launch.memory.term.max(1)..=TERMS).for_each(|term| Self::in_term(now, at, term, out));
            Self::sync(now, at, out);
        }
    }

    fn noted(memory: &Memory) -> (Log, u8, Option<u8>) {
        let contents = memory.synced_log;
        let log = Log { frames: contents.count_ones() as u8, contents };
        let term = if is(Bug::BatonHasNoTerm) { last_term(contents) as u8 } else { memory.term };
        (log, term, memory.vote.filter(|_| !is(Bug::BatonHasNoVote)))
    }

    fn resume(baton: &Baton, log: Log) -> Memory {
        let (term, vote, log) = (baton.term, baton.vote, log.contents);
        Memory { term, vote, log, synced_log: log, ..Memory::default() }
    }

    fn earlier_logs(log: Log) -> Vec<Log> {
        let prefixes = (0..last_term(log.contents)).map(|term| log.contents & ((1 << term) - 1));
        prefixes.map(|contents| Log { frames: contents.count_ones() as u8, contents }).collect()
    }

    fn violation(&self) -> Option<&'static str> {
        self.has_two_leaders.then_some(TWO_LEADERS).or(self.has_lost_entry.then_some(LOST_ENTRY))
    }

    fn is_goal(&self) -> bool {
        self.committed.count_ones() == TERMS as u32
    }
}
