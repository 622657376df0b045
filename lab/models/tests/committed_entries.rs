//! Raft among three voters that also take committed entries from their peers, in any term.
//!
//! A message can arrive at any time, again and again. An append brings any part of its leader's
//! log, so an entry of an old term can be committed by a later leader, or be overwritten.

use tallyguard_models::{Model, Step, search, step};

const TWO_LEADERS: &str = "a term has two leaders";
const LOST_ENTRY: &str = "a committed entry is lost";
const VOTERS: u8 = 3;
const MAX_TERMS: usize = 3;

#[derive(Clone, Copy, PartialEq, Hash)]
enum Flaw {
    ForgetsItsVote,
    GoesBackToTheirTerm,
    CutsALogThatHasThem,
}

/// The term of each entry, and then zeros.
#[derive(Clone, Copy, Default, PartialEq, Hash)]
struct Entries([u8; 3]);

impl Entries {
    fn len(self) -> u8 {
        self.0.iter().filter(|&&term| term > 0).count() as u8
    }

    fn last_term(self) -> u8 {
        self.0.into_iter().max().unwrap()
    }

    fn first(mut self, count: u8) -> Self {
        self.0[count as usize..].fill(0);
        self
    }

    fn starts_with(self, start: Self) -> bool {
        self.first(start.len()) == start
    }

    fn rank(self) -> (u8, u8) {
        (self.last_term(), self.len())
    }
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
enum Office {
    #[default]
    Follower,
    Candidate,
    Leader,
}

#[derive(Clone, Copy, Default, Hash)]
struct Voter {
    term: u8,
    has_voted: bool,
    office: Office,
    log: Entries,
}

/// Every message of one term.
#[derive(Clone, Copy, Default, Hash)]
struct Sent {
    candidates: [Option<(u8, u8)>; VOTERS as usize],
    /// With the candidate's own, one vote is a majority. So is one ack, with the leader's log.
    has_a_vote: [bool; VOTERS as usize],
    leaders_log: Option<Entries>,
    acked: u8,
}

#[derive(Clone, Default, Hash)]
struct Group {
    terms: u8,
    entries: u8,
    flaw: Option<Flaw>,
    voters: [Voter; VOTERS as usize],
    sent: [Sent; MAX_TERMS + 1],
    committed: Entries,
    has_two_leaders: bool,
    has_forked: bool,
    /// The last step replaced entries with committed ones, at a voter whose term had run ahead.
    has_overwritten: bool,
}

impl Group {
    fn in_term(&self, me: u8, term: u8, out: &mut Vec<(Step, Self)>) {
        let (at, t) = (me as usize, term as usize);
        let (before, sent) = (self.voters[at], self.sent[t]);
        let fresh = Voter { term, log: before.log, ..Voter::default() };
        let voter = if term > before.term { fresh } else { before };
        // The voters are alike, so the first candidate may as well be voter 0.
        if term == before.term + 1 && (me == 0 || self.sent[1].candidates[0].is_some()) {
            step(out, self, (me, "campaigns in term", term), |it| {
                it.voters[at] = Voter { has_voted: true, office: Office::Candidate, ..voter };
                it.sent[t].candidates[at] = Some(voter.log.rank());
            });
        }
        if sent.candidates.iter().any(Option::is_some) {
            step(out, self, (me, "hears of term", term), |it| it.voters[at] = voter);
        }
        for (candidate, rank) in (0..).zip(sent.candidates) {
            if rank >= Some(voter.log.rank()) && !voter.has_voted && candidate != me {
                step(out, self, (me, "votes for", candidate), |it| {
                    it.voters[at] = Voter { has_voted: true, ..voter };
                    it.sent[t].has_a_vote[candidate as usize] = true;
                });
            }
        }
        if voter.office == Office::Candidate && sent.has_a_vote[at] {
            step(out, self, (me, "leads term", term), |it| {
                it.voters[at].office = Office::Leader;
                it.has_two_leaders |= it.sent[t].leaders_log.replace(voter.log).is_some();
            });
        }
        let Some(log) = sent.leaders_log else { return };
        if voter.office == Office::Leader {
            return self.lead(me, out);
        }
        for count in 1..=log.len() {
            step(out, self, (me, "takes and acks its leader's log up to", count), |it| {
                let start = log.first(count);
                let log = if voter.log.starts_with(start) { voter.log } else { start };
                it.voters[at] = Voter { log, office: Office::Follower, ..voter };
                it.sent[t].acked = count.max(sent.acked);
            });
        }
    }

