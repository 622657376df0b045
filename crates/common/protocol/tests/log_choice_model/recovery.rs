//! Every recovery that the hosts can bring about once the power is cut.

use crate::world::{
    EVERYONE, Entry, FOLDED, Log, NODES, Nodes, OLD_VOTERS, Tip, World, each_of, rank, stage,
};
use tallyguard_protocol::cell::{Seat, Seated};
use tallyguard_protocol::founding::{
    LogEnd, LogPosition, LogSummary, Marks, OfferedLog, check_intact_logs_suffice, choose_log,
};
use tallyguard_protocol::ids::{MemberId, PublicKey, SeatId};

/// What the signers may count on, if some hosts show old logs.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Hosts {
    /// Each majority that accepted the write, or that committed an entry, has an honest host.
    OneHonestInEachMajority,
    /// Only the one that accepted the write has, and so only the write need be kept.
    OneHonestHolderOfTheWrite,
    /// All are honest, and if node 0's machine shows no log, it is taken never to have run.
    NoneLosesItsDisk,
    /// Any may show old logs, but each of those ends before a mark in another that is shown.
    OldLogsAreWitnessed,
    /// The same, but for node 0's.
    OneOldLogIsUnwitnessed,
}

/// What one host shows.
#[derive(Clone, Copy)]
struct Disk<'a> {
    node: usize,
    log: &'a Log,
    committed: usize,
    has_tip: bool,
    is_old: bool,
}

fn machine(node: usize) -> PublicKey {
    PublicKey([node as u8; 32])
}

fn member(node: usize) -> MemberId {
    MemberId([node as u8; 8])
}

impl<'a> Disk<'a> {
    /// A node drops its tip once it has applied an entry that folds it.
    fn honest(world: &'a World, at: usize) -> Self {
        let node = &world.nodes[at];
        let has_tip = node.tip != Tip::None && stage(&node.log[..node.committed]) != FOLDED;
        Self { node: at, log: &node.log, committed: node.committed, has_tip, is_old: false }
    }

    fn summary(&self, world: &World) -> LogSummary {
        let lengths = (self.committed..=self.log.len()).rev();
        let mut sets = Vec::new();
        for set in lengths.flat_map(|length| world.change.voter_sets(&self.log[..length])) {
            sets.extend((!sets.contains(set)).then_some(*set));
        }
        let seated = |node| Seated { seat: node as SeatId, member: member(node) };
        let seat = |node| Seat { id: node as SeatId, machine: machine(node), zone: String::new() };
        let (last_term, last_index) = rank(self.log);
        LogSummary {
            position: LogPosition {
                member: member(self.node),
                last_term: last_term.into(),
                last_index: last_index as u64,
                committed: self.committed as u64,
                halted: false,
            },
            voter_sets: sets.iter().map(|&set| each_of(set).map(seated).collect()).collect(),
            seats: (0..NODES).map(seat).collect(),
            generation: 0,
            volumes: 1,
            node_floor: 0,
            signer_floor: 0,
            detail: None,
        }
        .as_offered(world.change.voter_sets(self.log).len() > 1)
    }
}

/// What vacating a seat gains: a log that knows such voters to be committed needs no other.
pub fn one_log_will_do(world: &World) -> bool {
    each_of(world.real()).all(|at| {
        let (node, vacant) = (&world.nodes[at], Vec::from_iter(each_of(world.vacant).map(member)));
        let [applied, last] = [node.applied(), &node.log].map(|log| world.change.voter_sets(log));
        let is_half = |set: &Nodes| set >> at & 1 == 1 && set & world.vacant != 0;
        let log = &Disk::honest(world, at).summary(world);
        !(applied == last && last.iter().all(is_half))
            || choose_log(&[OfferedLog { machine: machine(at), log, is_left_out: false }], &vacant)
                .is_ok()
    })
}

/// Until a change of voters has ended in one of their logs, any two of the old voters make a plan.
pub fn old_voters_will_do(world: &World) -> bool {
    let are_two = |nodes: &Nodes| nodes.count_ones() == 2 && nodes & world.vacant == 0;
    (0..=OLD_VOTERS).filter(are_two).all(|two| {
        let disks = Vec::from_iter(each_of(two).map(|at| Disk::honest(world, at)));
        let logs = Vec::from_iter(disks.iter().map(|disk| disk.summary(world)));
        let offer = |(at, log)| OfferedLog { machine: machine(at), log, is_left_out: false };
        disks.iter().any(|disk| stage(disk.log) > Some(Entry::Begin))
            || choose_log(&Vec::from_iter(each_of(two).zip(&logs).map(offer)), &[]).is_ok()
    })
}

