//! Rules 10 to 14. Directory 0 revokes a machine in every cell, while cells are being founded.
//!
//! Cell 0 serves from the start. Directory 0 founds cell 1, unless that serves too, and directory 1
//! founds cell 2. Any command may pause for ever at any step. Sets of cells are bit masks.

use super::{Bug, Hazard};
use tallyguard_models::{Model, NOBODY, Step, step};

pub const UNBOUND: &str = "a cell serves a machine whose revocation exited 0";
pub const INVENTED: &str = "a cell enforces a revocation that no operator gave";
pub const DROPPED: &str = "a recovery drops a revocation that was sent";

#[derive(Clone, Copy, Default, PartialEq, PartialOrd, Hash)]
enum Stage {
    #[default]
    Unfounded,
    /// Its elders and first floors are fixed, but it has no charter yet.
    Noted,
    Active,
    Enrolled,
    Tagged,
}

#[derive(Clone, Copy, Default, Hash)]
struct Cell {
    stage: Stage,
    elders: u8,
    has_revoked: bool,
    /// It enforces, or says that it does, a revocation that no operator gave.
    has_invention: bool,
    records: u8,
    /// Those that it has been told are new.
    newcomers: u8,
    /// Records with the next order number, which a host holds. Any other order voids them.
    held_records: u8,
    has_volumes: bool,
    /// When it got volumes, all that knew of the revocation were lost or lying.
    could_not_know: bool,
}

#[derive(Clone, Copy, Default, Hash)]
struct Directory {
    charters: u8,
    /// The cells that it knows to be enrolled. Only an upgraded mesh needs that.
    enrolled: u8,
    /// The cells whose `floors/` has the revocation.
    files: u8,
    /// It is in `every-cell/floors`.
    has_note: bool,
    /// It gave the revocation, or has merged a copy that did, whatever that carried.
    should_know: bool,
    /// A host's copy has given it a revocation for every cell, or `gone-` files for these.
    has_invention: bool,
    falsely_gone: u8,
}

#[derive(Clone, Copy, Default, Hash)]
struct Revocation {
    cells: u8,
    receipts: u8,
    /// These have shown that they know of no further cell.
    reviewed: u8,
    /// These were tagged by then, or enrolled in the directory before it began.
    vouching: u8,
    has_exited: bool,
}

#[derive(Clone, Hash)]
pub struct Revoking {
    hazards: &'static [Hazard],
    bugs: &'static [Bug],
    cells: [Cell; 3],
    directories: [Directory; 2],
    revocation: Revocation,
    /// Lost for good. Any directory may have its `gone-` file.
    gone: u8,
    has_recovered: bool,
    harm: Option<&'static str>,
}

type Steps = Vec<(Step, Revoking)>;

fn each(cells: u8) -> impl Iterator<Item = usize> {
    (0..3).filter(move |c| cells >> c & 1 == 1)
}

impl Revoking {
    pub fn new(hazards: &'static [Hazard], bugs: &'static [Bug]) -> Self {
        let charters = if hazards.contains(&Hazard::TwoFoundings) { 0b01 } else { 0b11 };
        let mut cells = [Cell::default(); 3];
        for c in each(charters) {
            let records = charters & !(1 << c);
            let stage =
                if hazards.contains(&Hazard::Upgrade) { Stage::Enrolled } else { Stage::Tagged };
            cells[c] = Cell { stage, records, has_volumes: true, ..cells[c] };
        }
        cells[0].has_invention = hazards.contains(&Hazard::Liar);
        let enrolled = if hazards.contains(&Hazard::Upgrade) { charters } else { 0 };
        let directories = [Directory { charters, enrolled, ..Directory::default() }; 2];
        let revocation = Revocation::default();
        Self {
            hazards,
            bugs,
            cells,
            directories,
            revocation,
            gone: 0,
            has_recovered: false,
            harm: None,
        }
    }

