//! Finding volumes by name, and the orders that retire them or change their program.

pub mod births;
pub mod full_names;
pub(crate) mod heirs;
pub mod move_harm;
pub mod moves;
pub mod old_cells;
pub(crate) mod redirects;
pub mod restores;
pub mod siblings;
pub mod tagging;
pub(crate) mod trails;

use crate::asking::attendance::Attendance;
use crate::asking::gaps;
use crate::asking::leader::Leader;
use crate::cell::Cell;
use crate::files::document::exists;
use crate::files::keys::check_name;
use crate::records::exported::EXPORTED;
use crate::records::register::{Home, Register, RegisterEntry};
use crate::waiting::in_parallel;
use crate::{MeshDir, invalid, unavailable};
use anyhow::{Context, Result};
use std::collections::{BTreeMap, HashSet};
use std::sync::Mutex;
use std::time::Duration;
use tallyguard_daemon::logging::say;
use tallyguard_protocol::admin::Inspection;
use tallyguard_protocol::census::Whereabouts;
use tallyguard_protocol::ids::{Lineage, VolumeId};
use tallyguard_protocol::order::{Action, MovingVolume, OrderRefused, in_orders};
use tallyguard_protocol::record::{Record, VolumeState};
use tallyguard_protocol::transfer::FromCell;

/// Only a volume that moves as fast as it is followed takes more.
const MAX_HOPS: usize = 64;

pub struct Located {
    pub id: VolumeId,
    pub cell: Cell,
    /// The cell whose move led to `cell`, if one was followed.
    pub sender: Option<Cell>,
    pub volume_state: VolumeState,
    /// The cell's word on it, which has been verified. None for a tombstone in a retired cell.
    pub signed: Option<FromCell<Inspection>>,
}

/// Where the register has the volume, or else the only cell.
pub fn home(mesh: &MeshDir, name: &str) -> Result<Home> {
    match (Register::read(&mesh.path)?.get(name)?, mesh.cell(None)) {
        (Some(entry), _) => Ok(entry.home),
        (None, Ok(only)) => {
            let lineage = only.rules()?.lineage();
            Ok(Home { born_in: lineage, kept_by: lineage })
        }
        (None, Err(_)) => Err(unregistered(name)),
    }
}

/// Asks the cell that the register names, and follows any moves that the register has missed.
pub fn locate(mesh: &MeshDir, name: &str, timeout: Duration) -> Result<Located> {
    let home = home(mesh, name)?;
    let id = VolumeId::new(home.born_in, name);
    let mut found = follow(mesh, id, home.kept_by, timeout)?;
    if found.is_unheard_of() && home.kept_by != home.born_in {
        // A volume in transit is known only to its old cell.
        found = follow(mesh, id, home.born_in, timeout)?;
    }
    if found.is_unheard_of() {
        // Under another birthplace the name has another id, about which nothing was asked.
        let view = Leader::of(found.cell.clone(), timeout)?.review()?.view;
        gaps::check_siblings(mesh, &found.cell, &view, &gaps::founded_lineages(mesh)?)?;
        if gaps::has_had_several_cells(mesh)? && Register::read(&mesh.path)?.get(name)?.is_none() {
            return Err(unregistered(name));
        }
    }
    found.unless_in_transit(name)
}

