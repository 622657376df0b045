//! One seed from start to end: chaos, and a calm in which everything must mend.

use super::world::{CopiesPlan, CopiesWorld};
use crate::rng::{SeededRng, ms};
use crate::world::{Checked, log};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;
use tallyguard_protocol::planted::Size;
use tallyguard_sdk::instance::Purpose;
use tallyguard_sdk::{Code, Error};

/// Longer than any pause of a store's, and than its time between rehashings here.
pub const PATIENCE: Duration = ms(60_000);

/// Returns the world as the seed left it, and what broke. Odd seeds shrink every size limit.
pub fn run(seed: u64) -> (CopiesWorld, Checked) {
    let play = |world: &mut CopiesWorld| {
        world.chaos()?;
        world.calm()?;
        if seed % 16 >= 14 { world.lose_writes() } else { Ok(()) }
    };
    let run = || run_with(seed, CopiesPlan::draw, play);
    if seed % 2 == 1 { Size::shrink_all(run) } else { run() }
}

pub fn run_with(
    seed: u64,
    draw: impl FnOnce(&mut SeededRng) -> CopiesPlan,
    play: impl FnOnce(&mut CopiesWorld) -> Checked,
) -> (CopiesWorld, Checked) {
    let mut rng = SeededRng::new(seed);
    let mut world = CopiesWorld::new(draw(&mut rng), rng);
    log!(world, "seed {seed}: {:?}", world.plan);
    let played = catch_unwind(AssertUnwindSafe(|| play(&mut world))).unwrap_or_else(|panic| {
        let text =
            panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref().copied());
        Err(format!("a panic: {}", text.unwrap_or("with no message")))
    });
    (world, played)
}

impl CopiesWorld {
    pub fn start_traffic(&mut self, lasting: Duration) {
        self.traffic_until = self.now + lasting;
        self.supervise();
    }

    pub fn chaos(&mut self) -> Checked {
        self.start_traffic(self.plan.chaos);
        self.keep_striking();
        self.run_for(self.plan.chaos + ms(1))
    }

    pub fn calm(&mut self) -> Checked {
        log!(self, "the calm begins");
        // A store that has kept answers back still owes them.
        if let Some(hostile) = self.hostile.as_ref().filter(|it| it.repented_after.is_none()) {
            let zone = hostile.zone;
            self.set_lie(None);
            let of_it =
                |link: &usize| self.links[*link].is_open && self.links[*link].store % 3 == zone;
            Vec::from_iter((0..self.links.len()).filter(of_it))
                .into_iter()
                .for_each(|it| self.report_down(it));
        }
        self.serve_once_more()?;
        self.running().into_iter().for_each(|id| self.kill(id));
        // The volume is idle, so the stores must do this by themselves.
        self.await_three_copies()?;
        let host = self.any_host();
        let last = self.boot(host)?;
        self.write(last)?;
        self.run_until("a block", PATIENCE, |world| world.programs[last].reads.is_empty())?;
        self.await_three_copies()?;
        self.await_deletions()?;
        self.check_history()
    }

    /// Whatever the chaos has left running must get a write acked, unless a supervisor has to start it again.
    fn serve_once_more(&mut self) -> Checked {
        let acks = |world: &Self| world.programs.iter().map(|it| it.acked_writes).sum::<u64>();
        self.run_for(self.plan.between_calls * 2 + ms(2))?;
        let before = acks(self);
        self.start_traffic(PATIENCE);
        self.run_until("an ack in the calm", PATIENCE, |world| acks(world) > before)?;
        self.traffic_until = self.now;
        Ok(())
    }

    pub fn boot(&mut self, host: usize) -> Checked<usize> {
        let id = self.launch(host, Purpose::Serve);
        self.run_until("a boot's end", PATIENCE, |world| world.programs[id].booting.is_none())?;
        self.programs[id].ended.as_ref().map_or(Ok(id), |why| Err(format!("no boot: {why}")))
    }

    pub fn write(&mut self, id: usize) -> Checked {
        let before = self.programs[id].acked_writes;
        self.write_a_key(id);
        self.run_until("a write's ack", PATIENCE, |world| world.programs[id].acked_writes > before)
    }

    pub fn await_three_copies(&mut self) -> Checked {
        self.run_until("three copies", PATIENCE, |world| {
            world.homes().iter().all(|&home| world.holds(home, world.mesh.record.digest))
        })
    }

    fn await_deletions(&mut self) -> Checked {
        self.run_until("the deletion of dead files", PATIENCE, |world| {
            let (volume, record) = (world.volume.id(), world.mesh.record);
            world.homes().iter().map(|&home| world.stores.shelf(home)).all(|shelf| {
                let needs = shelf.verify(volume, record.digest);
                needs.is_ok_and(|it| {
                    !shelf.files(volume).iter().any(|file| it.is_dead(*file, record.epoch))
                })
            })
        })
    }

    /// A recovery goes back to any earlier record, perhaps to none. Standbys and boots then try their luck.
    fn lose_writes(&mut self) -> Checked {
        let recovered = self.rng.one_of(&self.mesh.past);
        let owner = self.owner().expect("the calm has left one");
        // No disk can prove the very last ack.
        (0..3).try_for_each(|_| self.write(owner))?;
        self.await_three_copies()?;
        self.kill(owner);
        self.run_for(ms(500))?;
        let truth = self.mesh.record.digest;
        self.expects_an_alarm = true;
        self.recover(recovered);
        for _ in 0..4 {
            let (host, purpose) =
                (self.any_host(), self.rng.one_of(&[Purpose::Serve, Purpose::Standby]));
            if self.rng.chance(0.5) {
                let restarted = self.any_host();
                self.stop_store(restarted, self.now);
            }
            let id = self.launch(host, purpose);
            self.run_until("a refusal", PATIENCE, |world| world.programs[id].booting.is_none())?;
            let ended = self.programs[id].ended.as_ref();
            if ended.map(Error::code) != Some(Code::MeshBehind) {
                return Err(format!("a boot on lost writes was not refused as such: {ended:?}"));
            }
        }
        self.run_for(ms(20_000))?;
        match self.homes().iter().all(|&home| self.holds(home, truth)) {
            true => Ok(()),
            false => Err("a store has deleted writes that the mesh lost".into()),
        }
    }
}
