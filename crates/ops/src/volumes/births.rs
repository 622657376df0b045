//! Entering a name in the one cell that it is born in, so that it has a record under no other
//! birthplace, whatever other operators do meanwhile.
//!
//! An attempt reads every cell's next order number, uses each with an empty entry, looks for the
//! names everywhere, and enters them with the numbers that follow. Any other order in between voids
//! the rest. Of two attempts that both enter a name, in different cells, one has therefore read a
//! number after the other used it, and has then looked after the other entered.

use crate::asking::gaps;
use crate::asking::leader::{Leader, check_level};
use crate::asking::listing::VolumePages;
use crate::cell::Cell;
use crate::files::file_lock::FileLock;
use crate::files::keys;
use crate::policy::deciding;
use crate::records::mesh_dir::{CELLS, has_throwaway_keys};
use crate::records::register::REGISTER;
use crate::volumes::inspect_each;
use crate::volumes::lost_names;
use crate::waiting::in_parallel;
use crate::{MeshDir, invalid, unavailable};
use anyhow::{Context, Result};
use std::collections::{BTreeSet, HashMap, HashSet};
use std::fs::File;
use std::sync::Mutex;
use std::time::{Duration, Instant};
use tallyguard_protocol::admin::{ListedState, PAGE_ITEMS};
use tallyguard_protocol::authority::Signer;
use tallyguard_protocol::ids::{Hash, Lineage, ProgramId, VolumeId};
use tallyguard_protocol::order::{Action, ENTERED_ONLY, MovingVolume, in_orders};
use tallyguard_protocol::record::VolumeState;
use tallyguard_protocol::status::CellView;

const ATTEMPTS: u32 = 12;
/// From this level on.
const ENTRIES_NAME_A_PROGRAM: u8 = 5;

/// A record that a name has already, under any birthplace.
#[derive(Clone, Copy)]
pub(crate) struct Rival {
    pub born_in: Lineage,
    pub usage: NameUse,
}

#[derive(Clone, Copy)]
pub(crate) enum NameUse {
    /// It was entered, perhaps for a program, and no claim is on record.
    Unclaimed(Option<ProgramId>),
    Used,
}

impl Rival {
    /// Whether it may be what a command that was cut off has entered for `program`.
    pub fn is_free_for(self, program: Option<&str>) -> bool {
        matches!(self.usage, NameUse::Unclaimed(its) if its.is_none() || its == program.map(ProgramId::new))
    }
}

/// What to enter, and on what terms.
pub(crate) struct Entering<'a> {
    pub volumes: &'a [MovingVolume],
    /// Whom they belong to from the start, in a cell that can record that.
    pub program: Option<&'a str>,
    /// See [`Action::Enter`].
    pub to_leave: bool,
    /// Only the volumes that are entered before the cells refuse all others go without.
    pub needs_entered_only: bool,
    /// A name that has a record is never entered. If this is false of one, none is.
    pub may_pass_over: &'a dyn Fn(&MovingVolume, Rival) -> bool,
}

/// A `dev` mesh has one directory, and signs as it launches.
pub(crate) fn need_entries(mesh: &MeshDir) -> Result<bool> {
    Ok(!has_throwaway_keys(&mesh.path) && gaps::has_had_several_cells(mesh)?)
}

pub(crate) fn takes_entered_only(view: &CellView) -> bool {
    view.program_floors.iter().any(|(name, _)| name == ENTERED_ONLY)
}

/// Enters the volumes that `action` names, if its cell would otherwise refuse it for want of that.
pub(crate) fn enter_for(
    mesh: &MeshDir,
    leader: &mut Leader,
    signer: &Signer,
    action: &Action,
) -> Result<()> {
    let (volumes, to_leave) = match action {
        Action::Move { volumes, .. } => (volumes, true),
        Action::SetProgram { volumes, .. } | Action::DestroyNamed(volumes) => (volumes, false),
        _ => return Ok(()),
    };
    if has_throwaway_keys(&mesh.path) || !takes_entered_only(&leader.review()?.view) {
        return Ok(());
    }
    let volumes = &without_record(leader.cell(), volumes, leader.timeout())?;
    let entering = Entering {
        volumes,
        program: None,
        to_leave,
        needs_entered_only: true,
        may_pass_over: &|volume, rival| rival.born_in == volume.born_in,
    };
    enter(mesh, signer, &entering, leader.timeout()).map(drop)
}

