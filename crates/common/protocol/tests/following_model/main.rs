//! Manifests that follow an activation give a host no choice that pinned manifests did not.
//!
//! A host's choice is which release runs against which identity. The model takes every order of
//! recoveries, abandonments, moves, signings and a key's theft, at a small size.

mod world;

use stateright::{Checker, HasDiscoveries, Model, Property};
use std::collections::BTreeSet;
use tallyguard_protocol::activation::{Activation, Pin};
use tallyguard_protocol::ids::CellId;
use world::{Flaw, Id, Manifest, NEW_KEY, OLD_KEY, Step, VolumeState, World};

const NO_NEW_CHOICE: &str = "a host has no choice that pinned manifests did not give it";
const COMES_BACK: &str = "every manifest boots on the identity that holds the volume";
const FOLLOWS_FAR: &str = "a manifest boots after a move and two recoveries";

struct Following {
    recoveries: usize,
    flaw: Option<Flaw>,
}

impl Following {
    /// Whether a program that pins `pin`, and was signed by `key`, gets served by `identity`.
    fn serves(&self, world: &World, identity: Id, pin: Id, key: u32) -> bool {
        let is_successor = world.predecessors(identity).any(|it| it == pin);
        let is_active = |it: Id| world.identities[it].activated_by.is_some();
        let Some(activated_by) = world.identities[identity].activated_by else {
            return self.flaw == Some(Flaw::NeedsNoActivation) && is_successor;
        };
        let name = |it: Id| CellId([it as u8; 32]);
        let activation = Activation {
            cell: name(identity),
            generation: identity as u16,
            predecessors: world.predecessors(identity).map(name).collect(),
            manifests_follow: true,
        };
        let pinned = Pin { cell: name(pin), signer_serial: key };
        let follows = activation.check_followed_from(pinned, activated_by).is_ok();
        let same_cell = world.identities[identity].cell == world.identities[pin].cell;
        let between = || world.predecessors(identity).take_while(|&it| it != pin);
        identity == pin
            || match self.flaw {
                Some(Flaw::GoesBack) => same_cell && activated_by >= key,
                Some(Flaw::TrustsOlderKey) => is_successor,
                Some(Flaw::NeedsEveryActivation) => follows && between().all(is_active),
                _ => follows,
            }
    }

    fn choices(&self, world: &World, manifest: &Manifest) -> BTreeSet<Id> {
        boots_on(world, manifest.pin, |identity, pin| {
            self.serves(world, identity, pin, manifest.key)
        })
    }

    fn gives_no_new_choice(&self, world: &World) -> bool {
        // A thief can sign a manifest of that key for any identity, with or without following.
        let is_forgeable = |manifest: &Manifest| world.old_key_stolen && manifest.key == OLD_KEY;
        world.following.iter().filter(|manifest| !is_forgeable(manifest)).all(|manifest| {
            // A record of a move that is out of date, or unknown to the operator, can lead a
            // manifest to an identity that was replaced before it was signed. It must be one on
            // which an earlier release could already be run.
            let has_old_move = world.signed_after_leaving || world.a_recovery_lost_writes;
            let was_signed = |&it: &Id| match has_old_move {
                true => world.ever_pinned[it],
                false => world.pinned[it] >= Some(manifest.key),
            };
            let pins = (0..world.identities.len()).filter(was_signed);
            let old_choices = pins.flat_map(|pin| {
                boots_on(world, pin, |identity, pin| {
                    identity == pin && world.identities[identity].activated_by.is_some()
                })
            });
            self.choices(world, manifest).is_subset(&old_choices.collect())
        })
    }

    fn comes_back(&self, world: &World) -> bool {
        let is_ready = |&it: &Id| world.identities[it].activated_by == Some(NEW_KEY);
        if world.a_recovery_lost_writes || !world.current.iter().all(is_ready) {
            return true;
        }
        let holder =
            world.current.into_iter().find(|&it| world.volume_state(it) == VolumeState::Live);
        let holder = holder.expect("no write was lost, so a cell has the volume");
        world.following.iter().all(|manifest| self.choices(world, manifest).contains(&holder))
    }

    fn follows_far(&self, world: &World) -> bool {
        let is_far =
            |&it: &Id| world.identities[it].cell == 1 && world.predecessors(it).count() == 2;
        let first = world.following.iter().filter(|manifest| manifest.pin == 0);
        first.flat_map(|manifest| self.choices(world, manifest)).any(|it| is_far(&it))
    }
}

/// The identities on which a host can boot a manifest that pins `pin`, after following any moves.
fn boots_on(world: &World, pin: Id, serves: impl Fn(Id, Id) -> bool) -> BTreeSet<Id> {
    let (mut pins, mut live) = (vec![(pin, 0)], BTreeSet::new());
    while let Some((pin, followed)) = pins.pop() {
        for identity in (0..world.identities.len()).filter(|&it| serves(it, pin)) {
            match world.volume_state(identity) {
                VolumeState::Live => drop(live.insert(identity)),
                VolumeState::Moved { to, number } if number > followed => pins.push((to, number)),
                _ => {}
            }
        }
    }
    live
}

impl Model for Following {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::new()]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        world.steps(self.recoveries, self.flaw, steps);
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        Some(world.after(step))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_NEW_CHOICE, Self::gives_no_new_choice),
            Property::always(COMES_BACK, Self::comes_back),
            Property::sometimes(FOLLOWS_FAR, Self::follows_far),
        ]
    }
}

fn check_every_order(recoveries: usize) {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(4);
    let checker = Following { recoveries, flaw: None }.checker().threads(threads);
    let checker = checker.finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    println!("{} distinct states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn following_gives_a_host_no_new_choice_and_every_manifest_comes_back() {
    check_every_order(2);
}

#[test]
#[ignore = "takes minutes"]
fn the_same_holds_with_three_recoveries() {
    check_every_order(3);
}

#[test]
fn each_flaw_in_the_design_is_caught() {
    for (flaw, broken) in [
        (Flaw::GoesBack, NO_NEW_CHOICE),
        (Flaw::NeedsNoActivation, NO_NEW_CHOICE),
        (Flaw::TrustsOlderKey, NO_NEW_CHOICE),
        (Flaw::IgnoresReceipts, NO_NEW_CHOICE),
        (Flaw::NeedsEveryActivation, COMES_BACK),
    ] {
        let checker = Following { recoveries: 2, flaw: Some(flaw) }.checker();
        let checker = checker.finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
        let path = checker.discovery(broken).unwrap_or_else(|| panic!("{flaw:?} went unnoticed"));
        println!("{flaw:?}: {:?}", path.into_actions());
    }
}
