//! `--new` exits 0 for one command and its retries: the rules of `journal/request-ids.md`.
//!
//! Three runs want one name, each in either mesh directory, and with a request id or none. One with
//! none has either of two places for its manifest. Any may be killed at any step. A manifest may boot as
//! soon as it is written.

use crate::breaks;
use tallyguard_models::{Model, NOBODY, Outcome, Step, search, step};
use {Bug::*, Hazard::*};

const SHARED: &str = "a run gets a manifest for a name that another command has created";
const TWO_PLACES: &str = "commands with no request id leave manifests in two places";
const NOT_EMPTY: &str = "a run gets a manifest for a volume that had booted before it began";
const RETRY_REFUSED: &str = "a retry is refused, though no other command has run";

#[derive(Debug, Clone, Copy, PartialEq, Hash)]
enum Hazard {
    LoneCell,
    SecondDirectory,
    SecondPlace,
    StartsAtLevel6,
    /// Release 0.5 enters the name with no ticket.
    OldTools,
}

#[derive(Debug, Clone, Copy, PartialEq, Hash)]
enum Bug {
    RegisteredNamesAreSkipped,
    NotesAreNotLocked,
    CopiedNotesCount,
    NoteEndsWithTheRegister,
    NoteServesAnyPlace,
    RegisterIsCheckedOnce,
    Level6IsTakenForProof,
    NoBegin,
    BeginComesFirst,
    CreationIgnoresTheTicket,
    CreationTakesAnUntakenName,
}

#[derive(Clone, Copy, PartialEq, Hash)]
enum Ticket {
    OfRequest(u8),
    DrawnBy(usize),
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
enum Row {
    #[default]
    Unknown,
    Unused(Option<Ticket>),
    Used,
}

#[derive(Clone, Copy, Default, Hash)]
struct Directory {
    /// With the request that created the name, if it had one.
    registered: Option<Option<u8>>,
    note: Option<Ticket>,
    /// Where the note's command may have left a manifest.
    place: Option<u8>,
}

#[derive(Clone, Copy, PartialEq, Hash)]
enum Next {
    Create,
    FirstEntry,
    SecondEntry,
    Register,
    Narrow,
    Sign,
    End,
}

#[derive(Clone, Copy, Hash)]
struct Run {
    directory: usize,
    request: Option<u8>,
    place: u8,
    ticket: Ticket,
    /// The register had the name, with no request.
    was_registered: bool,
    began_after_the_boot: bool,
    next: Next,
}

#[derive(Clone, Default, Hash)]
struct Creations {
    hazards: &'static [Hazard],
    bugs: &'static [Bug],
    is_at_level_7: bool,
    row: Row,
    directories: [Directory; 2],
    runs: [Option<Run>; 3],
    started: usize,
    /// The request of the first run, or else its directory.
    first: Option<Result<u8, usize>>,
    has_rivals: bool,
    has_manifest: bool,
    /// Where a run with no request has left a manifest.
    used_place: Option<u8>,
    /// The request of a command that has exited 0, if it had one.
    creator: Option<Option<u8>>,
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

    fn is_anothers(&self, request: Option<u8>) -> bool {
        self.creator.is_some_and(|creator| creator.is_none() || creator != request)
    }

    fn refuse(&mut self, me: usize, request: Option<u8>) {
        self.runs[me] = None;
        if !self.has_rivals && self.row != Row::Used && !self.is_anothers(request) {
            self.harm = Some(RETRY_REFUSED);
        }
    }

    fn start(&mut self, directory: usize, request: Option<u8>, place: u8) {
        let (me, mut here, command) =
            (self.started, self.directories[directory], request.ok_or(directory));
        self.started += 1;
        here.note.take_if(|_| here.place.is_some_and(|it| it != place));
        self.has_rivals |= place != 0;
        self.has_rivals |= *self.first.get_or_insert(command) != command;
        self.has_rivals |= request.is_none() && self.runs.iter().any(Option::is_some);
        let is_lone = self.may(LoneCell);
        let may_be_ours = if request.is_some() { !is_lone } else { here.note.is_some() };
        let was_registered = here.registered == Some(None) && may_be_ours;
        let ticket = request.map_or(here.note.unwrap_or(Ticket::DrawnBy(me)), Ticket::OfRequest);
        let next = match () {
            _ if here.registered.is_some() && self.has(RegisteredNamesAreSkipped) => Next::Sign,
            _ if is_lone => Next::Register,
            _ if self.is_at_level_7 => Next::Create,
            _ => Next::FirstEntry,
        };
        let began_after_the_boot = self.row == Row::Used;
        let run =
            Run { directory, request, place, ticket, was_registered, began_after_the_boot, next };
        let lacks_proof = was_registered && request.is_some() && next == Next::FirstEntry;
        if next != Next::Sign
            && (!self.register_allows(run)
                || (is_lone && began_after_the_boot)
                || (lacks_proof && !self.has(Level6IsTakenForProof)))
        {
            return self.refuse(me, request);
        }
        if request.is_none() {
            self.directories[directory].note = Some(ticket);
        }
        self.runs[me] = Some(run);
    }

