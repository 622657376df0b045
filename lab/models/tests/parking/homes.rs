//! One member, its launches, and an operator who copies files and points the data path about.
//!
//! The operator copies one file at a time, and never over a running launch's own. Nor does it restore
//! a home file to the directory that the file names, which is to bring an old disk back. It
//! adopts a copy only while the member waits for its log.
//!
//! Any step of the node may fail, or come as late as it likes. The node hears of each change of the
//! path at once, where a real one takes up to a quarter of a second. But a recovery may read any
//! directory at any moment, so what it takes for whole does not depend on the path.

use crate::{Bug, is};
use tallyguard_models::{Model, NOBODY, Step, step};

pub const ACKED_BESIDE_AN_OLD_LOG: &str = "the member has acked beside a log that it once wrote";
pub const ACKED_ASTRAY: &str = "the member has acked a write that its data path does not lead to";
pub const COPY_PASSES: &str = "a recovery would take a log that lacks an acked write for whole";

const DIRS: u8 = 3;
const PATH_CHANGES: u8 = 3;
const COPIES: u8 = 2;
const WRITES: u8 = 2;

#[derive(Clone, Copy, Default, Hash)]
struct Directory {
    log: Option<u8>,
    /// The member wrote that log here, or resumed from it. Any other is a clone, which the operator
    /// knows to keep from a recovery.
    is_own: bool,
    home: Option<u8>,
}

#[derive(Clone, Copy, Default, Hash)]
struct Launch {
    dir: u8,
    /// The host has handed these over, and the launch has yet to lock them.
    offered: [Option<u8>; 2],
    is_astray: bool,
    /// Where it has read and checked the parked log.
    read_in: Option<u8>,
    /// Once it has the baton, its last checkpoint or write.
    noted: Option<u8>,
    has_written: bool,
    has_checkpoint_here: bool,
    left: [bool; DIRS as usize],
    /// A write that has been synced, and has yet to be acked.
    synced: Option<u8>,
}

#[derive(Clone, Default, Hash)]
pub struct Homes {
    dirs: [Directory; DIRS as usize],
    path: u8,
    path_changes: u8,
    copies: u8,
    /// The log that it names.
    baton: Option<u8>,
    launch: Option<Launch>,
    writes: u8,
    acked: u8,
    /// The operator has adopted wrongly, or put an old log back in a home. No rule can see that.
    has_misled: bool,
    violation: Option<&'static str>,
    has_acked_on_a_copy: bool,
    has_adopted: bool,
}

impl Homes {
    /// The member is parked in the first directory.
    pub fn new() -> Self {
        let mut world = Self { baton: Some(0), ..Self::default() };
        world.dirs[0] = Directory { log: Some(0), is_own: true, home: Some(0) };
        world
    }

    fn dir(&mut self, number: u8) -> &mut Directory {
        &mut self.dirs[usize::from(number)]
    }

    fn running(&mut self) -> &mut Launch {
        self.launch.as_mut().unwrap()
    }

    fn has_own_log_besides(&self, dir: u8) -> bool {
        (0..DIRS).zip(self.dirs).any(|(number, it)| number != dir && it.is_own)
    }

    fn operator_steps(&self, out: &mut Vec<(Step, Self)>) {
        let is_in_use = |dir| {
            self.launch
                .is_some_and(|it| it.read_in == Some(dir) || it.noted.is_some() && it.dir == dir)
        };
        for to in (0..DIRS).filter(|&it| it != self.path && self.path_changes < PATH_CHANGES) {
            step(out, self, (NOBODY, "the path is pointed at", to), |world| {
                (world.path, world.path_changes) = (to, world.path_changes + 1);
                if let Some(launch) = &mut world.launch {
                    launch.offered[usize::from(launch.offered[0].is_some())] = Some(to);
                    launch.is_astray = !is(Bug::AcksUntilItHasFollowed);
                }
            });
        }
        for to in (0..DIRS).filter(|&it| !is_in_use(it)) {
            for (from, source) in
                (0..DIRS).zip(self.dirs).filter(|it| it.0 != to && self.copies < COPIES)
            {
                if let Some(log) = source.log {
                    step(out, self, (from, "has its log copied to", to), |world| {
                        world.copies += 1;
                        world.has_misled |= world.dir(to).home == Some(to);
                        let target = world.dir(to);
                        target.is_own &= target.log == Some(log);
                        target.log = Some(log);
                    });
                }
                if source.home.is_some_and(|home| home != to) {
                    step(out, self, (from, "has its home file copied to", to), |world| {
                        (world.dir(to).home, world.copies) = (source.home, world.copies + 1)
                    });
                }
            }
            step(out, self, (to, "is emptied", NOBODY), |it| *it.dir(to) = Directory::default());
            let waits = self.launch.is_none_or(|it| it.read_in.or(it.noted).is_none());
            let is_true = (0..DIRS).zip(self.dirs).all(|(at, it)| at == to || it.log.is_none());
            if waits
                && self.dirs[usize::from(to)].log.is_some()
                && (is_true || is(Bug::AdoptsBesideTheOldLog))
            {
                step(out, self, (to, "is adopted", NOBODY), |world| {
                    world.has_misled |= !is_true || world.dir(to).log < Some(self.acked);
                    (world.dir(to).home, world.has_adopted) = (Some(to), true)
                });
            }
        }
    }

