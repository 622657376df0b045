//! An idle owner keeps its place with pulses, which no store, read or recovery needs.

use super::groups::holds_on_six;
use super::takeovers::DEPOSED;
use super::*;
use tallyguard_layout::counter_of;
use tallyguard_protocol::planted::Size;
use tallyguard_protocol::record::{Record, WINDOW};
use tallyguard_sdk::copies::{CopiesOutput, ToStore};
use tallyguard_sdk::instance::StoresWord;

impl CopiesWorld {
    /// The first home's owner, once it misses the other zones' spares.
    fn pulse_alone(&mut self) -> Checked<usize> {
        let [host, others @ ..] = self.homes();
        let owner = self.write_alone(host)?;
        others.into_iter().for_each(|it| self.stop_store((it + 3) % 6, FOR_GOOD));
        self.await_pulses(2).map(|()| owner)
    }

    /// Returns an idle owner with a standby, and two stores that would be grounds: a home, and a spare that still stands in.
    fn idle_beside_a_stand_in(&mut self) -> Checked<(usize, [usize; 2])> {
        let [host, restarted, last] = self.homes();
        let (owner, spare) = (self.write_alone(host)?, (restarted + 3) % 6);
        self.launch(last, Purpose::Standby);
        self.stop_store(restarted, FOR_GOOD);
        self.write(owner)?;
        self.run_until("a stand-in", PATIENCE, |it| it.holds(spare, it.mesh.record.digest))?;
        self.stores.start(self.now, restarted);
        // Or the spare would soon leave.
        self.cut(spare, restarted, FOR_GOOD);
        let time = ms(4000) + self.rng.up_to(ms(1000));
        self.run_for(time).map(|()| (owner, [spare, last]))
    }

    fn open_links(&self, program: usize, stores: [usize; 2]) -> Vec<usize> {
        let links = self.links.iter().enumerate().filter(|it| it.1.is_open);
        links
            .filter(|(_, it)| it.program == program && stores.contains(&it.store))
            .map(|it| it.0)
            .collect()
    }

    fn close_in_an_outage(&mut self, owner: usize, lasting: Duration) -> Checked {
        self.mesh.down_until = FOR_GOOD;
        self.run_for(lasting)?;
        // The audit would take that end for a fault.
        self.expects_an_alarm = true;
        self.drive(owner, |it| _ = it.instance.close());
        self.run_until("a close", ms(100), |it| it.programs[owner].ended.is_some())?;
        match &self.programs[owner].ended {
            Some(tallyguard_sdk::Error::Closed) => Ok(()),
            other => Err(format!("it ended with {other:?}")),
        }
    }

    /// Whether it beats at each tick of a second in which the instance stands still.
    fn beats_in_a_transaction(&mut self, owner: usize) -> [bool; 4] {
        let copies = &mut self.cores(owner).copies;
        [(); 4].map(|()| {
            copies.tick();
            let sent = Vec::from_iter(std::iter::from_fn(|| copies.next_output()));
            sent.iter().any(|it| matches!(it, CopiesOutput::Send(_, ToStore::Beat { .. })))
        })
    }

    fn await_pulses(&mut self, count: u64) -> Checked {
        let (before, time) = (self.mesh.record.counter, ms(3000 + 800 * count));
        self.run_until("pulses", time, |it| it.mesh.record.counter >= before + count)
    }

    /// The first home's owner idles while these stores are down, and a recovery loses the end of that time.
    fn recover_behind_an_outage_of(&mut self, stores: [usize; 2]) -> Checked<usize> {
        let owner = self.write_alone(self.homes()[0])?;
        stores.into_iter().for_each(|it| self.stop_store(it, self.now + ms(8000)));
        self.run_for(ms(3000))?;
        let old = self.mesh.record;
        self.await_pulses(3)?;
        self.run_for(ms(6000))?;
        self.expects_an_alarm = true;
        self.recover(old);
        Ok(owner)
    }

    /// Its next record reaches the stores and not the cell, which then goes back to `old`.
    fn lose_pulses_under_a_write(&mut self, owner: usize, old: Record) -> Checked {
        self.mesh.down_until = self.now + ms(400);
        self.write_a_key(owner);
        self.run_for(ms(300))?;
        self.kill(owner);
        self.expects_an_alarm = true;
        self.recover(old);
        let successor = self.boot(self.homes()[1])?;
        self.write(successor)
    }
}

#[test]
fn a_recovery_that_loses_only_pulses_stops_no_volume() {
    holds_on_six(&[], "", |world| {
        let [first, second, third] = world.homes();
        let owner = world.recover_behind_an_outage_of([second, (third + 3) % 6])?;
        world.kill(owner);
        world.boot(first).map(drop)
    });
}