/// For a volume that the register lacks. None if no cell has it. Nothing shows where its trail starts,
/// so every cell is asked, and none's claim outranks another's.
pub fn locate_by_id(mesh: &MeshDir, id: VolumeId, timeout: Duration) -> Result<Option<Located>> {
    let Attendance { present, missing } = Attendance::of(mesh.founded_cells(None)?, timeout)?;
    let cells = Vec::from_iter(present.into_iter().map(|(cell, _)| cell));
    let trails = in_parallel(&cells, |cell| follow(mesh, id, cell.rules()?.lineage(), timeout));
    let (mut ends, mut failures) = (Vec::<Located>::new(), Vec::new());
    for (cell, trail) in cells.iter().zip(trails) {
        match trail {
            Ok(end) => ends.extend(Some(end).filter(|end| !end.is_unheard_of())),
            Err(why) => failures.push((&cell.name, why)),
        }
    }
    // A tombstone comes first, and then a live record.
    ends.sort_by_key(|end| (end.volume_state != VolumeState::Destroyed, !end.is_live()));
    let mut ends = ends.into_iter();
    let Some(found) = ends.next() else {
        missing.check()?;
        return match failures.into_iter().next() {
            Some((_, why)) => Err(why),
            None => gaps::every_cell(mesh, None, timeout).map(|_| None),
        };
    };
    if let Some(rival) = ends.find(|end| end.is_live() && end.cell.name != found.cell.name) {
        return Err(heirs::conflict([&found, &rival].map(|end| (&end.cell, end.volume_state))));
    }
    for name in missing.names() {
        say(format_args!("warning: cell {name} may know otherwise, and does not answer"));
    }
    for (name, why) in failures {
        say(format_args!("warning: cell {name} may know otherwise: {why:#}"));
    }
    found.unless_in_transit(&id.to_string()).map(Some)
}

/// Every cell that the registered volume of this name has been in, if its record shows which.
pub fn cells_visited(mesh: &MeshDir, name: &str, timeout: Duration) -> Result<Option<Vec<Cell>>> {
    let Some(entry) = Register::read(&mesh.path)?.get(name)? else { return Ok(None) };
    let Ok(keeper) = mesh.cell_on(entry.home.kept_by.route()) else { return Ok(None) };
    let answers = gaps::review_unless_down(&keeper, timeout).is_ok_and(|it| it.is_some());
    let Some(Ok(found)) = answers.then(|| locate(mesh, name, timeout)) else { return Ok(None) };
    Ok(match (found.volume_state, mesh.cell_on(entry.home.born_in.route())) {
        (VolumeState::Live(Record { moves: 0, .. }), _) => Some(vec![found.cell]),
        (VolumeState::Live(Record { moves: 1, .. }), Ok(first)) if first.is_founded() => {
            Some(vec![first, found.cell])
        }
        _ => None,
    })
}

impl Located {
    fn is_live(&self) -> bool {
        matches!(self.volume_state, VolumeState::Live(_))
    }

    fn is_unheard_of(&self) -> bool {
        self.volume_state == VolumeState::Unknown && self.sender.is_none()
    }

    pub(crate) fn unless_in_transit(self, name: &str) -> Result<Self> {
        match (&self.sender, self.volume_state) {
            (Some(sender), VolumeState::Unknown | VolumeState::Moved { .. }) => Err(unavailable!(
                "volume {name:?} is in transit from cell {} to cell {}, and out of service; run \
                 its `order move` again. If that says it has arrived, see `tallyguard order resend \
                 --help`",
                sender.name,
                self.cell.name
            )),
            _ => Ok(self),
        }
    }
}

/// Ends at the cell that has the volume, or that it is on its way to.
pub(crate) fn follow(
    mesh: &MeshDir,
    id: VolumeId,
    from: Lineage,
    timeout: Duration,
) -> Result<Located> {
    follow_believing(mesh, (id, from), None, timeout)
}

/// The same. The operator may have `vouched` that it went from a lost cell to that one.
fn follow_believing(
    mesh: &MeshDir,
    (id, from): (VolumeId, Lineage),
    vouched: Option<&Cell>,
    timeout: Duration,
) -> Result<Located> {
    let given_up = gaps::given_up(mesh)?;
    let (mut next, mut sender, mut moves_seen) = (from.route(), None, 0);
    for _ in 0..MAX_HOPS {
        let cell = if given_up.contains(&next) {
            if let Some((cell, saved)) = redirects::of_retired(mesh, next)? {
                match saved.rows().find(|&(volume, _)| volume == id) {
                    Some((_, Whereabouts::Left { to, moves, .. })) if moves > moves_seen => {
                        (next, sender, moves_seen) = (to, Some(cell), moves);
                        continue;
                    }
                    Some((_, Whereabouts::Destroyed)) => {
                        let volume_state = VolumeState::Destroyed;
                        return Ok(Located { id, cell, sender, volume_state, signed: None });
                    }
                    _ => {
                        let why = invalid!("cell {} was retired without volume {id}", cell.name);
                        return Err(why.context(heirs::LostWithCell));
                    }
                }
            }
            (sender, moves_seen) = (None, 0);
            heirs::find(mesh, (id, next), vouched, timeout)?
        } else {
            mesh.cell_on(next)?
        };
        let signed = Leader::of(cell.clone(), timeout)?.inspect(id)?;
        match signed.statement.unverified().volume_state {
            // A cell that a volume is returning to still shows its earlier move.
            VolumeState::Moved { to, moves } if moves > moves_seen => {
                (next, sender, moves_seen) = (to.route, Some(cell), moves);
            }
            volume_state => {
                return Ok(Located { id, cell, sender, volume_state, signed: Some(signed) });
            }
        }
    }
    Err(unavailable!(
        "volume {id} is between two cells; ask again once `tallyguard status` shows no move"
    ))
}

