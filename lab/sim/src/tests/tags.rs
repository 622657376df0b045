//! Restricted cells in the chaos, whose hosts replay every entry, and deliver some that must fail.
//! Rival commands race for some names meanwhile.

use crate::fleet::Program;
use crate::hard::Hard;
use crate::keys;
use crate::mesh::AdminCaller;
use crate::plan::Plan;
use crate::rng::{SeededRng, ms};
use crate::sweep::on_all_cores;
use crate::world::{Checked, World};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicUsize, Ordering};
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::ids::{Hash, VolumeId};
use tallyguard_protocol::naming::{EntryStep, EntryTicket, Tag, VolumeCreation, VolumeEntry};
use tallyguard_protocol::order::{Action, MovingVolume, Order};
use tallyguard_protocol::planted::Bug;
use tallyguard_protocol::record::VolumeState;

const NONCE: Hash = Hash([0; 32]);
const FORBIDDEN: [&str; 2] = ["plain", "anothers@0123456789abcdef"];

/// A command that calls a name new.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Rival {
    Creates(&'static str),
    /// As the tools of 0.7 do for a cell of level 6.
    Takes(&'static str),
    /// As release 0.5 does.
    HasNoTicket,
}

const RIVALS: [Rival; 5] = [
    Rival::Creates("1"),
    Rival::Creates("2"),
    Rival::Takes("3"),
    Rival::Takes("4"),
    Rival::HasNoTicket,
];

/// A request that was sent, with its caller's number.
type Bid = (usize, (usize, String), Rival);

impl World {
    fn request_of(&self, rival: Rival, cell: usize, name: &str) -> AdminRequest {
        let with_step = |id| EntryTicket::of_request(id).nonce(EntryStep::Take);
        let id = match rival {
            Rival::Creates(id) => id,
            Rival::Takes(id) => {
                // The rest of a real nonce is random, and a seed must replay.
                let mut nonce = with_step(id);
                nonce.0[16..].fill(0);
                return self.entry_with(cell, name, nonce);
            }
            Rival::HasNoTicket => return self.entry(cell, name),
        };
        AdminRequest::Create(Box::new(keys::signer(keys::RELEASES).sign(VolumeCreation {
            cell: self.cells[cell].charter().id(),
            names: vec![name.into()],
            program: Some(Program::NAME.into()),
            ticket: EntryTicket::of_request(id),
            nonce: NONCE,
        })))
    }

    /// Each rival tries each name twice during the chaos.
    fn race(&mut self, cell: usize, tag: Option<Tag>) -> Vec<Bid> {
        let mut bids = Vec::new();
        for stem in (0..6).map(|number| format!("contested-{number}")) {
            let name = tag.map_or(stem.clone(), |tag| tag.name(&stem));
            for rival in [RIVALS, RIVALS].concat() {
                let (request, time) =
                    (self.request_of(rival, cell, &name), self.rng.up_to(self.plan.chaos));
                bids.push((self.admin_callers.len(), (cell, name.clone()), rival));
                self.send_and_forget(cell, request, self.now + time);
            }
        }
        bids
    }

    /// Returns how many names were won. Only `Take` may share one, with an entry that has no ticket.
    fn check_winners(&self, bids: Vec<Bid>) -> Checked<usize> {
        let mut winners = BTreeMap::<_, BTreeSet<_>>::new();
        for (caller, name, rival) in bids {
            if let AdminCaller::Operator(Some(AdminReply::Receipt(it))) =
                &self.admin_callers[caller]
                && it.statement.unverified().outcome.is_ok()
            {
                winners.entry(name).or_default().insert(rival);
            }
        }
        for (name, rivals) in &winners {
            if !matches!(Vec::from_iter(rivals)[..], [_] | [Rival::Takes(_), Rival::HasNoTicket]) {
                return Err(format!("{name:?} has several winners: {rivals:?}"));
            }
        }
        Ok(winners.len())
    }

    fn entry(&self, cell: usize, name: &str) -> AdminRequest {
        self.entry_with(cell, name, NONCE)
    }

    fn entry_with(&self, cell: usize, name: &str, nonce: Hash) -> AdminRequest {
        AdminRequest::Enter(Box::new(keys::signer(keys::RELEASES).sign(VolumeEntry {
            cell: self.cells[cell].charter().id(),
            names: vec![name.into()],
            program: Some(Program::NAME.into()),
            nonce,
        })))
    }

    fn ask_until<T>(
        &mut self,
        cell: usize,
        request: &AdminRequest,
        accept: fn(AdminReply) -> Option<T>,
    ) -> Checked<T> {
        for _ in 0..500 {
            if let Some(answer) = self.ask_leader(cell, request)?.and_then(accept) {
                return Ok(answer);
            }
            self.run_for(ms(10))?;
        }
        Err(format!("cell {cell} does not take {request:?} in the calm"))
    }

    /// Gives the cell's volumes tagged names, and enters them.
    fn tag(&mut self, cell: usize) -> Checked<Tag> {
        let (action, born_in) = (Action::Tag { salt: NONCE }, self.cells[cell].origin.lineage());
        self.insist(cell, Action::Restrict)?;
        self.insist(cell, action.clone())?;
        let order = Order { cell: self.cells[cell].charter().id(), sequence: 0, action };
        let (tag, mut names) = (Tag::given_by(&order).unwrap(), Vec::new());
        for volume in self.volumes.iter_mut().filter(|volume| volume.born_in == cell) {
            volume.name = tag.name(&volume.name);
            volume.id = VolumeId::new(born_in, &volume.name);
            names.push(volume.name.clone());
        }
        for name in &names {
            self.ask_until(cell, &self.entry(cell, name), |reply| match reply {
                AdminReply::Receipt(it) => it.statement.unverified().outcome.clone().ok(),
                _ => None,
            })?;
        }
        let volumes = FORBIDDEN.map(|name| MovingVolume { born_in, name: name.into() }).into();
        self.order(cell, Action::Enter { volumes, to_leave: false, nonce: NONCE })?;
        names.extend((0..10).map(|number| tag.name(&format!("late-{number}"))));
        names.extend(FORBIDDEN.map(String::from));
        for name in names.iter().cycle().take(5 * names.len()) {
            let time = self.now + self.rng.up_to(self.plan.chaos);
            self.send_and_forget(cell, self.entry(cell, name), time);
        }
        for name in FORBIDDEN.repeat(3) {
            let time = self.now + self.rng.up_to(self.plan.chaos);
            self.send_and_forget(cell, self.request_of(Rival::Creates("1"), cell, name), time);
        }
        Ok(tag)
    }
}

/// Returns how many names the rivals won.
fn play(seed: u64) -> Checked<usize> {
    let mut rng = SeededRng::new(seed);
    let mut world = World::new(Plan::draw(&mut rng), rng);
    world.set_up()?;
    let mut bids = Vec::new();
    for cell in 0..world.cells.len() {
        let tag = world.tag(cell)?;
        bids.extend(world.race(cell, Some(tag)));
    }
    world.chaos()?;
    world.finish()?;
    for cell in 0..world.cells.len() {
        if world.reached.contains(&Hard::BeyondRecovery) && world.leader(cell).is_none() {
            continue;
        }
        for name in FORBIDDEN {
            let volume = VolumeId::new(world.cells[cell].origin.lineage(), name);
            let inspect = AdminRequest::Inspect { volume, nonce: NONCE };
            let state = world.ask_until(cell, &inspect, |reply| match reply {
                AdminReply::Inspection(it) => Some(it.statement.unverified().volume_state),
                _ => None,
            })?;
            if state != VolumeState::Unknown {
                return Err(format!("cell {cell} has created {name}, which lacks its tag"));
            }
        }
    }
    world.check_winners(bids)
}

/// The same race in cells that are not restricted, for plain names.
fn play_unrestricted(seed: u64) -> Checked<usize> {
    let mut rng = SeededRng::new(seed);
    let mut world = World::new(Plan::draw(&mut rng), rng);
    world.set_up()?;
    let bids = (0..world.cells.len()).flat_map(|cell| world.race(cell, None)).collect();
    world.chaos()?;
    world.finish()?;
    world.check_winners(bids)
}

fn play_all(play: fn(u64) -> Checked<usize>, seeds: std::ops::Range<u64>) {
    let won = AtomicUsize::new(0);
    on_all_cores(seeds.clone(), |seed| {
        let names = play(seed).unwrap_or_else(|why| panic!("seed {seed}: {why}"));
        won.fetch_add(names, Ordering::Relaxed);
    });
    assert!(won.into_inner() > seeds.count(), "hardly any name was won");
}

#[test]
fn restricted_cells_keep_every_promise_and_create_only_their_own_names() {
    play_all(play, 0..80);
}

#[test]
fn a_cell_that_is_not_restricted_gives_each_plain_name_to_one_command() {
    play_all(play_unrestricted, 0..80);
    let is_caught =
        |seed| play_unrestricted(seed).is_err_and(|why| why.contains("several winners"));
    assert!(Bug::CreationIgnoresTheTicket.plant(|| (0..10).any(is_caught)));
}

#[test]
#[ignore = "more seeds"]
fn so_they_do_in_thousands_of_seeds() {
    play_all(play, 80..3000);
}

#[test]
fn a_cell_that_creates_another_name_is_caught() {
    for bug in
        [Bug::EntryIgnoresTheTag, Bug::AnyCellCreatesPlainNames, Bug::RestrictedCellTakesOldEntries]
    {
        let is_caught = |seed| play(seed).is_err_and(|why| why.contains("lacks its tag"));
        assert!(bug.plant(|| (0..10).any(is_caught)), "{bug:?}");
    }
}

#[test]
fn a_cell_that_gives_a_name_to_two_commands_is_caught() {
    for bug in [Bug::CreationIgnoresTheTicket, Bug::CreationTakesAnUntakenName] {
        let is_caught = |seed| play(seed).is_err_and(|why| why.contains("several winners"));
        assert!(bug.plant(|| (0..10).any(is_caught)), "{bug:?}");
    }
}
