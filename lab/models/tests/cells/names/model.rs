//! Rules 1 to 8. Cell 0 begins alone, and cell 1 is founded later.
//!
//! Names do not affect each other, so the first step picks one to watch. No directory is kept: any
//! command may run in a copy that is as old as it likes. Hosts keep every entry and manifest for ever.

use super::{Bug, Hazard};
use tallyguard_models::{Model, NOBODY, Step, step};

pub const TWO_VOLUMES: &str = "a name has two volumes";
pub const BOOTS_EMPTY: &str = "a name boots empty after use";
pub const NEVER_BOOTS: &str = "a name that was given out can never boot";
pub const RETIRED_KEY: &str = "a retired key takes a name";
pub const FALSE_REFUSAL: &str = "an entry takes effect after a final refusal";

/// The operator draws the salts below this one. This one was known from the start.
const KNOWN_SALT: u8 = 2;

#[derive(Clone, Copy, PartialEq, Hash)]
struct Tag {
    cell: usize,
    identity: u8,
    salt: u8,
}

#[derive(Clone, Copy, PartialEq, Hash)]
enum Name {
    Plain,
    Tagged(Tag),
    /// The caller keeps only the stem, so each run picks a cell.
    Stem,
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
enum Stage {
    #[default]
    Unfounded,
    Founded,
    Enrolled,
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
enum Mode {
    /// A first boot creates any name.
    #[default]
    Open,
    /// As a charter or release 0.4 leaves it: only the numbered `Enter` does.
    EnteredOnly,
    Restricted,
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
enum Row {
    #[default]
    Unknown,
    Empty,
    Used,
    /// A redirect or a tombstone.
    Ended,
}

#[derive(Clone, Copy, Default, Hash)]
struct Cell {
    stage: Stage,
    is_gone: bool,
    identity: u8,
    mode: Mode,
    salt: Option<u8>,
    has_retired_the_key: bool,
    is_full: bool,
    row: Row,
    row_follows_restriction: bool,
    /// Numbered orders that a host holds.
    held_restriction: bool,
    held_salts: [bool; 3],
    /// For each identity.
    held_entries: [bool; 2],
    salts_drawn: u8,
    /// Some directory may take this for the mesh's only cell.
    passes_for_alone: bool,
    has_manifest: bool,
    was_used: bool,
    was_promised: bool,
    was_refused_for_good: bool,
}

#[derive(Clone, Hash)]
pub struct Names {
    hazards: &'static [Hazard],
    bugs: &'static [Bug],
    name: Option<Name>,
    cells: [Cell; 2],
    harm: Option<&'static str>,
}

type Steps = Vec<(Step, Names)>;

impl Names {
    pub fn new(hazards: &'static [Hazard], bugs: &'static [Bug]) -> Self {
        let later = Cell { is_full: hazards.contains(&Hazard::FullCell), ..Cell::default() };
        let first = Cell { stage: Stage::Enrolled, passes_for_alone: true, ..Cell::default() };
        Self { hazards, bugs, name: None, cells: [first, later], harm: None }
    }

    fn may(&self, hazard: Hazard) -> bool {
        self.hazards.contains(&hazard)
    }

    fn has(&self, bug: Bug) -> bool {
        self.bugs.contains(&bug)
    }

    fn lies(&self, c: usize) -> bool {
        self.may([Hazard::FirstCellLies, Hazard::LaterCellLies][c])
    }

    fn tag(&self, cell: usize, salt: u8) -> Option<Name> {
        let identity = if self.has(Bug::TagOfLineage) { 0 } else { self.cells[cell].identity };
        Some(Name::Tagged(Tag { cell, identity, salt }))
    }

    /// Nobody can spell a tag before its salt has been drawn.
    fn can_be_spelt(&self) -> bool {
        let Some(Name::Tagged(tag)) = self.name else { return self.name == Some(Name::Plain) };
        let cell = self.cells[tag.cell];
        tag.identity <= cell.identity && (tag.salt == KNOWN_SALT || tag.salt < cell.salts_drawn)
    }

    fn needs_an_entry(&self) -> bool {
        self.may(Hazard::OnlyNewNodes) && self.name != Some(Name::Plain)
    }

