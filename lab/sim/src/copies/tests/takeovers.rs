//! Standbys take over when they should (P204), and at no other time (P205): idle and under load, and beside release 0.7.

use super::groups::holds_on_six;
use super::*;
use tallyguard_sdk::copies::{CopiesOutput, ToStore};

pub(super) const DEPOSED: &str = "a standby deposed a well owner";

impl CopiesWorld {
    pub(super) fn expect_to_keep(&mut self, owner: usize) -> Checked {
        self.run_for(ms(15_000))?;
        match self.owner() {
            other if other != Some(owner) => Err(DEPOSED.into()),
            _ => self.write(owner),
        }
    }

    /// A spare in another zone than this host's.
    pub(super) fn spare_beside(&self, host: usize) -> usize {
        (self.homes()[(host + 1) % 3] + 3) % 6
    }

    fn other_homes(&self, host: usize) -> Vec<usize> {
        self.homes().into_iter().filter(|&home| home != host).collect()
    }

    /// An owner that makes no call, and a standby on each other home.
    fn serve_idly(&mut self) -> Checked<(usize, usize)> {
        let host = self.homes()[self.rng.within(0..3)];
        let owner = self.write_alone(host)?;
        self.other_homes(host).into_iter().for_each(|it| _ = self.launch(it, Purpose::Standby));
        let time = ms(4000) + self.rng.up_to(ms(1000));
        self.run_for(time).map(|()| (owner, host))
    }

    /// TCP sends again at each link's own time, and the owner's come last.
    fn part_all_hosts(&mut self, owners_host: usize, lasting: Duration) {
        for one in 0..self.hosts.len() {
            for other in 0..one {
                let late = if [one, other].contains(&owners_host) { 300 } else { 0 };
                self.cut(one, other, self.now + lasting + ms(late));
            }
        }
    }

    /// Leaves the owner only its own store and one spare, which stands in.
    fn part_with_a_spare(&mut self, host: usize, lasting: Duration) -> Checked {
        let (spare, home) = (self.spare_beside(host), self.homes()[(host + 1) % 3]);
        self.stop_store(home, FOR_GOOD);
        self.run_until("a stand-in", PATIENCE, |it| it.holds(spare, it.mesh.record.digest))?;
        self.stores.start(self.now, home);
        self.cut(spare, home, FOR_GOOD);
        self.run_for(ms(5000))?;
        for other in (0..6).filter(|it| ![host, spare].contains(it)) {
            [host, spare].into_iter().for_each(|it| self.cut(it, other, self.now + lasting));
        }
        Ok(())
    }

    pub(super) fn lose_the_zone_of(&mut self, host: usize) {
        (host % 3..self.hosts.len()).step_by(3).for_each(|lost| self.cut_power(lost, FOR_GOOD));
    }

    /// Its requests reach the stores no sooner than this.
    fn hold_up_links(&mut self, program: usize, time: Duration) {
        let (host, until) = (self.programs[program].host, self.now + time);
        let links = self.links.iter_mut().filter(|it| it.program == program && it.store != host);
        links.for_each(|link| link.hold_up(until));
    }
}

#[test]
fn a_short_cut_between_all_hosts_starts_no_takeover() {
    let script: Script = |world| {
        let (owner, host) = world.serve()?;
        world.part_all_hosts(host, ms(1600));
        world.expect_to_keep(owner)
    };
    holds_only_without(Bug::NoStandbysRollCall, DEPOSED, script);
}

#[test]
fn nor_does_a_cut_of_any_other_length_beside_an_idle_owner() {
    holds_only_without(Bug::StandbyForgetsItsLapse, DEPOSED, |world| {
        let (owner, host) = world.serve_idly()?;
        for tenths in [17, 22, 28, 35, 80] {
            world.part_all_hosts(host, ms(100 * tenths));
            world.expect_to_keep(owner)?;
        }
        Ok(())
    });
}

/// The standbys' links were idle, so only the owner's still wait for TCP's next attempt.
#[test]
fn nor_does_one_that_ends_before_any_store_misses_the_owner() {
    holds_only_without(Bug::OwnersOwnStoreIsIgnored, DEPOSED, |world| {
        let (owner, _) = world.serve_idly()?;
        world.hold_up_links(owner, ms(1650));
        world.expect_to_keep(owner)
    });
}

#[test]
fn the_return_of_two_homes_stores_starts_no_takeover() {
    holds_on_six(&[], "", |world| {
        let (owner, host) = world.serve()?;
        for home in world.other_homes(host) {
            world.stop_store(home, world.now + ms(3000));
        }
        world.expect_to_keep(owner)
    });
}

