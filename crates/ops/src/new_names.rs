//! Whether the names that the register lacks are really new. In an old register a used name looks
//! just the same, and a second birthplace would make it a second, empty volume.

use crate::cell::Cell;
use crate::document::exists;
use crate::listing::VolumePages;
use crate::local::Throwaway;
use crate::manifests::Hints;
use crate::register::{REGISTER, Register};
use crate::volumes::inspect_each;
use crate::waiting::in_parallel;
use crate::{MeshDir, gaps, invalid, key_memory, siblings};
use anyhow::Result;
use std::collections::HashMap;
use std::path::Path;
use std::time::Duration;
use tallyguard_protocol::admin::PAGE_ITEMS;
use tallyguard_protocol::ids::Lineage;
use tallyguard_protocol::order::MovingVolume;
use tallyguard_protocol::record::VolumeState;

/// For a cell that has just answered.
const TIMEOUT: Duration = Duration::from_secs(30);

/// Refuses if the signing key or a cell knows better than the register. Returns a line for each
/// doubt that is left.
pub fn check(
    mesh: &MeshDir,
    signing_key: &Path,
    names: &[String],
    hints: Hints,
) -> Result<Vec<String>> {
    let (mut register, mut unlisted) = (Register::read(&mesh.path)?, Vec::new());
    for name in names {
        unlisted.extend(register.get(name)?.is_none().then_some(name));
    }
    if unlisted.is_empty() {
        return Ok(Vec::new());
    }
    gaps::check_lacks_no_cell(mesh, TIMEOUT)?;
    let lineages = gaps::founded_lineages(mesh)?;
    if !hints.new {
        for &other in key_memory::lineages(signing_key)?.difference(&lineages) {
            if !exists(&gaps::gone_path(mesh, other))? {
                return Err(gaps::lacks_cell(mesh, "this signing key", other));
            }
        }
    }
    let birthplaces = mesh.birthplaces()?;
    // Without --new, a directory of several cells refuses the names anyway.
    if birthplaces.len() < 2 || (!hints.new && mesh.config.cells.len() > 1) {
        return Ok(Vec::new());
    }
    let cells = mesh.founded_cells(None)?;
    // A second manifest for the same birthplace is for the same volume.
    let chosen = match &mesh.founded_cells(hints.cell)?[..] {
        [only] => Some(only.rules()?.lineage()),
        _ => None,
    };
    let elsewhere = birthplaces.into_keys().filter(|&it| Some(it) != chosen);
    let born_in = |born_in: Lineage| {
        unlisted.iter().map(move |&name| MovingVolume { born_in, name: name.clone() })
    };
    let rivals = Vec::from_iter(elsewhere.flat_map(born_in));
    let doubts = in_parallel(&cells, |cell| check_cell(mesh, cell, &cells, &rivals));
    Ok(doubts.into_iter().collect::<Result<Vec<_>>>()?.concat())
}

fn check_cell(
    mesh: &MeshDir,
    cell: &Cell,
    cells: &[Cell],
    rivals: &[MovingVolume],
) -> Result<Vec<String>> {
    let Some(review) = gaps::review_unless_down(cell, TIMEOUT)? else {
        return Ok(vec![format!("cell {} could not be asked if it has the new names", cell.name)]);
    };
    if review.view.volumes / PAGE_ITEMS as u64 > rivals.len() as u64 {
        inspect_each(cell, rivals, TIMEOUT, |volume, seen| match seen.volume_state {
            VolumeState::Unknown => Ok(()),
            _ => refuse(mesh, volume),
        })?;
    } else {
        let by_id: HashMap<_, _> = rivals.iter().map(|volume| (volume.id(), volume)).collect();
        let mut pages = VolumePages::open(cell, None, TIMEOUT)?;
        while let Some(page) = pages.next_page()? {
            let mut used = page.iter().filter_map(|listed| by_id.get(&listed.volume));
            used.try_for_each(|volume| refuse(mesh, volume))?;
        }
    }
    // Only a cell that is older than another can be in a directory that lacks it.
    let mut doubts = Vec::new();
    for later in cells.iter().skip_while(|it| it.name != cell.name).skip(1) {
        let lineage = later.rules()?.lineage();
        if siblings::known_to(&review.view).all(|it| it != lineage) && !Throwaway::is_in(&mesh.path)
        {
            doubts.push(siblings::not_told(cell, later));
        }
    }
    Ok(doubts)
}

fn refuse(mesh: &MeshDir, MovingVolume { born_in, name }: &MovingVolume) -> Result<()> {
    let (place, other_way) = match mesh.cell_on(born_in.route()) {
        Ok(cell) => (
            format!("cell {}", cell.name),
            format!(", or sign that volume with --new --cell {}", cell.name),
        ),
        Err(_) => ("a cell that has been given up".into(), String::new()),
    };
    Err(invalid!(
        "the volume {name:?} is not new: it was created in {place}, and {REGISTER} lacks it, so \
         this mesh directory is out of date. Merge a newer one in, with `tallyguard config merge \
         --trust`{other_way}"
    ))
}
