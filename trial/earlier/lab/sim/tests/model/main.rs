//! Claim, advance, crash and boot, checked in every order at a small size.
//!
//! The mesh here is one register that runs the real `VolumeState::apply`; that the nodes together
//! act as such a register is the simulator's job. Any request may be applied at any time after it
//! was sent, any number of times or never, and its reply may be late or lost.
//!
//! The program's side is a model, written apart from the SDK. Beside the rules of the head, no
//! counter may fall or label two states, and an honest disk must always show the head.

mod volume;

use stateright::{Checker, Expectation, HasDiscoveries, Model, Property};
use tallyguard_protocol::planted::Bug;
use tallyguard_protocol::record::generation_of;
use volume::{Phase, Step, Volume};

struct Protocol {
    bug: Option<Bug>,
}

impl Model for Protocol {
    type State = Volume;
    type Action = Step;

    fn init_states(&self) -> Vec<Volume> {
        vec![Volume::new()]
    }

    fn actions(&self, volume: &Volume, steps: &mut Vec<Step>) {
        volume.steps(steps);
    }

    fn next_state(&self, volume: &Volume, step: Step) -> Option<Volume> {
        // A bug is planted in one thread, and the checker has its own.
        match self.bug {
            Some(bug) => bug.plant(|| volume.after(step)),
            None => volume.after(step),
        }
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(KEEPS_ACKS, |_, volume: &Volume| {
                volume.acked().all(|label| volume.head().extends(label.state))
            }),
            Property::always("a boot shows every write acked below it", |_, volume: &Volume| {
                volume.boots().all(|boot| {
                    let mut earlier = volume.acked().filter(|ack| ack.counter < boot.counter);
                    earlier.all(|ack| boot.state.extends(ack.state))
                })
            }),
            Property::always(FENCES, |_, volume: &Volume| !volume.usurped),
            Property::always("the counter never falls", |_, volume: &Volume| !volume.fell),
            Property::always(UNIQUE_COUNTERS, |_, volume: &Volume| {
                volume.labels().all(|one| {
                    volume.labels().all(|other| one.counter != other.counter || one == other)
                })
            }),
            Property::always(BOOTABLE, |_, volume: &Volume| volume.disk_shows(volume.head())),
            Property::sometimes("an owner is fenced", |_, volume: &Volume| {
                volume.instances.iter().any(|instance| instance.phase == Phase::Fenced)
            }),
            Property::sometimes("a write in doubt is settled as in", |_, volume: &Volume| {
                volume.settled(true)
            }),
            Property::sometimes("a write in doubt is settled as out", |_, volume: &Volume| {
                volume.settled(false)
            }),
            Property::sometimes("a write is acked after a recovery", |_, volume: &Volume| {
                volume.acked().any(|ack| generation_of(ack.counter) == 1 && ack.state.len() > 1)
            }),
        ]
    }
}

const KEEPS_ACKS: &str = "the head holds every acked write";
const FENCES: &str = "only the latest claimant moves the head";
const UNIQUE_COUNTERS: &str = "no counter labels two states";
const BOOTABLE: &str = "an honest disk can always show the head";

#[test]
fn every_order_of_events_keeps_the_promises() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    let checker = Protocol { bug: None }.checker().threads(threads).spawn_dfs().join();
    println!("{} distinct states", checker.unique_state_count());
    assert!(checker.is_done());
    checker.assert_properties();
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "planted bugs need debug assertions")]
fn the_model_catches_planted_bugs() {
    let caught_by = [
        (Bug::NoFence, FENCES),
        (Bug::NoFence, KEEPS_ACKS),
        (Bug::NoCounterJump, UNIQUE_COUNTERS),
        (Bug::AdvanceBeforeLocalSync, BOOTABLE),
    ];
    for (bug, property) in caught_by {
        let model = Protocol { bug: Some(bug) };
        assert_eq!(model.property(property).expectation, Expectation::Always);
        let until = HasDiscoveries::AllOf([property].into());
        let checker = model.checker().finish_when(until).spawn_bfs().join();
        assert!(checker.discovery(property).is_some(), "{bug:?} should break: {property}");
    }
}