/// Those of `volumes` that were born in `cell`, and have no record there.
pub(crate) fn without_record(
    cell: &Cell,
    volumes: &[MovingVolume],
    timeout: Duration,
) -> Result<Vec<MovingVolume>> {
    let lineage = cell.rules()?.lineage();
    let mut native = Vec::from_iter(volumes.iter().filter(|it| it.born_in == lineage).cloned());
    let recorded = records(cell, &native, timeout)?;
    native.retain(|volume| !recorded.contains_key(&volume.id()));
    Ok(native)
}

/// Returns the birthplace of each name that it has passed over, if that is not the one wanted.
pub(crate) fn enter(
    mesh: &MeshDir,
    signer: &Signer,
    entering: &Entering,
    timeout: Duration,
) -> Result<HashMap<String, Lineage>> {
    if entering.volumes.is_empty() {
        return Ok(HashMap::new());
    }
    keys::check_may_order(signer, &entering.order(entering.volumes, ENTRIES_NAME_A_PROGRAM))
        .context("in a mesh of several cells, an order enters each new volume in its cell")?;
    // Commands in one directory take turns, so that they do not void each other's orders.
    let dir = mesh.path.join(CELLS);
    let lock = File::open(&dir).and_then(|dir| dir.lock().map(|()| FileLock(dir)));
    let _lock = lock.with_context(|| format!("cannot lock {dir:?}"))?;
    for attempt in 1..=ATTEMPTS {
        let started = Instant::now();
        if let Some(passed_over) = entering.attempt(mesh, signer, timeout)? {
            return Ok(passed_over);
        }
        // At random, so that one of two operators gets through.
        let pause = started.elapsed() * attempt * u32::from(Hash::random().0[0]) / 128;
        std::thread::sleep(pause.min(timeout));
    }
    Err(unavailable!("other orders keep coming between those that enter the volumes; run it again"))
}

impl Entering<'_> {
    fn order(&self, volumes: &[MovingVolume], _level: u8) -> Action {
        let _ = self.program;
        Action::Enter { volumes: volumes.to_vec(), to_leave: self.to_leave, nonce: Hash::random() }
    }

    /// None if another order came between.
    fn attempt(
        &self,
        mesh: &MeshDir,
        signer: &Signer,
        timeout: Duration,
    ) -> Result<Option<HashMap<String, Lineage>>> {
        let mut runs = NumberRun::in_every_cell(mesh, timeout)?;
        if self.needs_entered_only {
            check_are_ready(mesh, &runs)?;
        }
        let empty = Vec::from_iter(runs.iter().map(|run| vec![self.order(&[], run.view.level)]));
        if !NumberRun::give_all(&mut runs, signer, empty)? {
            return Ok(None);
        }
        let (mut passed_over, mut recorded) = (HashMap::new(), HashSet::new());
        for (volume, rival) in self.rivals(mesh, &runs, timeout)? {
            recorded.insert(&volume.name);
            if !(self.may_pass_over)(volume, rival) {
                return Err(not_new(mesh, &volume.name, rival));
            }
            if rival.born_in != volume.born_in {
                passed_over.insert(volume.name.clone(), rival.born_in);
            }
        }
        if self.needs_entered_only {
            let gone = gone_cells(mesh, &runs)?;
            let mut new = self.volumes.iter().filter(|it| !recorded.contains(&it.name));
            new.try_for_each(|volume| lost_names::check_was_not_lost(&volume.name, &gone))?;
        }
        let orders_for = |run: &NumberRun| {
            let is_due = |it: &&MovingVolume| {
                it.born_in == run.lineage && !passed_over.contains_key(&it.name)
            };
            let due = Vec::from_iter(self.volumes.iter().filter(is_due).cloned());
            Vec::from_iter(in_orders(&due).map(|batch| self.order(batch, run.view.level)))
        };
        let orders = Vec::from_iter(runs.iter().map(orders_for));
        Ok(NumberRun::give_all(&mut runs, signer, orders)?.then_some(passed_over))
    }

    /// Every cell is asked under every birthplace, since volumes outlive a cell that is given up.
    fn rivals(
        &self,
        mesh: &MeshDir,
        runs: &[NumberRun],
        timeout: Duration,
    ) -> Result<Vec<(&MovingVolume, Rival)>> {
        let mut birthplaces = BTreeSet::from_iter(mesh.birthplaces()?.into_keys());
        birthplaces.extend(runs.iter().flat_map(|run| gaps::siblings_in(&run.view)));
        let cells = Vec::from_iter(runs.iter().map(|run| run.leader.cell()));
        let names = Vec::from_iter(self.volumes.iter().map(|volume| volume.name.as_str()));
        let found = rivals(&cells, &birthplaces, &names, timeout)?;
        Ok(found.into_iter().map(|(at, rival)| (&self.volumes[at], rival)).collect())
    }
}