    fn lead(&self, me: u8, out: &mut Vec<(Step, Self)>) {
        let Voter { term, log, .. } = self.voters[me as usize];
        if log.len() < self.entries {
            step(out, self, (me, "adds entry", log.len() + 1), |it| {
                it.voters[me as usize].log.0[log.len() as usize] = term;
                it.sent[term as usize].leaders_log = Some(it.voters[me as usize].log);
            });
        }
        let held = log.first(self.sent[term as usize].acked);
        if held.last_term() == term && !self.committed.starts_with(held) {
            step(out, self, (me, "commits up to", held.len()), |it| {
                it.has_forked |= !held.starts_with(it.committed);
                it.committed = held;
            });
        }
    }

    /// A peer has applied any part of what is committed, and sends any part of that.
    fn hear_a_peer(&self, me: u8, out: &mut Vec<(Step, Self)>) {
        let (at, before) = (me as usize, self.voters[me as usize]);
        for applied in 1..=self.committed.len() {
            let term = self.committed.first(applied).last_term();
            let is_refused = before.log.last_term() > term
                || term <= before.term && before.office == Office::Leader;
            for count in (1..=applied).filter(|_| !is_refused) {
                let batch = self.committed.first(count);
                step(out, self, (me, "takes committed entries up to", count), |it| {
                    let voter = &mut it.voters[at];
                    voter.has_voted &= term <= before.term;
                    (voter.term, voter.office) = (term.max(before.term), Office::Follower);
                    if !before.log.starts_with(batch) {
                        voter.log = batch;
                        it.has_overwritten = term < before.term && !batch.starts_with(before.log);
                    }
                    match self.flaw.filter(|_| term < before.term) {
                        Some(Flaw::ForgetsItsVote) => voter.has_voted = false,
                        Some(Flaw::GoesBackToTheirTerm) => voter.term = term,
                        Some(Flaw::CutsALogThatHasThem) => voter.log = batch,
                        None => {}
                    }
                });
            }
        }
    }
}

impl Model for Group {
    fn steps(&self, out: &mut Vec<(Step, Self)>) {
        let now = Self { has_overwritten: false, ..self.clone() };
        for (me, voter) in (0..).zip(now.voters) {
            (voter.term.max(1)..=now.terms).for_each(|term| now.in_term(me, term, out));
            now.hear_a_peer(me, out);
        }
    }

    fn violation(&self) -> Option<&'static str> {
        let holders = self.voters.iter().filter(|it| it.log.starts_with(self.committed)).count();
        let is_lost = self.has_forked || holders < 2;
        self.has_two_leaders.then_some(TWO_LEADERS).or(is_lost.then_some(LOST_ENTRY))
    }

    fn is_goal(&self) -> bool {
        self.has_overwritten
    }
}

fn check(terms: u8, entries: u8, flaw: Option<Flaw>, expected: Option<&str>) {
    search(Group { terms, entries, flaw, ..Group::default() }, false).expect(expected);
}

#[test]
fn committed_entries_from_peers_lose_nothing_in_any_term() {
    check(3, 2, None, None);
}

#[test]
#[ignore = "a larger search"]
fn nor_do_they_with_more_entries() {
    check(3, 3, None, None);
}

#[test]
fn a_voter_that_takes_them_must_keep_its_term_and_its_vote() {
    check(2, 1, Some(Flaw::ForgetsItsVote), Some(TWO_LEADERS));
    check(2, 1, Some(Flaw::GoesBackToTheirTerm), Some(TWO_LEADERS));
}

#[test]
fn it_must_keep_the_entries_that_follow_them() {
    check(2, 2, Some(Flaw::CutsALogThatHasThem), Some(LOST_ENTRY));
}
