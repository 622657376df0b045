//! Taking a cell out of the mesh directory, once it has been retired or lost.
//!
//! A program believes only its manifest's cell, and that cell's redirects. So a retired cell must run
//! until no manifest and no instance still leads through it.

use crate::asking::standing::{CellStanding, LifeSigns};
use crate::asking::whereabouts::SignedRows;
use crate::asking::{gaps, gateway_word, recovery};
use crate::cell::{Cell, RULES};
use crate::files::document::{
    Document, create_dir, exists, list, read_text, replace_file, sync_dir,
};
use crate::records::gone::SET_ASIDE;
use crate::records::mesh_dir::CONFIG;
use crate::records::names::Names;
use crate::records::{floor_records, gone};
use crate::volumes::redirects::{GIVEN_UP_ELSEWHERE, LOST, REDIRECTS, Redirects};
use crate::volumes::trails::{self, Trail};
use crate::waiting::on_all_cores;
use crate::{MeshDir, invalid, unavailable};
use anyhow::{Context, Result};
use serde::Serialize;
use std::collections::{BTreeMap, HashMap};
use std::path::PathBuf;
use std::time::Duration;
use tallyguard_protocol::census::Whereabouts;
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::ids::{MachineTag, Route, VolumeId};
use tallyguard_protocol::manifest::SignedManifest;
use toml_edit::{DocumentMut, Item, Value};

/// A volume that has been neither booted nor written since it left. If its program runs, that may not
/// know of the move.
#[derive(Debug, Serialize)]
pub struct IdleVolume {
    pub volume: String,
    pub machine: Option<String>,
}

/// The volumes that have left a retired cell, each followed to where it is now.
pub struct Departed {
    trails: Vec<Trail>,
    /// The counters at which they left, of those that had an owner.
    owned_at: HashMap<VolumeId, u64>,
}

impl Departed {
    /// Fails unless `cell` has been retired, and each of its volumes has arrived.
    pub fn from(mesh: &MeshDir, cell: &Cell, timeout: Duration) -> Result<Self> {
        let saved = Redirects::load_if_there(cell)?.ok_or_else(|| not_retired(cell))?;
        check_is_as_saved(cell, &saved, timeout)?;
        let (route, mut trails, mut owned) =
            (cell.rules()?.lineage().route(), Vec::new(), HashMap::new());
        for (volume, row) in saved.rows.rows() {
            if let Whereabouts::Left { to, moves, owned_at } = row {
                trails.push(Trail { sent: Some((route, moves)), ..Trail::from(volume, to) });
                owned.extend(owned_at.map(|counter| (volume, counter)));
            }
        }
        trails::follow_by(&mut trails, |at, volumes| {
            let rows = trails::rows_in(mesh, at, volumes, timeout)?;
            // Only here may the saved rows of a silent cell stand in for it, since no order rests on them.
            match mesh.cell_on(at) {
                Ok(other) if rows.is_empty() && exists(&other.dir.join(GIVEN_UP_ELSEWHERE))? => {
                    Ok(Redirects::load_if_there(&other)?
                        .map_or(rows, |it| it.rows.rows().collect()))
                }
                _ => Ok(rows),
            }
        })?;
        let given_up = gaps::given_up(mesh)?;
        trails.retain(|it| it.row != Some(Whereabouts::Destroyed) && !given_up.contains(&it.at));
        match trails.iter().find(|it| !matches!(it.row, Some(Whereabouts::Here { .. }))) {
            None => Ok(Self { trails, owned_at: owned }),
            Some(astray) => Err(unavailable!(
                "cell {} does not show that volume {} has arrived; see `tallyguard status`",
                mesh.cell_on(astray.at)?.name,
                astray.volume
            )),
        }
    }

    pub fn count(&self) -> usize {
        self.trails.len()
    }