/// Each record that one of `cells` has of one of `names`, with the name's place in that list.
pub(crate) fn rivals(
    cells: &[&Cell],
    birthplaces: &BTreeSet<Lineage>,
    names: &[&str],
    timeout: Duration,
) -> Result<Vec<(usize, Rival)>> {
    let (mut places, mut volumes) = (Vec::new(), Vec::new());
    for (at, &name) in names.iter().enumerate() {
        for &born_in in birthplaces {
            places.push(at);
            volumes.push(MovingVolume { born_in, name: name.into() });
        }
    }
    let found = in_parallel(cells, |cell| records_and_use(cell, &volumes, timeout));
    let found = found.into_iter().collect::<Result<Vec<_>>>()?;
    let mut rivals = Vec::new();
    for (at, volume) in places.into_iter().zip(&volumes) {
        let id = volume.id();
        let rival = |&usage| (at, Rival { born_in: volume.born_in, usage });
        rivals.extend(found.iter().filter_map(|records| records.get(&id)).map(rival));
    }
    Ok(rivals)
}

/// An unbroken run of order numbers in one cell.
pub(crate) struct NumberRun {
    pub leader: Leader,
    pub lineage: Lineage,
    /// From before the run.
    pub view: CellView,
    next: u64,
}

impl NumberRun {
    /// Fails unless every cell answers, takes entries, and knows of no further cell.
    pub fn in_every_cell(mesh: &MeshDir, timeout: Duration) -> Result<Vec<Self>> {
        let known = gaps::founded_lineages(mesh)?;
        let open = |cell: Cell| {
            let mut leader = Leader::of(cell.clone(), timeout)?;
            let view =
                leader.review().context("every cell must answer, to show that a name is new")?.view;
            gaps::check_siblings(mesh, &cell, &view, &known)?;
            check_level(&view).with_context(|| format!("cannot ask cell {}", cell.name))?;
            Ok(Self { leader, lineage: cell.rules()?.lineage(), next: view.next_order, view })
        };
        in_parallel(mesh.founded_cells(None)?, open).into_iter().collect()
    }

    /// Gives each cell its orders. Returns false if a run was broken.
    fn give_all(runs: &mut [Self], signer: &Signer, orders: Vec<Vec<Action>>) -> Result<bool> {
        let give = |(run, actions): (&mut Self, Vec<Action>)| {
            let name = run.leader.cell().name.clone();
            for action in actions {
                let order = (run.next, action);
                let given = deciding::order_numbered(&mut run.leader, signer, order, &run.view);
                if !given.with_context(|| format!("cannot enter volumes in cell {name}"))? {
                    return Ok(false);
                }
                run.next += 1;
            }
            Ok(true)
        };
        let given = in_parallel(runs.iter_mut().zip(orders), give);
        Ok(!given.into_iter().collect::<Result<Vec<_>>>()?.contains(&false))
    }
}

/// What every cell must have on record, since a volume may move there and outlive all the others.
pub(crate) fn all_birthplaces(mesh: &MeshDir, runs: &[NumberRun]) -> Result<BTreeSet<Lineage>> {
    let mut all = gaps::founded_lineages(mesh)?;
    for lineage in gaps::former_birthplaces(mesh)? {
        gaps::check_is_gone(mesh, &format!("its {CELLS} folder"), lineage)?;
        all.insert(lineage);
    }
    all.extend(runs.iter().flat_map(|run| gaps::siblings_in(&run.view)));
    for gone in gaps::in_gone_files(mesh)? {
        if all.iter().all(|&known| gaps::short(known) != gaps::short(gone)) {
            all.insert(gone);
        }
    }
    Ok(all)
}

/// The birthplaces that cannot be asked for a name, as their `gone-` files name them.
fn gone_cells(mesh: &MeshDir, runs: &[NumberRun]) -> Result<BTreeSet<String>> {
    let mut gone = BTreeSet::from_iter(all_birthplaces(mesh, runs)?.into_iter().map(gaps::short));
    runs.iter().for_each(|run| _ = gone.remove(&gaps::short(run.lineage)));
    Ok(gone)
}