/// Its attempt to dial began while they were down, and those standbys know of no fault.
#[test]
fn nor_does_that_of_two_whole_hosts_which_the_owner_is_slow_to_dial() {
    holds_only_without(Bug::StoreBlamesTheOwnerForItsOwnFault, DEPOSED, |world| {
        let (owner, host) = world.serve_idly()?;
        for home in world.other_homes(host) {
            world.cut_power(home, world.now + ms(5000));
            world.cut(host, home, world.now + ms(7000));
        }
        world.run_for(ms(5001))?;
        world.other_homes(host).into_iter().for_each(|it| _ = world.launch(it, Purpose::Standby));
        world.expect_to_keep(owner)
    });
}

#[test]
fn full_disks_in_two_zones_start_no_takeover() {
    holds(|world| {
        let (owner, host) = world.serve()?;
        let others = world.other_homes(host);
        others.iter().for_each(|&home| world.stores.shelf(home).set_full(true));
        world.run_for(ms(8000))?;
        others.iter().for_each(|&home| world.stores.shelf(home).set_full(false));
        world.expect_to_keep(owner)
    });
}

#[test]
fn an_idle_owner_that_is_cut_off_with_a_stand_in_keeps_its_place_by_pulses() {
    let bugs = [Bug::SilenceIsProof, Bug::OwnerNeverDefends, Bug::StandbyIgnoresPulses];
    holds_on_six(&bugs, DEPOSED, |world| {
        let (owner, host) = world.serve_idly()?;
        world.part_with_a_spare(host, ms(30_000))?;
        world.run_for(ms(20_000))?;
        world.expect_to_keep(owner)?;
        world.kill(owner);
        world.run_until("a takeover", ms(8000), |it| it.owner() != Some(owner))
    });
}

/// One zone lies, and the other gets the owner's writes only from its peers.
#[test]
fn no_standby_fences_an_owner_whose_head_moves() {
    holds_only_without(Bug::StandbyFences, "it was fenced", |world| {
        let (_, host) = world.serve()?;
        let others = world.other_homes(host);
        (others[0] % 3..world.hosts.len()).step_by(3).for_each(|it| world.cut(host, it, FOR_GOOD));
        world.hostile = Some(HostileZone::new(others[1] % 3));
        world.set_lie(Some(StoreLie::CallsItVacant));
        // Long enough for more rounds than any other boot may have.
        world.run_for(ms(30_000))?;
        if world.mesh.past[1..].iter().any(|record| record.owner.is_none()) {
            return Err("it was fenced".into());
        }
        let gave_up = world.programs.iter().any(|it| it.ended.is_some() && !it.has_booted);
        if gave_up { Err("a standby gave up".into()) } else { Ok(()) }
    });
}

#[test]
fn a_new_owner_keeps_its_place_beside_two_stand_ins_that_it_has_never_reached() {
    holds_on_six(&[Bug::OwnerNeverDefends], DEPOSED, |world| {
        let [host, others @ ..] = world.homes();
        let (earlier, spares) = (world.write_alone(host)?, others.map(|it| (it + 3) % 6));
        for (home, spare) in others.into_iter().zip(spares) {
            world.stop_store(home, FOR_GOOD);
            world.run_until("a stand-in", PATIENCE, |it| it.holds(spare, it.mesh.record.digest))?;
            world.cut(spare, home, FOR_GOOD);
            world.stores.start(world.now, home);
        }
        world.run_for(ms(5000))?;
        world.kill(earlier);
        for other in (0..6).filter(|it| !spares.contains(it)) {
            spares.into_iter().for_each(|it| world.cut(it, other, FOR_GOOD));
        }
        let owner = world.boot(host)?;
        world.launch(spares[0], Purpose::Standby);
        world.expect_to_keep(owner)
    });
}

