//! Seeds, planted bugs, and takeovers whose times are simulated.

mod groups;
mod lost_writes;
mod pulses;
mod renewals;
mod spares;
mod takeovers;

use super::faults::{GroupFault, HostileZone, StoreLie};
use super::story::{PATIENCE, run, run_with};
use super::sweep_copies;
use super::world::{CopiesPlan, CopiesWorld, MESH};
use crate::rng::{SeededRng, ms};
use crate::world::Checked;
use std::io::ErrorKind;
use std::ops::Range;
use std::time::Duration;
use tallyguard_copies::LinkRefusal;
use tallyguard_protocol::ids::Hash;
use tallyguard_protocol::planted::Bug;
use tallyguard_sdk::instance::Purpose;
use tallyguard_sdk::{Code, FileKind, FileName, SpillLimits};

const SEEDS: Range<u64> = 0..300;
/// For a script, whose seeds only vary the delays and the group.
const FEW_SEEDS: Range<u64> = 0..12;
const FOR_GOOD: Duration = ms(1_000_000);

type Script = fn(&mut CopiesWorld) -> Checked;

#[test]
fn volumes_with_copies_keep_their_promises_and_mend() {
    let summary = sweep_copies(SEEDS);
    assert!(summary.failures.is_empty(), "{summary}");
    let others = summary.hard_states.keys().filter(|state| **state != ENDED_MID_MERGE);
    assert_eq!(others.count(), 14, "{summary}");
}

/// Only about one seed in 400 reaches this by chance.
const ENDED_MID_MERGE: &str = "An owner ended in the middle of a merge";

#[test]
fn so_they_do_if_the_owner_ends_in_the_middle_of_a_merge() {
    holds(|world| {
        (world.plan.options.spills, world.plan.widest_value) = (SpillLimits::scaled_to(2000), 700);
        // So a segment has several pieces.
        world.plan.options.spills.sizes.least_segment = 2000;
        world.start_traffic(FOR_GOOD);
        while !world.reached.contains(ENDED_MID_MERGE) {
            if world.now > PATIENCE {
                return Err("no merge was seen between two pieces".into());
            }
            world.run_for(world.plan.hop / 2)?;
            let merging = world.owner().filter(|&id| world.programs[id].is_merging);
            merging.into_iter().for_each(|id| world.kill(id));
        }
        world.traffic_until = world.now;
        world.calm()
    });
}

#[test]
fn a_seed_replays_exactly() {
    let [first, second] = [7, 7].map(|seed| run(seed).0);
    assert_eq!((first.history, first.events), (second.history, second.events));
}

/// Some seed must show `symptom` with the bug, and pass without it.
fn is_caught(play: impl Fn(u64) -> Checked, bug: Bug, symptom: &str) {
    let catches = |&seed: &u64| bug.plant(|| play(seed)).is_err_and(|it| it.contains(symptom));
    let seed = SEEDS.clone().find(catches).unwrap_or_else(|| panic!("no seed caught {bug:?}"));
    assert_eq!(play(seed), Ok(()), "seed {seed} fails without {bug:?} too");
    println!("seed {seed} catches {bug:?}");
}

#[test]
fn seeds_catch_each_bug_of_the_owners() {
    for (bug, symptom) in [
        (Bug::OneReceiptIsEnough, "fewer than two zones"),
        (Bug::AnyReceiptCounts, "fewer than two zones"),
        (Bug::TakenCountsAsAReceipt, "fewer than two zones"),
        (Bug::BlockIsNotHashed, "a wrong block"),
        (Bug::BootTakesAnyBytes, "for no good reason"),
    ] {
        is_caught(|seed| run(seed).1, bug, symptom);
    }
}

#[test]
fn seeds_catch_each_bug_of_the_stores() {
    for (bug, symptom) in [
        (Bug::ReceiptBeforeTheSync, "fewer than two zones"),
        (Bug::ReceiptIgnoresTheInventory, "fewer than two zones"),
        (Bug::StoreDeletesUnderItsOwnTip, "fewer than two zones"),
        (Bug::StoreNeverFreezes, "lost writes"),
    ] {
        is_caught(|seed| run(seed).1, bug, symptom);
    }
}

/// A network and disks as in one region, and no faults but the script's.
fn well(rng: &mut SeededRng) -> CopiesPlan {
    let mut plan = CopiesPlan::draw(rng);
    (plan.options.timeout, plan.options.spills) = (ms(10_000), SpillLimits::DEFAULT);
    CopiesPlan {
        hop: plan.hop.min(ms(2)),
        between_calls: plan.between_calls.min(ms(30)),
        has_standbys: true,
        faults: Vec::<GroupFault>::new(),
        ..plan
    }
}