    fn is_own_name(&self, c: usize) -> bool {
        let is_oldest = c == 0 || self.cells[0].is_gone;
        match self.name {
            Some(Name::Plain) => self.has(Bug::OldestCellKeepsPlainNames) && is_oldest,
            Some(Name::Stem) => self.cells[c].salt.is_some(),
            name => self.cells[c].salt.is_some_and(|salt| self.tag(c, salt) == name),
        }
    }

    /// Whether the cell can convince the tools that the name bears its tag.
    fn shows_the_tag(&self, c: usize) -> bool {
        if !self.lies(c) {
            return self.is_own_name(c);
        }
        let unsigned = self.has(Bug::SaltOnTheCellsWord).then_some(KNOWN_SALT);
        let mut salts = (0..self.cells[c].salts_drawn).chain(unsigned);
        salts.any(|salt| self.tag(c, salt) == self.name)
            || (self.has(Bug::TagIsNotRecomputed) && self.name != Some(Name::Plain))
    }

    fn pick_a_name(&self, out: &mut Steps) {
        let mut watch = |what, cell, name| step(out, self, (NOBODY, what, cell), |w| w.name = name);
        watch("the name is plain", NOBODY, Some(Name::Plain));
        if self.has(Bug::RepeatChoosesAgain) {
            watch("the name is a stem", NOBODY, Some(Name::Stem));
        }
        for (cell, identity) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
            for salt in 0..=KNOWN_SALT {
                let name = Name::Tagged(Tag { cell, identity, salt });
                watch("the name has a tag of cell", cell as u8, Some(name));
            }
        }
    }

    fn found(&self, out: &mut Steps) {
        let mut found = |what, mode, passes_for_alone| {
            step(out, self, (1, what, NOBODY), |w| {
                let it = &mut w.cells[1];
                (it.stage, it.mode, it.passes_for_alone) = (Stage::Founded, mode, passes_for_alone);
            });
        };
        let mode = if self.has(Bug::LaterCellStartsOpen) { Mode::Open } else { Mode::EnteredOnly };
        found("is founded", mode, self.may(Hazard::CopyLacksFirstCell));
        if self.may(Hazard::OldTools) {
            found("is founded by 0.4", Mode::Open, false);
        }
        if self.has(Bug::NobodyVouchesForALoneCell) {
            found("is founded as the only cell", Mode::Open, true);
        }
    }

    /// Each step is a place at which `cell install` may be cut off, and repeated from any copy.
    fn install(&self, c: usize, out: &mut Steps) {
        let (me, now) = (c as u8, self.cells[c]);
        if now.stage == Stage::Founded {
            step(out, self, (me, "is enrolled", NOBODY), |w| w.cells[c].stage = Stage::Enrolled);
        }
        if now.mode != Mode::Restricted {
            step(out, self, (me, "is sent its restriction", NOBODY), |w| {
                let it = &mut w.cells[c];
                it.held_restriction = true;
                if c == 0 && now.mode == Mode::Open && now.has_manifest && now.row == Row::Unknown {
                    it.was_promised = true;
                    if !self.has(Bug::RegisteredNamesAreNotEntered) {
                        it.row = Row::Empty;
                    }
                }
            });
        }
        if now.mode == Mode::Open && self.may(Hazard::OldTools) {
            let name = (me, "is told by 0.4 to await entries", NOBODY);
            step(out, self, name, |w| w.cells[c].mode = Mode::EnteredOnly);
        }
        let is_ready = |it: &Cell| it.mode == Mode::Restricted || it.is_gone;
        let are_ready = self.cells.iter().all(is_ready) || self.has(Bug::TagsDoNotWait);
        let awaited =
            if self.has(Bug::SaltAwaitsOnlyItsOwnEnrolment) { now } else { self.cells[1] };
        let may_tag = are_ready && is_ready(&now) && awaited.stage == Stage::Enrolled;
        if may_tag && now.salt.is_none() && now.salts_drawn < KNOWN_SALT {
            let salt = if self.has(Bug::NoSalt) { KNOWN_SALT } else { now.salts_drawn };
            step(out, self, (me, "is sent salt", salt), |w| {
                w.cells[c].held_salts[salt as usize] = true;
                w.cells[c].salts_drawn += 1;
            });
        }
    }

