//! The floors and revocations that each cell must enforce, as far as the mesh directory knows.
//!
//! Each has a file of its own, named after its content and never changed. So neither commands that
//! run at once nor a copy of the directory laid over this one can take one away.
//!
//! A cell's directory may be deleted with the cell, so the mesh directory's own `floors` has them too.

use crate::cell::Cell;
use crate::files::document::{
    Document, create_dir, exists, is_directory, list, list_documents, sync_dir,
};
use crate::files::file_lock::FileLock;
use crate::invalid;
use crate::records::exported::check_is_whole;
use crate::records::floor_notes;
pub use crate::records::floor_notes::Scope;
use anyhow::Result;
use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use tallyguard_daemon::logging::say;
use tallyguard_protocol::admin::Review;
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::limits::OrderKind;
use tallyguard_protocol::order::Action;

pub(crate) const DIR: &str = "floors";
/// Stands for each cell, even one that the directory has yet to learn of.
pub(crate) const EVERY_CELL: &str = "every-cell";
/// In the name of a cell's file, it says that the floor was meant for every cell.
const FOR_ALL_CELLS: &str = "-for-all-cells";
const COPIED: &str = "copied-floors.json";
/// Release 0.2 kept them all in this one file.
pub(crate) const SINGLE_FILE: &str = "floors.json";

impl Document for FloorLevels {
    const FORMAT: &'static str = "floors";
}

impl Scope {
    fn of(file: &Path) -> Self {
        match file.file_name().unwrap_or_default().to_string_lossy().contains(FOR_ALL_CELLS) {
            true => Self::AllCells,
            false => Self::OneCell,
        }
    }
}

/// Adds `floors` to those that the mesh directory holds for `cell`.
pub(crate) fn record(cell: &Cell, floors: &FloorLevels) -> Result<()> {
    let mut floors = floors.clone();
    floors.raise_to(&in_single_file(&cell.dir)?.unwrap_or_default());
    write_in(&cell.dir, &floors)?;
    copy_for_clients(cell.mesh_path());
    Ok(())
}

/// Clients get only the folder `floors`, so that has a copy of each cell's, with the pending ones.
/// A failure must stop no revocation.
pub(crate) fn copy_for_clients(mesh: &Path) {
    let copies = mesh.join(DIR).join("cells");
    let copy = |cell: &Path| -> Result<()> {
        let path = copies.join(cell.file_name().unwrap_or_default()).with_added_extension("json");
        // A machine's copy has no floors, and must not come to look as if there were none.
        if !are_known(cell)? {
            return Ok(());
        }
        let _lock = lock_dir_of(&path)?;
        let (own, note) = (in_dir(cell)?.unwrap_or_default(), cell.join(COPIED));
        let (copied, noted) =
            (FloorLevels::load_if_sound(&path)?, FloorLevels::load_if_sound(&note)?);
        // The copy may be from a newer directory, so only what this one put there may go.
        let foreign =
            noted.clone().unwrap_or_default().orders_to_reach(&copied.clone().unwrap_or_default());
        let mut floors = own.clone();
        foreign.iter().filter_map(FloorLevels::of).for_each(|it| floors.raise_to(&it));
        if copied.as_ref() != Some(&floors) {
            floors.replace(&path)?;
        }
        if noted.as_ref() == Some(&own) { Ok(()) } else { own.replace(&note) }
    };
    for cell in list(&mesh.join("cells")).unwrap_or_default().iter().filter(|it| it.is_dir()) {
        if let Err(why) = copy(cell) {
            say(format_args!("warning: {copies:?} lacks the floors of {cell:?}: {why:#}"));
        }
    }
}

/// Catches up with earlier releases' orders, and with files deleted by hand. Only the directory's owner
/// does, who must be able to change the copies.
pub fn refresh_for_clients(mesh: &Path) {
    if is_owner_of(mesh) {
        copy_for_clients(mesh);
    }
}

pub(crate) fn is_owner_of(mesh: &Path) -> bool {
    mesh.metadata().is_ok_and(|dir| dir.uid() == rustix::process::geteuid().as_raw())
}

/// Like [`record`], for floors that `cell` enforces, which must outlive its directory.
pub(crate) fn record_enforced(cell: &Cell, floors: &FloorLevels) -> Result<()> {
    record(cell, floors)?;
    floor_notes::add_enforced(cell, floors)?;
    record_for_later_cells(cell.mesh_path(), floors)
}

/// Those in the mesh directory's own `floors`.
pub(crate) fn for_later_cells(mesh: &Path) -> Result<FloorLevels> {
    Ok(in_dir(mesh)?.unwrap_or_default())
}

/// Adds `floors` to those that every later cell starts with, whatever becomes of the present ones.
pub(crate) fn record_for_later_cells(mesh: &Path, floors: &FloorLevels) -> Result<()> {
    write_in(mesh, floors)
}

/// Notes floors that were meant for every cell, so that `status` warns of any that lacks one.
pub(crate) fn record_for_every_cell(mesh: &Path, floors: &FloorLevels) -> Result<()> {
    write_in(&mesh.join(EVERY_CELL), floors)
}