#[test]
fn an_idle_owner_reads_and_closes_while_two_zones_are_lost_in_turn() {
    holds_on_six(&[], "", |world| {
        let [host, others @ ..] = world.homes();
        let owner = world.write_alone(host)?;
        world.run_for(ms(3000))?;
        // It reaches the last home's store, whose disk takes nothing.
        world.stores.stall_disk(others[1], FOR_GOOD);
        world.stop_store((others[1] + 3) % 6, FOR_GOOD);
        world.lose_the_zone_of(others[0]);
        let before = world.mesh.record.counter;
        world.run_until("a pulse", PATIENCE, |it| it.mesh.record.counter > before)?;
        world.lose_the_zone_of(others[1]);
        for _ in 0..3 {
            world.run_for(ms(2000))?;
            world.read_a_key(owner);
            world.run_until("a read", ms(50), |it| it.programs[owner].calls.is_empty())?;
        }
        if let Some(failed) = world.history.iter().find(|it| it.error.is_some()) {
            return Err(format!("a call failed: {failed:?}"));
        }
        // No other script closes a volume, so the audit would take that end for a fault.
        world.expects_an_alarm = true;
        world.drive(owner, |it| _ = it.instance.close());
        world.run_until("a close", ms(3000), |it| it.programs[owner].ended.is_some())?;
        match &world.programs[owner].ended {
            Some(tallyguard_sdk::Error::Closed) => Ok(()),
            other => Err(format!("it ended with {other:?}")),
        }
    });
}

#[test]
fn a_standby_takes_over_once_old_spares_stand_in_which_had_no_copy_when_it_first_asked() {
    holds_on_six(&[Bug::SpareStaysEmptyForEver], "a takeover", |world| {
        world.old.stores = [true; 6];
        let [host, stopped, last] = world.homes();
        let owner = world.write_alone(host)?;
        world.launch(last, Purpose::Standby);
        world.run_for(ms(4000))?;
        world.stop_store(stopped, FOR_GOOD);
        world.cut_power(host, FOR_GOOD);
        let spare = (stopped + 3) % 6;
        world.run_until("a stand-in", PATIENCE, |it| it.holds(spare, it.mesh.record.digest))?;
        world.run_until("a takeover", ms(12_000), |it| it.owner().is_some_and(|it| it != owner))
    });
}

#[test]
fn so_does_one_that_reaches_no_home() {
    holds_on_six(&[Bug::SpareStaysEmptyForEver], "a takeover", |world| {
        world.old.stores = [true; 6];
        let [host, stopped, last] = world.homes();
        let owner = world.write_alone(host)?;
        world.launch(stopped, Purpose::Standby);
        world.run_for(ms(4000))?;
        world.stop_store(stopped, FOR_GOOD);
        world.cut(stopped, last, FOR_GOOD);
        world.cut_power(host, FOR_GOOD);
        for spare in [host, stopped].map(|it| (it + 3) % 6) {
            world.run_until("a stand-in", PATIENCE, |it| it.holds(spare, it.mesh.record.digest))?;
        }
        world.run_until("a takeover", ms(12_000), |it| it.owner().is_some_and(|it| it != owner))
    });
}

#[test]
fn an_owner_that_reaches_only_its_own_store_does_not_keep_that_from_a_standby() {
    holds_only_without(Bug::BeatsWithoutTwoZones, "a takeover", |world| {
        let (owner, host) = world.serve_idly()?;
        let lost = world.other_homes(host)[0];
        world.lose_the_zone_of(lost);
        // Only the owner's own links fail, and its host stays within reach.
        (0..60).try_for_each(|_| {
            let is_far = |link: &usize| {
                let link = &world.links[*link];
                link.is_open && link.program == owner && link.store != host
            };
            let far = Vec::from_iter((0..world.links.len()).filter(is_far));
            far.into_iter().for_each(|link| world.report_down(link));
            world.run_for(ms(100))
        })?;
        world.run_until("a takeover", ms(1), |it| it.owner() != Some(owner))
    });
}

#[test]
fn a_standby_takes_over_from_a_lost_zone_while_a_spare_is_down() {
    holds_on_six(&[], "", |world| {
        let (owner, host) = world.serve()?;
        world.stop_store(world.spare_beside(host), FOR_GOOD);
        world.lose_the_zone_of(host);
        world.expect_one_takeover(owner, ms(5000))
    });
}

#[test]
fn and_after_the_stores_of_all_three_homes_were_lost_in_turn() {
    for is_old in [false, true] {
        for seed in FEW_SEEDS {
            let plan = |rng: &mut SeededRng| CopiesPlan { hosts: 6, ..well(rng) };
            let (_, outcome) = run_with(seed, plan, |world| {
                world.old.stores = [is_old; 6];
                let (owner, _) = world.serve_idly()?;
                for home in world.homes() {
                    world.stop_store(home, FOR_GOOD);
                    let spare = (home + 3) % 6;
                    world.write(owner)?;
                    world.run_until("a stand-in", PATIENCE, |it| {
                        it.holds(spare, it.mesh.record.digest)
                    })?;
                }
                world.run_for(ms(5000))?;
                world.kill(owner);
                world.run_until("a takeover", ms(5000), |it| it.owner() != Some(owner))
            });
            assert_eq!(outcome, Ok(()), "seed {seed}, with old stores: {is_old}");
        }
    }
}

