//! Parking and resuming, for any protocol that three members run.
//!
//! Hosts may delay, drop and replay every message, launch clones, and show any old or forged log.
//! A paused or dead enclave is one that takes no more steps, so safety needs no step for those.

use crate::{Bug, is};
use std::hash::Hash;
use tallyguard_models::{Model, NOBODY, Step, step};

pub const MEMBERS: u8 = 3;

pub fn is_majority(members: u8) -> bool {
    members.count_ones() >= 2
}

/// A synced log. Equal contents stand for an equal hash.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Log {
    pub frames: u8,
    pub contents: u8,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Baton {
    pub member: u8,
    /// Rises at each parking, and at each pass between keepers.
    pub hop: u8,
    pub log: Log,
    pub term: u8,
    pub vote: Option<u8>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Launch<M> {
    pub member: u8,
    pub hop: u8,
    /// Only with a planted bug does such a launch go on.
    pub has_parked: bool,
    pub memory: M,
}

#[derive(Clone, Hash)]
pub struct Running<P: Protocol> {
    pub launches: Vec<Launch<P::Memory>>,
    pub shared: P,
}

pub trait Protocol: Clone + Hash + Default {
    type Memory: Copy + Ord + Hash + Default;
    fn steps(now: &Running<Self>, out: &mut Vec<(Step, Running<Self>)>);
    /// The log, term and vote that a launch has noted for its baton.
    fn noted(memory: &Self::Memory) -> (Log, u8, Option<u8>);
    fn resume(baton: &Baton, log: Log) -> Self::Memory;
    fn earlier_logs(log: Log) -> Vec<Log>;
    fn violation(&self) -> Option<&'static str>;
    fn is_goal(&self) -> bool;
}

#[derive(Clone, Copy, Default, Hash)]
struct Keeper {
    highest_hop: [u8; MEMBERS as usize],
    held: [Option<Baton>; MEMBERS as usize],
}

#[derive(Clone, Copy, Hash)]
pub struct Budget {
    pub parks: u8,
    pub passes: u8,
    /// Members that die for good, with their batons.
    pub losses: u8,
}

#[derive(Clone, Hash)]
pub struct World<P: Protocol> {
    running: Running<P>,
    keepers: [Keeper; 2],
    /// These stay in the network, to be replayed.
    to_keepers: Vec<(u8, Baton)>,
    /// Each is sealed to one new launch, which starts once.
    to_launches: Vec<Baton>,
    left: Budget,
    /// Bounds the clones that a planted bug can make.
    grants_left: u8,
}

impl<P: Protocol> World<P> {
    pub fn new(left: Budget) -> Self {
        let launch = |member| Launch { member, hop: 0, has_parked: false, memory: <_>::default() };
        Self {
            running: Running { launches: (0..MEMBERS).map(launch).collect(), shared: P::default() },
            keepers: <_>::default(),
            to_keepers: Vec::new(),
            to_launches: Vec::new(),
            left,
            grants_left: left.parks + 1,
        }
    }

    fn park(&self, out: &mut Vec<(Step, Self)>) {
        for (at, launch) in self.running.launches.iter().enumerate() {
            if self.left.parks == 0 || launch.has_parked {
                continue;
            }
            let (log, term, vote) = P::noted(&launch.memory);
            let baton = Baton { member: launch.member, hop: launch.hop + 1, log, term, vote };
            step(out, self, (launch.member, "parks", NOBODY), |w| {
                w.left.parks -= 1;
                match is(Bug::ParkedLaunchConfirmsReads) {
                    true => w.running.launches[at].has_parked = true,
                    false => drop(w.running.launches.remove(at)),
                }
                if !is(Bug::NoBatons) {
                    w.to_keepers.push((0, baton));
                }
                if is(Bug::RetriesAtAnotherKeeper) {
                    w.to_keepers.push((1, baton));
                }
            });
        }
    }

    fn keep(&self, out: &mut Vec<(Step, Self)>) {
        for &(to, baton) in &self.to_keepers {
            let (k, m) = (to as usize, baton.member as usize);
            if baton.hop > self.keepers[k].highest_hop[m] || is(Bug::KeeperTakesReplays) {
                step(out, self, (baton.member, "has its baton taken by keeper", to), |w| {
                    w.keepers[k].highest_hop[m] = baton.hop;
                    w.keepers[k].held[m] = Some(baton);
                });
            }
        }
        for (k, keeper) in self.keepers.iter().enumerate() {
            for baton in keeper.held.into_iter().flatten() {
                let (m, other) = (baton.member as usize, 1 - k as u8);
                if self.grants_left > 0 {
                    step(out, self, (baton.member, "has it released by keeper", k as u8), |w| {
                        w.grants_left -= 1;
                        w.keepers[k].held[m] = is(Bug::KeeperReleasesTwice).then_some(baton);
                        w.to_launches.push(baton);
                    });
                }
                if self.left.passes > 0 {
                    step(out, self, (baton.member, "has it passed to keeper", other), |w| {
                        w.left.passes -= 1;
                        w.keepers[k].held[m] = is(Bug::PassKeepsACopy).then_some(baton);
                        w.to_keepers.push((other, Baton { hop: baton.hop + 1, ..baton }));
                    });
                }
            }
        }
    }

    fn resume(&self, out: &mut Vec<(Step, Self)>) {
        for (at, baton) in self.to_launches.iter().enumerate() {
            let forged = Log { contents: 0, ..baton.log };
            for log in P::earlier_logs(baton.log).into_iter().chain([forged, baton.log]) {
                let passes = log == baton.log
                    || (is(Bug::TrustsItsDisk) && log != forged)
                    || (is(Bug::BatonHasNoHash) && log.frames == baton.log.frames);
                if passes {
                    step(out, self, (baton.member, "resumes on log", log.contents), |w| {
                        let Baton { member, hop, .. } = w.to_launches.remove(at);
                        let memory = P::resume(baton, log);
                        w.running.launches.push(Launch { member, hop, has_parked: false, memory });
                    });
                }
            }
        }
    }

    fn lose(&self, out: &mut Vec<(Step, Self)>) {
        for member in (0..MEMBERS).filter(|_| self.left.losses > 0) {
            step(out, self, (member, "is lost for good", NOBODY), |w| {
                w.left.losses -= 1;
                w.running.launches.retain(|it| it.member != member);
                w.to_keepers.retain(|it| it.1.member != member);
                w.to_launches.retain(|it| it.member != member);
                w.keepers.iter_mut().for_each(|it| it.held[member as usize] = None);
            });
        }
    }

    /// Sorts the sets, and drops the messages that their keeper will always refuse.
    fn normalise(&mut self) {
        let keepers = self.keepers;
        self.to_keepers.retain(|(to, baton)| {
            is(Bug::KeeperTakesReplays)
                || baton.hop > keepers[*to as usize].highest_hop[baton.member as usize]
        });
        self.to_keepers.sort();
        self.to_launches.sort();
        self.running.launches.sort();
    }
}

impl<P: Protocol> Model for World<P> {
    fn steps(&self, out: &mut Vec<(Step, Self)>) {
        let mut inner = Vec::new();
        P::steps(&self.running, &mut inner);
        for (name, running) in inner {
            let (to_keepers, to_launches) = (self.to_keepers.clone(), self.to_launches.clone());
            out.push((name, Self { running, to_keepers, to_launches, ..*self }));
        }
        self.park(out);
        self.keep(out);
        self.resume(out);
        self.lose(out);
        out.iter_mut().for_each(|(_, world)| world.normalise());
    }

    fn violation(&self) -> Option<&'static str> {
        self.running.shared.violation()
    }

    fn is_goal(&self) -> bool {
        self.running.shared.is_goal()
    }
}