    fn register_allows(&self, run: Run) -> bool {
        match self.directories[run.directory].registered {
            None => true,
            Some(None) => run.was_registered,
            Some(request) => request == run.request,
        }
    }

    fn holds_a_note(&self, directory: usize) -> bool {
        let mut runs = self.runs.iter().flatten();
        runs.any(|it| it.directory == directory && it.request.is_none())
            && !self.has(NotesAreNotLocked)
    }

    /// The row that the cell is left with, unless it refuses.
    fn answer(&self, run: Run) -> Option<Row> {
        let is_take = (run.next == Next::FirstEntry) != self.has(BeginComesFirst);
        let taken = Row::Unused(Some(run.ticket));
        match (run.next, self.row) {
            (Next::Create, Row::Unknown) => Some(taken),
            (_, row) if row == taken => Some(row),
            (Next::Create, Row::Unused(Some(_))) if self.has(CreationIgnoresTheTicket) => {
                Some(self.row)
            }
            (Next::Create, Row::Unused(None)) if self.has(CreationTakesAnUntakenName) => {
                Some(taken)
            }
            (Next::Create, _) | (_, Row::Unused(Some(_))) => None,
            (_, Row::Used) => is_take.then_some(Row::Used),
            _ => Some(if is_take { taken } else { Row::Unused(None) }),
        }
    }

    fn go_on(&mut self, me: usize, run: Run) {
        let next = match run.next {
            Next::Create | Next::FirstEntry | Next::SecondEntry => {
                let Some(row) = self.answer(run) else { return self.refuse(me, run.request) };
                self.row = row;
                let has_another = run.next == Next::FirstEntry && !self.has(NoBegin);
                if has_another { Next::SecondEntry } else { Next::Register }
            }
            Next::Register => {
                if !self.register_allows(run) && !self.has(RegisterIsCheckedOnce) {
                    return self.refuse(me, run.request);
                }
                let ends_note = self.has(NoteEndsWithTheRegister);
                let here = &mut self.directories[run.directory];
                here.registered = Some(here.registered.flatten().or(run.request));
                here.note.take_if(|_| ends_note);
                Next::Narrow
            }
            Next::Narrow => {
                if run.request.is_none() && !self.has(NoteServesAnyPlace) {
                    self.directories[run.directory].place = Some(run.place);
                }
                Next::Sign
            }
            Next::Sign => {
                self.has_manifest = true;
                let harm = run.began_after_the_boot.then_some(NOT_EMPTY);
                self.harm = harm.or(self.is_anothers(run.request).then_some(SHARED));
                if run.request.is_none() && *self.used_place.get_or_insert(run.place) != run.place {
                    self.harm.get_or_insert(TWO_PLACES);
                }
                Next::End
            }
            Next::End => {
                self.harm = self.is_anothers(run.request).then_some(SHARED);
                (self.runs[me], self.creator) = (None, Some(run.request));
                return self.directories[run.directory].note = None;
            }
        };
        self.runs[me] = Some(Run { next, ..run });
    }

