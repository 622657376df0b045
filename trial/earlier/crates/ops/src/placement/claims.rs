//! Checking that a cell keeps the volumes that it lists, before any order names them.
//!
//! An order lets its cell write those volumes' records in another, even over a redirect. So a
//! compromised cell must not get one merely by listing an id: not for a volume that is elsewhere, and
//! not for a name that has yet to be created. An id does not show whether it is such a name's.

use super::plan::Homes;
use super::{MovePlan, Mover};
use crate::asking::attendance::Attendance;
use crate::asking::gaps::HOW_TO_MERGE;
use crate::cell::Cell;
use crate::invalid;
use crate::records::register::{REGISTER, Register};
use crate::volumes::trails::{self, Trail};
use crate::waiting::in_parallel;
use anyhow::{Context, Result};
use tallyguard_protocol::admin::Review;
use tallyguard_protocol::census::Whereabouts;
use tallyguard_protocol::ids::VolumeId;

impl Mover<'_> {
    pub(super) fn homes(&self) -> Result<Homes> {
        Register::read(&self.mesh.path)?.by_id(|it| Some(it.home.kept_by))
    }

    /// It asks no cell about a volume that the register places where the plan found it.
    pub(super) fn check_claims(&self, plan: &MovePlan, homes: &Homes) -> Result<()> {
        for moves in plan.0.chunk_by(|one, other| one.from.name == other.from.name) {
            let (source, lineage) = (&moves[0].from, moves[0].from.rules()?.lineage());
            let listed = moves.iter().flat_map(|it| &it.groups).flatten().copied();
            let doubted = Vec::from_iter(listed.filter(|id| homes.get(id) != Some(&lineage)));
            if !doubted.is_empty()
                && let Some(volume) = self.first_disputed(source, &doubted, homes)?
            {
                return Err(invalid!(
                    "cell {} claims to keep volume {volume}, but another cell's record says \
                     otherwise. If another command has just moved it, run this again. If not, one \
                     of them is compromised or has lost a move; see `tallyguard volume inspect`, \
                     and move volumes by name",
                    source.name
                ));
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
        sent_on.retain(|trail| trail.at != home);
        trails::follow(self.mesh, &mut sent_on, self.timeout)?;
        Ok(sent_on.iter().find(|trail| trail.at != home).map(|trail| trail.volume))
    }
}