pub(crate) fn for_every_cell(mesh: &Path) -> Result<FloorLevels> {
    let mut floors = FloorLevels::default();
    each_for_every_cell(mesh)?.iter().for_each(|floor| floors.raise_to(floor));
    Ok(floors)
}

pub(crate) fn each_for_every_cell(mesh: &Path) -> Result<Vec<FloorLevels>> {
    let mut files = list_documents(&mesh.join(EVERY_CELL).join(DIR))?;
    for dir in own_and_cells(mesh)? {
        let all = list_documents(&dir.join(DIR))?;
        files.extend(all.into_iter().filter(|file| Scope::of(file) == Scope::AllCells));
    }
    // Each cell has a file of the same name.
    files.sort_by(|a, b| a.file_name().cmp(&b.file_name()));
    files.dedup_by(|a, b| a.file_name() == b.file_name());
    files.iter().map(|file| load(file)).collect()
}

/// The order for each floor that `cell` must enforce.
pub(crate) fn each_owed_by(cell: &Cell) -> Result<Vec<Action>> {
    let own = files_in(&cell.dir)?.into_iter().map(|(floors, _)| floors);
    Ok(orders_for(own.chain(each_for_every_cell(cell.mesh_path())?)))
}

/// All that `cell` must enforce.
pub(crate) fn owed_by(cell: &Cell) -> Result<FloorLevels> {
    let mut owed = for_every_cell(cell.mesh_path())?;
    owed.raise_to(&recorded(cell)?.unwrap_or_default());
    Ok(owed)
}

/// The files that make `cell` owe this `order`.
pub(crate) fn files_that_ask_for(cell: &Cell, order: &Action) -> Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    let own = [cell.dir.clone(), cell.mesh_path().join(EVERY_CELL)].map(|it| (it, Scope::OneCell));
    let all = own_and_cells(cell.mesh_path())?.into_iter().map(|it| (it, Scope::AllCells));
    for (parent, scope) in own.into_iter().chain(all) {
        if let Some((_, path)) = file_in(&parent, order, scope)
            && exists(&path)?
        {
            files.push(path);
        }
    }
    Ok(files)
}

fn write_in(parent: &Path, floors: &FloorLevels) -> Result<()> {
    let dir = parent.join(DIR);
    create_dir(&dir)?;
    for order in FloorLevels::default().orders_to_reach(floors) {
        let (floor, path) =
            file_in(parent, &order, Scope::OneCell).expect("each of those orders sets a floor");
        if !exists(&path)? {
            floor.replace(&path)?;
        }
    }
    sync_dir(&dir)
}

/// Gives each floor in release 0.2's one file a file of its own, before a copy can overwrite that.
pub(crate) fn split_single_file(cell: &Cell) -> Result<()> {
    let Some(floors) = in_single_file(&cell.dir)? else { return Ok(()) };
    for order in FloorLevels::default().orders_to_reach(&floors) {
        if !file_in(&cell.dir, &order, Scope::OneCell)
            .map_or(Ok(true), |(_, path)| exists(&path))?
        {
            return record(cell, &floors);
        }
    }
    Ok(())
}

/// None if `order` sets no floor.
pub(crate) fn file_in(
    parent: &Path,
    order: &Action,
    scope: Scope,
) -> Option<(FloorLevels, PathBuf)> {
    let (floor, kind) = (FloorLevels::of(order)?, OrderKind::of(order)?.as_str());
    let scope = if scope == Scope::AllCells { FOR_ALL_CELLS } else { "" };
    let path = parent.join(DIR).join(format!("{kind}{scope}-{}.json", floor.digest()));
    Some((floor, path))
}

/// A file that is not what its name says has lost a floor, so it is never passed over.
fn load(path: &Path) -> Result<FloorLevels> {
    // A command asks for the floors many times, and a name with a digest has only one true content.
    static CHECKED: Mutex<BTreeMap<PathBuf, FloorLevels>> = Mutex::new(BTreeMap::new());
    let checked = || CHECKED.lock().expect("no holder panics");
    if let Some(floor) = checked().get(path) {
        return Ok(floor.clone());
    }
    let stem = path.file_stem().unwrap_or_default().to_string_lossy();
    let floor = FloorLevels::load(path)?;
    if floor.belie(&stem) {
        return Err(invalid!(
            "{path:?} has been altered, and no longer holds the floor or revocation that it is \
             named after; put the true file back, or delete it and give that order again"
        ));
    }
    if stem.ends_with(&floor.digest()) {
        checked().insert(path.into(), floor.clone());
    }
    Ok(floor)
}

/// For an order that can no longer reach the cell. Its floor may still do so, through a recovery.
pub(crate) fn warn_if_still_pending(
    cell: &Cell,
    order: &Action,
    review: impl FnOnce() -> Result<Review>,
) -> Result<()> {
    if let Some(floor) = FloorLevels::of(order)
        && let files @ [_, ..] = &files_that_ask_for(cell, order)?[..]
        && !FloorLevels::from(&review()?.view).cover(&floor)
    {
        say(format_args!(
            "cell {} does not enforce an order that is still pending in this directory. Give \
             it again, or if it was a mistake, delete{}",
            cell.name,
            String::from_iter(files.iter().map(|file| format!(" {file:?}")))
        ));
    }
    Ok(())
}

