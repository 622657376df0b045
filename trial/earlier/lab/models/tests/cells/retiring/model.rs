//! Rules 15 to 19. Cell 0 is retired, while one volume moves among three cells.
//!
//! Other operators order moves all the while, and hosts hold them back. The retirement may pause for
//! ever at any step. Its end must stay in reach, with the volume served: otherwise that is stranded.

use super::{Bug, Hazard};
use tallyguard_models::{Model, NOBODY, Step, step};

pub const CUT_OFF: &str = "a program cannot reach its live volume";
pub const REVIVED: &str = "a destroyed volume is served again";
pub const CAPTURED: &str = "a cell that never had the volume serves it";
const FORKED: &str = "the volume is live in two cells";

const LEAVER: usize = 0;
/// The cell that may lie, be founded late, or have a higher floor.
const ODD: usize = 2;

#[derive(Clone, Copy, Default, PartialEq, Hash)]
enum Row {
    #[default]
    Unknown,
    Live {
        moves: u8,
    },
    Moved {
        to: usize,
        moves: u8,
    },
    Destroyed,
}

#[derive(Clone, Copy, Hash)]
struct OpenMove {
    to: usize,
    moves: u8,
    has_arrived: bool,
    key_is_retired: bool,
}

#[derive(Clone, Copy, Default, Hash)]
struct Cell {
    is_unfounded: bool,
    row: Row,
    /// It has obeyed the order that cell 0 is leaving.
    is_told: bool,
    /// A move with the next number, which any other order voids.
    held_move: Option<usize>,
    open: Option<OpenMove>,
}

#[derive(Clone, Copy, PartialEq, Hash)]
enum Retirement {
    Telling,
    /// For this cell's open moves. The cells are asked one by one.
    Waiting(usize),
    Draining,
    /// Live volumes and open moves are two questions, and it has the first answer.
    HalfChecked,
    Saved,
    SignedAgain,
    Restarted,
    GivenUp,
}

#[derive(Clone, Hash)]
pub struct Retiring {
    hazards: &'static [Hazard],
    bugs: &'static [Bug],
    cells: [Cell; 3],
    retirement: Retirement,
    is_cordoned: bool,
    was_drained: bool,
    saved: Row,
    born_in: usize,
    is_born: bool,
    was_destroyed: bool,
    was_lost: bool,
    /// The cells that the installed manifest names, and that the running instance calls.
    manifest: usize,
    instance: usize,
    moves_left: u8,
    has_retired_a_key: bool,
    has_recovered: bool,
}

type Steps = Vec<(Step, Retiring)>;

impl Retiring {
    pub fn new(hazards: &'static [Hazard], bugs: &'static [Bug], moves: u8) -> Self {
        let mut cells = [Cell::default(); 3];
        cells[ODD].is_unfounded = hazards.contains(&Hazard::LateCell);
        let born_in = usize::from(hazards.contains(&Hazard::BornElsewhere));
        Self {
            hazards,
            bugs,
            cells,
            retirement: Retirement::Telling,
            is_cordoned: false,
            was_drained: false,
            saved: Row::Unknown,
            born_in,
            is_born: false,
            was_destroyed: false,
            was_lost: false,
            manifest: born_in,
            instance: born_in,
            moves_left: moves,
            has_retired_a_key: false,
            has_recovered: false,
        }
    }

    fn may(&self, hazard: Hazard) -> bool {
        self.hazards.contains(&hazard)
    }

    fn has(&self, bug: Bug) -> bool {
        self.bugs.contains(&bug)
    }

    fn runs(&self, c: usize) -> bool {
        !self.cells[c].is_unfounded && (c != LEAVER || self.retirement != Retirement::GivenUp)
    }

    fn live(&self) -> impl Iterator<Item = usize> {
        (0..3).filter(|&c| matches!(self.cells[c].row, Row::Live { .. }))
    }