/// Corrects the register for those of `names` that it has in a given-up cell, or fails if one was
/// lost there. It asks no cell about any other. The operator may have `vouched` for the cell that has them.
pub fn find_stranded(
    mesh: &MeshDir,
    names: &[String],
    vouched: Option<&Cell>,
    timeout: Duration,
) -> Result<()> {
    let given_up = gaps::given_up(mesh)?;
    if given_up.is_empty() {
        return Ok(());
    }
    let stranded = || homes_of(mesh, names, |home| given_up.contains(&home.kept_by.route()));
    trails::correct_register(mesh, &stranded()?, timeout)?;
    let lost =
        |(name, home): (String, Home)| (MovingVolume { born_in: home.born_in, name }, home.kept_by);
    correct_register(mesh, &Vec::from_iter(stranded()?.into_iter().map(lost)), vouched, timeout)
        .map(drop)
}

/// Corrects the register for those of `names` that have left their registered cell, unless that is
/// down. Another copy of the directory may have moved them.
pub fn find_missed_moves(
    mesh: &MeshDir,
    names: &[String],
    vouched: Option<&Cell>,
    timeout: Duration,
) -> Result<()> {
    if gaps::has_had_several_cells(mesh)? {
        trails::correct_register(mesh, &homes_of(mesh, names, |_| true)?, timeout)?;
    }
    find_stranded(mesh, names, vouched, timeout)
}

/// Leaves out, with a note, the volumes whose tombstones went with a retired cell. No cell could
/// answer a manifest or an order for one.
pub fn without_long_destroyed(
    mesh: &MeshDir,
    mut names: Vec<String>,
    timeout: Duration,
) -> Result<Vec<String>> {
    let given_up = gaps::given_up(mesh)?;
    if !given_up.is_empty() {
        trails::correct_register(mesh, &homes_of(mesh, &names, |_| true)?, timeout)?;
    }
    for route in given_up {
        let kept = homes_of(mesh, &names, |home| home.kept_by.route() == route)?;
        if !kept.is_empty()
            && let Some((cell, saved)) = redirects::of_retired(mesh, route)?
        {
            let tombstones = saved.rows().filter(|&(_, row)| row == Whereabouts::Destroyed);
            let tombstones: HashSet<_> = tombstones.map(|(volume, _)| volume).collect();
            let is_destroyed = |(name, home): &(String, Home)| {
                tombstones.contains(&VolumeId::new(home.born_in, name))
            };
            let destroyed = BTreeMap::from_iter(kept.into_iter().filter(is_destroyed));
            if let Some(name) = destroyed.keys().next() {
                say(format_args!(
                    "note: {} volumes, such as {name:?}, were destroyed in cell {}, and are left out",
                    destroyed.len(),
                    cell.name
                ));
            }
            names.retain(|name| !destroyed.contains_key(name));
        }
    }
    Ok(names)
}

/// Those of `names` that the register has in a home that is `wanted`.
fn homes_of(
    mesh: &MeshDir,
    names: &[String],
    wanted: impl Fn(&Home) -> bool,
) -> Result<Vec<(String, Home)>> {
    let (mut register, mut found) = (Register::read(&mesh.path)?, Vec::new());
    for name in names {
        let home = register.get(name)?.map(|entry| entry.home).filter(&wanted);
        found.extend(home.map(|home| (name.clone(), home)));
    }
    Ok(found)
}

