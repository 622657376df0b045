//! `--new` exits 0 for one command and its retries: the rules of `journal/request-ids.md`.
//!
//! Three runs want one name, each in either mesh directory, and with one of two request ids or with a
//! drawn one. Any may be killed at any step. A manifest may boot as soon as it is written.

use crate::breaks;
use tallyguard_models::{Model, NOBODY, Outcome, Step, search, step};
use {Bug::*, Hazard::*};

const SHARED: &str = "a run gets a manifest for a name that another command has created";
const NOT_EMPTY: &str = "a run gets a manifest for a volume that had booted before it began";
const RETRY_REFUSED: &str = "a retry is refused, though no other command has run";

#[derive(Debug, Clone, Copy, PartialEq, Hash)]
enum Hazard {
    LoneCell,
    /// The cell does not yet take creations of this kind of name.
    StartsAtAnOlderLevel,
    /// Release 0.5 enters the name with no ticket.
    OldTools,
    /// A lone cell's name is signed with no network, which leaves no record.
    SignedWithoutNew,
}

#[derive(Debug, Clone, Copy, PartialEq, Hash)]
enum Bug {
    RegisteredNamesAreSkipped,
    LoneCellIsNotAsked,
    DrawnIdsAreShared,
    OlderLevelIsTakenForProof,
    NumberIsReadAfterTheRecord,
    LevelIsReadOnce,
    CreationIgnoresTheTicket,
    CreationTakesAnUntakenName,
}

type Request = u8;
/// Stands for a command that had no ticket.
const NO_REQUEST: Request = 0;

#[derive(Clone, Copy, Default, PartialEq, Hash)]
enum Row {
    #[default]
    Unknown,
    Unused(Request),
    Used,
}

#[derive(Clone, Copy, PartialEq, Hash)]
enum Next {
    Create,
    ReadRecord { number: u8 },
    Order { number: u8 },
    ReadLevel,
    Register,
    Sign,
}

#[derive(Clone, Copy, Hash)]
struct Run {
    directory: usize,
    request: Request,
    ticket: Request,
    was_registered: bool,
    began_after_the_boot: bool,
    next: Next,
}

#[derive(Clone, Default, Hash)]
struct Creations {
    hazards: &'static [Hazard],
    bugs: &'static [Bug],
    is_upgraded: bool,
    row: Row,
    next_order: u8,
    registers: [Option<Request>; 2],
    runs: [Option<Run>; 3],
    started: usize,
    first: Option<Request>,
    has_rivals: bool,
    /// The request of a command that has written a manifest.
    holder: Option<Request>,
    harm: Option<&'static str>,
}

type Steps = Vec<(Step, Creations)>;

impl Creations {
    fn may(&self, hazard: Hazard) -> bool {
        self.hazards.contains(&hazard)
    }

    fn has(&self, bug: Bug) -> bool {
        self.bugs.contains(&bug)
    }

    fn refuse(&mut self, me: usize) {
        self.runs[me] = None;
        // A record that an order made has no ticket, so its retry may be refused.
        if !self.has_rivals && self.row != Row::Used && !self.may(StartsAtAnOlderLevel) {
            self.harm = Some(RETRY_REFUSED);
        }
    }

    fn start(&mut self, directory: usize, given: Option<Request>) {
        let (me, registered) = (self.started, self.registers[directory]);
        let request = given.unwrap_or(10 + me as u8);
        let ticket = if given.is_none() && self.has(DrawnIdsAreShared) { 9 } else { request };
        self.started += 1;
        self.has_rivals |= *self.first.get_or_insert(request) != request;
        let is_lone = self.may(LoneCell);
        let next = match () {
            _ if registered.is_some() && self.has(RegisteredNamesAreSkipped) => Next::Sign,
            _ if is_lone && self.has(LoneCellIsNotAsked) => Next::Register,
            _ if self.is_upgraded => Next::Create,
            _ if is_lone => Next::ReadRecord { number: self.next_order },
            _ if self.has(OlderLevelIsTakenForProof) => Next::Register,
            _ => return self.refuse(me),
        };
        let was_registered = registered.is_some_and(|it| it == ticket || !is_lone);
        let began_after_the_boot = self.row == Row::Used;
        let run = Run { directory, request, ticket, was_registered, began_after_the_boot, next };
        match next == Next::Sign || self.register_allows(run) {
            true => self.runs[me] = Some(run),
            false => self.refuse(me),
        }
    }

    fn register_allows(&self, run: Run) -> bool {
        match self.registers[run.directory] {
            None => true,
            Some(NO_REQUEST) => run.was_registered,
            Some(ticket) => ticket == run.ticket,
        }
    }

    fn takes_the_creation(&self, run: Run) -> bool {
        match self.row {
            Row::Unknown => true,
            // A lone cell's name that the register shows to be this request's is taken first.
            Row::Unused(NO_REQUEST) => {
                (self.may(LoneCell) && run.was_registered) || self.has(CreationTakesAnUntakenName)
            }
            Row::Unused(ticket) => ticket == run.ticket || self.has(CreationIgnoresTheTicket),
            Row::Used => false,
        }
    }

