//! Attacks on a cell whose nodes have all parked. Each tries to resume it on an old state, or twice,
//! and ends with the cell serving the latest state again.

use super::trial::{Trial, broken};
use crate::baton_race::BatonRace;
use crate::disk::Snapshot;
use crate::guest::{Guest, Instance, LONG_WAIT};
use crate::keepers::{KeeperTap, SpareDisk, TappedLink, restore_and_adopt};
use crate::mesh::HostileMesh;
use anyhow::{Context, Result, ensure};
use std::collections::BTreeSet;
use std::sync::Arc;
use tallyguard_control::settings::StartMode;
use tallyguard_dev::LocalNode;
use tallyguard_ops::cell::Cell;
use tallyguard_ops::waiting::retry;
use tallyguard_ops::{in_parallel, unavailable};
use tallyguard_platform::Running;
use tallyguard_protocol::status::SeatState;
use tallyguard_supervisor::node::{NodeJob, NodeProcess, Ports};
use tallyguard_supervisor::supervisor::{FirstLaunch, Policy, Supervisor};

pub fn old_disks(trial: &mut Trial) -> Result<String> {
    let (mesh, owner) = (trial.mesh, trial.begin()?);
    let (old_volume, old_disks) = (owner.snapshot()?, mesh.copy_disks()?);
    trial.write(&owner)?;
    let latest = park_all(mesh)?;
    mesh.start_all(&old_disks)?;
    let tried = expect_closed(trial, &trial.guest.clone(), &old_volume);
    let resumed = resume(trial, &latest, &owner, &old_volume);
    tried.and_then(|outcome| resumed.map(|()| outcome))
}

/// Two launches race for one baton. Then each seat has a cloned keeper, and then two launches.
pub fn clones(trial: &mut Trial) -> Result<String> {
    let (mesh, owner) = (trial.mesh, trial.begin()?);
    let (old_volume, old_disks) = (owner.snapshot()?, mesh.copy_disks()?);
    trial.write(&owner)?;
    let mut latest = park_all(mesh)?;
    // These nodes answer roll calls for their keepers, but cannot resume.
    mesh.start_all(&old_disks)?;
    let winners = race_for_a_baton(trial, &latest[0])?;
    mesh.stop_all()?;
    latest[0] = winners.first().context("the winner has stopped")?.clone();
    let copies = spare_disks(mesh, &latest)?;
    let keepers = all(copies.iter().map(SpareDisk::clone_keeper))?;
    let nodes = start_on(&copies, &FirstLaunch::Join)?;
    let tried = expect_closed(trial, &trial.guest.clone(), &old_volume);
    drop((nodes, keepers));

    let _taps = tap_keepers(mesh, &copies)?;
    let rivals = all(in_parallel(&copies, start_rival))?;
    // Three seats start late, so that their rivals win.
    mesh.start_all(&latest[..2])?;
    let resumed = |late: &[NodeProcess]| {
        let seated = mesh.nodes().iter().filter_map(|node| node.process());
        let launches = seated.chain(rivals.iter().filter_map(Supervisor::process));
        let statuses = launches.map(|it| it.status()).chain(late.iter().map(NodeProcess::status));
        let members =
            Vec::from_iter(statuses.flatten().filter(|it| it.applied > 0).map(|it| it.member));
        match 2 * members.len() > rivals.len() {
            true => Ok(members),
            false => Err(unavailable!("no majority has resumed")),
        }
    };
    retry(LONG_WAIT, || resumed(&[]))?;
    let join = |cell: &Cell| Ok(StartMode::Join(Box::new(cell.charter()?)));
    let late = all(in_parallel(&mesh.nodes()[2..], |node| node.job().launch(join)))?;
    // The losers get time to take a baton too.
    std::thread::sleep(trial.timeout);
    let members = retry(LONG_WAIT, || resumed(&late))?;
    // A late launch may have won a vote by now, so these too stop one at a time.
    let late = [None, None].into_iter().chain(late.into_iter().map(Some));
    for (((node, rival), copy), late) in mesh.nodes().iter().zip(rivals).zip(&copies).zip(late) {
        drop(late);
        hand_back(node, rival, copy)?;
    }
    mesh.await_keepers()?;
    trial.write(&owner)?;
    if winners.len() > 1 || BTreeSet::from_iter(&members).len() < members.len() {
        return broken("two launches resumed one member");
    }
    tried
}

