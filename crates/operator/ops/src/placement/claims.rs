//! Checking that a cell keeps the volumes that it lists, before any order names them.
//!
//! An order lets its cell write those volumes' records in another, even over a redirect. So a
//! compromised cell must not get one merely by listing an id: not for a volume that is elsewhere, and
//! not for a name that has yet to be created. An id does not show whether it is such a name's.

use super::plan::Homes;
use super::{MovePlan, Mover, PlannedMove};
use crate::asking::attendance::Attendance;
use crate::asking::gaps::{self, HOW_TO_MERGE};
use crate::cell::Cell;
use crate::records::register::{REGISTER, Register};
use crate::volumes::heirs;
use crate::volumes::trails::{self, Trail};
use crate::waiting::in_parallel;
use crate::{invalid, unavailable};
use anyhow::{Context, Result};
use std::collections::HashMap;
use tallyguard_protocol::admin::Review;
use tallyguard_protocol::census::Whereabouts;
use tallyguard_protocol::ids::VolumeId;

impl Mover<'_> {
    pub(super) fn homes(&self) -> Result<Homes> {
        Register::read(&self.mesh.path)?.by_id(|it| Some(it.home.kept_by))
    }

    /// Every cell but the unasked ones, which must not be among those that are `needed`.
    pub(super) fn ask_every_cell(&self, needed: &[&str]) -> Result<Vec<(Cell, Review)>> {
        for name in &self.unasked {
            self.mesh.cell(Some(name))?;
            if needed.contains(&&**name) {
                return Err(invalid!("cell {name} takes part in the move, so it must be asked"));
            }
        }
        let mut cells = self.mesh.founded_cells(None)?;
        cells.retain(|cell| !self.is_unasked(cell));
        let Attendance { present, missing } = Attendance::of_all(self.mesh, cells, self.timeout)?;
        missing.check().context(
            "every cell is asked, since one may know that a volume is not where another lists it. \
             Wait, or if you trust the cells that give volumes, name the silent one with --unasked",
        )?;
        Ok(present)
    }

    pub(super) fn is_unasked(&self, cell: &Cell) -> bool {
        self.unasked.iter().any(|name| **name == *cell.name)
    }

    /// The register may have missed a move, so it vouches for no cell against the record of another that
    /// was `asked`. A redirect that a move would replace must be followed to its end, since programs may
    /// be relying on it.
    pub(super) fn check_none_is_elsewhere(
        &self,
        plan: &MovePlan,
        asked: &[(Cell, Review)],
    ) -> Result<()> {
        let mut sources = HashMap::new();
        for planned in &plan.0 {
            let route = |cell: &Cell| cell.rules().map(|it| it.lineage().route());
            let source = (planned, route(&planned.from)?, route(&planned.to)?);
            sources.extend(planned.groups.iter().flatten().map(|&volume| (volume, source)));
        }
        let (mut trails, mut reviews) = (Vec::new(), HashMap::new());
        for (cell, review) in asked {
            let at = cell.rules()?.lineage().route();
            reviews.insert(at, (cell, review));
            let of_others = sources.iter().filter(|(_, (_, source, _))| *source != at);
            trails.extend(of_others.map(|(&volume, _)| Trail::from(volume, at)));
        }
        let starts = Vec::from_iter(trails.iter().map(|trail| trail.at));
        let mut unasked = HashMap::new();
        for cell in self.mesh.founded_cells(None)?.into_iter().filter(|it| self.is_unasked(it)) {
            unasked.insert(cell.rules()?.lineage().route(), cell.name);
        }
        trails::follow_by(&mut trails, |at, volumes| match reviews.get(&at) {
            Some((cell, review)) => trails::rows_of(cell, review, volumes, self.timeout),
            None if unasked.contains_key(&at) => Ok(HashMap::new()),
            None => trails::rows_in(self.mesh, at, volumes, self.timeout),
        })?;
        let is_live_in = |cell: &Cell, volume| {
            let rows = trails::inspect(cell, &[volume], self.timeout)?;
            anyhow::Ok(matches!(rows.get(&volume), Some(Whereabouts::Here { .. })))
        };
        for (Trail { volume, at, row, .. }, start) in trails.into_iter().zip(starts) {
            let (PlannedMove { from: source, to, .. }, route, destination) = sources[&volume];
            let is_redirected = start == destination && at != start && at != route;
            if is_redirected && let Some(third) = unasked.get(&at) {
                return Err(unavailable!(
                    "cell {}'s redirect for volume {volume} leads to cell {third}, which is not \
                     asked, so only cell {} says that it has the volume. Wait for it, send the \
                     volumes to another cell, or move that one by name",
                    to.name,
                    source.name
                ));
            }
            // An earlier order may have moved it since it was listed.
            if at != route
                && matches!(row, Some(Whereabouts::Here { .. } | Whereabouts::Destroyed))
                && is_live_in(source, volume)?
            {
                return Err(disputed(source, volume));
            }
        }
        Ok(())
    }

    /// Every cell must answer for a volume that the register does not place where the plan found it.
    pub(super) fn check_claims(&self, plan: &MovePlan, homes: &Homes) -> Result<()> {
        for moves in plan.0.chunk_by(|one, other| one.from.name == other.from.name) {
            let (source, lineage) = (&moves[0].from, moves[0].from.rules()?.lineage());
            let listed = moves.iter().flat_map(|it| &it.groups).flatten().copied();
            let doubted = Vec::from_iter(listed.filter(|id| homes.get(id) != Some(&lineage)));
            if !doubted.is_empty()
                && let Some(volume) = self.first_disputed(source, &doubted, homes)?
            {
                return Err(disputed(source, volume));
            }
            let nameless = doubted.iter().filter(|id| !homes.contains_key(id)).count();
            if nameless > 0 && !self.moves_unregistered {
                return Err(invalid!(
                    "{REGISTER} lacks {nameless} of the volumes that cell {} lists, and a \
                     compromised cell could so forge those of other cells. Merge in the directories \
                     that created them, with `tallyguard config merge --trust`. If those are gone, \
                     and you trust the cell, add --unregistered",
                    source.name
                ));
            }
        }
        Ok(())
    }

    /// One of `volumes` that another cell keeps, has destroyed, has yet to create, or has not sent on
    /// to `source`.
    fn first_disputed(
        &self,
        source: &Cell,
        volumes: &[VolumeId],
        homes: &Homes,
    ) -> Result<Option<VolumeId>> {
        let Attendance { present, missing } = Attendance::of_mesh(self.mesh, None, self.timeout)?;
        missing.check().with_context(|| {
            format!(
                "{REGISTER} does not show that cell {} keeps {} of its volumes, so every cell must \
                 be asked about them. {HOW_TO_MERGE}, or wait",
                source.name,
                volumes.len()
            )
        })?;
        let others = present.iter().filter(|(cell, _)| cell.name != source.name);
        let ask =
            |(cell, review): &(Cell, Review)| trails::rows_of(cell, review, volumes, self.timeout);
        let mut sent_on = Vec::new();
        for (rows, (cell, _)) in in_parallel(others.clone(), ask).into_iter().zip(others) {
            let (rows, lineage) = (rows?, cell.rules()?.lineage());
            let is_due = |id: &&_| homes.get(*id) == Some(&lineage) && !rows.contains_key(*id);
            if let Some(&volume) = volumes.iter().find(is_due) {
                return Ok(Some(volume));
            }
            let route = lineage.route();
            for (&volume, &row) in volumes.iter().filter_map(|it| rows.get_key_value(it)) {
                let Whereabouts::Left { to, moves, .. } = row else { return Ok(Some(volume)) };
                sent_on.push(Trail { sent: Some((route, moves)), ..Trail::from(volume, to) });
            }
        }
        let home = source.rules()?.lineage().route();
        self.check_left_given_up_cells(source, volumes, homes)?;
        sent_on.retain(|trail| trail.at != home);
        trails::follow(self.mesh, &mut sent_on, self.timeout)?;
        Ok(sent_on.iter().find(|trail| trail.at != home).map(|trail| trail.volume))
    }

    /// For those of `volumes` that the register has in a given-up cell.
    fn check_left_given_up_cells(
        &self,
        source: &Cell,
        volumes: &[VolumeId],
        homes: &Homes,
    ) -> Result<()> {
        let (given_up, home) = (gaps::given_up(self.mesh)?, source.rules()?.lineage().route());
        let starts =
            volumes.iter().filter_map(|&id| Some(Trail::from(id, homes.get(&id)?.route())));
        let mut trails = Vec::from_iter(starts.filter(|it| given_up.contains(&it.at)));
        trails::follow(self.mesh, &mut trails, self.timeout)?;
        match trails.into_iter().find(|it| it.at != home) {
            Some(Trail { volume, row: Some(_), .. }) => Err(disputed(source, volume)),
            Some(Trail { volume, .. }) => Err(heirs::lone_claim(source, volume)),
            None => Ok(()),
        }
    }
}

fn disputed(source: &Cell, volume: VolumeId) -> anyhow::Error {
    invalid!(
        "cell {} claims to keep volume {volume}, but another cell's record says otherwise. If another \
         command has just moved it, run this again. If not, one of them is compromised or has lost a \
         move; see `tallyguard volume inspect`, and move volumes by name",
        source.name
    )
}