fn play(seed: u64, script: Script) -> Checked {
    run_with(seed, well, |world| script(world).and_then(|()| world.check_history())).1
}

fn holds(script: Script) {
    FEW_SEEDS.for_each(|seed| assert_eq!(play(seed, script), Ok(()), "seed {seed}"));
}

fn holds_only_without(bug: Bug, symptom: &str, script: Script) {
    holds(script);
    is_caught(|seed| play(seed, script), bug, symptom);
}

impl CopiesWorld {
    /// Every home runs a standby, and one of them serves. Returns it, and its host.
    fn serve(&mut self) -> Checked<(usize, usize)> {
        self.start_traffic(FOR_GOOD);
        let time = ms(1000) + self.rng.up_to(ms(500));
        self.run_for(time)?;
        let owner = self.owner().filter(|&id| self.programs[id].acked_writes > 0);
        owner.map(|id| (id, self.programs[id].host)).ok_or("nobody serves".into())
    }

    fn claims(&self) -> usize {
        self.mesh.past.windows(2).filter(|pair| pair[0].epoch != pair[1].epoch).count()
    }

    fn expect_one_takeover(&mut self, from: usize, within: Duration) -> Checked {
        self.run_for(within)?;
        let successor = self.owner().filter(|&id| id != from);
        if successor.is_none_or(|id| self.programs[id].first_ack_at.is_none()) {
            return Err(format!("no successor had an ack within {within:?}"));
        }
        self.expect_no_takeover()?;
        if self.claims() == 2 { Ok(()) } else { Err("the volume flapped".into()) }
    }

    fn expect_no_takeover(&mut self) -> Checked {
        let owner = self.owner();
        self.run_for(ms(8000))?;
        if self.owner() == owner { Ok(()) } else { Err("the volume changed hands".into()) }
    }

    /// A volume with a few writes and no standby. Returns its owner.
    fn write_alone(&mut self, host: usize) -> Checked<usize> {
        let owner = self.boot(host)?;
        (0..5).try_for_each(|_| self.write(owner))?;
        self.await_three_copies().map(|()| owner)
    }

    fn refusal_on(&mut self, host: usize) -> Option<Code> {
        self.boot(host).err()?;
        self.programs.last()?.ended.as_ref().map(|error| error.code())
    }
}

#[test]
fn a_standby_acks_within_two_seconds_of_a_hosts_death() {
    holds(|world| {
        let (owner, host) = world.serve()?;
        world.cut_power(host, world.now + ms(4000));
        world.expect_one_takeover(owner, ms(2000))
    });
}

#[test]
fn a_standby_acks_within_two_seconds_of_a_zones_death_in_a_group_of_any_size() {
    for (hosts, seed) in (3..=6).flat_map(|hosts| FEW_SEEDS.map(move |seed| (hosts, seed))) {
        let plan = |rng: &mut SeededRng| CopiesPlan { hosts, ..well(rng) };
        let (_, outcome) = run_with(seed, plan, |world| {
            let (owner, host) = world.serve()?;
            for lost in (0..hosts).filter(|it| it % 3 == host % 3) {
                world.cut_power(lost, world.now + ms(4000));
            }
            world.expect_one_takeover(owner, ms(2000))
        });
        assert_eq!(outcome, Ok(()), "seed {seed}, with {hosts} hosts");
    }
}

#[test]
fn a_standby_acks_within_two_seconds_of_a_programs_death() {
    holds(|world| {
        let (owner, _) = world.serve()?;
        world.kill(owner);
        world.expect_one_takeover(owner, ms(2000))
    });
}

#[test]
fn a_frozen_owner_is_replaced_within_two_seconds_and_wakes_fenced() {
    holds(|world| {
        let (owner, _) = world.serve()?;
        world.pause(owner, world.now + ms(4000));
        world.expect_one_takeover(owner, ms(2000))?;
        let ended = world.programs[owner].ended.as_ref().map(|error| error.code());
        if ended == Some(Code::Fenced) { Ok(()) } else { Err(format!("it ended {ended:?}")) }
    });
}