    fn may(&self, hazard: Hazard) -> bool {
        self.hazards.contains(&hazard)
    }

    fn has(&self, bug: Bug) -> bool {
        self.bugs.contains(&bug)
    }

    /// Cell 0 may acknowledge any order and obey none, and show whatever suits it.
    fn liars(&self) -> u8 {
        u8::from(self.may(Hazard::Liar))
    }

    fn reached(&self, stage: Stage) -> u8 {
        each(!self.gone).filter(|&c| self.cells[c].stage >= stage).map(|c| 1 << c).sum()
    }

    fn revoke_in(&mut self, c: usize) {
        self.cells[c].has_revoked = self.liars() >> c & 1 == 0;
        if !self.has(Bug::RecordHasAnyNumber) {
            self.cells[c].held_records = 0;
        }
    }

    fn order_from(&mut self, d: usize, c: usize) {
        self.directories[d].files |= 1 << c;
        self.revoke_in(c);
    }

    fn give_volumes(&mut self, d: usize, c: usize) {
        let witnesses = self.revocation.cells & self.reached(Stage::Tagged) & !self.liars();
        if !std::mem::replace(&mut self.cells[c].has_volumes, true) {
            self.cells[c].could_not_know =
                self.revocation.cells != 0 && witnesses == 0 && !self.directories[d].should_know;
        }
    }

    fn revoke(&self, out: &mut Steps) {
        let (now, here) = (self.revocation, self.directories[0]);
        if now.has_exited {
            return;
        }
        if now.cells == 0 {
            let cells = here.charters & !self.gone;
            let mut begin = |what, cells| {
                step(out, self, (NOBODY, what, cells), |w| {
                    let files = if self.has(Bug::FileFollowsTheReceipt) { 0 } else { cells };
                    w.directories[0] =
                        Directory { files, has_note: true, should_know: true, ..here };
                    w.revocation.cells = cells;
                    w.revocation.vouching = cells & here.enrolled;
                });
            };
            if cells != 0 {
                begin("the revocation begins, for the set", cells);
            }
            if self.has(Bug::SilenceExcusesACell) && cells == 0b11 {
                begin("the revocation passes over a cell, for the set", 0b01);
            }
            return;
        }
        for c in each(now.cells & !now.receipts & !self.gone) {
            step(out, self, (c as u8, "obeys the revocation", NOBODY), |w| {
                w.order_from(0, c);
                w.revocation.receipts |= 1 << c;
            });
            if self.has(Bug::RefusalCountsAsDone) {
                let name = (c as u8, "refuses it, as from a retired key", NOBODY);
                step(out, self, name, |w| w.revocation.receipts |= 1 << c);
            }
        }
        let vouches_from =
            if self.has(Bug::LateEnrolmentVouches) { Stage::Enrolled } else { Stage::Tagged };
        let has_receipts = now.receipts == now.cells;
        let known = match () {
            () if self.has(Bug::RecordsAreNotRead) => 0b111,
            () if self.has(Bug::RereadsTheDirectory) => here.charters,
            () if self.has(Bug::SilenceExcusesACell) => now.cells | 0b11,
            () => now.cells | here.falsely_gone,
        };
        for c in each(now.cells & !now.reviewed & !self.gone) {
            let lies = self.liars() >> c & 1 == 1;
            let knows_no_other = self.cells[c].records & !known & !self.gone == 0 || lies;
            if knows_no_other && (has_receipts || self.has(Bug::RecordsAreReadFirst)) {
                step(out, self, (c as u8, "shows no further cell", NOBODY), |w| {
                    w.revocation.reviewed |= 1 << c;
                    w.revocation.vouching |= u8::from(self.cells[c].stage >= vouches_from) << c;
                });
            }
        }
        let needs_no_word = self.has(Bug::UntaggedCellsSuffice) || self.may(Hazard::OldTools);
        // Nothing can help a directory whose only tagged cell lies.
        let is_judged = now.vouching != self.liars() || self.may(Hazard::OnlyALiarVouches);
        let may_exit = if now.vouching == 0 { needs_no_word } else { is_judged };
        if has_receipts && now.reviewed == now.cells && may_exit {
            let name = (NOBODY, "the revocation exits 0", NOBODY);
            step(out, self, name, |w| w.revocation.has_exited = true);
        }
    }

