//! What the stores prove of writes that a recovery has lost.

use super::groups::holds_on_six;
use super::*;
use crate::copies::world::signed_for;
use tallyguard_layout::block::HEADER_LEN;
use tallyguard_protocol::ids::VolumeId;
use tallyguard_protocol::record::Record;
use tallyguard_protocol::store_settings::HostBriefing;
use tallyguard_store_core::MemoryShelf;

impl CopiesWorld {
    /// Each store is left with only its disk to go by.
    fn restart_stores(&mut self) -> Checked {
        (0..self.hosts.len()).for_each(|host| self.stop_store(host, self.now + ms(10)));
        self.run_for(ms(500))
    }

    /// Returns the head before this many writes, which only the first home still has.
    fn leave_writes_in_one_zone(&mut self, owner: usize, writes: usize) -> Checked<Record> {
        let [_, others @ ..] = self.homes();
        let (old, disks) = (self.mesh.record, others.map(|it| self.stores.shelf(it).snapshot()));
        (0..writes).try_for_each(|_| self.write(owner))?;
        self.await_three_copies()?;
        self.run_for(ms(1500))?;
        self.kill(owner);
        for (host, disk) in others.into_iter().zip(&disks) {
            self.stop_store(host, self.now + ms(10));
            self.stores.shelf(host).restore(disk);
        }
        self.expects_an_alarm = true;
        Ok(old)
    }
}

#[test]
fn one_zones_proof_of_even_the_last_ack_stops_a_boot() {
    holds_only_without(Bug::OneZonesProofIsOnlyAVote, "ended None", |world| {
        let owner = world.write_alone(0)?;
        let writes = world.rng.one_of(&[1, 1, 5, 40]);
        let old = world.leave_writes_in_one_zone(owner, writes)?;
        world.recover(old);
        world.restart_stores()?;
        let (witness, host) = (world.homes()[0], world.any_host());
        let late = world.rng.up_to(ms(1000));
        world.stop_store(witness, world.now + late);
        world.expect_refusal(host, Code::MeshBehind)
    });
}

#[test]
fn nor_does_a_sleeping_owner_carry_on_beside_one_zones_proof() {
    holds_only_without(Bug::OneZonesProofIsOnlyAVote, "claimed again", |world| {
        let sleeper = world.write_alone(0)?;
        let old = world.mesh.record;
        world.pause(sleeper, world.now + ms(8000));
        let successor = world.boot(1)?;
        world.leave_writes_in_one_zone(successor, 3)?;
        world.recover(old);
        world.run_for(ms(15_000))?;
        world.owner().map_or(Ok(()), |_| Err("it has claimed again".into()))
    });
}

/// Of all that proved the last ack, those homes keep only the header of the next launch's log, as a seed may have.
fn lose_an_ack_that_a_header_proves(
    world: &mut CopiesWorld,
    (homes, name): (usize, fn(FileName) -> FileName),
) -> Checked {
    world.plan.options.checkpoint_after = 1 << 30;
    let (first, volume) = (world.write_alone(0)?, world.volume.id());
    let old = world.mesh.record;
    world.write(first)?;
    world.kill(first);
    world.await_three_copies()?;
    let files = world.stores.shelf(world.homes()[0]).read_files(volume);
    let second = world.boot(0)?;
    world.write(second)?;
    world.kill(second);
    world.await_three_copies()?;
    let (log, bytes) =
        world.stores.shelf(world.homes()[0]).read_files(volume).pop().ok_or("no log")?;
    world.expects_an_alarm = true;
    for (at, home) in world.homes().into_iter().enumerate() {
        let header = (at < homes).then(|| (name(log), bytes[..HEADER_LEN].to_vec()));
        world.stop_store(home, world.now + ms(10));
        world.stores.shelf(home).replace_files(volume, files.iter().cloned().chain(header));
    }
    world.recover(old);
    world.restart_stores()?;
    world.expect_refusal(1, Code::MeshBehind)?;
    match world.stores.shelf(world.homes()[0]).proofs(volume) {
        kept if kept == [name(log)] => Ok(()),
        kept => Err(format!("the store keeps {kept:?} as its proof")),
    }
}

#[test]
fn a_log_with_only_a_header_proves_a_loss_even_in_one_zone() {
    holds(|world| lose_an_ack_that_a_header_proves(world, (1, |log| log)));
}

/// It does not open under that name, so it takes the word of two zones.
#[test]
fn so_does_the_header_of_a_checkpoint() {
    fn name(log: FileName) -> FileName {
        FileName { counter: log.counter - 1, kind: FileKind::Checkpoint }
    }
    holds(|world| lose_an_ack_that_a_header_proves(world, (2, name)));
}