#[test]
fn a_host_that_is_cut_off_is_replaced_within_two_seconds_and_takes_nothing_back() {
    holds(|world| {
        let (owner, host) = world.serve()?;
        world.cut_off(host, world.now + ms(5000));
        world.expect_one_takeover(owner, ms(2000))
    });
}

#[test]
fn an_owner_that_reaches_its_stores_but_not_the_mesh_is_replaced() {
    holds_only_without(Bug::BeatsWithoutTheMesh, "no successor", |world| {
        let (owner, host) = world.serve()?;
        world.cut(host, MESH, FOR_GOOD);
        world.expect_one_takeover(owner, ms(2500))
    });
}

#[test]
fn an_owner_that_reaches_most_stores_but_holders_in_one_zone_is_replaced() {
    let script: Script = |world| {
        let (owner, host) = world.serve()?;
        // An idle owner is in no hurry to call spares.
        world.traffic_until = world.now;
        world.run_for(ms(45_000))?;
        world.homes().into_iter().for_each(|home| world.cut(host, home, FOR_GOOD));
        let deadline = world.now + ms(5000);
        world.run_until("a successor", ms(5000), |world| world.claims() == 2)?;
        world.start_traffic(FOR_GOOD);
        world.expect_one_takeover(owner, deadline.saturating_sub(world.now))
    };
    holds(script);
}

#[test]
fn if_that_owner_is_busy_it_or_its_successor_soon_writes_again() {
    holds(|world| {
        let (_, host) = world.serve()?;
        world.homes().into_iter().for_each(|home| world.cut(host, home, FOR_GOOD));
        world.run_for(ms(4000))?;
        let acks =
            |world: &CopiesWorld| world.programs.iter().map(|it| it.acked_writes).sum::<u64>();
        let before = acks(world);
        world.run_until("an ack", ms(1000), |world| acks(world) > before)?;
        world.expect_no_takeover()?;
        if world.claims() <= 2 { Ok(()) } else { Err("the volume flapped".into()) }
    });
}

#[test]
fn that_busy_owner_is_replaced_if_its_spares_have_no_room() {
    let plan = |rng: &mut SeededRng| CopiesPlan { hosts: 6, spares_have_room: false, ..well(rng) };
    for seed in FEW_SEEDS {
        let (_, outcome) = run_with(seed, plan, |world| {
            let (owner, host) = world.serve()?;
            world.homes().into_iter().for_each(|home| world.cut(host, home, FOR_GOOD));
            world.expect_one_takeover(owner, ms(5000))?;
            if !world.refusals.contains(&LinkRefusal::NoRoom) {
                return Err("no spare refused".into());
            }
            world.check_history()
        });
        assert_eq!(outcome, Ok(()), "seed {seed}");
    }
}

#[test]
fn no_outage_of_the_mesh_starts_a_takeover() {
    let script: Script = |world| {
        world.serve()?;
        for _ in 0..3 {
            world.mesh.down_until = world.now + world.rng.up_to(ms(7000));
            world.expect_no_takeover()?;
        }
        Ok(())
    };
    holds_only_without(Bug::VacantWithoutTheMesh, "changed hands", script);
}

#[test]
fn a_slow_mesh_that_answers_the_owner_after_the_stores_starts_no_takeover() {
    holds(|world| {
        let (_, host) = world.serve()?;
        world.mesh.down_until = world.now + ms(4000);
        world.cut(host, MESH, world.now + ms(6000));
        world.expect_no_takeover()?;
        world.expect_no_takeover()
    });
}

#[test]
fn one_store_that_is_cut_off_or_lies_starts_no_takeover() {
    holds_only_without(Bug::OneStoreCallsItVacant, "changed hands", |world| {
        let (_, host) = world.serve()?;
        let other = world.homes()[(host + 1) % 3];
        world.cut(host, other, FOR_GOOD);
        world.hostile = Some(HostileZone::new(other % 3));
        world.set_lie(Some(StoreLie::CallsItVacant));
        world.expect_no_takeover()
    });
}

#[test]
fn stalled_disks_start_no_takeover() {
    holds(|world| {
        world.serve()?;
        (0..world.hosts.len()).for_each(|host| world.stores.stall_disk(host, world.now + ms(5000)));
        world.expect_no_takeover()
    });
}

#[test]
fn steady_cuts_move_a_volume_at_most_once() {
    holds(|world| {
        world.serve()?;
        for _ in 0..world.hosts.len() {
            let (one, other) = (world.any_host(), world.any_host());
            world.cut(one, other, FOR_GOOD);
        }
        world.run_for(ms(15_000))?;
        if world.claims() <= 2 { Ok(()) } else { Err("the volume flapped".into()) }
    });
}

