use super::SEEDS;
use crate::plan::Plan;
use crate::rng::SeededRng;
use crate::world::{Checked, World};
use crate::{Hard, Limits, run, sweep};
use tallyguard_protocol::ids::Hash;
use tallyguard_protocol::order::{Action, ENTERED_ONLY, MovingVolume};

#[test]
fn thousands_of_seeds_keep_every_promise_and_reach_every_hard_state() {
    let summary = sweep(SEEDS, Limits::Usual, |_| {});
    assert!(summary.failures.is_empty(), "{summary}");
    assert!(Hard::ALL.iter().all(|state| summary.hard_states[state] > 0), "{summary}");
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