    pub fn idle(&self, mesh: &MeshDir, timeout: Duration) -> Result<Vec<IdleVolume>> {
        let idle_on = |volume: VolumeId, row: Whereabouts| match row {
            Whereabouts::Here { machine, counter } => {
                (self.owned_at.get(&volume) >= Some(&counter)).then_some((volume, machine))
            }
            _ => None,
        };
        // A list shows every boot, but only an inspection shows the latest write.
        let mut doubted = BTreeMap::<Route, Vec<VolumeId>>::new();
        let mut idle = BTreeMap::<VolumeId, Option<MachineTag>>::new();
        for trail in &self.trails {
            if trail.row.and_then(|row| idle_on(trail.volume, row)).is_some() {
                doubted.entry(trail.at).or_default().push(trail.volume);
            }
        }
        let inspect =
            |(at, ids): (Route, Vec<_>)| trails::inspect(&mesh.cell_on(at)?, &ids, timeout);
        for rows in crate::in_parallel(doubted, inspect) {
            idle.extend(rows?.into_iter().filter_map(|(volume, row)| idle_on(volume, row)));
        }
        let mut names = Names::read(mesh)?;
        names.look_up_volumes(idle.keys().copied())?;
        let named = idle.into_iter().map(|(volume, machine)| IdleVolume {
            volume: names.volume(volume),
            machine: machine.map(|machine| names.machine(machine)),
        });
        Ok(named.collect())
    }

    /// Their manifests in `dirs` that name another cell than the one which has them.
    pub fn outdated_manifests(&self, dirs: &[PathBuf]) -> Result<Vec<PathBuf>> {
        let homes: HashMap<_, _> = self.trails.iter().map(|it| (it.volume, it.at)).collect();
        let is_outdated = |path: &PathBuf| {
            let signed = SignedManifest::load(path)?;
            let Ok(program) = signed.unverified().program() else { return Ok(false) };
            let volume = VolumeId::new(signed.unverified().origin.lineage(), &program.volume);
            anyhow::Ok(homes.get(&volume).is_some_and(|&at| at != program.cell.route))
        };
        let mut outdated = Vec::new();
        for dir in dirs {
            let mut paths = list(dir)?;
            paths.retain(|path| path.extension().is_some_and(|it| it == "manifest"));
            if paths.is_empty() {
                return Err(invalid!("{dir:?} holds no manifest"));
            }
            for (is_outdated, path) in on_all_cores(&paths, is_outdated).into_iter().zip(paths) {
                outdated.extend(is_outdated?.then_some(path));
            }
        }
        Ok(outdated)
    }
}

fn not_retired(cell: &Cell) -> anyhow::Error {
    invalid!(
        "cell {} has not been retired; run `tallyguard cell retire` first, or if the cell will never \
         serve again, add --lost",
        cell.name
    )
}

/// A recovery that lost a move can bring a volume back after the retirement.
fn check_is_as_saved(cell: &Cell, saved: &Redirects, timeout: Duration) -> Result<()> {
    match CellStanding::of(cell, timeout)?.unless_down()? {
        Some(review)
            if SignedRows::read(cell, review.index, timeout)?.rows().eq(saved.rows.rows()) =>
        {
            Ok(())
        }
        Some(_) => Err(not_retired(cell).context("its records have changed since they were saved")),
        None if exists(&cell.dir.join(GIVEN_UP_ELSEWHERE))? => Ok(()),
        None => Err(unavailable!(
            "cell {} does not answer, so nothing shows that it is still empty. Try again once it \
             serves, or merge in the directory that gave it up, with `tallyguard config merge \
             --trust`. If it will never serve again, add --lost",
            cell.name
        )),
    }
}

/// Whether an earlier [`give_up`] has passed the point of no return.
pub fn has_begun(cell: &Cell) -> Result<bool> {
    gone::is_given_up(cell)
}