#[test]
fn a_launch_that_reaches_one_zone_does_not_fence_an_owner() {
    holds_only_without(Bug::BootNeedsOneReceipt, "it ended None", |world| {
        let [home, other, _] = world.homes();
        let owner = world.write_alone(home)?;
        (0..world.hosts.len()).for_each(|host| world.cut(other, host, FOR_GOOD));
        match world.refusal_on(other) {
            Some(Code::Unavailable) => world.write(owner),
            ended => Err(format!("it ended {ended:?}")),
        }
    });
}

#[test]
fn a_receipt_from_a_disk_that_was_since_wiped_does_not_count() {
    holds_only_without(Bug::ReceiptOutlivesItsLink, "fewer than two zones", |world| {
        let [first, second, third] = world.homes();
        let owner = world.write_alone(first)?;
        world.stores.stall_disk(second, world.now + ms(2000));
        world.stores.stall_disk(third, world.now + ms(3000));
        world.write_a_key(owner);
        world.run_for(ms(500))?;
        world.stop_store(first, world.now + ms(4000));
        world.stores.shelf(first).wipe();
        world.run_until("the ack", PATIENCE, |world| world.programs[owner].calls.is_empty())
    });
}

#[test]
fn an_owner_goes_on_though_each_zone_in_turn_loses_a_file_that_no_head_lists_yet() {
    holds_only_without(Bug::FiledFileIsLetGo, "in vain for the ack", |world| {
        (world.plan.options.spills, world.plan.widest_value) = (SpillLimits::scaled_to(600), 700);
        let owner = world.write_alone(0)?;
        let segments = |world: &CopiesWorld| {
            let files = world.stores.shelf(world.homes()[0]).files(world.volume.id());
            files.into_iter().filter(|file| file.is_segment()).max()
        };
        world.run_for(ms(1000))?;
        let before = segments(world);
        // The receipts for a record on its way would not outlast the loss of every zone.
        while segments(world) == before || world.programs[owner].is_logging {
            if world.programs[owner].calls.is_empty() {
                world.write_a_key(owner);
            }
            world.run_for(world.plan.hop / 4)?;
        }
        // It hears that the segment is filed, and seals the record that lists it, only after the losses.
        world.pause(owner, world.now + ms(10_000));
        world.run_for(ms(500))?;
        for home in world.homes() {
            world.stop_store(home, world.now);
            world.stores.shelf(home).wipe();
            world.await_three_copies()?;
        }
        world.run_for(ms(10_000))?;
        world.write(owner).map_err(|why| format!("in vain for the ack: {why}"))
    });
}

#[test]
fn a_home_and_its_spare_are_one_zone() {
    holds_only_without(Bug::AnyTwoStoresWillDo, "fewer than two zones", |world| {
        let [first, ..] = world.homes();
        let owner = world.write_alone(first)?;
        world.stop_store(first, world.now + ms(40_000));
        world.write(owner)?;
        // A spare gives up its copy once all three homes have the head.
        world.run_for(ms(39_000))?;
        (0..world.hosts.len())
            .filter(|it| it % 3 != first % 3)
            .for_each(|it| world.stores.stall_disk(it, world.now + ms(5000)));
        world.write(owner)
    });
}

#[test]
fn a_store_that_has_only_a_damaged_copy_to_mend_from_gives_no_receipt() {
    holds_only_without(Bug::StoreMendsUnchecked, "fewer than two zones", |world| {
        let [damaged, honest, laggard] = world.homes();
        let owner = world.write_alone(damaged)?;
        world.stop_store(laggard, world.now + ms(5000));
        (0..40).try_for_each(|_| world.write(owner))?;
        world.hostile = Some(HostileZone::new(damaged % 3));
        let (shelf, volume) = (world.stores.shelf(damaged), world.volume.id());
        let checkpoints =
            shelf.files(volume).into_iter().filter(|it| it.kind == FileKind::Checkpoint);
        checkpoints.for_each(|file| shelf.flip(volume, file, 130));
        world.stop_store(honest, world.now + ms(8000));
        world.write(owner)
    });
}