    fn change_the_world(&self, out: &mut Steps) {
        if self.has_manifest {
            step(out, self, (NOBODY, "the volume boots", NOBODY), |w| w.row = Row::Used);
        }
        step(out, self, (NOBODY, "the cell reaches level 7", NOBODY), |w| w.is_at_level_7 = true);
        if self.may(OldTools) && matches!(self.row, Row::Unknown) {
            step(out, self, (NOBODY, "release 0.5 creates it", NOBODY), |w| {
                (w.row, w.creator, w.has_manifest) = (Row::Unused(None), Some(None), true);
                w.directories[0].registered.get_or_insert(None);
            });
        }
        if self.may(SecondDirectory) && self.runs.iter().flatten().all(|it| it.directory == 0) {
            let [original, other] = self.directories;
            step(out, self, (0, "is copied over", 1), |w| {
                let note = original.note.filter(|_| self.has(CopiedNotesCount));
                (w.directories[1], w.has_rivals) = (Directory { note, ..original }, true);
            });
            for (from, into) in [(original, 1), (other, 0)] {
                step(out, self, (NOBODY, "the other is merged into", into as u8), |w| {
                    let own = &mut w.directories[into].registered;
                    *own = from.registered.map(|theirs| own.flatten().or(theirs)).or(*own);
                });
            }
        }
    }
}

impl Model for Creations {
    fn steps(&self, out: &mut Steps) {
        self.change_the_world(out);
        for directory in 0..1 + usize::from(self.may(SecondDirectory)) {
            for (what, request, place) in [
                ("starts in", None, 0),
                ("has another place, in", None, 1),
                ("has request 1, in", Some(1), 0),
                ("has request 2, in", Some(2), 0),
            ] {
                if self.started < self.runs.len()
                    && (place == 0 || self.may(SecondPlace))
                    && !(request.is_none() && self.holds_a_note(directory))
                {
                    let name = (self.started as u8, what, directory as u8);
                    step(out, self, name, |w| w.start(directory, request, place));
                }
            }
        }
        for (me, run) in self.runs.iter().enumerate().filter_map(|(me, run)| Some((me, (*run)?))) {
            let what = match run.next {
                Next::Create => "sends its creation",
                Next::FirstEntry => "sends its first entry",
                Next::SecondEntry => "sends its second entry",
                Next::Register => "writes the register",
                Next::Narrow => "notes its place",
                Next::Sign => "writes its manifest",
                Next::End => "exits 0",
            };
            step(out, self, (me as u8, what, NOBODY), |w| w.go_on(me, run));
            step(out, self, (me as u8, "is killed", NOBODY), |w| w.runs[me] = None);
        }
    }

    fn violation(&self) -> Option<&'static str> {
        self.harm
    }

    fn is_goal(&self) -> bool {
        self.creator.is_some() && self.row == Row::Used && self.started == self.runs.len()
    }
}

fn run(hazards: &'static [Hazard], bugs: &'static [Bug]) -> Outcome {
    println!("{hazards:?} {bugs:?}");
    let is_at_level_7 = !hazards.contains(&StartsAtLevel6);
    search(Creations { hazards, bugs, is_at_level_7, ..Creations::default() }, false)
}

const UPGRADE: &[Hazard] = &[SecondDirectory, StartsAtLevel6];

#[test]
fn a_name_goes_to_one_command_and_its_retries() {
    run(&[SecondDirectory, OldTools], &[]).expect(None);
    run(UPGRADE, &[]).expect(None);
    run(&[LoneCell, SecondPlace], &[]).expect(None);
    run(&[SecondDirectory, SecondPlace], &[]).expect(None);
}

#[test]
fn each_rule_is_needed() {
    breaks(run(&[], &[RegisteredNamesAreSkipped]), SHARED, "writes the register");
    breaks(run(&[], &[NotesAreNotLocked]), SHARED, "starts in");
    breaks(run(&[SecondDirectory], &[CopiedNotesCount]), SHARED, "is copied over");
    breaks(run(&[], &[NoteEndsWithTheRegister]), RETRY_REFUSED, "is killed");
    breaks(run(&[SecondPlace], &[NoteServesAnyPlace]), TWO_PLACES, "is killed");
    breaks(run(&[LoneCell], &[RegisterIsCheckedOnce]), SHARED, "writes the register");
    breaks(run(UPGRADE, &[NoBegin]), NOT_EMPTY, "the volume boots");
    breaks(run(UPGRADE, &[BeginComesFirst]), RETRY_REFUSED, "the cell reaches level 7");
    breaks(run(&[SecondDirectory], &[CreationIgnoresTheTicket]), SHARED, "sends its creation");
    let untaken = run(&[SecondDirectory, OldTools], &[CreationTakesAnUntakenName]);
    breaks(untaken, SHARED, "release 0.5 creates it");
    breaks(run(&[StartsAtLevel6, OldTools], &[Level6IsTakenForProof]), SHARED, "has request 1, in");
}

#[test]
fn limits_that_remain() {
    breaks(run(&[LoneCell, SecondDirectory], &[]), SHARED, "writes the register");
    breaks(
        run(&[SecondDirectory, StartsAtLevel6, OldTools], &[]),
        SHARED,
        "release 0.5 creates it",
    );
}
