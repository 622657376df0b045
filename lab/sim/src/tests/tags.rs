//! Restricted cells in the chaos, whose hosts replay every entry, and deliver some that must fail.

use crate::fleet::Program;
use crate::hard::Hard;
use crate::keys;
use crate::plan::Plan;
use crate::rng::{SeededRng, ms};
use crate::world::{Checked, World};
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::ids::{Hash, VolumeId};
use tallyguard_protocol::naming::{Tag, VolumeEntry};
use tallyguard_protocol::order::{Action, MovingVolume, Order};
use tallyguard_protocol::planted::Bug;
use tallyguard_protocol::record::VolumeState;

const NONCE: Hash = Hash([0; 32]);
const FORBIDDEN: [&str; 2] = ["plain", "anothers@0123456789abcdef"];

impl World {
    fn entry(&self, cell: usize, name: &str) -> AdminRequest {
        AdminRequest::Enter(Box::new(keys::signer(keys::RELEASES).sign(VolumeEntry {
            cell: self.cells[cell].charter().id(),
            names: vec![name.into()],
            program: Some(Program::NAME.into()),
            nonce: NONCE,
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
    fn tag(&mut self, cell: usize) -> Checked {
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
        Ok(())
    }
}

fn play(seed: u64) -> Checked {
    let mut rng = SeededRng::new(seed);
    let mut world = World::new(Plan::draw(&mut rng), rng);
    world.set_up()?;
    (0..world.cells.len()).try_for_each(|cell| world.tag(cell))?;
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
    Ok(())
}

#[test]
fn restricted_cells_keep_every_promise_and_create_only_their_own_names() {
    (0..80).for_each(|seed| assert_eq!(play(seed), Ok(()), "seed {seed}"));
}

#[test]
#[ignore = "more seeds"]
fn so_they_do_in_thousands_of_seeds() {
    (80..3000).for_each(|seed| assert_eq!(play(seed), Ok(()), "seed {seed}"));
}

#[test]
fn a_cell_that_creates_another_name_is_caught() {
    for bug in [Bug::EntryIgnoresTheTag, Bug::RestrictedCellTakesOldEntries] {
        let is_caught = |seed| play(seed).is_err_and(|why| why.contains("lacks its tag"));
        assert!(bug.plant(|| (0..10).any(is_caught)), "{bug:?}");
    }
}