/// The store with the proof cannot read it for a while, and another zone is away.
fn hide_the_proof(
    world: &mut CopiesWorld,
    is_in_a_later_log: bool,
    hide: fn(&MemoryShelf, VolumeId, bool),
) -> Checked {
    world.plan.options.checkpoint_after = 1 << 30;
    let (mut owner, volume) = (world.write_alone(0)?, world.volume.id());
    let old = world.mesh.record;
    if is_in_a_later_log {
        world.kill(owner);
        owner = world.boot(0)?;
    }
    world.leave_writes_in_one_zone(owner, 3)?;
    let [blind, away, _] = world.homes();
    hide(world.stores.shelf(blind), volume, true);
    world.recover(old);
    world.restart_stores()?;
    world.stop_store(away, world.now + ms(30_000));
    world.expect_refusal(blind, Code::Unavailable)?;
    hide(world.stores.shelf(blind), volume, false);
    world.run_for(ms(31_000))?;
    world.expect_refusal(blind, Code::MeshBehind)
}

#[test]
fn a_store_that_may_not_open_its_log_vouches_for_no_recovered_head() {
    holds_only_without(Bug::UnreadLogProvesNothing, "ended None", |world| {
        hide_the_proof(world, false, MemoryShelf::set_unreadable)
    });
}

#[test]
fn nor_does_one_whose_disk_fails_to_read_it() {
    holds_only_without(Bug::UnreadLogProvesNothing, "ended None", |world| {
        hide_the_proof(world, true, MemoryShelf::set_failing_reads)
    });
}

/// With no key, the store takes the counters that its host has changed for a proof.
#[test]
fn a_proof_that_does_not_open_with_the_key_stops_no_boot() {
    holds(|world| {
        world.plan.options.checkpoint_after = 1 << 30;
        let owner = world.write_alone(0)?;
        world.run_for(ms(1500))?;
        world.kill(owner);
        let (forger, volume) = (world.homes()[0], world.volume.id());
        world.stop_store(forger, world.now + ms(10));
        let mut files = world.stores.shelf(forger).read_files(volume);
        let (_, log) = files.last_mut().expect("the volume has a log");
        let mut forged = log[log.len() - tallyguard_layout::Clear::ACK_PROOF_LEN..].to_vec();
        forged[8..16].copy_from_slice(&(world.mesh.record.counter + 2).to_le_bytes());
        log.extend(forged);
        world.stores.shelf(forger).replace_files(volume, files.into_iter());

        world.recover(world.mesh.record);
        world.run_for(ms(500))?;
        let successor = world.boot(1)?;
        match world.stores.shelf(forger).proofs(volume).len() {
            1 => world.write(successor),
            _ => Err("the store did not take it for a proof".into()),
        }
    });
}

/// It was frozen before it left, or it never sees the head behind its files.
#[test]
fn a_store_keeps_its_proof_when_the_volume_has_gone_on_without_it() {
    for script in [|it| go_on_without_the_proof(it, true), |it| go_on_without_the_proof(it, false)]
        as [Script; 2]
    {
        let plan = |seed| run_with(seed, well, script).1;
        FEW_SEEDS.for_each(|seed| assert_eq!(plan(seed), Ok(()), "seed {seed}"));
    }
}

fn go_on_without_the_proof(world: &mut CopiesWorld, has_frozen: bool) -> Checked {
    world.plan.options.checkpoint_after = 1 << 30;
    let (first, witness) = (world.write_alone(0)?, world.homes()[0]);
    world.kill(first);
    let (old, owner) = (world.mesh.record, world.boot(0)?);
    world.leave_writes_in_one_zone(owner, 3)?;
    let (log, _) =
        world.stores.shelf(witness).read_files(world.volume.id()).pop().ok_or("no log")?;
    world.recover(old);
    if has_frozen {
        world.restart_stores()?;
        world.plan.options.checkpoint_after = 0;
    }
    world.stop_store(witness, world.now + ms(10_000));
    let successor = world.boot(1)?;
    (0..20).try_for_each(|_| world.write(successor))?;
    world.await_three_copies()?;
    world.run_for(ms(1000))?;
    let (shelf, volume) = (world.stores.shelf(witness), world.volume.id());
    match (shelf.files(volume).contains(&log), shelf.proofs(volume).contains(&log)) {
        (false, true) => Ok(()),
        found => Err(format!("the log has its first and its second name: {found:?}")),
    }
}

/// No store mends past the head, but the owner's next record follows the proof.
#[test]
fn an_idle_owner_still_writes_after_every_disk_was_replaced() {
    holds(|world| {
        world.plan.options.checkpoint_after = 1 << 30;
        let owner = world.write_alone(0)?;
        world.run_for(ms(1500))?;
        for home in world.homes() {
            world.stop_store(home, world.now + ms(10));
            world.stores.shelf(home).wipe();
            world.await_three_copies()?;
            world.run_for(ms(1500))?;
        }
        world.write(owner)
    });
}

#[test]
fn a_close_does_not_fail_for_stores_that_cannot_take_its_proof() {
    holds(|world| {
        let owner = world.write_alone(0)?;
        world.run_for(ms(300))?;
        (0..world.hosts.len()).for_each(|host| world.stop_store(host, FOR_GOOD));
        world.expects_an_alarm = true;
        world.drive(owner, |it| drop(it.instance.close()));
        world.run_until("the close", PATIENCE, |world| world.programs[owner].ended.is_some())
    });
}