/// Fails if a cell could still let an older mesh directory create a name that is entered now.
pub(crate) fn check_are_ready(mesh: &MeshDir, runs: &[NumberRun]) -> Result<()> {
    let all = all_birthplaces(mesh, runs)?;
    for NumberRun { leader, lineage, view, .. } in runs {
        let known = HashSet::<_>::from_iter(gaps::siblings_in(view).chain([*lineage]));
        if !takes_entered_only(view) || all.iter().any(|it| !known.contains(it)) {
            return Err(invalid!(
                "cell {0} has yet to learn that it is one of these cells; run `tallyguard cell \
                 install --cell {0}` with the main signing key",
                leader.cell().name
            ));
        }
    }
    Ok(())
}

/// Those of `volumes` that `cell` has a record of, each with its usage.
fn records_and_use(
    cell: &Cell,
    volumes: &[MovingVolume],
    timeout: Duration,
) -> Result<HashMap<VolumeId, NameUse>> {
    let found = records(cell, volumes, timeout)?;
    // Only the counter tells: `order set-program` clears the machine, and release 0.1 kept none.
    let doubtful = volumes.iter().filter(|volume| found.get(&volume.id()) == Some(&true));
    let doubtful = Vec::from_iter(doubtful.cloned());
    let found = Mutex::new(HashMap::from_iter(found.into_keys().map(|id| (id, NameUse::Used))));
    inspect_each(cell, &doubtful, timeout, |volume, seen| {
        if matches!(seen.volume_state, VolumeState::Live(record) if record.counter == 0) {
            let mut found = found.lock().expect("no check panics");
            found.insert(volume.id(), NameUse::Unclaimed(seen.program));
        }
        Ok(())
    })?;
    Ok(found.into_inner().expect("no check panics"))
}

/// Those of `volumes` that `cell` has a record of, each with whether that is live on no machine.
pub(crate) fn records(
    cell: &Cell,
    volumes: &[MovingVolume],
    timeout: Duration,
) -> Result<HashMap<VolumeId, bool>> {
    if volumes.is_empty() {
        return Ok(HashMap::new());
    }
    let held = Leader::of(cell.clone(), timeout)?.review()?.view.volumes;
    if held / PAGE_ITEMS as u64 > volumes.len() as u64 {
        let found = Mutex::new(HashMap::new());
        inspect_each(cell, volumes, timeout, |volume, seen| {
            if seen.volume_state != VolumeState::Unknown {
                let is_live = matches!(seen.volume_state, VolumeState::Live(_));
                let mut found = found.lock().expect("no check panics");
                found.insert(volume.id(), is_live && seen.machine.is_none());
            }
            Ok(())
        })?;
        return Ok(found.into_inner().expect("no check panics"));
    }
    let wanted = HashSet::<_>::from_iter(volumes.iter().map(MovingVolume::id));
    let (mut pages, mut found) = (VolumePages::open(cell, None, timeout)?, HashMap::new());
    while let Some(page) = pages.next_page()? {
        for listed in page.iter().filter(|listed| wanted.contains(&listed.volume)) {
            let is_live = matches!(listed.state, ListedState::Live { .. });
            found.insert(listed.volume, is_live && listed.machine.is_none());
        }
    }
    Ok(found)
}

pub(crate) fn not_new(
    mesh: &MeshDir,
    name: &str,
    Rival { born_in, usage }: Rival,
) -> anyhow::Error {
    let place = match mesh.cell_on(born_in.route()) {
        Ok(cell) => format!("cell {}", cell.name),
        Err(_) => "a cell that has been given up".into(),
    };
    if let NameUse::Unclaimed(_) = usage {
        return invalid!(
            "the volume {name:?} is not new: it was created in {place}, by a command that was cut \
             off or from another mesh directory, and has yet to boot. If {REGISTER} lacks it, sign \
             it for the program that it was created for, with --new and no --cell"
        );
    }
    invalid!(
        "the volume {name:?} is not new: it was created in {place}, and {REGISTER} does not say so, \
         so this mesh directory is out of date. Use the directory that created it. If the register \
         lacks the name, merge that one in, with `tallyguard config merge --trust`, or sign the name \
         with the --cell that has it, and without --new"
    )
}