#[test]
fn nor_does_it_end_the_owner() {
    holds_on_six(&[], "", |world| {
        let [_, second, third] = world.homes();
        let owner = world.recover_behind_an_outage_of([(second + 3) % 6, (third + 3) % 6])?;
        world.run_for(ms(3000))?;
        world.write(owner)
    });
}

#[test]
fn nor_does_the_log_of_a_write_that_was_never_acked_prove_a_pulse() {
    holds_on_six(&[Bug::LogProvesAPulse], "no boot", |world| {
        let [host, others @ ..] = world.homes();
        let earlier = world.write_alone(host)?;
        world.kill(earlier);
        let owner = world.boot(host)?;
        let old = world.mesh.record;
        others.into_iter().for_each(|it| world.stop_store((it + 3) % 6, world.now + ms(5000)));
        world.await_pulses(3)?;
        world.run_for(ms(5000))?;
        world.lose_pulses_under_a_write(owner, old)
    });
}

#[test]
fn an_idle_owner_pulses_only_while_it_misses_stores_in_two_zones_and_never_writes() {
    holds_on_six(&[Bug::OwnerNeverDefends], "it pulsed", |world| {
        let [host, second, third] = world.homes();
        world.write_alone(host)?;
        let (digest, mut pulses) = (world.mesh.record.digest, Vec::new());
        for store in [(second + 3) % 6, second, (third + 3) % 6] {
            let before = world.mesh.record.counter;
            world.stop_store(store, FOR_GOOD);
            world.run_for(ms(10_000))?;
            pulses.push(world.mesh.record.counter - before);
        }
        match pulses[..] {
            _ if world.mesh.record.digest != digest => Err("it wrote".into()),
            [0, 0, 9..=16] => Ok(()),
            _ => Err(format!("it pulsed {pulses:?}")),
        }
    });
}

#[test]
fn a_write_comes_after_every_pulse_even_one_that_is_still_on_its_way() {
    holds_on_six(&[Bug::WriteTakesAPulsesCounter], "a write's ack", |world| {
        let owner = world.pulse_alone()?;
        for _ in 0..5 {
            world.drive(owner, |it| it.instance.hear_stores(StoresWord::ShowLife));
            world.write(owner)?;
            world.await_pulses(3)?;
        }
        Ok(())
    });
}

/// The spares copy the volume while their homes restart, and stay for a while.
#[test]
fn stand_ins_that_an_idle_owner_has_never_heard_of_do_not_depose_it() {
    holds_on_six(&[Bug::OwnerNeverDefends, Bug::StandbyIgnoresPulses], DEPOSED, |world| {
        let [host, others @ ..] = world.homes();
        let owner = world.write_alone(host)?;
        others.into_iter().for_each(|it| world.cut(host, (it + 3) % 6, FOR_GOOD));
        world.launch(others[0], Purpose::Standby);
        for home in others {
            world.stop_store(home, FOR_GOOD);
            let spare = (home + 3) % 6;
            world.run_until("a stand-in", PATIENCE, |it| it.holds(spare, it.mesh.record.digest))?;
            world.stores.start(world.now, home);
            world.run_for(ms(2500))?;
        }
        world.expect_to_keep(owner)
    });
}

#[test]
fn nor_do_stores_behind_a_tunnel_that_hangs() {
    holds_on_six(&[Bug::OwnerNeverDefends], DEPOSED, |world| {
        let (owner, stores) = world.idle_beside_a_stand_in()?;
        for link in world.open_links(owner, stores) {
            world.links[link].hold_up(FOR_GOOD);
        }
        world.expect_to_keep(owner)
    });
}

#[test]
fn nor_do_links_that_come_back_for_too_short_a_time_to_carry_a_beat() {
    holds_on_six(&[Bug::OwnerNeverDefends], DEPOSED, |world| {
        let (owner, stores) = world.idle_beside_a_stand_in()?;
        let host = world.programs[owner].host;
        for _ in 0..6 {
            stores.into_iter().for_each(|it| world.cut(host, it, FOR_GOOD));
            let time = ms(4000) + world.rng.up_to(ms(3000));
            world.run_for(time)?;
            if world.owner() != Some(owner) {
                return Err(DEPOSED.into());
            }
            for store in stores {
                (world.cuts[host][store], world.cuts[store][host]) = (world.now, world.now);
            }
            let dialled = world.links.len();
            world.open_links(owner, stores).into_iter().for_each(|it| world.report_down(it));
            world.run_until("a new link", PATIENCE, |world| {
                world.links[dialled..].iter().any(|it| it.program == owner && it.number.is_some())
            })?;
            world.run_for(ms(20))?;
        }
        Ok(())
    });
}

