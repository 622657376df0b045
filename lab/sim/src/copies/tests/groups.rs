//! Changes of group, and recoveries among spares. Each script has six hosts.

use super::*;
use crate::copies::world::{signed_by, signed_for};
use crate::keys::TESTBED;
use tallyguard_protocol::copied_volume::CopiedVolume;
use tallyguard_protocol::record::Record;

pub(super) fn play_on_six(seed: u64, script: Script) -> Checked {
    let plan = |rng: &mut SeededRng| CopiesPlan { hosts: 6, ..well(rng) };
    run_with(seed, plan, |world| script(world).and_then(|()| world.check_history())).1
}

/// Each bug must show `symptom`.
pub(super) fn holds_on_six(bugs: &[Bug], symptom: &str, script: Script) {
    FEW_SEEDS.for_each(|seed| assert_eq!(play_on_six(seed, script), Ok(()), "seed {seed}"));
    bugs.iter().for_each(|&bug| is_caught(|seed| play_on_six(seed, script), bug, symptom));
}

impl CopiesWorld {
    pub(super) fn expect_refusal(&mut self, host: usize, expected: Code) -> Checked {
        match self.refusal_on(host) {
            Some(code) if code == expected => Ok(()),
            ended => Err(format!("a boot ended {ended:?}, and not {expected:?}")),
        }
    }
}

#[test]
fn hosts_that_were_drained_before_a_volumes_first_write_get_no_write_acked() {
    holds_on_six(&[Bug::EmptyVolumeNamesNoGroup, Bug::OlderGroupMayClaim], "ended None", |world| {
        let groups = [(1, [0, 1, 2]), (2, [3, 1, 2]), (3, [3, 4, 2])];
        let [first, later @ ..] = groups.map(|(number, hosts)| signed_for(number, &hosts));
        for volume in later {
            world.volume = volume;
            let reader = world.boot(2)?;
            world.run_for(ms(500))?;
            world.kill(reader);
        }
        // The drained hosts can get the files, as any host of the group can.
        let disk = world.stores.shelf(2).snapshot();
        for host in [0, 1] {
            world.stop_store(host, world.now);
            world.stores.shelf(host).restore(&disk);
        }
        (world.volume, world.expects_an_alarm) = (first, true);
        world.expect_refusal(0, Code::VersionTooLow)
    });
}

impl CopiesWorld {
    /// Launches it on the host that every group of these scripts has, and writes enough for a checkpoint.
    fn serve_with(&mut self, volume: CopiedVolume) -> Checked {
        (self.volume, self.plan.options.checkpoint_after) = (volume, 0);
        let owner = self.write_alone(2)?;
        self.run_for(ms(500))?;
        self.kill(owner);
        Ok(())
    }

    /// The first group's dropped hosts have the files, and vouch for them.
    fn expect_no_return_of(&mut self, first_group: CopiedVolume) -> Checked {
        let files = self.stores.shelf(2).read_files(self.volume.id());
        self.stop_store(2, FOR_GOOD);
        for host in [0, 1] {
            self.stop_store(host, self.now);
            self.stores.shelf(host).replace_files(self.volume.id(), files.iter().cloned());
        }
        (self.volume, self.expects_an_alarm) = (first_group, true);
        self.expect_refusal(0, Code::VersionTooLow)
    }
}

#[test]
fn a_drain_lets_the_new_home_read_the_head_before_the_claim_but_goes_on_without_a_dead_one() {
    holds_on_six(&[], "", |world| {
        world.serve_with(signed_for(1, &[0, 1, 2]))?;
        world.volume = signed_for(2, &[3, 1, 2]);
        // A store reads no head until it has made the volume's directory.
        let ready_at = world.now + ms(800);
        world.stores.stall_disk(3, ready_at);
        let owner = world.launch(2, Purpose::Serve);
        world.run_for(ms(800))?;
        assert_eq!(world.claims(), 1, "the claim came before the new home's first reading");
        world.run_until("the boot", ms(300), |world| world.programs[owner].has_booted)?;
        world.write(owner)?;

        (world.volume, world.plan.options.timeout) = (signed_for(3, &[3, 4, 2]), ms(1000));
        world.stop_store(4, FOR_GOOD);
        world.boot(2).and_then(|owner| world.write(owner))
    });
}

#[test]
fn a_newer_key_brings_no_drained_group_back() {
    holds_on_six(&[Bug::NewerKeyOutranksTheGroup], "ended None", |world| {
        for (number, hosts) in [(1, [0, 1, 2]), (2, [3, 1, 2]), (3, [3, 4, 2])] {
            world.serve_with(signed_for(number, &hosts))?;
        }
        world.expect_no_return_of(signed_by(&TESTBED.signer(2), 0, 1, &[0, 1, 2]))
    });
}