#[test]
fn one_stores_junk_or_silence_neither_refuses_nor_slows_a_boot() {
    holds(|world| {
        let [home, other, _] = world.homes();
        world.write_alone(other)?;
        for lie in [StoreLie::WrongBytes, StoreLie::NoBytes, StoreLie::DeniesEverything] {
            world.hostile = Some(HostileZone::new(home % 3));
            world.set_lie(Some(lie));
            let start = world.now;
            world.boot(home)?;
            // Any timer of the SDK's would take longer.
            if world.now - start >= ms(100) {
                return Err(format!("{lie:?} slowed the boot to {:?}", world.now - start));
            }
        }
        Ok(())
    });
}

#[test]
fn a_volume_that_every_store_has_lost_is_refused_for_the_right_reason() {
    holds_only_without(Bug::SilentStoreLacksTheHead, "and not Some(Unavailable)", |world| {
        let (homes, volume) = (world.homes(), world.volume.id());
        let owner = world.write_alone(homes[0])?;
        let old = homes.map(|home| world.stores.shelf(home).snapshot());
        world.write(owner)?;
        world.await_three_copies()?;
        world.kill(owner);
        let true_disks = homes.map(|home| world.stores.shelf(home).snapshot());
        for (expected, is_one_down) in [
            (Some(Code::Stale), false),
            (Some(Code::Missing), false),
            (Some(Code::Corrupt), false),
            (Some(Code::Unavailable), true),
            (None, false),
        ] {
            for (zone, home) in homes.into_iter().enumerate() {
                let down_for = if is_one_down && zone == 2 { 12_000 } else { 100 };
                world.stop_store(home, world.now + ms(down_for));
                let shelf = world.stores.shelf(home);
                shelf.restore(&true_disks[zone]);
                match expected {
                    Some(Code::Missing) => shelf.wipe(),
                    Some(Code::Corrupt) => {
                        shelf.files(volume).into_iter().for_each(|it| shelf.flip(volume, it, 130))
                    }
                    Some(_) => shelf.restore(&old[zone]),
                    None => {}
                }
            }
            world.expects_an_alarm = true;
            world.run_for(ms(200))?;
            let ended = world.refusal_on(homes[1]);
            if ended != expected {
                return Err(format!("a boot ended {ended:?}, and not {expected:?}"));
            }
            world.run_for(ms(3000))?;
        }
        Ok(())
    });
}

/// The homes are frozen, and two spares hold the head that the recovery went back to.
#[test]
fn spares_that_answer_before_their_homes_do_not_outvote_them() {
    holds(|world| {
        let homes = world.homes();
        let owner = world.write_alone(homes[0])?;
        let (old, disk) = (world.mesh.record, world.stores.shelf(homes[0]).snapshot());
        (0..3).try_for_each(|_| world.write(owner))?;
        world.await_three_copies()?;
        world.kill(owner);
        world.expects_an_alarm = true;
        world.recover(old);
        for spare in (0..world.hosts.len()).filter(|host| !homes.contains(host)) {
            world.stop_store(spare, world.now);
            world.stores.shelf(spare).restore(&disk);
        }
        world.run_for(ms(500))?;
        homes.into_iter().for_each(|home| world.cut(home, MESH, world.now + ms(500)));
        match world.refusal_on((homes[0] + 3) % world.hosts.len()) {
            Some(Code::MeshBehind) => Ok(()),
            ended => Err(format!("it ended {ended:?}")),
        }
    });
}

#[test]
fn a_block_that_every_store_has_wrong_is_called_damaged_only_when_its_reader_gives_up() {
    holds(|world| {
        let owner = world.write_alone(0)?;
        let file = FileName { counter: 1, kind: FileKind::Segment { serial: 0 } };
        let ticket = world.cores(owner).copies.read_block(file, 0, 10, Hash([0; 32]));
        let at_once = world.cores(owner).copies.read_block(file, 0, 10, Hash([0; 32]));
        let at_once = world.cores(owner).copies.give_up(at_once).kind();
        // An answer to a read that the world does not know of would panic.
        world.run_for(ms(2000))?;
        match (at_once, world.cores(owner).copies.give_up(ticket).kind()) {
            (ErrorKind::TimedOut, ErrorKind::InvalidData) => Ok(()),
            kinds => Err(format!("the reads ended {kinds:?}")),
        }
    });
}

#[test]
fn a_waiting_standby_asks_for_no_ticks() {
    holds(|world| {
        world.write_alone(0)?;
        let standby = world.launch(1, Purpose::Standby);
        world.run_for(ms(3000))?;
        match world.cores(standby).instance.wants_tick() {
            true => Err("the standby is not dormant".into()),
            false => Ok(()),
        }
    });
}