    /// Sends `to` its record of `of`, with the number that follows the view that was passed on.
    fn introduce(&self, d: usize, (to, of): (usize, usize), out: &mut Steps) {
        if self.cells[to].records >> of & 1 == 1 {
            return;
        }
        let needs_a_note = self.may(Hazard::OldMoves) && !self.cells[of].has_volumes;
        if needs_a_note && self.cells[to].newcomers >> of & 1 == 0 {
            step(out, self, (to as u8, "is told that this cell is new:", of as u8), |w| {
                w.cells[to].newcomers |= 1 << of;
                w.cells[to].held_records = 0;
            });
            if !self.has(Bug::RecordMayPrecedeTheNote) {
                return;
            }
        }
        let mut send = |what, owes: bool| {
            step(out, self, (to as u8, what, of as u8), |w| {
                if owes && self.cells[to].has_revoked && !self.has(Bug::NothingIsPassedOn) {
                    w.order_from(d, of);
                }
                let is_believed = owes && self.has(Bug::InstallBelievesOneCell);
                w.cells[of].has_invention |= is_believed && self.cells[to].has_invention;
                w.cells[to].held_records |= 1 << of;
            });
        };
        if self.has(Bug::OnlyEldersPassOn) || self.may(Hazard::OldTools) {
            send("is sent, by seniority, its record of", self.cells[of].elders >> to & 1 == 1);
        }
        send("is sent its record of", self.cells[of].stage != Stage::Tagged);
        if self.has(Bug::LimitedKeyWritesRecords) {
            send("is sent a limited key's record of", false);
        }
    }

    /// Any other cell may be down when the founding asks for its floors, so none is asked.
    fn install(&self, new: usize, out: &mut Steps) {
        let (me, d) = (new as u8, new - 1);
        let (now, here) = (self.cells[new], self.directories[d]);
        let others = here.charters & !self.gone & !(1 << new);
        match now.stage {
            Stage::Unfounded => step(out, self, (me, "has its elders noted", NOBODY), |w| {
                (w.cells[new].stage, w.cells[new].elders) = (Stage::Noted, others);
                if here.files != 0 {
                    w.order_from(d, new);
                }
            }),
            Stage::Noted => step(out, self, (me, "gets its charter", NOBODY), |w| {
                w.cells[new].stage = Stage::Active;
                w.directories[d].charters |= 1 << new;
            }),
            // Holders refuse a directory that lacks a cell that they know.
            Stage::Active if self.reached(Stage::Enrolled) & !here.charters == 0 => {
                let name = (me, "is enrolled", NOBODY);
                step(out, self, name, |w| {
                    w.cells[new].stage = Stage::Enrolled;
                    w.directories[d].enrolled |= 1 << new;
                });
            }
            _ => {}
        }
        if now.stage < Stage::Active || now.stage == Stage::Tagged {
            return;
        }
        for other in each(others) {
            self.introduce(d, (other, new), out);
            self.introduce(d, (new, other), out);
        }
        if now.stage != Stage::Enrolled {
            return;
        }
        let has_record = |c: usize| self.cells[c].records >> new & 1 == 1;
        let are_introduced = each(others).all(has_record) && others & !now.records == 0;
        if are_introduced || self.has(Bug::TagDoesNotWaitForRecords) {
            step(out, self, (me, "is tagged", NOBODY), |w| {
                if here.has_note && !self.has(Bug::TagIgnoresTheDirectory) {
                    w.order_from(d, new);
                }
                w.give_volumes(d, new);
                (w.cells[new].stage, w.cells[new].held_records) = (Stage::Tagged, 0);
            });
        }
        // An import is refused unless the cell has the sender's floors.
        let may_send = |c: usize| {
            let it = self.cells[c];
            it.has_volumes && has_record(c) && (now.has_revoked || !it.has_revoked)
        };
        // A cell below level 5 can have no tag, so a move to an empty one makes the tag's checks.
        for mover in (0..2).filter(|_| self.may(Hazard::Upgrade) && !now.has_volumes) {
            let it = self.directories[mover];
            let asked = it.charters & !self.gone & !(1 << new);
            let is_known =
                each(asked).all(has_record) || self.has(Bug::UntaggedMoveAsksOnlyItsSender);
            let has_noted =
                now.has_revoked || !it.has_note || self.has(Bug::UntaggedMoveIgnoresTheDirectory);
            if it.charters >> new & 1 == 1 && is_known && has_noted && each(asked).any(may_send) {
                let name = (me, "has no tag, and gets a volume from directory", mover as u8);
                step(out, self, name, |w| w.give_volumes(mover, new));
            }
        }
        let needs_no_tag = self.has(Bug::MoveNeedsNoTag) || self.may(Hazard::OldTools);
        let obeys = |c: usize| {
            needs_no_tag || (self.may(Hazard::OldMoves) && self.cells[c].newcomers >> new & 1 == 0)
        };
        if each(others).any(|c| may_send(c) && obeys(c)) {
            let name = (me, "imports a volume before its tag", NOBODY);
            step(out, self, name, |w| w.give_volumes(d, new));
        }
    }