/// None if the directory knows nothing of the cell's floors, not even that it has none.
pub(crate) fn recorded(cell: &Cell) -> Result<Option<FloorLevels>> {
    let is_known = are_known(&cell.dir)?;
    let floors = in_dir(&cell.dir)?;
    Ok(floors.or(is_known.then(FloorLevels::default)))
}

/// Version control keeps no empty folder, so the note of the copy counts too.
fn are_known(cell: &Path) -> Result<bool> {
    Ok(exists(&cell.join(DIR))? || exists(&cell.join(COPIED))?)
}

/// The highest floors, and all the revocations, that the mesh directory at `mesh` holds, also for
/// cells that have been given up.
pub fn highest_in_any_cell(mesh: &Path) -> Result<FloorLevels> {
    check_is_whole(mesh)?;
    for dir in list(&mesh.join("cells"))? {
        if is_directory(&dir)? && list(&dir)?.is_empty() {
            return Err(invalid!("{dir:?} is empty; mount it, or remove it if it is no cell's"));
        }
    }
    all_on_file(mesh)
}

/// The same, of a directory that need not be whole.
pub fn all_on_file(mesh: &Path) -> Result<FloorLevels> {
    let mut highest = FloorLevels::default();
    for dir in own_and_cells(mesh)? {
        highest.raise_to(&in_dir(&dir)?.unwrap_or_default());
    }
    Ok(highest)
}

fn in_dir(dir: &Path) -> Result<Option<FloorLevels>> {
    let mut highest = in_single_file(dir)?;
    for path in list_documents(&dir.join(DIR))? {
        highest.get_or_insert_default().raise_to(&load(&path)?);
    }
    Ok(highest)
}

/// The order for each floor that `dirs` hold, even for one below another, which may be a mistake.
pub(crate) fn each_in(dirs: &[PathBuf]) -> Result<Vec<Action>> {
    let files = dirs.iter().map(|dir| files_in(dir)).collect::<Result<Vec<_>>>()?;
    Ok(orders_for(files.into_iter().flatten().map(|(floors, _)| floors)))
}

/// The same for one cell's, each with whom it was meant for.
pub(crate) fn each_with_scope(cell: &Cell) -> Result<Vec<(Action, Scope)>> {
    let orders = |(floors, scope)| orders_for([floors]).into_iter().map(move |it| (it, scope));
    Ok(files_in(&cell.dir)?.into_iter().flat_map(orders).collect())
}

fn files_in(dir: &Path) -> Result<Vec<(FloorLevels, Scope)>> {
    let single = in_single_file(dir)?.map(|floors| Ok((floors, Scope::OneCell)));
    let files = list_documents(&dir.join(DIR))?.into_iter();
    single.into_iter().chain(files.map(|path| Ok((load(&path)?, Scope::of(&path))))).collect()
}

fn orders_for(files: impl IntoIterator<Item = FloorLevels>) -> Vec<Action> {
    let mut orders = Vec::new();
    for order in files.into_iter().flat_map(|it| FloorLevels::default().orders_to_reach(&it)) {
        if !orders.contains(&order) {
            orders.push(order);
        }
    }
    orders
}

/// The same for all that a later cell would start with.
pub(crate) fn each_on_file(mesh: &Path) -> Result<Vec<Action>> {
    each_in(&own_and_cells(mesh)?)
}

fn own_and_cells(mesh: &Path) -> Result<Vec<PathBuf>> {
    let mut dirs = vec![mesh.to_owned()];
    for dir in list(&mesh.join("cells"))? {
        if is_directory(&dir)? {
            dirs.push(dir);
        }
    }
    Ok(dirs)
}

fn in_single_file(dir: &Path) -> Result<Option<FloorLevels>> {
    FloorLevels::load_if_there(&dir.join(SINGLE_FILE))
}

/// Whoever adds or takes back a pending floor holds this.
pub(crate) fn lock_dir_of(floor: &Path) -> Result<FileLock> {
    let dir = floor.parent().expect("a floor's file is in a directory");
    create_dir(dir)?;
    FileLock::wait_for(dir)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_floor_that_is_named_after_its_content_is_read_once_but_looked_for_each_time() {
        let (dir, floors) =
            (tempfile::tempdir().unwrap(), FloorLevels { node: 3, ..FloorLevels::default() });
        write_in(dir.path(), &floors).unwrap();
        assert_eq!(for_later_cells(dir.path()).unwrap(), floors);
        let (_, path) = file_in(dir.path(), &Action::NodeFloor(3), Scope::OneCell).unwrap();
        std::fs::write(&path, "unreadable").unwrap();
        assert_eq!(for_later_cells(dir.path()).unwrap(), floors);
        std::fs::remove_file(path).unwrap();
        assert_eq!(for_later_cells(dir.path()).unwrap(), FloorLevels::default());
    }
}
