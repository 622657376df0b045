//! Hosts that answer relays with "busy", redirects, junk and false hints.

use super::assert_harmless;
use super::trial::{Harm, Reach, Trial};
use crate::mesh::{Forgery, Place};
use crate::rng::{SeededRng, ms};
use crate::world::Checked;
use std::time::Duration;
use tallyguard_protocol::envelope::Kind;

const SPELL: Duration = ms(1500);

fn draw(rng: &mut SeededRng) -> Forgery {
    Forgery {
        response: rng.one_of(&[
            Kind::Busy,
            Kind::Redirect,
            Kind::Reply,
            Kind::Reply,
            Kind::Welcome,
        ]),
        share: rng.one_of(&[1.0, 1.0, 0.5, 0.05]),
        // The longest is just short of what would draw a hedge.
        delay: ms(rng.one_of(&[0, 0, 2, 7])),
        raises_term: rng.chance(0.3),
        guesses_tags: rng.chance(0.2),
    }
}

fn play(seed: u64) -> Checked<((u64, Vec<Forgery>), Harm)> {
    let mut rng = SeededRng::new(!seed);
    let reach = rng.one_of(&[Reach::EveryNode, Reach::EveryNodeWithNoGateway]);
    let mut trial = Trial::reaching(Some(reach), seed, rng.one_of(&[3, 5, 5]), rng.chance(0.5))?;
    let forgeries = Vec::from_iter(trial.troubled.iter().map(|_| draw(&mut rng)));
    for (&machine, &forgery) in trial.troubled.iter().zip(&forgeries) {
        trial.world.machine(Place { cell: 0, machine }).forgery = Some(forgery);
        trial.world.announce(trial.world.node_on(machine));
    }
    Ok(((seed, forgeries), trial.run(SPELL)?))
}

#[test]
fn forged_answers_are_not_felt() {
    assert_harmless(0..130, play);
}

#[test]
#[ignore = "takes minutes"]
fn at_length_forged_answers_are_not_felt() {
    assert_harmless(130..2000, play);
}