    fn tend(&self, d: usize, out: &mut Steps) {
        let (me, here, there) = (d as u8, self.directories[d], self.directories[1 - d]);
        step(out, self, (NOBODY, "a trusted merge into directory", me), |w| {
            let it = &mut w.directories[d];
            it.charters |= there.charters;
            it.enrolled |= there.enrolled;
            it.should_know |= there.should_know;
            if !self.has(Bug::TrustedMergeDropsFloors) {
                (it.files, it.has_note) = (it.files | there.files, it.has_note || there.has_note);
            }
        });
        for c in each(there.charters & !here.charters) {
            step(out, self, (c as u8, "has its charter merged from a host into", me), |w| {
                w.directories[d].charters |= 1 << c;
                w.directories[d].has_invention = self.has(Bug::HostsFloorsAreMerged);
            });
        }
        if self.has(Bug::HostsGoneFileIsMerged) {
            let name = (2, "has a gone- file merged from a host into", me);
            step(out, self, name, |w| w.directories[d].falsely_gone = 0b100);
        }
        let is_reported = each(here.charters).any(|c| self.cells[c].has_invention);
        if here.has_invention || (is_reported && self.has(Bug::ReconcileBelievesOneCell)) {
            for c in each(here.charters & !self.gone) {
                let name = (c as u8, "is reconciled with an invention from directory", me);
                step(out, self, name, |w| w.cells[c].has_invention = true);
            }
        }
        // Only a recovery needs to know whose files they are.
        for c in each(here.files & here.charters).filter(|_| self.may(Hazard::Recovery)) {
            if !self.cells[c].has_revoked {
                step(out, self, (c as u8, "is reconciled from directory", me), |w| w.revoke_in(c));
            }
            if self.has(Bug::WithdrawalRemovesTheFile) {
                let name = (c as u8, "has an earlier order withdrawn in directory", me);
                step(out, self, name, |w| w.directories[d].files &= !(1 << c));
            }
        }
    }