#[test]
fn no_read_waits_for_a_pulse() {
    holds_on_six(&[], "", |world| {
        let owner = world.pulse_alone()?;
        world.mesh.has_stalled_disks = true;
        (0..20).try_for_each(|_| {
            world.run_for(ms(1100))?;
            world.read_a_key(owner);
            world.run_until("a read", ms(50), |it| it.programs[owner].calls.is_empty())
        })
    });
}

#[test]
fn nor_does_a_close() {
    holds_on_six(&[], "", |world| {
        let owner = world.pulse_alone()?;
        world.close_in_an_outage(owner, ms(3000))
    });
}

#[test]
fn nor_does_a_close_wait_for_an_idle_owners_reading() {
    holds_on_six(&[], "", |world| {
        let owner = world.write_alone(world.homes()[0])?;
        world.close_in_an_outage(owner, ms(22_000))
    });
}

#[test]
fn an_owner_beats_in_a_transaction_that_began_while_the_mesh_was_silent() {
    holds_on_six(&[], "", |world| {
        let owner = world.write_alone(world.homes()[0])?;
        world.mesh.down_until = FOR_GOOD;
        // For longer than a small count of ticks could last.
        world.run_for(ms(50_000))?;
        match world.beats_in_a_transaction(owner) {
            [false, _, true, true] => Ok(()),
            beats => Err(format!("its beats were {beats:?}")),
        }
    });
}

#[test]
fn transactions_in_a_row_do_not_hide_that_the_mesh_is_silent() {
    holds_on_six(&[], "", |world| {
        let owner = world.write_alone(world.homes()[0])?;
        // The mesh's answer must start the count afresh.
        for outage in 0..2 {
            world.mesh.down_until = FOR_GOOD;
            world.run_for(ms(25_000))?;
            let beats = [(); 4].map(|()| {
                world.drive(owner, |it| it.instance.tick());
                world.beats_in_a_transaction(owner).contains(&true)
            });
            if beats != [true, false, false, false] {
                return Err(format!("in outage {outage}, it beat in these bodies: {beats:?}"));
            }
            world.mesh.down_until = world.now;
            world.run_for(ms(5000))?;
        }
        Ok(())
    });
}

/// Expected to fail: only the volume can hear that the mesh is back, and the transaction holds it.
#[test]
#[should_panic = "it did not beat"]
fn known_issue_an_owner_beats_once_the_mesh_is_back_in_its_second_transaction() {
    holds_on_six(&[], "", |world| {
        let owner = world.write_alone(world.homes()[0])?;
        world.mesh.down_until = FOR_GOOD;
        world.run_for(ms(25_000))?;
        world.beats_in_a_transaction(owner);
        world.drive(owner, |it| it.instance.tick());
        world.mesh.down_until = world.now;
        let has_beaten = (0..5).any(|_| world.beats_in_a_transaction(owner).contains(&true));
        if has_beaten { Ok(()) } else { Err("it did not beat".into()) }
    });
}

/// Expected to fail: a trial runs on while the cell is down, and no pulse can land then.
#[test]
#[should_panic = "a standby deposed a well owner"]
fn known_issue_an_outage_of_the_cell_deposes_no_owner_that_pulses() {
    holds_on_six(&[], "", |world| {
        let (owner, stores) = world.idle_beside_a_stand_in()?;
        let host = world.programs[owner].host;
        stores.into_iter().for_each(|it| world.cut(host, it, FOR_GOOD));
        world.run_for(ms(9000))?;
        for _ in 0..10 {
            world.mesh.down_until = world.now + ms(3500) + world.rng.up_to(ms(1000));
            let time = ms(8000) + world.rng.up_to(ms(3000));
            world.run_for(time)?;
            if world.owner() != Some(owner) {
                return Err(DEPOSED.into());
            }
        }
        Ok(())
    });
}

/// Its links to the homes are sound, and their disks take nothing.
#[test]
fn an_owner_whose_write_is_stuck_sends_no_pulse() {
    holds_on_six(&[Bug::PulseHidesAStuckWrite], "it pulsed", |world| {
        let owner = world.pulse_alone()?;
        world.homes()[1..].iter().for_each(|&it| world.stores.stall_disk(it, FOR_GOOD));
        world.write_a_key(owner);
        world.run_for(ms(500))?;
        let before = world.mesh.record.counter;
        world.run_for(ms(4000))?;
        if world.mesh.record.counter == before { Ok(()) } else { Err("it pulsed".into()) }
    });
}