#[test]
fn a_standby_that_slept_through_a_launch_lets_its_owner_carry_on_after_a_recovery() {
    holds_only_without(Bug::RenewalGetsNoTime, DEPOSED, |world| {
        let [first, second, third] = world.homes();
        world.write_alone(first)?;
        world.launch(second, Purpose::Standby);
        world.run_for(ms(3000))?;
        let owner = world.write_alone(third)?;
        world.run_for(ms(3000))?;
        world.mesh.down_until = world.now + ms(5000);
        world.write_a_key(owner);
        world.run_for(ms(5000))?;
        // It hears of the recovery a little after its standby, and well within its timeout.
        world.pause(owner, world.now + ms(2500));
        world.recover(world.mesh.record);
        world.expect_to_keep(owner)
    });
}

#[test]
fn its_wait_begins_only_when_the_spares_that_both_need_are_back() {
    holds_on_six(&[Bug::RenewalGetsNoTime], DEPOSED, |world| {
        let (owner, host) = world.serve_idly()?;
        for home in world.other_homes(host) {
            world.stop_store((home + 3) % 6, world.now + ms(15_000));
        }
        world.recover(world.mesh.record);
        world.run_for(ms(15_000))?;
        world.expect_to_keep(owner)
    });
}

#[test]
fn a_standby_takes_over_from_a_launch_that_died_between_its_fence_and_its_claim() {
    holds(|world| {
        let (owner, _) = world.serve_idly()?;
        world.mesh.record.owner = None;
        world.kill(owner);
        world.run_for(ms(3000))?;
        if world.owner().is_some() {
            return Err("that launch was given no time".into());
        }
        world.run_until("a takeover", ms(3000), |it| it.owner().is_some())
    });
}

#[test]
fn an_owner_that_hears_no_store_stops_beating_or_dials_again() {
    holds_only_without(Bug::OwnerNeverPings, "it beats on", |world| {
        let owner = world.write_alone(0)?;
        world.write_a_key(owner);
        // The rest of the world stands still, so its links stay up and bring nothing.
        let copies = &mut world.cores(owner).copies;
        let gives_way = (0..240).any(|_| {
            copies.tick();
            let sent = Vec::from_iter(std::iter::from_fn(|| copies.next_output()));
            sent.iter().any(|it| matches!(it, CopiesOutput::HangUp(_)))
                || !sent.iter().any(|it| matches!(it, CopiesOutput::Send(_, ToStore::Beat { .. })))
        });
        if gives_way { Ok(()) } else { Err("it beats on after a minute with no answer".into()) }
    });
}

#[test]
fn it_hangs_up_on_no_store_whose_disk_has_only_stalled() {
    holds(|world| {
        let (owner, _) = world.serve_idly()?;
        let links = world.links.len();
        (0..world.hosts.len()).for_each(|it| world.stores.stall_disk(it, world.now + ms(9000)));
        world.write(owner)?;
        let is_redialled = world.links[links..].iter().any(|it| it.program == owner);
        if is_redialled { Err("it dialled again".into()) } else { Ok(()) }
    });
}

#[test]
fn an_idle_owner_that_the_mesh_no_longer_serves_is_replaced() {
    holds(|world| {
        let (owner, host) = world.serve_idly()?;
        world.cut(host, MESH, FOR_GOOD);
        world.run_until("a takeover", ms(23_000), |it| it.owner() != Some(owner))
    });
}

#[test]
fn a_lost_zones_takeover_reads_the_head_eight_times_at_most() {
    holds_on_six(&[], "", |world| {
        let (owner, host) = world.serve_idly()?;
        let before = world.mesh.readings;
        world.lose_the_zone_of(host);
        world.run_until("a takeover", ms(2000), |it| it.owner() != Some(owner))?;
        world.run_for(ms(100))?;
        match world.mesh.readings - before {
            ..=8 => Ok(()),
            readings => Err(format!("it took {readings} readings")),
        }
    });
}

