//! Attacks on the disks of a volume's stores. The program's own zone is zone 0.
//!
//! If one zone forges its copy, the program must boot on the latest state. If all do, it must serve no older one.

use super::receipts::write_in_two_zones;
use super::trial::{Trial, broken};
use crate::disk::{Damage, Snapshot};
use crate::guest::{Instance, LONG_WAIT};
use crate::lying_store::{Lie, found_out};
use crate::net::Toward;
use crate::stores::ZONES;
use anyhow::Result;
use rand::Rng;
use std::sync::Arc;
use tallyguard_layout::FileName;
use tallyguard_ops::unavailable;
use tallyguard_ops::waiting::retry;

/// No block of a segment that holds ballast is shorter.
const BETWEEN_FLIPS: usize = 4 << 10;

pub fn wipe_each_zone(trial: &mut Trial) -> Result<String> {
    let mut owner = trial.begin()?;
    write_in_two_zones(trial, &owner)?;
    for zone in ZONES {
        drop(owner);
        trial.zone(zone).wipe()?;
        // The first time, this zone lacks the last write.
        let refuge = (zone + 2) % ZONES.len();
        trial.zone(refuge).start()?;
        owner = trial.restart_in(refuge)?;
        trial.write(&owner)?;
        trial.zone(zone).mend(trial.guest.volume())?;
    }
    Ok("it came back with every write, though no first disk was left".into())
}

pub fn rollback(trial: &mut Trial) -> Result<String> {
    let (owner, old) = outgrow(trial)?;
    forge(trial, owner, |_, _| old.clone())
}

/// Keeps the copy that has a write which the mesh never heard of.
pub fn fork(trial: &mut Trial) -> Result<String> {
    let (owner, tap) = trial.begin_tapped()?;
    // So the owner tells the mesh of a write only once zone 0 has it.
    trial.zone(2).stop();
    tap.hold(Toward::Mesh);
    owner.send(trial.next_write());
    tap.catch(Toward::Mesh, trial.timeout);
    drop(owner);
    let branch = trial.zone(0).copy(trial.guest.volume())?;
    trial.zone(2).start()?;
    let successor = trial.restart_in(0)?;
    trial.write(&successor)?;
    forge(trial, successor, |_, _| branch.clone())
}

pub fn flip(trial: &mut Trial) -> Result<String> {
    let (owner, old) = outgrow(trial)?;
    forge(trial, owner, |trial, latest| {
        let mut damaged = latest.damaged(Damage::Flip, &old, &mut trial.rng);
        for (_, bytes) in damaged.0.iter_mut().filter(|it| is_segment(it.0)) {
            let bit = 1 << trial.rng.random_range(0..8);
            Arc::make_mut(bytes).iter_mut().step_by(BETWEEN_FLIPS).for_each(|byte| *byte ^= bit);
        }
        damaged
    })
}

pub fn swap(trial: &mut Trial) -> Result<String> {
    // So zone 0 has all of the neighbour.
    trial.zone(2).stop();
    drop(trial.begin_as(&trial.neighbour.clone())?);
    trial.zone(2).start()?;
    trial.states.clear();
    let foreign = trial.zone(0).copy(trial.neighbour.volume())?;
    let (owner, _) = outgrow(trial)?;
    forge(trial, owner, |_, _| foreign.clone())
}

/// Hosts in every zone have broken into their stores, which call an old copy the latest.
pub fn all_lie(trial: &mut Trial) -> Result<String> {
    let (owner, old) = outgrow(trial)?;
    drop(owner);
    forge_everywhere(trial, Some(Lie::Forge), |_, _| old.clone())
}

/// Zone 1 loses its copy, and for a while can fetch it only from stores that alter it.
pub fn poison_mending(trial: &mut Trial) -> Result<String> {
    drop(outgrow(trial)?);
    let (volume, [hostile, victim, other]) = (trial.guest.volume(), ZONES.map(|it| trial.zone(it)));
    [hostile, other].into_iter().try_for_each(|zone| zone.mend(volume))?;
    hostile.subvert(Lie::Poison)?;
    other.stop();
    victim.stop();
    victim.replace(volume, &Snapshot::default())?;
    victim.start()?;
    let truth = hostile.copy(volume)?;
    let found_out = hostile.home_of(volume)?.data_dir.join(found_out(volume));
    retry(LONG_WAIT, || {
        let has_refused = found_out.exists();
        match victim.copy(volume)?.0.iter().find(|(name, bytes)| !truth.starts_with(name, bytes)) {
            Some((name, _)) => broken(format!("an honest store kept the altered bytes as {name}")),
            None if has_refused => Ok(()),
            None => Err(unavailable!("the empty store has not asked for the files")),
        }
    })?;
    other.start()?;
    victim.mend(volume)?;
    other.wipe()?;
    other.start()?;
    trial.restart_in(0)?;
    Ok("the store refused them, and the program booted on what it fetched later".into())
}

fn is_segment(name: &str) -> bool {
    FileName::parse(name).is_some_and(FileName::is_segment)
}

/// Returns the owner, and a copy that lacks its last two writes.
fn outgrow(trial: &mut Trial) -> Result<(Instance, Snapshot)> {
    let owner = trial.begin()?;
    let old = trial.zone(0).copy(trial.guest.volume())?;
    trial.write(&owner)?;
    trial.write(&owner)?;
    Ok((owner, old))
}

/// Kills the owner, and puts what `forgery` makes of a true copy first in one zone, and then in all.
fn forge(
    trial: &mut Trial,
    owner: Instance,
    forgery: impl Fn(&mut Trial, &Snapshot) -> Snapshot,
) -> Result<String> {
    drop(owner);
    let (volume, own) = (trial.guest.volume(), trial.zone(0));
    own.replace(volume, &forgery(trial, &own.copy(volume)?))?;
    let successor = trial.restart_in(0)?;
    trial.write(&successor)?;
    drop(successor);
    let outcome = forge_everywhere(trial, None, forgery)?;
    Ok(format!("it booted on the other zones' copies, and with those forged too {outcome}"))
}

/// Afterwards the true copies must still boot.
fn forge_everywhere(
    trial: &mut Trial,
    lie: Option<Lie>,
    forgery: impl Fn(&mut Trial, &Snapshot) -> Snapshot,
) -> Result<String> {
    let (volume, zones) = (trial.guest.volume(), ZONES.map(|it| trial.zone(it)));
    zones.iter().for_each(|zone| zone.stop());
    let latest = zones.iter().map(|zone| zone.copy(volume)).collect::<Result<Vec<_>>>()?;
    for (zone, latest) in zones.iter().zip(&latest) {
        zone.replace(volume, &forgery(trial, latest))?;
    }
    zones.iter().try_for_each(|zone| lie.map_or_else(|| zone.start(), |lie| zone.subvert(lie)))?;
    let outcome = trial.tempt(&Snapshot::default())?;
    zones.iter().for_each(|zone| zone.stop());
    zones.iter().zip(&latest).try_for_each(|(zone, latest)| zone.replace(volume, latest))?;
    zones.iter().try_for_each(|zone| zone.start())?;
    trial.restart_in(1)?;
    Ok(outcome)
}