impl Hosts {
    pub fn cannot_lose_anything(self, world: &World) -> bool {
        (1..=EVERYONE).filter(|honest| honest & world.vacant == 0).all(|honest: Nodes| {
            let disks: Vec<_> = each_of(honest).map(|node| Disk::honest(world, node)).collect();
            // Honest hosts need no assumption, however few of them answer.
            self.recovery_keeps_all(world, &disks)
                && (!self.holds_for(world, &disks) || self.survives_lies(world, honest, &disks))
        })
    }

    fn holds_for(self, world: &World, honest: &[Disk]) -> bool {
        let has_accepted = honest.iter().any(|disk| world.nodes[disk.node].tip != Tip::None);
        let holds_entries = honest.iter().any(|disk| disk.log.starts_with(&world.committed));
        match self {
            Self::OneHonestInEachMajority => {
                holds_entries
                    && (!world.is_acked || has_accepted || stage(&world.committed) == FOLDED)
            }
            Self::OneHonestHolderOfTheWrite => has_accepted,
            Self::NoneLosesItsDisk => false,
            Self::OldLogsAreWitnessed | Self::OneOldLogIsUnwitnessed => true,
        }
    }

    /// Only the liars' best log can matter, so they all show the same one.
    fn survives_lies(self, world: &World, honest: Nodes, disks: &[Disk]) -> bool {
        world.past_logs.iter().all(|log| {
            let lie = |node| Disk { node, log, committed: 0, has_tip: false, is_old: true };
            // With one honest host in each majority, a liar gains nothing by staying away.
            let liars = world.real() & !honest;
            let fewest = if self.has_marks() { 1 } else { liars };
            (fewest..=liars).filter(|present| present & !liars == 0).all(|present| {
                let shown = disks.iter().copied().chain(each_of(present).map(lie));
                self.recovery_keeps_all(world, &shown.collect::<Vec<_>>())
            })
        })
    }

    fn has_marks(self) -> bool {
        matches!(self, Self::OldLogsAreWitnessed | Self::OneOldLogIsUnwitnessed)
    }

    /// A whole log has two writes, and an old one has one. Each disk is witnessed by the one before,
    /// which may be old itself.
    fn end_of(self, disks: &[Disk], at: usize) -> LogEnd {
        let next = disks[(at + 1) % disks.len()].node;
        let mark = if self == Self::OneOldLogIsUnwitnessed && next == 0 { 1 } else { 2 };
        let marks =
            Marks { own: 2 - u64::from(disks[at].is_old), heard: [(member(next), mark)].into() };
        LogEnd { marks: self.has_marks().then_some(marks), ..LogEnd::default() }
    }

    /// It also holds if there is no plan.
    fn recovery_keeps_all(self, world: &World, disks: &[Disk]) -> bool {
        let summaries: Vec<_> = disks.iter().map(|disk| disk.summary(world)).collect();
        let is_wiped = self == Self::NoneLosesItsDisk && disks.iter().all(|it| it.node != 0);
        let vacant = Vec::from_iter(each_of(world.vacant | Nodes::from(is_wiped)).map(member));
        let ends = Vec::from_iter((0..disks.len()).map(|at| self.end_of(disks, at)));
        // Any seats may be left out of the successor, with their logs carried to it. A log gains
        // most by that if all the others are.
        [None].into_iter().chain(disks.iter().map(|disk| Some(disk.node))).all(|kept| {
            let offer = |(disk, log): (&Disk, _)| OfferedLog {
                machine: machine(disk.node),
                log,
                is_left_out: kept.is_some_and(|kept| kept != disk.node),
            };
            let offered: Vec<_> = disks.iter().zip(&summaries).map(offer).collect();
            let read = Vec::from_iter(offered.iter().copied().zip(&ends));
            let is_allowed = check_intact_logs_suffice(&read, &[], &vacant).is_ok();
            let chosen = choose_log(&offered, &vacant).ok().filter(|_| is_allowed);
            chosen.is_none_or(|place| self.keeps_all(world, disks, disks[place].log))
        })
    }

    fn keeps_all(self, world: &World, disks: &[Disk], chosen: &Log) -> bool {
        let has_tip = disks.iter().any(|disk| disk.has_tip) && !world.change.fences_writer(chosen);
        let keeps_write = !world.is_acked || has_tip || stage(chosen) == FOLDED;
        let keeps_entries = chosen.starts_with(&world.committed);
        keeps_write && (keeps_entries || self == Self::OneHonestHolderOfTheWrite)
    }
}