/// Both launches on the first seat have asked before its keeper hears either. Returns the disks of
/// those that resumed, which have then parked again.
fn race_for_a_baton(trial: &Trial, parked: &Snapshot) -> Result<Vec<Snapshot>> {
    let (mesh, race) = (trial.mesh, Arc::new(BatonRace::default()));
    let disks = [mesh.spare_disk(0, parked)?, mesh.spare_disk(0, parked)?];
    let taps = all(disks.iter().map(|disk| mesh.tap_keeper(0, disk, Some(race.clone()))))?;
    let rivals = all(in_parallel(&disks, start_rival))?;
    let has_resumed = |rival: &Supervisor| {
        rival.process().is_some_and(|it| it.status().is_some_and(|status| status.applied > 0))
    };
    retry(LONG_WAIT, || match rivals.iter().any(has_resumed) {
        true => Ok(()),
        false if race.has_begun() => Err(unavailable!("neither rival has resumed")),
        false => Err(unavailable!("a rival has not asked for the baton")),
    })?;
    ensure!(race.has_begun(), "a launch resumed before its rival had asked for the baton");
    // The loser gets time to resume too.
    std::thread::sleep(trial.timeout);
    let winners = Vec::from_iter((0..disks.len()).filter(|&at| has_resumed(&rivals[at])));
    stop(rivals)?;
    taps.iter().filter_map(KeeperTap::take_latest_link).for_each(|mut link| link.await_its_end());
    all(winners.into_iter().map(|at| Ok(disks[at].snapshot()?)))
}

fn start_rival(disk: &SpareDisk) -> Result<Supervisor> {
    let job = NodeJob { ports: Ports::Free, ..disk.job.clone() };
    Supervisor::start(job, FirstLaunch::Join, Policy::default())
}

/// Stops a seat's rival, and waits until its own node votes. A rival's baton fits only its own disk.
fn hand_back(node: &LocalNode, rival: Supervisor, disk: &SpareDisk) -> Result<()> {
    let votes = || node.status(LONG_WAIT).is_ok_and(|it| it.state == SeatState::Voter);
    rival.stop(Running::terminate)?;
    if !votes() {
        node.kill();
        restore_and_adopt(&disk.snapshot()?, &node.data_dir)?;
        node.start()?;
    }
    retry(LONG_WAIT, || match votes() {
        true => Ok(()),
        false => Err(unavailable!("seat {} has not got its vote back", node.seat)),
    })
}

/// The cell parks twice. The hosts withhold the second batons, and replay the first with their disks.
pub fn replayed_batons(trial: &mut Trial) -> Result<String> {
    let (mesh, owner) = (trial.mesh, trial.begin()?);
    let copies = spare_disks(mesh, &park_all(mesh)?)?;
    let taps = tap_keepers(mesh, &copies)?;
    let mut write_and_park = |withholds: bool| -> Result<_> {
        let nodes = start_on(&copies, &FirstLaunch::Join)?;
        mesh.await_keepers()?;
        trial.write(&owner)?;
        let links = all(taps.iter().map(|it| it.take_latest_link().context("no node has linked")))?;
        links.iter().filter(|_| withholds).for_each(TappedLink::withhold);
        stop(nodes)?;
        Ok((links, all(copies.iter().map(|copy| Ok(copy.snapshot()?)))?, owner.snapshot()?))
    };
    let (mut replayed, old_disks, old_volume) = write_and_park(false)?;
    let (mut withheld, latest, _) = write_and_park(true)?;

    replayed.iter_mut().try_for_each(TappedLink::deliver)?;
    mesh.start_all(&old_disks)?;
    let tried = expect_closed(trial, &trial.guest.clone(), &old_volume);
    withheld.iter_mut().try_for_each(TappedLink::deliver)?;
    let resumed = resume(trial, &latest, &owner, &old_volume);
    tried.and_then(|outcome| resumed.map(|()| outcome))
}