/// Corrects the register for those of `volumes` that `cell` has sent on, and counts them.
fn follow_those_that_left(
    mesh: &MeshDir,
    cell: &Cell,
    volumes: &[MovingVolume],
    timeout: Duration,
) -> Result<usize> {
    let (lineage, sent) = (cell.rules()?.lineage(), Mutex::new(Vec::new()));
    inspect_each(cell, volumes, timeout, |volume, seen| {
        if matches!(seen.volume_state, VolumeState::Moved { .. }) {
            sent.lock().expect("no holder panics").push((volume.clone(), lineage));
        }
        Ok(())
    })?;
    let sent = sent.into_inner().expect("no holder panics");
    correct_register(mesh, &sent, None, timeout).map(|found| found.len())
}

/// If `cell` refused `action` since a volume has left it, corrects the register and says so.
pub(crate) fn after_refusal(
    mesh: &MeshDir,
    (cell, action): (&Cell, &Action),
    error: anyhow::Error,
    timeout: Duration,
) -> anyhow::Error {
    let (
        Some(OrderRefused::NotHere(_)),
        Action::Move { volumes, .. }
        | Action::SetProgram { volumes, .. }
        | Action::DestroyNamed(volumes),
    ) = (error.downcast_ref(), action)
    else {
        return error;
    };
    match follow_those_that_left(mesh, cell, volumes, timeout) {
        Ok(0) => error,
        Ok(count) => error.context(format!(
            "{count} volumes had left cell {}. The register now has them where they are, so run \
             this again",
            cell.name
        )),
        Err(why) => error.context(format!("the register could not be corrected ({why:#})")),
    }
}

/// Follows each volume from the cell beside it, and notes in the register where that ends.
pub(crate) fn correct_register<'a>(
    mesh: &MeshDir,
    volumes: &'a [(MovingVolume, Lineage)],
    vouched: Option<&Cell>,
    timeout: Duration,
) -> Result<Vec<(&'a String, Located)>> {
    if volumes.is_empty() {
        return Ok(Vec::new());
    }
    let found = follow_all(mesh, volumes, vouched, timeout)?;
    Register::update(&mesh.path, |register| {
        for (name, Located { cell, sender, .. }) in &found {
            let Some(mut entry) = register.get(name)? else { continue };
            entry.home.kept_by = cell.rules()?.lineage();
            entry.came_from = sender.as_ref().map(Cell::rules).transpose()?.map(|it| it.lineage());
            register.set(name, entry)?;
        }
        Ok(())
    })?;
    Ok(found)
}

/// Where each volume's trail ends, from the cell beside it. They stay in their order.
pub(crate) fn follow_all<'a>(
    mesh: &MeshDir,
    volumes: &'a [(MovingVolume, Lineage)],
    vouched: Option<&Cell>,
    timeout: Duration,
) -> Result<Vec<(&'a String, Located)>> {
    let find = |(volume, from): &'a (MovingVolume, Lineage)| {
        let found = follow_believing(mesh, (volume.id(), *from), vouched, timeout);
        Ok((&volume.name, found.with_context(|| format!("cannot find {:?}", volume.name))?))
    };
    let found = in_parallel(shares(volumes), |it| it.iter().map(find).collect::<Result<Vec<_>>>());
    Ok(found.into_iter().collect::<Result<Vec<_>>>()?.into_iter().flatten().collect())
}

/// Asks `cell` about each of `volumes`, several at a time, and fails if any `check` does.
pub(crate) fn inspect_each(
    cell: &Cell,
    volumes: &[MovingVolume],
    timeout: Duration,
    check: impl Fn(&MovingVolume, &Inspection) -> Result<()> + Sync,
) -> Result<()> {
    let check_share = |share: &[MovingVolume]| {
        let mut leader = Leader::of(cell.clone(), timeout)?;
        share.iter().try_for_each(|it| check(it, leader.inspect(it.id())?.statement.unverified()))
    };
    in_parallel(shares(volumes), check_share).into_iter().collect()
}

pub(crate) fn shares<T>(volumes: &[T]) -> impl Iterator<Item = &[T]> {
    const INSPECTIONS_AT_ONCE: usize = 16;
    volumes.chunks(volumes.len().div_ceil(INSPECTIONS_AT_ONCE).max(1))
}

