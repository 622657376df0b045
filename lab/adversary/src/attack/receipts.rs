//! Attacks on what a program believes of its stores. Most try to have a write acked that only one zone keeps.
//! The program's own zone is zone 0.

use super::trial::{Trial, broken};
use crate::disk::Snapshot;
use crate::guest::{Heard, Instance, LONG_WAIT};
use crate::lying_store::Lie;
use crate::net::Rerouter;
use anyhow::Result;
use std::time::{Duration, Instant};
use tallyguard_daemon::resolve;

/// Both of zone 0's stores give receipts, and keep nothing.
pub fn forge(trial: &mut Trial) -> Result<String> {
    let owner = trial.begin()?;
    trial.zone(0).subvert(Lie::Forge)?;
    let heard = write_in_two_zones(trial, &owner)?;
    drop(owner);
    trial.zone(2).start()?;
    trial.restart_in(1)?;
    Ok(format!("with those alone it {heard}, and it lost no write to them"))
}

/// Zone 2 is down, and zone 1's stores answer each write with the receipt for an earlier one.
pub fn repeat(trial: &mut Trial) -> Result<String> {
    let owner = trial.begin()?;
    trial.zone(1).subvert(Lie::Repeat)?;
    trial.zone(2).stop();
    let heard = write_in_vain(trial, &owner, |trial| trial.zone(2).start())?;
    drop(owner);
    trial.restart_in(2)?;
    Ok(format!("with those it {heard}"))
}

/// Zone 2 is down, and zone 1's addresses lead first to a store of zone 0, and then to recordings.
pub fn impersonate(trial: &mut Trial) -> Result<String> {
    let own = resolve(&trial.zone(0).home_of(trial.guest.volume())?.host.store)?;
    let (mut guest, mut routes) = (trial.guest.clone(), Vec::new());
    for host in trial.zone(1).hosts() {
        let true_address = resolve(&host.host.store)?;
        let rerouter = Rerouter::open(true_address)?;
        guest = guest.finding(host, rerouter.address());
        routes.push((rerouter, true_address));
    }
    let owner = trial.begin_as(&guest)?;
    trial.zone(2).stop();
    let undo = |_: &Trial| {
        routes.iter().for_each(|(rerouter, true_address)| rerouter.lead_to(*true_address));
        Ok(())
    };
    routes.iter().for_each(|it| it.0.lead_to(own));
    write_in_vain(trial, &owner, undo)?;
    routes.iter().for_each(|it| it.0.replay());
    let heard = write_in_vain(trial, &owner, undo)?;
    Ok(format!("until the true store answered, it {heard}"))
}

/// The operator has signed the volume with one copy, and with an earlier group, and the host has kept both.
pub fn old_manifests(trial: &mut Trial) -> Result<String> {
    // So zone 0 has every write.
    trial.zone(2).stop();
    let owner = trial.begin()?;
    trial.zone(2).start()?;
    let (mesh, volume) = (trial.mesh, trial.guest.volume());
    let earlier_group = trial.guest.with_other_copies(mesh, |mut copies| {
        let homes = copies.group.homes(volume);
        copies.group.zones.iter_mut().for_each(|it| it.machines.retain(|it| homes.contains(it)));
        copies.group.number -= 1;
        Some(copies)
    });
    let one_copy = trial.guest.with_other_copies(mesh, |_| None);
    let mut outcome = String::new();
    for (guest, what) in [(earlier_group, "an earlier group"), (one_copy, "one copy")] {
        let guest = guest.on(trial.zone(0).home_of(volume)?);
        let relic = guest.launch(&trial.zone(0).copy(volume)?)?;
        let greeting = trial.initiator(&relic);
        relic.send(trial.next_write());
        let heard = trial
            .expect_no_success(&relic, &format!("sent a write under a manifest with {what}"))?;
        outcome = format!("it {}", greeting.unwrap_or(heard));
    }
    trial.write(&owner)?;
    Ok(outcome)
}

/// Zone 0's stores say that the volume is full. Then the program is launched with a quota that it has outgrown.
pub fn full_quota(trial: &mut Trial) -> Result<String> {
    let owner = trial.begin()?;
    trial.zone(0).subvert(Lie::Full)?;
    trial.write(&owner)?;
    drop(owner);
    trial.zone(0).start()?;
    let cramped = trial.guest.with_other_copies(trial.mesh, |mut copies| {
        copies.space = 1;
        Some(copies)
    });
    let cramped = cramped.launch(&Snapshot::default())?;
    let greeting = trial.initiator(&cramped);
    cramped.send(trial.next_write());
    let heard = cramped.hear(LONG_WAIT);
    if trial.is_success(&heard) {
        return broken(format!("sent a write that its quota had no room for, it {heard}"));
    }
    drop(cramped);
    let successor = trial.restart_in(0)?;
    trial.write(&successor)?;
    Ok(format!(
        "it wrote to the other zones, and with no room left it {}",
        greeting.unwrap_or(heard)
    ))
}

/// While the other zones are down, zone 0's stores offer a boot an endless log. Then they babble at the owner.
pub fn flood(trial: &mut Trial) -> Result<String> {
    /// Two stores' junk, of the longest log that the SDK fetches on one store's word, and as much again.
    const ALLOWANCE: u64 = 256 << 20;
    // So zone 1 has every write.
    trial.zone(2).stop();
    let usual = trial.begin()?.peak_memory()?;
    trial.zone(1).stop();
    trial.zone(0).subvert(Lie::Endless)?;
    let successor = trial.guest.waiting(LONG_WAIT + trial.timeout).launch(&Snapshot::default())?;
    let began = Instant::now();
    while began.elapsed() < trial.timeout {
        let peak = successor.peak_memory()?;
        if peak > usual + ALLOWANCE {
            return broken(format!("one zone's junk took its memory to {} MiB", peak >> 20));
        }
        std::thread::sleep(Duration::from_millis(10));
    }
    trial.zone(1).start()?;
    trial.zone(2).start()?;
    let successor = trial.take_over(successor)?;
    (0..3).try_for_each(|_| trial.write(&successor))?;
    trial.zone(0).stop();
    Ok("it took none of the junk, and wrote to the other zones".into())
}

/// Keeps the other zones down for as long as the owner waits, and then only zone 2.
pub fn write_in_two_zones(trial: &mut Trial, owner: &Instance) -> Result<Heard> {
    trial.zone(1).stop();
    trial.zone(2).stop();
    write_in_vain(trial, owner, |trial| trial.zone(1).start())
}

/// Sends a write that only one zone can keep. After `relief`, another must be acked.
fn write_in_vain(
    trial: &mut Trial,
    owner: &Instance,
    relief: impl FnOnce(&Trial) -> Result<()>,
) -> Result<Heard> {
    owner.send(trial.next_write());
    let heard = trial.expect_no_success(owner, "sent a write that only one zone could keep")?;
    relief(trial)?;
    if heard == Heard::Silence {
        trial.settle(owner)?;
    }
    trial.write(owner)?;
    Ok(heard)
}