/// Refuses to call a cell lost that shows signs of life, was never founded, or is the only one.
pub fn check_may_be_lost(mesh: &MeshDir, cell: &Cell, timeout: Duration) -> Result<()> {
    let name = &cell.name;
    cell.charter()?;
    if mesh.founded_cells(None)?.len() == 1 {
        return Err(invalid!(
            "cell {name} is the mesh's last; found another first, or see `tallyguard recover`"
        ));
    }
    match CellStanding::of(cell, timeout)? {
        CellStanding::GivenUp => Ok(()),
        // One is enough, since a seat whose node is down may be parked too.
        CellStanding::Unknown(LifeSigns::None, _) => match recovery::seats_that_may_be_parked(cell)
        {
            seats if seats.is_empty() => gateway_word::check_none_reaches(cell),
            seats => Err(unavailable!(
                "cell {name} may not be lost, since seats {seats:?} may be parked. To resume it, \
                 start every node, mend what `tallyguard status` names, and restart no keeper. If \
                 that cannot be done, stop those seats' nodes and keepers"
            )),
        },
        CellStanding::Answering(_) => {
            Err(invalid!("cell {name} serves, so it is not lost; see `tallyguard cell retire`"))
        }
        CellStanding::Unknown(LifeSigns::Superseded, why) => Err(why),
        CellStanding::Unknown(LifeSigns::HasAMajority, why) => Err(why.context(format!(
            "cell {name} may not be lost, since a node reports a majority. If `tallyguard status` \
             shows that it is wrong, stop that node, or take its seat out of {CONFIG}"
        ))),
    }
}

/// The config changes last, so that the same command can finish a run that was cut off.
pub fn give_up(mesh: &MeshDir, cell: &Cell, is_lost: bool) -> Result<()> {
    if is_lost {
        replace_file(&cell.dir.join(LOST), &[], false)?;
    }
    for (order, scope) in floor_records::each_with_scope(cell)? {
        if let (Some(floor), floor_records::Scope::AllCells) = (FloorLevels::of(&order), scope) {
            floor_records::record_for_every_cell(&mesh.path, &floor)?;
        }
    }
    replace_file(&gaps::gone_path(mesh, cell.rules()?.lineage()), &[], false)?;
    let kept = [RULES, floor_records::DIR, floor_records::SINGLE_FILE, REDIRECTS, LOST, SET_ASIDE];
    let aside = cell.dir.join(SET_ASIDE);
    create_dir(&aside)?;
    for path in list(&cell.dir)? {
        if let Some(name) = path.file_name().filter(|name| kept.iter().all(|kept| name != kept)) {
            let moved = std::fs::rename(&path, aside.join(name));
            moved.with_context(|| format!("cannot move {path:?} to {aside:?}"))?;
        }
    }
    sync_dir(&aside).and_then(|()| sync_dir(&cell.dir))?;
    let path = mesh.path.join(CONFIG);
    replace_file(&path, without_cell(&read_text(&path)?, &cell.name)?.as_bytes(), false)
}

/// The rest of the config keeps its comments and layout.
fn without_cell(config: &str, name: &str) -> Result<String> {
    let mut config: DocumentMut = config.parse()?;
    match config.get_mut("cell") {
        Some(Item::ArrayOfTables(cells)) => cells.retain(|it| it["name"].as_str() != Some(name)),
        Some(Item::Value(Value::Array(cells))) => cells.retain(|cell| {
            cell.as_inline_table().is_none_or(|it| it["name"].as_str() != Some(name))
        }),
        _ => {}
    }
    Ok(config.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cell_leaves_the_config_with_its_seats_and_nothing_else_changes() {
        let cell = |name| format!("\n[[cell]]\nname = {name:?} # ours\n[[cell.seat]]\nid = 1\n");
        let config = |names: &[&'static str]| {
            "# The mesh.\ngateways = []\n".to_owned()
                + &String::from_iter(names.iter().copied().map(cell))
        };
        assert_eq!(without_cell(&config(&["a", "b", "c"]), "b").unwrap(), config(&["a", "c"]));
        let inline = r#"cell = [{name = "a"}, {name = "b"}]"#;
        assert_eq!(without_cell(inline, "b").unwrap().trim(), r#"cell = [{name = "a"}]"#);
    }
}