    /// A volume that is sent to a liar is at its mercy, so none is.
    fn destinations(&self, from: usize, heeds_floors: bool) -> impl Iterator<Item = usize> {
        let is_shunned = self.may(Hazard::Liar) || (self.may(Hazard::HigherFloor) && heeds_floors);
        (0..3).filter(move |&to| to != from && self.runs(to) && !(to == ODD && is_shunned))
    }

    /// Follows redirects, with `saved` in place of a given-up cell. None if the trail breaks there.
    fn follow(&self, mut at: usize, saved: Option<Row>) -> Option<(usize, Row)> {
        let mut seen = 0;
        loop {
            match if self.runs(at) { self.cells[at].row } else { saved? } {
                Row::Moved { to, moves } if moves > seen => (at, seen) = (to, moves),
                row => return Some((at, row)),
            }
        }
    }

    fn export(&mut self, from: usize, to: usize) {
        let it = &mut self.cells[from];
        it.held_move = None;
        if let Row::Live { moves } = it.row {
            let moves = moves + 1;
            it.row = Row::Moved { to, moves };
            it.open = Some(OpenMove { to, moves, has_arrived: false, key_is_retired: false });
        }
    }

    fn create(&self, out: &mut Steps) {
        let (c, home) = (self.born_in, self.cells[self.born_in]);
        if self.is_born || !self.runs(c) || (c == LEAVER && self.is_cordoned) {
            return;
        }
        let is_leaving = c == LEAVER && home.is_told;
        let mut create = |what| {
            step(out, self, (c as u8, what, NOBODY), |w| {
                (w.cells[c].row, w.is_born) = (Row::Live { moves: 0 }, true);
            });
        };
        if !is_leaving || self.has(Bug::LeaverTakesEntries) {
            create("takes a held entry");
        } else if self.may(Hazard::Unrestricted) && self.has(Bug::LeaverRefusesOnlyEntries) {
            create("creates it at a first boot");
        }
    }

    fn order(&self, c: usize, out: &mut Steps) {
        let (me, now) = (c as u8, self.cells[c]);
        let refuses = |to| to == LEAVER && now.is_told && !self.has(Bug::OthersStillSendToIt);
        if matches!(now.row, Row::Live { .. }) {
            let is_shunned = self.is_cordoned || self.cells[LEAVER].is_told;
            for to in self.destinations(c, true).filter(|_| self.moves_left > 0) {
                let is_blind = to == LEAVER && is_shunned;
                if !is_blind || self.may(Hazard::OldTools) {
                    let what = if is_blind { "is sent 0.4's move to" } else { "is sent a move to" };
                    step(out, self, (me, what, to as u8), |w| {
                        (w.cells[c].held_move, w.moves_left) = (Some(to), w.moves_left - 1);
                    });
                }
            }
            if self.may(Hazard::Destruction) {
                step(out, self, (me, "destroys it", NOBODY), |w| {
                    (w.cells[c].row, w.cells[c].held_move) = (Row::Destroyed, None);
                    w.was_destroyed = true;
                });
            }
        }
        if let Some(to) = now.held_move.filter(|&to| !refuses(to)) {
            step(out, self, (me, "obeys a held move to", to as u8), |w| w.export(c, to));
        }
        if let Some(open) = now.open.filter(|it| it.key_is_retired)
            && !(refuses(open.to) && self.has(Bug::RepeatCountsAsANewMove))
        {
            step(out, self, (me, "has its open move ordered again", NOBODY), |w| {
                w.cells[c].open = Some(OpenMove { key_is_retired: false, ..open });
                w.cells[c].held_move = None;
            });
        }
    }

    /// A batch can be delivered again and again, until its receipt is back.
    fn deliver(&self, c: usize, out: &mut Steps) {
        let Some(open) = self.cells[c].open.filter(|it| self.runs(it.to)) else { return };
        let is_barred =
            open.to == LEAVER && self.is_cordoned && self.has(Bug::CordonRefusesImports);
        if !open.key_is_retired && !is_barred {
            step(out, self, (open.to as u8, "imports it from", c as u8), |w| {
                w.cells[c].open = Some(OpenMove { has_arrived: true, ..open });
                let it = &mut w.cells[open.to];
                let is_behind = matches!(it.row, Row::Moved { moves, .. } if moves < open.moves);
                if is_behind || it.row == Row::Unknown {
                    (it.row, it.open) = (Row::Live { moves: open.moves }, None);
                }
            });
        }
        if open.has_arrived {
            step(out, self, (c as u8, "gets its receipt", NOBODY), |w| w.cells[c].open = None);
        }
    }

