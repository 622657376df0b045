//! Boots that still go wrong. Each test asserts the right outcome, and is expected to fail.

use super::groups::holds_on_six;
use super::*;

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
#[should_panic = "no boot"]
fn known_issue_a_recovery_that_loses_only_empty_records_stops_no_volume() {
    holds_on_six(&[], "", |world| {
        let [_, second, third] = world.homes();
        world.recover_behind_an_outage_of([second, (third + 3) % 6])
    });
}

#[test]
#[should_panic = "a read"]
fn known_issue_an_idle_owner_with_merges_left_over_reads_while_two_zones_are_away() {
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
        // Its empty records begin, and the last zone goes during the record that ends a merge, if there is one.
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