    fn waiting_steps(&self, launch: Launch, out: &mut Vec<(Step, Self)>) {
        let Directory { log, home, .. } = self.dirs[usize::from(launch.dir)];
        let is_home = home.map_or(is(Bug::MissingHomePasses), |it| it == launch.dir);
        if launch.read_in.is_none() && log == self.baton && (is_home || is(Bug::ResumesOnAnyCopy)) {
            step(out, self, (NOBODY, "the launch reads the log in", launch.dir), |world| {
                world.running().read_in = Some(launch.dir)
            });
        }
        if let Some(read_in) = launch.read_in {
            step(out, self, (NOBODY, "the launch takes the baton", NOBODY), |world| {
                let noted = world.baton.take();
                world.dir(read_in).is_own = true;
                let launch = world.running();
                (launch.noted, launch.read_in) = (noted, None);
                launch.leave(read_in);
            });
        }
        step(out, self, (NOBODY, "the launch stops", NOBODY), |world| world.launch = None);
    }

    fn member_steps(&self, launch: Launch, out: &mut Vec<(Step, Self)>) {
        let (here, is_between_disks) = (launch.dir, launch.left.contains(&true));
        let has_home = self.dirs[usize::from(here)].home == Some(here);
        let may_claim = launch.has_checkpoint_here || !is_between_disks;
        if !has_home && (may_claim || is(Bug::ClaimsBeforeItsCheckpoint)) {
            step(out, self, (here, "gets a home file", NOBODY), |it| {
                it.dir(here).home = Some(here)
            });
        }
        if self.writes < WRITES && (has_home || is_between_disks) {
            step(out, self, (here, "gets a checkpoint or a write", NOBODY), |world| {
                world.writes += 1;
                let log = Some(world.writes);
                (world.dir(here).log, world.dir(here).is_own) = (log, true);
                let launch = world.running();
                (launch.noted, launch.has_written, launch.has_checkpoint_here) = (log, true, true);
                launch.synced = log.filter(|_| !is_between_disks);
            });
        }
        let has_settled = launch.has_checkpoint_here && has_home;
        for old in (0..DIRS).filter(|&it| launch.left[usize::from(it)] && has_settled) {
            step(out, self, (old, "has its old log deleted", NOBODY), |world| {
                if old != here {
                    let home = world.dir(old).home.filter(|_| is(Bug::LeftDirectoryKeepsItsHome));
                    *world.dir(old) = Directory { home, ..Directory::default() };
                }
                let launch = world.running();
                launch.left[usize::from(old)] = false;
                launch.synced = launch.noted.filter(|_| !launch.left.contains(&true));
            });
        }
        if launch.synced.is_some() && !launch.is_astray {
            step(out, self, (NOBODY, "the member acks", NOBODY), |world| {
                world.acked = world.running().synced.take().unwrap();
                world.has_acked_on_a_copy |= world.has_adopted && here != 0;
                if world.dir(self.path).log < launch.synced {
                    world.violation = Some(ACKED_ASTRAY);
                } else if world.has_own_log_besides(here) {
                    world.violation = Some(ACKED_BESIDE_AN_OLD_LOG);
                }
            });
        }
        if !is_between_disks || is(Bug::ParksBetweenDisks) {
            step(out, self, (NOBODY, "the member parks", NOBODY), |world| {
                (world.baton, world.launch) = (launch.noted, None)
            });
        }
    }
}

impl Launch {
    fn leave(&mut self, old: u8) {
        if old != self.dir {
            self.has_checkpoint_here = false;
            self.synced = self.synced.filter(|_| is(Bug::OldDirectorysSyncCounts));
            self.left[usize::from(old)] |= self.has_written || !is(Bug::InheritedLogIsNotLeft);
        }
    }

    fn follow(&mut self, to: u8) {
        self.offered = [self.offered[1], None];
        self.is_astray &= self.offered[0].is_some() && !is(Bug::AnyMoveEndsTheWait);
        let old = std::mem::replace(&mut self.dir, to);
        if self.noted.is_some() {
            self.leave(old);
        }
    }
}

impl Model for Homes {
    fn steps(&self, out: &mut Vec<(Step, Self)>) {
        self.operator_steps(out);
        let Some(launch) = self.launch else {
            return step(out, self, (NOBODY, "a launch starts in", self.path), |world| {
                world.launch = Some(Launch { dir: self.path, ..Launch::default() })
            });
        };
        if let Some(to) = launch.offered[0] {
            step(out, self, (NOBODY, "the launch locks", to), |world| world.running().follow(to));
        }
        match launch.noted {
            None => self.waiting_steps(launch, out),
            Some(_) => self.member_steps(launch, out),
        }
    }

    fn violation(&self) -> Option<&'static str> {
        let lacks_an_ack = |it: &Directory| it.log.is_some_and(|log| log < self.acked);
        let passes = |at, it: &Directory| it.home == Some(at) || is(Bug::RecoveryTakesAnyCopy);
        let misleads = (0..DIRS).zip(&self.dirs).any(|(at, it)| lacks_an_ack(it) && passes(at, it));
        self.violation.or((misleads && !self.has_misled).then_some(COPY_PASSES))
    }

    fn is_goal(&self) -> bool {
        self.has_acked_on_a_copy
    }
}