    fn retire(&self, out: &mut Steps) {
        use Retirement::*;
        let leaver = self.cells[LEAVER];
        let (is_live, is_moving) = (self.live().any(|c| c == LEAVER), leaver.open.is_some());
        let mut go = |what, next| {
            step(out, self, (NOBODY, what, NOBODY), |w| {
                w.retirement = next;
                let is_left_out = self.has(Bug::NoTombstoneIsSaved) && leaver.row == Row::Destroyed;
                if next == Saved && !is_left_out {
                    w.saved = leaver.row;
                }
            });
        };
        let must_tell = |c: &usize| *c == LEAVER || !self.has(Bug::OthersAreNotTold);
        let mut untold =
            (0..3).filter(must_tell).filter(|&c| self.runs(c) && !self.cells[c].is_told);
        let sends_to_it = |c: usize| self.cells[c].open.is_some_and(|it| it.to == LEAVER);
        let answers = [("finds nothing live", !is_live), ("finds nothing moving", !is_moving)];
        let [first, second] =
            if self.has(Bug::AsksForMovesFirst) { [answers[1], answers[0]] } else { answers };
        let is_its_volume = match self.has(Bug::OnlyDrainedVolumesAreSigned) {
            true => self.was_drained,
            false => matches!(self.saved, Row::Moved { .. }),
        };
        match self.retirement {
            Telling => match untold.next() {
                None => go("every cell has been told", Waiting(1)),
                Some(first) => untold.chain([first]).for_each(|c| {
                    step(out, self, (c as u8, "is told that 0 is leaving", NOBODY), |w| {
                        (w.cells[c].is_told, w.cells[c].held_move) = (true, None);
                    });
                }),
            },
            Waiting(c) if !sends_to_it(c) || self.has(Bug::DoesNotWaitForOpenMoves) => {
                go("finds no open move to it", if c == ODD { Draining } else { Waiting(ODD) });
            }
            Draining if first.1 => go(first.0, HalfChecked),
            HalfChecked if second.1 => go(second.0, Saved),
            Saved if !is_its_volume || self.was_destroyed || self.has(Bug::IsGivenUpAtOnce) => {
                go("0 is given up", GivenUp);
            }
            SignedAgain if self.has(Bug::ProgramsAreNotRestarted) => go("0 is given up", GivenUp),
            Restarted => go("0 is given up", GivenUp),
            _ => {}
        }
        if is_live && matches!(self.retirement, Draining | HalfChecked) {
            for to in self.destinations(LEAVER, !self.has(Bug::DrainIgnoresFloors)) {
                step(out, self, (0, "is drained to", to as u8), |w| {
                    w.export(LEAVER, to);
                    w.was_drained = true;
                });
            }
        }
    }

    /// The liar claims the highest move number. It wins unless another cell's claim conflicts.
    fn poll(&self) -> Option<usize> {
        let claims = |c: &usize| matches!(self.cells[*c].row, Row::Live { .. } | Row::Destroyed);
        match (0..3).filter(|&c| self.runs(c)).find(claims) {
            Some(c) => (self.cells[c].row != Row::Destroyed).then_some(c),
            None => self.may(Hazard::Liar).then_some(ODD),
        }
    }