#[test]
fn nor_does_an_older_keys_launch_of_the_present_group() {
    holds_on_six(&[Bug::OlderKeyLowersTheGroup], "ended None", |world| {
        let newer = TESTBED.signer(2);
        world.serve_with(signed_for(1, &[0, 1, 2]))?;
        world.serve_with(signed_by(&newer, 0, 2, &[3, 1, 2]))?;
        world.serve_with(signed_for(2, &[3, 1, 2]))?;
        world.expect_no_return_of(signed_by(&newer, 2, 1, &[0, 1, 2]))
    });
}

#[test]
fn a_key_that_retires_a_thiefs_takes_the_volume_back_from_the_highest_number() {
    holds_on_six(&[], "", |world| {
        world.serve_with(signed_for(1, &[0, 1, 2]))?;
        world.serve_with(signed_for(u32::MAX, &[3, 1, 2]))?;
        let newer = TESTBED.signer(2);
        world.serve_with(signed_by(&newer, 2, 1, &[0, 1, 2]))?;
        world.serve_with(signed_by(&newer, 2, 2, &[0, 4, 2]))?;
        world.run_until("the dropped hosts to leave", PATIENCE, |world| {
            world.stores.shelf(1).bytes() == 0
        })
    });
}

/// Each drain changes one zone to any other choice of its two hosts, so spares stay for long and then become homes.
#[test]
fn each_of_forty_drains_leaves_a_copy_in_every_zone() {
    holds_on_six(&[Bug::StoreLearnsOnlyFourGroups], "three copies", |world| {
        let mut zones = [0, 1, 2].map(|zone| vec![zone, zone + 3]);
        for number in 1..=40 {
            world.volume = signed_for(number, &zones.concat());
            let host = world.rng.one_of(&world.homes());
            let launch = world.boot(host)?;
            world.write(launch)?;
            if world.rng.chance(0.5) {
                world.kill(launch);
            }
            world.await_three_copies()?;
            world.kill(launch);
            let restarted = world.any_host();
            world.stop_store(restarted, world.now);
            let idle = world.rng.up_to(ms(2000));
            world.run_for(idle)?;
            // The first zone keeps its spare through the first drains.
            let zone = world.rng.within(usize::from(number < 8)..3);
            let [one, other] = [zone, zone + 3].map(|it| it as u64);
            zones[zone] =
                [vec![one], vec![other], vec![one, other]][world.rng.within(0..3)].clone();
        }
        Ok(())
    });
}

#[test]
fn a_standby_ends_as_soon_as_the_head_names_a_later_group() {
    holds_on_six(&[], "", |world| {
        world.volume = signed_for(1, &[0, 1, 2]);
        world.write_alone(1)?;
        let standbys = [0, 2].map(|host| world.launch(host, Purpose::Standby));
        world.run_for(ms(1000))?;
        (world.volume, world.expects_an_alarm) = (signed_for(2, &[3, 1, 2]), true);
        let owner = world.boot(3)?;
        world.run_for(ms(1000))?;
        match standbys.map(|id| world.programs[id].ended.as_ref().map(|error| error.code())) {
            [Some(Code::VersionTooLow), Some(Code::VersionTooLow)] => world.write(owner),
            ended => Err(format!("the standbys ended {ended:?}")),
        }
    });
}

#[test]
fn a_standby_with_a_later_group_takes_over_from_an_owner_that_goes_on_beating() {
    holds_on_six(&[Bug::BeatsOutrankALaterGroup], "no successor", |world| {
        world.volume = signed_for(1, &[0, 1, 2]);
        let (owner, _) = world.serve()?;
        world.volume = signed_for(2, &[3, 1, 2]);
        world.expect_one_takeover(owner, ms(2000))
    });
}

impl CopiesWorld {
    /// Replaces the host of one zone after another, whenever the tools would allow that.
    fn keep_draining(&mut self) {
        let (group, homes) = (self.volume.group_id(), self.homes());
        let names_it = |home: &usize| {
            let needs = self.stores.shelf(*home).verify(self.volume.id(), self.mesh.record.digest);
            needs.is_ok_and(|it| it.inventory.group == Some(group))
        };
        if self.now < self.plan.chaos {
            if homes.iter().any(names_it) {
                let (mut hosts, zone) = (homes.map(|it| it as u64), self.rng.within(0..3));
                hosts[zone] = (hosts[zone] + 3) % 6;
                self.volume = signed_for(group.number + 1, &hosts);
                self.launch(hosts[zone] as usize, Purpose::Standby);
            }
            let delay = self.rng.up_to(self.plan.chaos / 4);
            self.after(delay, Self::keep_draining);
        }
    }
}