    fn obey(&self, c: usize, out: &mut Steps) {
        let (me, now) = (c as u8, self.cells[c]);
        if now.held_restriction {
            step(out, self, (me, "is restricted", NOBODY), |w| {
                (w.cells[c].mode, w.cells[c].held_restriction) = (Mode::Restricted, false);
            });
        }
        for salt in (0..=KNOWN_SALT).filter(|&salt| now.held_salts[salt as usize]) {
            if now.salt.is_none() || self.has(Bug::TakesASecondSalt) {
                step(out, self, (me, "takes salt", salt), |w| {
                    (w.cells[c].salt, w.cells[c].held_salts[salt as usize]) = (Some(salt), false);
                    if self.is_own_name(c) && !w.is_own_name(c) && now.row == Row::Unknown {
                        w.harm = Some(NEVER_BOOTS);
                    }
                });
            }
        }
        if now.is_full {
            step(out, self, (me, "is given room", NOBODY), |w| w.cells[c].is_full = false);
        }
        if self.may(Hazard::StolenKey) {
            let name = (me, "retires the stolen key", NOBODY);
            step(out, self, name, |w| w.cells[c].has_retired_the_key = true);
        }
    }

    fn take_entries(&self, c: usize, out: &mut Steps) {
        let (me, now) = (c as u8, self.cells[c]);
        let fits = self.is_own_name(c) || self.has(Bug::CellIgnoresTheTag);
        let is_vacant = now.row == Row::Unknown || self.has(Bug::EntryOverwrites);
        if now.mode != Mode::Restricted || !fits || !is_vacant {
            return;
        }
        let mut take = |what, harm| {
            step(out, self, (me, what, NOBODY), |w| {
                (w.cells[c].row, w.cells[c].row_follows_restriction) = (Row::Empty, true);
                w.harm = harm;
            });
        };
        let is_held = now.held_entries[now.identity as usize]
            || (now.held_entries[0] && self.has(Bug::EntryNamesTheLineage));
        if is_held && !now.is_full {
            take("takes a held entry", now.was_refused_for_good.then_some(FALSE_REFUSAL));
        }
        let is_valid = !now.has_retired_the_key || self.has(Bug::EntrySkipsTheSignerFloor);
        if self.may(Hazard::StolenKey) && is_valid && !now.is_full && self.can_be_spelt() {
            take("takes the stolen key's entry", now.has_retired_the_key.then_some(RETIRED_KEY));
        }
        if is_held && now.is_full && self.has(Bug::RefusalIsFinal) {
            let name = (me, "refuses an entry", NOBODY);
            step(out, self, name, |w| w.cells[c].was_refused_for_good = true);
        }
    }

    fn sign(&self, c: usize, out: &mut Steps) {
        let (me, now) = (c as u8, self.cells[c]);
        let mut sign =
            |what| step(out, self, (me, what, NOBODY), |w| w.cells[c].has_manifest = true);
        // With no network, or with the cell hidden by its hosts.
        if now.passes_for_alone && self.can_be_spelt() {
            if self.name == Some(Name::Plain) || self.has(Bug::LoneDirectorySignsTags) {
                sign("gets a manifest from a copy that knows no other cell");
            } else if self.may(Hazard::OldTools) {
                sign("gets a manifest from 0.4");
            }
        }
        let is_repeat = now.identity > 0 && now.has_manifest;
        if now.is_gone || (is_repeat && !self.may(Hazard::RepeatAfterRecovery)) {
            return;
        }
        if self.shows_the_tag(c) && !now.was_refused_for_good {
            if now.row != Row::Unknown || self.lies(c) {
                sign("gets a manifest from --new");
            }
            let name = (me, "is sent an entry by --new", NOBODY);
            step(out, self, name, |w| w.cells[c].held_entries[now.identity as usize] = true);
        }
        // Order numbers make 0.4's search and its entry one step. After a loss it wants a mark.
        let takes_it = |it: &Cell| match it.mode {
            Mode::Open => false,
            Mode::EnteredOnly => true,
            Mode::Restricted => self.has(Bug::TakesTheOldEnter),
        };
        let is_new =
            self.cells.iter().all(|it| takes_it(it) && !it.is_gone && it.row == Row::Unknown);
        if self.may(Hazard::OldTools) && is_new && self.can_be_spelt() && !self.needs_an_entry() {
            step(out, self, (me, "takes 0.4's Enter", NOBODY), |w| {
                (w.cells[c].row, w.cells[c].has_manifest) = (Row::Empty, true);
            });
        }
    }