    fn sign(&self, out: &mut Steps) {
        let mut sign = |what, cell: Option<usize>| {
            let Some(cell) = cell else { return };
            step(out, self, (cell as u8, what, NOBODY), |w| {
                w.manifest = cell;
                if w.retirement == Retirement::Saved {
                    w.retirement = Retirement::SignedAgain;
                }
            });
        };
        // The register may be as old as the volume.
        for start in [self.born_in, self.manifest] {
            let saved = Some(self.saved).filter(|&it| it != Row::Unknown);
            match self.follow(start, saved.filter(|_| !self.has(Bug::NothingIsSaved))) {
                Some((at, Row::Live { .. })) => sign("is named by a new manifest", Some(at)),
                None if self.is_born => sign("is found by a poll", self.poll()),
                _ => {}
            }
            if self.follow(start, None).is_none() && self.is_born {
                if self.has(Bug::CopyTakesRetirementForLoss) {
                    sign("is found by a copy that lacks the saved rows", self.poll());
                }
                if self.may(Hazard::OldToolsPoll) {
                    sign("is found by 0.4's poll", self.may(Hazard::Liar).then_some(ODD));
                }
            }
        }
        if self.has(Bug::ToolsAlwaysPoll) && self.is_born {
            sign("is found by a poll", self.poll());
        }
    }

    fn program(&self, out: &mut Steps) {
        step(out, self, (NOBODY, "the program restarts", NOBODY), |w| {
            w.instance = w.manifest;
            if w.retirement == Retirement::SignedAgain {
                w.retirement = Retirement::Restarted;
            }
        });
        if self.has(Bug::ProgramAsksAnyCell) && self.may(Hazard::Liar) && self.is_born {
            step(out, self, (NOBODY, "the program asks another cell", NOBODY), |w| {
                w.instance = ODD
            });
        }
    }

    fn upset(&self, out: &mut Steps) {
        step(out, self, (0, "is cordoned", NOBODY), |w| w.is_cordoned = true);
        // The model of revocations shows how a new cell gets all that an older one has.
        if self.cells[ODD].is_unfounded {
            step(out, self, (ODD as u8, "is founded", NOBODY), |w| {
                w.cells[ODD].is_unfounded = false;
                w.cells[ODD].is_told = w.cells[1].is_told && !self.has(Bug::LeavingIsNoFloor);
            });
        }
        if self.may(Hazard::RetiredKey) && !self.has_retired_a_key {
            step(out, self, (NOBODY, "the signing key is retired", NOBODY), |w| {
                w.has_retired_a_key = true;
                for it in &mut w.cells {
                    it.held_move = None;
                    it.open.iter_mut().for_each(|open| open.key_is_retired = !open.has_arrived);
                }
            });
        }
        if self.may(Hazard::Recovery) && !self.has_recovered {
            step(out, self, (1, "is recovered without its last order", NOBODY), |w| {
                (w.has_recovered, w.cells[1].held_move) = (true, None);
                w.cells[1].is_told &= !self.has(Bug::LeavingIsNoFloor);
            });
            if self.may(Hazard::LostRecord) && self.live().any(|c| c == 1) {
                step(out, self, (1, "is recovered without the record", NOBODY), |w| {
                    (w.has_recovered, w.was_lost) = (true, true);
                    (w.cells[1].row, w.cells[1].held_move) = (Row::Unknown, None);
                });
            }
        }
    }
}

impl Model for Retiring {
    fn steps(&self, out: &mut Steps) {
        for c in (0..3).filter(|&c| self.runs(c)) {
            self.order(c, out);
            self.deliver(c, out);
        }
        self.create(out);
        self.retire(out);
        self.sign(out);
        self.program(out);
        self.upset(out);
    }

    fn violation(&self) -> Option<&'static str> {
        let callers = [self.manifest, self.instance];
        if self.may(Hazard::Liar) && callers.contains(&ODD) {
            return Some(if self.was_destroyed { REVIVED } else { CAPTURED });
        }
        let home = self.live().find(|&c| self.runs(c))?;
        let is_cut_off = callers.iter().any(|&start| self.follow(start, None).is_none())
            || (home == ODD && self.may(Hazard::HigherFloor));
        (self.live().count() > 1).then_some(FORKED).or(is_cut_off.then_some(CUT_OFF))
    }

    fn is_goal(&self) -> bool {
        let is_settled = !self.is_born || self.was_destroyed || self.live().any(|c| self.runs(c));
        self.was_lost || (self.retirement == Retirement::GivenUp && is_settled)
    }
}