#[test]
fn nor_does_one_that_hears_no_store() {
    holds_on_six(&[Bug::PulsesBesideDeafStores], "it pulses on", |world| {
        let owner = world.pulse_alone()?;
        world.run_for(ms(2000))?;
        // The rest of the world stands still, so its links stay up and bring nothing.
        let copies = &mut world.cores(owner).copies;
        let mut pulses_in = |ticks| {
            (0..ticks).for_each(|_| copies.tick());
            let sent = Vec::from_iter(std::iter::from_fn(|| copies.next_output()));
            sent.iter().any(|it| matches!(it, CopiesOutput::Word(StoresWord::ShowLife)))
        };
        match [pulses_in(16), pulses_in(16)] {
            [true, false] => Ok(()),
            _ => Err("it pulses on".into()),
        }
    });
}

#[test]
fn an_owner_writes_after_more_than_a_window_of_pulses() {
    let plan = |rng: &mut SeededRng| CopiesPlan { hosts: 6, ..well(rng) };
    let (_, outcome) = run_with(1, plan, |world| {
        let owner = world.pulse_alone()?;
        // They are prompted, since so many would take over three hours.
        let end = world.mesh.record.counter + WINDOW + 100;
        while world.mesh.record.counter < end {
            if world.now > FOR_GOOD {
                return Err("its pulses have stopped".into());
            }
            world.drive(owner, |it| it.instance.hear_stores(StoresWord::ShowLife));
            world.run_for(ms(5))?;
        }
        (0..3).try_for_each(|_| world.write(owner))?;
        world.await_three_copies()?;
        let successor = world.boot(world.homes()[1])?;
        world.write(successor)?;
        world.check_history()
    });
    assert_eq!(outcome, Ok(()));
}

/// With its sizes shrunk, an owner counts on from a pulse after four of them.
#[test]
fn writes_spills_and_boots_go_on_between_runs_of_pulses() {
    Size::shrink_all(|| {
        holds_on_six(&[], "", |world| {
            (world.plan.options.spills, world.plan.widest_value) =
                (SpillLimits::scaled_to(2000), 700);
            world.old.stores = std::array::from_fn(|_| world.rng.chance(0.3));
            let mut owner = world.pulse_alone()?;
            for _ in 0..30 {
                let (pulses, writes) = (world.rng.within(0..9) as u64, world.rng.within(1..5));
                world.await_pulses(pulses)?;
                if world.rng.chance(0.15) {
                    let host = world.homes()[world.rng.within(0..3)];
                    owner = world.boot(host)?;
                    world.await_pulses(pulses)?;
                }
                (0..writes).try_for_each(|_| world.write(owner))?;
                world.await_three_copies()?;
            }
            world.check_history()
        });
    });
}

#[test]
fn a_log_that_counts_on_from_a_pulse_proves_no_recent_one() {
    Size::shrink_all(|| {
        holds_on_six(&[], "", |world| {
            let owner = world.pulse_alone()?;
            world.await_pulses(12)?;
            let old = world.mesh.record;
            world.await_pulses(1)?;
            let spares = world.homes().map(|it| (it + 3) % 6);
            spares[1..].iter().for_each(|&it| world.stores.start(world.now, it));
            let old = Record { counter: old.counter + 1, ..old };
            world.run_for(ms(1200))?;
            assert!(counter_of(old.digest) + 12 < old.counter);
            world.lose_pulses_under_a_write(owner, old)
        });
    });
}

#[test]
fn an_idle_owner_with_merges_left_over_reads_while_two_zones_are_away() {
    holds_on_six(&[], "", |world| {
        (world.plan.options.spills, world.plan.widest_value) = (SpillLimits::scaled_to(2000), 700);
        // So a segment has several pieces.
        world.plan.options.spills.sizes.least_segment = 2000;
        let [host, second, third] = world.homes();
        let loader = world.write_alone(host)?;
        while !world.programs[loader].is_merging {
            if world.now > PATIENCE {
                return Err("no merge was seen between two pieces".into());
            }
            if world.programs[loader].calls.is_empty() {
                world.write_a_key(loader);
            }
            world.run_for(world.plan.hop / 2)?;
        }
        world.kill(loader);
        let reader = world.boot(host)?;
        world.run_for(ms(3000))?;
        // Its pulses begin, and the last zone goes during the record that ends a merge, if there is one.
        world.stop_store((third + 3) % 6, FOR_GOOD);
        world.lose_the_zone_of(second);
        let (end, mut has_merged) = (world.now + ms(6000), false);
        while world.now < end {
            let program = &world.programs[reader];
            if has_merged && !program.is_merging && program.is_logging {
                break;
            }
            has_merged |= program.is_merging;
            world.run_for(world.plan.hop / 2)?;
        }
        world.lose_the_zone_of(third);
        world.run_for(ms(2000))?;
        world.read_a_key(reader);
        world.run_until("a read", ms(50), |it| it.programs[reader].calls.is_empty())
    });
}