/// Zone 0 is drained from host 0 to host 3, and the writes of hosts 3 and 1 are lost with that drain.
fn boot_after_a_lost_drain(world: &mut CopiesWorld, is_briefed: bool) -> Checked {
    let [first, second] = [(1, [0, 1, 2]), (2, [3, 1, 2])].map(|it| signed_for(it.0, &it.1));
    let changed = first.group().zones_changed_by([second.group()]);
    let changed_zones = [(first.group_id().hash, changed)].into();
    let briefing = HostBriefing { changed_zones, ..HostBriefing::default() };
    world.volume = first.clone();
    let owner = world.write_alone(1)?;
    world.kill(owner);
    let old = world.mesh.record;
    [0, 2].into_iter().for_each(|host| world.stop_store(host, world.now + ms(10_000)));

    (world.volume, world.expects_an_alarm) = (second, true);
    let owner = world.boot(1)?;
    (0..3).try_for_each(|_| world.write(owner))?;
    world.kill(owner);
    [1, 3].into_iter().for_each(|host| world.stop_store(host, FOR_GOOD));
    world.recover(old);
    world.run_for(ms(10_500))?;
    if is_briefed {
        world.stores.brief(2, &briefing);
    }
    for host in (0..world.hosts.len()).filter(|it| *it != 2 || !is_briefed) {
        world.stores.set_export_is_old(host, true);
    }
    world.volume = first;
    world.expect_refusal(2, Code::Unavailable)
}

#[test]
fn a_drained_zone_does_not_vouch_for_a_recovered_head() {
    holds_on_six(&[Bug::DrainedZoneCountsAsWhole], "ended None", |it| {
        boot_after_a_lost_drain(it, true)
    });
}

#[test]
fn nor_does_one_whose_stores_have_not_heard_of_the_drain() {
    holds_on_six(&[Bug::DrainedZoneCountsAsWhole], "ended None", |it| {
        boot_after_a_lost_drain(it, false)
    });
}

#[test]
fn an_owner_carries_on_with_old_exports_in_three_zones_or_once_one_of_two_has_the_new() {
    fn recover(world: &mut CopiesWorld, is_away: bool) -> Checked {
        world.volume = signed_for(1, &[0, 1, 2]);
        let owner = world.write_alone(1)?;
        if is_away {
            world.stop_store(0, FOR_GOOD);
        }
        (0..3).for_each(|host| world.stores.set_export_is_old(host, true));
        world.recover(world.mesh.record);
        world.run_for(ms(4000))?;
        if is_away {
            world.stores.set_export_is_old(2, false);
            world.run_for(ms(4000))?;
        }
        world.write(owner)
    }
    holds_on_six(&[], "", |world| recover(world, false));
    holds_on_six(&[], "", |world| recover(world, true));
}

#[test]
fn two_zones_vouch_for_a_volume_that_may_have_left_a_later_recovery_only_once_that_is_ruled_out() {
    holds_on_six(&[], "", |world| {
        world.volume = signed_for(1, &[0, 1, 2]);
        let (volume, owner) = (world.volume.id(), world.write_alone(1)?);
        world.run_for(ms(1500))?;
        world.kill(owner);
        world.stop_store(0, FOR_GOOD);
        (1..3).for_each(|host| world.stores.set_arrival_is_suspect(host, volume, true));
        world.recover(world.mesh.record);
        (world.expects_an_alarm, world.plan.options.timeout) = (true, ms(4000));
        world.expect_refusal(1, Code::Unavailable)?;
        world.stores.set_arrival_is_suspect(2, volume, false);
        world.boot(1).map(drop)
    });
}

#[test]
fn the_two_other_zones_do() {
    holds_on_six(&[], "", |world| {
        world.volume = signed_for(1, &[0, 1, 2]);
        let changed = world.volume.group().zones_changed_by([signed_for(2, &[3, 1, 2]).group()]);
        let changed_zones = [(world.volume.group_id().hash, changed)].into();
        let briefing = HostBriefing { changed_zones, ..HostBriefing::default() };
        let owner = world.write_alone(1)?;
        world.stop_store(0, FOR_GOOD);
        [1, 2].into_iter().for_each(|host| world.stores.brief(host, &briefing));
        world.recover(world.mesh.record);
        world.run_for(ms(4000))?;
        world.write(owner)
    });
}

/// An idle spare answers a boot with no reading, so it may never have met the recovered cell.
#[test]
fn a_spare_that_has_not_read_the_head_does_not_pass_for_a_host_with_the_new_export() {
    holds_on_six(&[Bug::UnaskedStoreHasTheExport], "ended None", |world| {
        world.volume = signed_for(1, &[0, 1, 2, 3, 4, 5]);
        let ([home, away, _], owner) = (world.homes(), world.write_alone(0)?);
        world.run_for(ms(1500))?;
        world.kill(owner);
        world.stop_store(away, FOR_GOOD);
        world.homes().into_iter().for_each(|host| world.stores.set_export_is_old(host, true));
        world.recover(world.mesh.record);
        (world.expects_an_alarm, world.plan.options.timeout) = (true, ms(4000));
        world.expect_refusal(home, Code::Unavailable)
    });
}