    /// The logs lack the revocation, so only the plan's files can bring it back.
    fn recover(&self, c: usize, out: &mut Steps) {
        let [first, second] = self.directories.map(|it| it.files);
        let mut recover = |what, files: u8, is_merged: bool| {
            step(out, self, (c as u8, what, NOBODY), |w| {
                let has_revoked = files >> c & 1 == 1 && !self.has(Bug::PlanIgnoresTheFiles);
                (w.cells[c].has_revoked, w.cells[c].held_records) = (has_revoked, 0);
                let was_sent = self.revocation.cells >> c & 1 == 1;
                w.harm = (is_merged && was_sent && !has_revoked).then_some(DROPPED);
                w.has_recovered = true;
            });
        };
        recover("is recovered from old logs", first | second, true);
        if self.may(Hazard::UnmergedRecovery) {
            recover("is recovered from old logs by an unmerged copy", second, false);
        }
    }

    fn all_steps(&self, out: &mut Steps) {
        self.revoke(out);
        each(0b110 & !self.gone).for_each(|new| self.install(new, out));
        (0..2).for_each(|d| self.tend(d, out));
        for c in each(self.reached(Stage::Active)) {
            for of in each(self.cells[c].held_records) {
                step(out, self, (c as u8, "takes its record of", of as u8), |w| {
                    w.cells[c].records |= 1 << of;
                    w.cells[c].held_records = 0;
                });
            }
            if self.has(Bug::CellsPassFloorsOn) && self.cells[c].has_invention {
                for to in each(self.cells[c].records) {
                    let name = (c as u8, "passes its floors on to", to as u8);
                    step(out, self, name, |w| w.cells[to].has_invention = true);
                }
            }
            if self.may(Hazard::Loss) && self.gone == 0 {
                step(out, self, (c as u8, "is lost and given up", NOBODY), |w| {
                    (w.gone, w.cells[c]) = (1 << c, Cell::default());
                });
            }
            if self.may(Hazard::Recovery) && !self.has_recovered && self.liars() >> c & 1 == 0 {
                self.recover(c, out);
            }
        }
    }

    /// Clears what no later step reads, so that states which differ only there are searched once.
    fn forget(&mut self) {
        let has_seniority = self.has(Bug::OnlyEldersPassOn) || self.may(Hazard::OldTools);
        let tagged = self.reached(Stage::Tagged);
        for it in &mut self.cells {
            it.newcomers &= !self.gone & !tagged;
            it.held_records &= !self.gone;
            it.records &= !self.gone;
            it.elders &= if has_seniority { !self.gone } else { 0 };
            it.could_not_know &= !it.has_revoked || self.hazards.contains(&Hazard::Recovery);
        }
        let may_recover = self.may(Hazard::Recovery);
        for it in &mut self.directories {
            it.charters &= !self.gone;
            it.enrolled &= if self.hazards.contains(&Hazard::Upgrade) { !self.gone } else { 0 };
            it.files = if may_recover { it.files } else { u8::from(it.files != 0) };
        }
        if self.revocation.has_exited {
            let cells = self.revocation.cells;
            self.revocation = Revocation { cells, has_exited: true, ..Revocation::default() };
        }
    }
}

impl Model for Revoking {
    fn steps(&self, out: &mut Steps) {
        self.all_steps(out);
        out.iter_mut().for_each(|(_, after)| after.forget());
    }

    fn violation(&self) -> Option<&'static str> {
        let is_unbound = |c: usize| {
            let it = self.cells[c];
            let is_excused = it.could_not_know && !self.may(Hazard::NobodyLeftKnows);
            it.has_volumes && !it.has_revoked && !is_excused
        };
        let is_broken = self.revocation.has_exited && each(!self.liars()).any(is_unbound);
        let is_fooled = each(!self.liars()).any(|c| self.cells[c].has_invention);
        self.harm.or(is_broken.then_some(UNBOUND)).or(is_fooled.then_some(INVENTED))
    }

    /// The revocation never named the last cell, and binds it all the same.
    fn is_goal(&self) -> bool {
        let (last, it) = (self.cells[2], self.revocation);
        it.has_exited && it.cells & 0b100 == 0 && last.stage == Stage::Tagged && last.has_revoked
    }
}
