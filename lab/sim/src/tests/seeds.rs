use super::rare_states::RARE;
use super::{NEED_KEEPERS, NEED_SPILLS, SEEDS};
use crate::keys::{RELEASES, TESTBED};
use crate::plan::Plan;
use crate::rng::SeededRng;
use crate::sweep::sweep_as;
use crate::world::{Checked, World};
use crate::{Hard, Limits, run};
use tallyguard_protocol::admin::AdminRequest;
use tallyguard_protocol::ids::Hash;
use tallyguard_protocol::limits::{Limits as KeyLimits, OrderKind};
use tallyguard_protocol::order::{Action, ENTERED_ONLY, MovingVolume, OTHER_CELL, Order};
use tallyguard_protocol::planted::Bug;

#[test]
fn thousands_of_seeds_keep_every_promise_and_reach_every_hard_state() {
    let summary = sweep_as(SEEDS, Limits::Usual, |_| false, |_| {});
    assert!(summary.failures.is_empty(), "{summary}");
    let mut states = Hard::ALL.iter().filter(|&state| {
        !NEED_KEEPERS.contains(state) && !NEED_SPILLS.contains(state) && !RARE.contains(state)
    });
    assert!(states.all(|state| summary.hard_states[state] > 0), "{summary}");
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..20 {
        // Another thread has other hash seeds.
        let again = std::thread::spawn(move || run(seed));
        assert!(run(seed) == again.join().unwrap(), "seed {seed} went another way");
    }
    assert!(run(0).history != run(1).history);
}

#[test]
fn cells_that_create_only_entered_volumes_keep_every_promise() {
    let play = |seed| -> Checked {
        let mut rng = SeededRng::new(seed);
        let mut world = World::new(Plan::draw(&mut rng), rng);
        world.set_up()?;
        for cell in 0..world.cells.len() {
            let born_in = world.cells[cell].origin.lineage();
            let native = world.volumes.iter().filter(|volume| volume.born_in == cell);
            let volumes =
                native.map(|it| MovingVolume { born_in, name: it.name.clone() }).collect();
            let enter = Action::Enter { volumes, to_leave: false, nonce: Hash([0; 32]) };
            world
                .insist(cell, Action::ProgramFloor { program: ENTERED_ONLY.into(), version: 0 })?;
            world.insist(cell, enter)?;
        }
        world.chaos()?;
        world.finish()
    };
    for seed in 0..60 {
        assert_eq!(play(seed), Ok(()), "seed {seed}");
    }
}

/// Hosts deliver such an order for each number, at once and again at some time in the chaos.
fn a_limited_key_names_a_cell(seed: u64) -> Checked {
    let mut rng = SeededRng::new(seed);
    let mut world = World::new(Plan::draw(&mut rng), rng);
    world.set_up()?;
    let limits = KeyLimits { orders: [OrderKind::ProgramFloor].into(), ..<_>::default() };
    let thief = TESTBED.bound_signer(RELEASES, Some(limits));
    let action =
        Action::ProgramFloor { program: format!("{OTHER_CELL}{}", Hash([7; 32])), version: 0 };
    for cell in 0..world.cells.len() {
        for sequence in 1..10 {
            let order =
                Order { cell: world.cells[cell].charter().id(), sequence, action: action.clone() };
            let request = AdminRequest::Order(Box::new(thief.sign(order)));
            world.send_and_forget(cell, request.clone(), world.now);
            world.replay_later(cell, request);
        }
    }
    world.chaos()?;
    let ended = world.finish();
    let views = (0..world.cells.len()).filter_map(|cell| world.view(cell));
    match views.flat_map(|view| view.program_floors).any(|(name, _)| name.starts_with(OTHER_CELL)) {
        true => Err("a limited key has told a cell of another".into()),
        false => ended,
    }
}

#[test]
fn no_limited_key_tells_a_cell_of_another() {
    for seed in 0..60 {
        assert_eq!(a_limited_key_names_a_cell(seed), Ok(()), "seed {seed}");
    }
    let is_caught =
        |seed| a_limited_key_names_a_cell(seed).is_err_and(|it| it.contains("limited key"));
    assert!(Bug::LimitedKeyNamesACell.plant(|| (0..10).any(is_caught)));
}
