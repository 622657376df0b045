//! Takeovers and boots that still go wrong. Each test asserts the right outcome, and is expected to fail.

use super::groups::holds_on_six;
use super::*;
use tallyguard_sdk::copies::{CopiesOutput, ToStore};

impl CopiesWorld {
    fn expect_to_keep(&mut self, owner: usize) -> Checked {
        self.run_for(ms(15_000))?;
        match self.owner() {
            Some(other) if other != owner => Err("a standby deposed a well owner".into()),
            _ => self.write(owner),
        }
    }

    /// A spare in another zone than this host's.
    fn spare_beside(&self, host: usize) -> usize {
        (self.homes()[(host + 1) % 3] + 3) % 6
    }
}

#[test]
#[should_panic = "a standby deposed a well owner"]
fn known_issue_a_short_cut_between_all_hosts_starts_no_takeover() {
    holds(|world| {
        let (owner, host) = world.serve()?;
        for one in 0..world.hosts.len() {
            for other in 0..one {
                // TCP sends again at each link's own time, and the owner's come last.
                let late = if [one, other].contains(&host) { 300 } else { 0 };
                world.cut(one, other, world.now + ms(1600 + late));
            }
        }
        world.expect_to_keep(owner)
    });
}

#[test]
fn the_return_of_two_homes_stores_starts_no_takeover() {
    holds_on_six(&[], "", |world| {
        let (owner, host) = world.serve()?;
        for home in world.homes().into_iter().filter(|&home| home != host) {
            world.stop_store(home, world.now + ms(3000));
        }
        world.expect_to_keep(owner)
    });
}

#[test]
fn full_disks_in_two_zones_start_no_takeover() {
    holds(|world| {
        let (owner, host) = world.serve()?;
        let others = Vec::from_iter(world.homes().into_iter().filter(|&home| home != host));
        others.iter().for_each(|&home| world.stores.shelf(home).set_full(true));
        world.run_for(ms(8000))?;
        others.iter().for_each(|&home| world.stores.shelf(home).set_full(false));
        world.expect_to_keep(owner)
    });
}

#[test]
#[should_panic = "no successor had an ack"]
fn known_issue_a_standby_takes_over_from_a_lost_zone_while_a_spare_is_down() {
    holds_on_six(&[], "", |world| {
        let (owner, host) = world.serve()?;
        world.stop_store(world.spare_beside(host), FOR_GOOD);
        [host, (host + 3) % 6].into_iter().for_each(|lost| world.cut_power(lost, FOR_GOOD));
        world.expect_one_takeover(owner, ms(20_000))
    });
}

#[test]
#[should_panic = "a standby deposed a well owner"]
fn known_issue_a_standby_that_slept_through_a_launch_lets_its_owner_carry_on_after_a_recovery() {
    holds(|world| {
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
#[should_panic = "it beats on"]
fn known_issue_an_owner_that_hears_no_store_stops_beating_or_dials_again() {
    holds(|world| {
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
#[should_panic = "no boot"]
fn known_issue_a_move_to_a_cell_that_was_once_recovered_makes_no_boot_need_two_whole_zones() {
    holds_on_six(&[], "", |world| {
        let [first, second, _] = world.homes();
        let owner = world.write_alone(first)?;
        // The record comes as it is, to a cell of a later generation.
        world.mesh.generation = 1;
        world.programs[owner].generation = Some(1);
        world.write(owner)?;
        world.stop_store(world.spare_beside(first), FOR_GOOD);
        world.cut_power(first, FOR_GOOD);
        world.boot(second).map(drop)
    });
}

#[test]
#[should_panic = "the standby asks nothing"]
fn known_issue_a_waiting_standby_looks_for_its_volume_when_its_cell_is_drained() {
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