    fn serve(&self, c: usize, out: &mut Steps) {
        let (me, now) = (c as u8, self.cells[c]);
        let is_empty = now.row == Row::Empty
            || (now.row == Row::Unknown && now.mode == Mode::Open && !self.needs_an_entry());
        if now.has_manifest && self.lies(c) {
            step(out, self, (me, "lies, and serves it", NOBODY), |w| w.cells[c].was_used = true);
        } else if now.has_manifest && is_empty {
            step(out, self, (me, "boots it empty", NOBODY), |w| {
                (w.cells[c].row, w.cells[c].was_used) = (Row::Used, true);
                w.harm = now.was_used.then_some(BOOTS_EMPTY);
            });
        }
        if now.row == Row::Used {
            step(out, self, (me, "moves or retires it", NOBODY), |w| w.cells[c].row = Row::Ended);
        }
    }

    /// Only a record that is newer than the restriction is lost: an open cell has no defence.
    fn recover(&self, c: usize, out: &mut Steps) {
        let now = self.cells[c];
        let whole = Cell { identity: 1, held_restriction: false, held_salts: [false; 3], ..now };
        let row = if now.row_follows_restriction { Row::Unknown } else { now.row };
        let is_alone = c == 0 && self.cells[1].stage != Stage::Enrolled;
        let stays_open = is_alone || self.has(Bug::PlanDoesNotRestrict);
        let mode = if stays_open { Mode::Open } else { Mode::EnteredOnly };
        let mut recover = |what, it| step(out, self, (c as u8, what, NOBODY), |w| w.cells[c] = it);
        recover("is recovered", whole);
        recover("is recovered without the record", Cell { row, ..whole });
        if now.mode == Mode::Restricted && self.may(Hazard::RecoveryLosesOrders) {
            recover("is recovered without its orders", Cell { row, mode, salt: None, ..whole });
        }
    }
}

impl Model for Names {
    fn steps(&self, out: &mut Steps) {
        if self.name.is_none() {
            return self.pick_a_name(out);
        }
        let is_founded = self.cells[1].stage != Stage::Unfounded;
        if !is_founded {
            self.found(out);
        }
        for (c, cell) in self.cells.iter().enumerate().take(1 + usize::from(is_founded)) {
            if cell.stage == Stage::Enrolled {
                self.sign(c, out);
            }
            if cell.is_gone && !self.may(Hazard::GivenUpCellRuns) {
                continue;
            }
            self.obey(c, out);
            self.take_entries(c, out);
            self.serve(c, out);
            if is_founded && !cell.is_gone {
                self.install(c, out);
            }
            if self.may(Hazard::Recovery) && self.cells.iter().all(|it| it.identity == 0) {
                self.recover(c, out);
            }
        }
        step(out, self, (0, "is given up", NOBODY), |w| w.cells[0].is_gone = true);
    }

    fn violation(&self) -> Option<&'static str> {
        let first = self.cells[0];
        let is_shut_out =
            first.was_promised && first.mode == Mode::Restricted && first.row == Row::Unknown;
        let is_doubled = self.cells.iter().all(|it| it.was_used);
        self.harm.or(is_doubled.then_some(TWO_VOLUMES)).or(is_shut_out.then_some(NEVER_BOOTS))
    }

    fn is_goal(&self) -> bool {
        let is_recovered = |it: &Cell| it.identity > 0 || !self.may(Hazard::Recovery);
        self.cells.iter().any(|it| it.row_follows_restriction && it.was_used && is_recovered(it))
    }
}