#[test]
fn only_holders_get_beats() {
    holds_on_six(&[], "", |world| {
        let (owner, _) = world.serve_idly()?;
        let copies = &mut world.cores(owner).copies;
        copies.tick();
        let sent = std::iter::from_fn(|| copies.next_output());
        match sent.filter(|it| matches!(it, CopiesOutput::Send(_, ToStore::Beat { .. }))).count() {
            3 => Ok(()),
            beats => Err(format!("it sent {beats} beats")),
        }
    });
}

/// Three spares that missed the owner and that home would be most of the group.
#[test]
fn but_so_do_the_spares_that_an_old_standby_watches() {
    holds_on_six(&[Bug::WatchedSpareGetsNoBeats], DEPOSED, |world| {
        let [host, home, other] = world.homes();
        world.old.programs[other] = true;
        let owner = world.write_alone(host)?;
        world.launch(other, Purpose::Standby);
        world.run_for(ms(4000))?;
        world.cut(host, home, FOR_GOOD);
        world.expect_to_keep(owner)
    });
}

/// Draws the load, and in two seeds of three the hosts whose programs and stores are old. Then one fault after another
/// must leave the owner its place, until a last one must cost it that.
fn play_under_load(seed: u64) -> Checked {
    let plan = |rng: &mut SeededRng| CopiesPlan {
        hosts: rng.within(3..7),
        between_calls: ms(rng.one_of(&[10, 100, 3000])),
        widest_value: rng.one_of(&[40, 2500, 30_000]),
        ..well(rng)
    };
    run_with(seed, plan, |world| {
        let is_mixed = !seed.is_multiple_of(3);
        world.old.programs = std::array::from_fn(|_| is_mixed && world.rng.chance(0.4));
        world.old.stores = std::array::from_fn(|_| is_mixed && world.rng.chance(0.4));
        world.start_traffic(FOR_GOOD);
        world.run_for(ms(5000))?;
        let owner = world.owner().ok_or("nobody serves")?;
        let host = world.programs[owner].host;
        world.link_bytes_per_s = world.rng.one_of(&[None, Some(200_000)]);
        world.mesh.delay = ms(world.rng.one_of(&[0, 0, 20, 100]));
        // Release 0.7 is deposed by the last three.
        let has_old_standbys = world.other_homes(host).iter().any(|&it| world.old.programs[it]);
        for _ in 0..3 {
            let (other, until) = (world.any_host(), world.now + world.rng.up_to(ms(6000)));
            let fault = world.rng.within(0..if has_old_standbys { 4 } else { 7 });
            match fault {
                0 => world.mesh.down_until = until,
                1 => world.stop_store(other, until),
                2 => world.cut(host, other, until),
                3 => (0..world.hosts.len()).for_each(|it| world.stores.stall_disk(it, until)),
                4 => world.part_all_hosts(host, until - world.now + ms(1600)),
                5 => world.other_homes(host).into_iter().for_each(|it| world.stop_store(it, until)),
                _ => world.hold_up_links(owner, ms(1650)),
            }
            world.run_for(ms(13_000))?;
            if world.owner() != Some(owner) {
                return Err(format!("{DEPOSED}, at fault {fault}"));
            }
        }
        match world.rng.within(0..4) {
            0 => world.kill(owner),
            1 => world.pause(owner, FOR_GOOD),
            2 => world.cut_power(host, FOR_GOOD),
            _ => world.lose_the_zone_of(host),
        }
        // A boot's steps wait for the mesh six times.
        let limit = ms(2000) + 14 * world.mesh.delay;
        world.run_until("a takeover", limit, |it| it.owner() != Some(owner))?;
        world.check_history()
    })
    .1
}

#[test]
fn both_promises_hold_under_load_and_beside_the_old_release() {
    let failures = (0..90).filter_map(|seed| Some((seed, play_under_load(seed).err()?)));
    assert_eq!(Vec::from_iter(failures), []);
}

#[test]
fn those_seeds_catch_bugs_of_the_rule() {
    for bug in [Bug::StandbyForgetsItsLapse, Bug::OwnersOwnStoreIsIgnored] {
        is_caught(play_under_load, bug, DEPOSED);
    }
}

#[test]
fn a_waiting_standby_looks_for_its_volume_when_its_cell_is_drained() {
    holds(|world| {
        world.write_alone(0)?;
        let standby = world.launch(1, Purpose::Standby);
        world.run_for(ms(3000))?;
        let instance = &mut world.cores(standby).instance;
        instance.look_for_move();
        match instance.next_output().is_some() || instance.wants_tick() {
            true => Ok(()),
            false => Err("the standby asks nothing".into()),
        }
    });
}
