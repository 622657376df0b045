//! Retiring a cell, in the steps that `lab/models/tests/cells/retiring` checks.

use super::plan::check_is_upgraded;
use super::{MovePlan, Mover};
use crate::asking::attendance::Attendance;
use crate::asking::leader::Leader;
use crate::asking::whereabouts::SignedRows;
use crate::cell::Cell;
use crate::files::keys;
use crate::policy::{deciding, pending};
use crate::records::exported;
use crate::records::floor_notes::FloorEvent;
use crate::records::floor_records::{self, Scope};
use crate::volumes::moves;
use crate::volumes::redirects::Redirects;
use crate::waiting::in_parallel;
use crate::{invalid, revocation, unavailable};
use anyhow::{Context, Result};
use tallyguard_daemon::logging::say;
use tallyguard_protocol::admin::Review;
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::order::Action;

impl Mover<'_> {
    /// Checks that the retirement could end, and says what it would move. It changes nothing.
    pub fn plan_retirement(&self, leaver: &Cell, to: &[String]) -> Result<MovePlan> {
        self.every_cell_beside(leaver)?;
        self.plan_drain(leaver, to)
    }

    /// Closes `leaver` to volumes for good, drains it, and saves its redirects and tombstones.
    pub fn retire(&self, leaver: &Cell, to: &[String]) -> Result<MovePlan> {
        let (lineage, cells) = (leaver.rules()?.lineage(), self.every_cell_beside(leaver)?);
        self.tell(&cells, Action::CellLeaves(lineage))?;
        say(format_args!("every cell knows that cell {} is leaving", leaver.name));
        let resend = |(cell, _): &(Cell, Review)| {
            let review = Leader::of(cell.clone(), self.timeout)?.review();
            review.map(|review| self.resend_what_is_stuck(cell, &review))
        };
        in_parallel(&cells, resend).into_iter().collect::<Result<()>>()?;
        self.await_moves_from(&cells, lineage)?;
        let moved = self.drain(leaver, to)?;
        self.save_redirects(leaver).map(|()| moved)
    }

    /// All the cells, `leaver` too. One of the others must be staying.
    fn every_cell_beside(&self, leaver: &Cell) -> Result<Vec<(Cell, Review)>> {
        let Attendance { present, missing } = Attendance::of_mesh(self.mesh, None, self.timeout)?;
        missing.check().context("every cell must learn of a retirement")?;
        let mut another_stays = false;
        for (cell, review) in &present {
            check_is_upgraded(cell, review)?;
            let is_leaving = FloorLevels::from(&review.view).is_leaving(cell.rules()?.lineage());
            another_stays |= cell.name != leaver.name && !is_leaving;
        }
        if !another_stays {
            return Err(invalid!("cell {} is the mesh's last, so it cannot leave", leaver.name));
        }
        Ok(present)
    }

    /// The order is on file first, so that any later cell and any recovery has it.
    fn tell(&self, cells: &[(Cell, Review)], order: Action) -> Result<()> {
        let floor = FloorLevels::of(&order).expect("it is filed as a floor");
        keys::check_may_order(&self.signer, &order)?;
        exported::check_can_note(&self.mesh.path, &order)?;
        let untold = cells.iter().filter(|(_, it)| !FloorLevels::from(&it.view).cover(&floor));
        let tell = |(cell, _): &(Cell, Review)| {
            pending::around(cell, (&order, Scope::AllCells), FloorEvent::Given, || {
                let mut leader = Leader::of(cell.clone(), self.timeout)?;
                deciding::order(&mut leader, &self.signer, &order).map(drop)
            })
        };
        in_parallel(untold, tell).into_iter().collect::<Result<()>>()?;
        floor_records::record_for_every_cell(&self.mesh.path, &floor)?;
        let told = Vec::from_iter(cells.iter().map(|(cell, _)| cell.clone()));
        told.iter().try_for_each(|cell| floor_records::record_enforced(cell, &floor))?;
        revocation::check_no_cell_was_missed(self.mesh, &told, self.timeout)
    }

    fn save_redirects(&self, leaver: &Cell) -> Result<()> {
        let mut leader = Leader::of(leaver.clone(), self.timeout)?;
        let review = leader.signed_review()?;
        let rows = SignedRows::read(leaver, review.statement.unverified().index, self.timeout)?;
        let redirects = Redirects { review, rows };
        if !redirects.show_the_end_of(leaver)? {
            return Err(unavailable!("cell {} has volumes again; run this again", leaver.name));
        }
        moves::await_all_that_can_arrive(self.mesh, &mut leader)?;
        redirects.save(leaver)
    }
}
