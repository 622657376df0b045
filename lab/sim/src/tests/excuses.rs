//! A fault excuses only the cell, the volume and the time that it explains.

use super::SEEDS;
use super::planted::is_caught_when_run;
use crate::calm::CALM_TIMEOUT;
use crate::plan::Plan;
use crate::rng::{SeededRng, ms};
use crate::story::run_with;
use crate::world::{Checked, World};
use tallyguard_check::{Call, Op, Outcome};
use tallyguard_protocol::planted::Bug;

/// Volume 0 is in cell 0, which is recovered, and volume 1 is in cell 1. Neither has booted.
fn after_a_recovery() -> Checked<World> {
    let mut rng = SeededRng::new(0);
    let plan = Plan { cells: 2, volumes: 2, careful: false, liar: None, ..Plan::draw(&mut rng) };
    let mut world = World::new(plan, rng);
    world.set_up()?;
    world.give_up_on(0)?;
    world.recover(0)?.map_err(|setback| setback.to_string())?;
    world.run_for(ms(10)).map(|()| world)
}

/// Judges a history in which a volume's only launch makes these calls, and the last one fails.
fn judge(world: &mut World, volume: usize, calls: &[(Op, u64)]) -> Checked {
    let call = |(op, time): &(Op, u64)| Call {
        op: op.clone(),
        volume: world.volumes[volume].name.clone(),
        instance: "only".into(),
        start_ns: *time,
        end_ns: Some(time + 1),
        outcome: Outcome::Ok,
        error: None,
    };
    world.history = calls.iter().map(call).collect();
    let last = world.history.last_mut().unwrap();
    (last.outcome, last.error) = (Outcome::Refused, Some("fenced".into()));
    world.check_history(&[0, 1])
}

#[test]
fn a_recovery_excuses_only_the_fencing_of_its_own_cells_earlier_owners() -> Checked {
    let mut world = after_a_recovery()?;
    let now = world.now.as_nanos() as u64;
    let boot = Op::Boot { counter: Some(1), content: Some(Default::default()) };
    let read = Op::Read { key: "key".into(), value: None };
    for (volume, booted, fenced, is_excused) in
        [(0, 0, now, true), (1, 0, now, false), (0, 0, 9, false), (0, now, now + 9, false)]
    {
        let verdict = judge(&mut world, volume, &[(boot.clone(), booted), (read.clone(), fenced)]);
        let kind = verdict.as_ref().err().and_then(|it| it.split(':').next());
        assert_eq!(kind, (!is_excused).then_some("fenced_by_nobody"), "{volume} {booted} {fenced}");
    }
    Ok(())
}

#[test]
fn only_its_own_destruction_excuses_a_volume_that_does_not_boot() -> Checked {
    let mut world = after_a_recovery()?;
    world.volumes[1].is_condemned = true;
    let refused = [(Op::Boot { counter: None, content: None }, 0)];
    assert!(judge(&mut world, 0, &refused).unwrap_err().starts_with("unbootable"));
    judge(&mut world, 1, &refused)
}

#[test]
fn a_lost_cell_leaves_the_other_cells_volumes_to_be_checked() -> Checked {
    let mut world = after_a_recovery()?;
    world.give_up_on(1)?;
    assert_eq!(world.audit_homes(&[1])?, [0]);
    assert_eq!(world.audit_homes(&[]), Err("volume 1 is in no cell".into()));
    Ok(())
}

#[test]
fn a_voters_dropped_baton_is_caught_in_a_run_that_may_lose_its_majority() {
    let careless =
        |seed| run_with(seed, |rng| Plan { careful: false, ..Plan::draw(rng) }.with_keepers(rng));
    is_caught_when_run(careless, SEEDS, Bug::ForgetSparesNobody, "dropped the baton of the voter");
}

#[test]
fn a_cell_that_a_volume_has_passed_through_is_a_home_though_it_never_answered() -> Checked {
    let mut world = after_a_recovery()?;
    world.plan.hosts_meddle = false;
    world.calm_at = world.now;
    let id = world.launch_on_true_disk(1);
    assert!(world.run_until(CALM_TIMEOUT, |world| world.programs[id].has_booted)?);
    for from in [1, 0] {
        world.cells[0].machines.iter_mut().for_each(|it| it.is_hidden_from_relays = true);
        (0..world.relays.len()).for_each(|relay| world.restart_relay(relay));
        for _ in 0..50 {
            if world.volumes[1].home == from {
                world.move_volumes(from)?;
                world.write_a_key(id);
                world.run_for(ms(500))?;
            }
        }
        assert_ne!(world.volumes[1].home, from);
    }
    assert!(world.homes_of(1).any(|cell| cell == 0));
    Ok(())
}