#[test]
fn volumes_keep_their_promises_and_mend_while_their_hosts_are_drained_among_all_the_faults() {
    let seeds = std::env::var("DRAIN_SEEDS").map_or(60, |it| it.parse().unwrap());
    let mut drains = 0;
    // In that one, a standby that is three groups behind meets only stores that lack the head or lie.
    for seed in (0..seeds).chain([1455]) {
        let plan = |rng: &mut SeededRng| CopiesPlan { hosts: 6, ..CopiesPlan::draw(rng) };
        let (world, checked) = run_with(seed, plan, |world| {
            world.volume = signed_for(1, &[0, 1, 2]);
            world.keep_draining();
            world.chaos()?;
            // The faults may have ended every launch with the last manifest.
            world.launch(0, Purpose::Standby);
            world.calm()
        });
        assert_eq!(checked, Ok(()), "seed {seed}");
        drains += world.volume.group_id().number - 1;
    }
    assert!(u64::from(drains) > 2 * seeds, "only {drains} drains");
}

/// Any two stores in different zones take the writes that the recovery loses. The other four have the
/// head that it goes back to, or nothing if it loses the whole record.
#[test]
fn no_stores_hide_lost_writes_while_the_two_that_took_them_are_away() {
    holds_on_six(&[Bug::RecoveredHeadNeedsOnlyReceipts], "ended None", |world| {
        let first = world.write_alone(0)?;
        world.kill(first);
        let (old, disk) = (world.mesh.record, world.stores.shelf(world.homes()[0]).snapshot());
        let one = world.any_host();
        let pair = [one, (one + world.rng.one_of(&[1, 2, 4, 5])) % 6];
        let is_forgotten = world.rng.chance(0.3);
        for host in 0..6 {
            world.stop_store(host, world.now + ms(if pair.contains(&host) { 0 } else { 3000 }));
            match is_forgotten && !pair.contains(&host) {
                true => world.stores.shelf(host).wipe(),
                false => world.stores.shelf(host).restore(&disk),
            }
        }
        world.expects_an_alarm = true;
        let second = world.boot(one)?;
        (0..3).try_for_each(|_| world.write(second))?;
        world.kill(second);
        pair.into_iter().for_each(|host| world.stop_store(host, world.now + ms(20_000)));
        world.recover(if is_forgotten { Record::UNBORN } else { old });
        world.run_for(ms(3500))?;
        let host = world.any_host();
        world.expect_refusal(host, Code::Unavailable)?;
        world.run_for(ms(10_000))?;
        world.expect_refusal(host, Code::MeshBehind)
    });
}

#[test]
fn nor_does_a_sleeping_owner_carry_on_while_the_two_that_took_its_successors_writes_are_away() {
    holds_on_six(&[Bug::RecoveredHeadNeedsOnlyReceipts], "claimed again", |world| {
        let [first, second, third] = world.homes();
        let sleeper = world.write_alone(third)?;
        let (old, disk) = (world.mesh.record, world.stores.shelf(first).snapshot());
        world.pause(sleeper, world.now + ms(5000));
        let pair = [(first + 3) % 6, second];
        for host in 0..6 {
            world.stop_store(host, world.now + ms(if pair.contains(&host) { 0 } else { 3000 }));
            world.stores.shelf(host).restore(&disk);
        }
        world.expects_an_alarm = true;
        let successor = world.boot(second)?;
        (0..3).try_for_each(|_| world.write(successor))?;
        world.kill(successor);
        pair.into_iter().for_each(|host| world.stop_store(host, world.now + ms(20_000)));
        world.recover(old);
        world.run_for(ms(30_000))?;
        world.owner().map_or(Ok(()), |_| Err("it has claimed again".into()))
    });
}

#[test]
fn after_a_recovery_a_volume_boots_without_any_one_zone_and_then_needs_only_two_stores_again() {
    holds_on_six(&[], "", |world| {
        let first = world.write_alone(0)?;
        world.kill(first);
        let dark = world.any_host();
        [dark, (dark + 3) % 6].into_iter().for_each(|host| world.cut_power(host, FOR_GOOD));
        world.recover(world.mesh.record);
        let host = (dark + 1) % 6;
        let second = world.boot(host)?;
        world.write(second)?;
        let homes = world.homes();
        (0..6).filter(|it| !homes.contains(it)).for_each(|it| world.stop_store(it, FOR_GOOD));
        let third = world.boot(host)?;
        world.write(third)
    });
}