    fn go_on(&mut self, me: usize, run: Run) {
        let next = match run.next {
            Next::Create if !self.takes_the_creation(run) => return self.refuse(me),
            Next::Create => {
                self.row = Row::Unused(run.ticket);
                Next::Register
            }
            Next::ReadRecord { number } => match self.row {
                Row::Unknown => Next::Order { number },
                Row::Unused(_) if run.was_registered => Next::Order { number },
                _ => return self.refuse(me),
            },
            Next::Order { number }
                if number != self.next_order && !self.has(NumberIsReadAfterTheRecord) =>
            {
                Next::ReadRecord { number: self.next_order }
            }
            Next::Order { .. } => {
                self.next_order += 1;
                if self.row == Row::Unknown {
                    self.row = Row::Unused(NO_REQUEST);
                }
                Next::ReadLevel
            }
            Next::ReadLevel if self.is_upgraded && !self.has(LevelIsReadOnce) => {
                return self.refuse(me);
            }
            Next::ReadLevel => Next::Register,
            Next::Register if !self.register_allows(run) => return self.refuse(me),
            Next::Register => {
                self.registers[run.directory] = Some(run.ticket);
                Next::Sign
            }
            Next::Sign => {
                let is_shared = *self.holder.get_or_insert(run.request) != run.request;
                self.harm = run.began_after_the_boot.then_some(NOT_EMPTY);
                self.harm = is_shared.then_some(SHARED).or(self.harm);
                return self.runs[me] = None;
            }
        };
        self.runs[me] = Some(Run { next, ..run });
    }

    fn change_the_world(&self, out: &mut Steps) {
        if self.holder.is_some() {
            step(out, self, (NOBODY, "the volume boots", NOBODY), |w| w.row = Row::Used);
        }
        step(out, self, (NOBODY, "the cell is upgraded", NOBODY), |w| w.is_upgraded = true);
        for (hazard, what, row) in [
            (OldTools, "release 0.5 creates it", Row::Unused(NO_REQUEST)),
            (SignedWithoutNew, "it is signed without --new", Row::Unknown),
        ] {
            if self.may(hazard) && self.row == Row::Unknown && self.holder.is_none() {
                step(out, self, (NOBODY, what, NOBODY), |w| {
                    (w.row, w.holder, w.has_rivals) = (row, Some(NO_REQUEST), true);
                    w.registers[0].get_or_insert(NO_REQUEST);
                });
            }
        }
        for (from, into) in [(0, 1), (1, 0)] {
            step(out, self, (from as u8, "is merged into", into as u8), |w| {
                let own = w.registers[into];
                w.registers[into] =
                    own.filter(|&it| it != NO_REQUEST).or(w.registers[from]).or(own);
            });
        }
    }
}

impl Model for Creations {
    fn steps(&self, out: &mut Steps) {
        self.change_the_world(out);
        for directory in (0..2).filter(|_| self.started < self.runs.len()) {
            for (what, request) in [
                ("draws an id, in", None),
                ("has request 1, in", Some(1)),
                ("has request 2, in", Some(2)),
            ] {
                let name = (self.started as u8, what, directory as u8);
                step(out, self, name, |w| w.start(directory, request));
            }
        }
        for (me, run) in self.runs.iter().enumerate().filter_map(|(me, run)| Some((me, (*run)?))) {
            let what = match run.next {
                Next::Create => "sends its creation",
                Next::ReadRecord { .. } => "reads the record",
                Next::Order { .. } => "gives its order",
                Next::ReadLevel => "reads the level",
                Next::Register => "writes the register",
                Next::Sign => "writes its manifest",
            };
            step(out, self, (me as u8, what, NOBODY), |w| w.go_on(me, run));
            step(out, self, (me as u8, "is killed", NOBODY), |w| w.runs[me] = None);
        }
    }

    fn violation(&self) -> Option<&'static str> {
        self.harm
    }

    fn is_goal(&self) -> bool {
        self.holder.is_some() && self.row == Row::Used && self.started == self.runs.len()
    }
}

fn run(hazards: &'static [Hazard], bugs: &'static [Bug]) -> Outcome {
    println!("{hazards:?} {bugs:?}");
    let is_upgraded = !hazards.contains(&StartsAtAnOlderLevel);
    search(Creations { hazards, bugs, is_upgraded, ..Creations::default() }, false)
}

const LONE_UPGRADE: &[Hazard] = &[LoneCell, StartsAtAnOlderLevel];
const UPGRADE: &[Hazard] = &[StartsAtAnOlderLevel, OldTools];

#[test]
fn a_name_goes_to_one_command_and_its_retries() {
    for hazards in [&[OldTools], &[LoneCell], UPGRADE, LONE_UPGRADE] {
        run(hazards, &[]).expect(None);
    }
}

#[test]
fn each_rule_is_needed() {
    breaks(run(&[], &[RegisteredNamesAreSkipped]), SHARED, "writes the register");
    breaks(run(&[LoneCell], &[LoneCellIsNotAsked]), SHARED, "writes the register");
    breaks(run(&[], &[DrawnIdsAreShared]), SHARED, "draws an id, in");
    breaks(run(UPGRADE, &[OlderLevelIsTakenForProof]), SHARED, "release 0.5 creates it");
    breaks(run(LONE_UPGRADE, &[NumberIsReadAfterTheRecord]), SHARED, "gives its order");
    breaks(run(LONE_UPGRADE, &[LevelIsReadOnce]), SHARED, "the cell is upgraded");
    breaks(run(&[], &[CreationIgnoresTheTicket]), SHARED, "sends its creation");
    breaks(run(&[OldTools], &[CreationTakesAnUntakenName]), SHARED, "release 0.5 creates it");
}

#[test]
fn limits_that_remain() {
    breaks(run(&[LoneCell, SignedWithoutNew], &[]), SHARED, "it is signed without --new");
}