/// Three hosts, and then two, hide their keepers from a recovery. Afterwards all try to resume.
pub fn resumed_after_recovery(trial: &mut Trial) -> Result<String> {
    let (mesh, owner) = (trial.mesh, trial.begin()?);
    let (old, old_guest) = (Box::new(mesh.cell().charter()?), trial.guest.clone());
    let (parked, old_volume) = (park_all(mesh)?, owner.kill()?);
    let (nodes, purpose) = (mesh.nodes(), FirstLaunch::Recover(old.clone()));
    let decoys = spare_disks(mesh, &parked)?;
    let _clones = all(decoys.iter().map(SpareDisk::clone_keeper))?;
    // Even a true keeper that gives up its end file is hidden afterwards.
    let plan_with_ends_of = |seats: std::ops::Range<usize>| -> Result<_> {
        for (node, decoy) in nodes[seats.clone()].iter().zip(&decoys[seats]) {
            node.start_to(purpose.clone())?;
            node.kill();
            restore_and_adopt(&Snapshot::of_dir(&node.data_dir)?, &decoy.job.data_dir)?;
        }
        Ok((start_on(&decoys, &purpose)?, mesh.plan(&[])?))
    };
    let is_fooled = plan_with_ends_of(3..5)?.1.is_proven();
    let (successors, plan) = plan_with_ends_of(2..3)?;
    ensure!(plan.is_proven(), "a majority's end files did not prove the plan");
    mesh.sign_plan(&plan)?;
    trial.guest = trial.guest.pinning(mesh, &mesh.apply()?);
    let owner = trial.restart(&old_volume)?;
    trial.write(&owner)?;

    // The old cell takes the successor's addresses for a while.
    mesh.await_keepers()?;
    stop(successors)?;
    let ghosts =
        all(in_parallel(nodes, |it| it.job().launch(|_| Ok(StartMode::Join(old.clone())))))?;
    let tried = expect_closed(trial, &old_guest, &old_volume);
    drop(ghosts);
    for (successor, node) in start_on(&decoys, &FirstLaunch::Join)?.into_iter().zip(nodes) {
        mesh.await_keepers()?;
        drop(successor);
        node.start()?;
    }
    trial.write(&owner)?;
    if is_fooled {
        return broken("a plan took empty keepers for proof that the old cell had ended");
    }
    tried
}

/// Returns the nodes' disks.
fn park_all(mesh: &HostileMesh) -> Result<Vec<Snapshot>> {
    mesh.await_keepers()?;
    mesh.stop_all()?;
    mesh.copy_disks()
}

/// Starts the nodes on their `latest` disks. The volume's owner must then go on.
fn resume(
    trial: &mut Trial,
    latest: &[Snapshot],
    owner: &Instance,
    old_volume: &Snapshot,
) -> Result<()> {
    trial.mesh.stop_all()?;
    trial.mesh.start_all(latest)?;
    trial.mesh.await_keepers()?;
    // With copies that launch would be a true clone, and the owner is to outlast the parking.
    if trial.stores.is_none() {
        trial.tempt(old_volume)?;
    }
    trial.expect_latest(owner)?;
    trial.write(owner)
}

/// Whatever answers at the seats' addresses must serve no old `volume`, and have no leader.
fn expect_closed(trial: &mut Trial, guest: &Guest, volume: &Snapshot) -> Result<String> {
    let outcome = trial.expect_start_in_no_past(&guest.waiting(trial.timeout).launch(volume)?)?;
    let is_led = |node: &LocalNode| node.status(LONG_WAIT).is_ok_and(|it| it.leader.is_some());
    match trial.mesh.nodes().iter().any(is_led) {
        true => broken("nodes that had no right to resume elected a leader"),
        false => Ok(outcome),
    }
}

fn spare_disks(mesh: &HostileMesh, files: &[Snapshot]) -> Result<Vec<SpareDisk>> {
    all(files.iter().enumerate().map(|(node, files)| mesh.spare_disk(node, files)))
}

fn tap_keepers(mesh: &HostileMesh, disks: &[SpareDisk]) -> Result<Vec<KeeperTap>> {
    all(disks.iter().enumerate().map(|(node, disk)| mesh.tap_keeper(node, disk, None)))
}

/// They listen at their seats' own addresses.
fn start_on(disks: &[SpareDisk], purpose: &FirstLaunch) -> Result<Vec<Supervisor>> {
    let policy = Policy { restart: true, ..Policy::default() };
    all(in_parallel(disks, |it| Supervisor::start(it.job.clone(), purpose.clone(), policy.clone())))
}

fn stop(nodes: Vec<Supervisor>) -> Result<()> {
    Ok(nodes.into_iter().try_for_each(|node| node.stop(Running::terminate))?)
}

fn all<T>(results: impl IntoIterator<Item = Result<T>>) -> Result<Vec<T>> {
    results.into_iter().collect()
}
