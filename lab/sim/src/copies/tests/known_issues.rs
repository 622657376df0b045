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