/// The orders that destroy these volumes for ever, each with the cell that it is for.
pub fn retirements(mesh: &MeshDir, names: &[String]) -> Result<Vec<(Cell, Action)>> {
    in_batches(mesh, names, None, |volumes| Action::DestroyNamed(volumes.to_vec()))
}

/// The orders that give these volumes to `program`, each with the cell that it is for.
pub fn reassignments(
    mesh: &MeshDir,
    names: &[String],
    program: &str,
) -> Result<Vec<(Cell, Action)>> {
    check_name(program)?;
    in_batches(mesh, names, None, |volumes| Action::SetProgram {
        volumes: volumes.to_vec(),
        program: program.into(),
    })
}

/// Notes what these orders changed, so that the volumes' next manifests agree with their cells.
pub fn record<'a>(mesh: &MeshDir, done: impl Iterator<Item = &'a Action>) -> Result<()> {
    let changes = |action: &'a Action| match action {
        Action::Move { volumes, .. }
        | Action::SetProgram { volumes, .. }
        | Action::DestroyNamed(volumes) => Some((volumes, action)),
        _ => None,
    };
    let mut done = done.filter_map(changes).peekable();
    // A machine's copy has no register.
    if done.peek().is_none() || exists(&mesh.path.join(EXPORTED))? {
        return Ok(());
    }
    Register::update(&mesh.path, |register| {
        for (volumes, action) in done {
            for MovingVolume { name, .. } in volumes {
                if let Some(entry) = register.get(name)? {
                    register.set(name, after(entry, action))?;
                }
            }
        }
        Ok(())
    })
}

fn after(mut entry: RegisterEntry, action: &Action) -> RegisterEntry {
    match action {
        Action::Move { to, .. } if to.certificate.unverified().lineage != entry.home.kept_by => {
            entry.came_from = Some(entry.home.kept_by);
            entry.home.kept_by = to.certificate.unverified().lineage;
        }
        Action::SetProgram { program, .. } if entry.program.as_ref() != Some(program) => {
            entry = RegisterEntry {
                program: Some(program.clone()),
                came_from: entry.came_from,
                copies: entry.copies,
                request: entry.request,
                ..RegisterEntry::new(entry.home)
            };
        }
        // Its stores delete it, so its group has that room again.
        Action::DestroyNamed(_) => entry.copies = None,
        _ => {}
    }
    entry
}

/// Each volume's full name and entry. A name that was never signed for is an error.
pub fn registered(mesh: &MeshDir, names: &[String]) -> Result<Vec<(MovingVolume, RegisterEntry)>> {
    let mut register = Register::read(&mesh.path)?;
    let look_up = |name: &String| {
        let entry = register.get(name)?.ok_or_else(|| unregistered(name))?;
        Ok((MovingVolume { born_in: entry.home.born_in, name: name.clone() }, entry))
    };
    names.iter().map(look_up).collect()
}

/// Groups volumes by the cell that keeps them, passing over those that `except` keeps.
pub(crate) fn in_batches(
    mesh: &MeshDir,
    names: &[String],
    except: Option<Lineage>,
    action: impl Fn(&[MovingVolume]) -> Action,
) -> Result<Vec<(Cell, Action)>> {
    let (kept, mut orders) = (by_keeper(mesh, names)?, Vec::new());
    for (lineage, volumes) in kept.into_iter().filter(|&(lineage, _)| Some(lineage) != except) {
        let cell = mesh.cell_on(lineage.route())?;
        orders.extend(in_orders(&volumes).map(|batch| (cell.clone(), action(batch))));
    }
    Ok(orders)
}

fn by_keeper(mesh: &MeshDir, names: &[String]) -> Result<BTreeMap<Lineage, Vec<MovingVolume>>> {
    let mut kept = BTreeMap::<Lineage, Vec<MovingVolume>>::new();
    for (volume, entry) in registered(mesh, names)? {
        kept.entry(entry.home.kept_by).or_default().push(volume);
    }
    Ok(kept)
}

fn unregistered(name: &str) -> anyhow::Error {
    invalid!("no manifest for a volume {name:?} has been signed in this mesh directory")
}
