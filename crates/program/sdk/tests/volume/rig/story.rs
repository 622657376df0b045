//! Random writes through a series of instances, and the states that a boot may then show.

use super::{Content, Rig};
use rand::Rng;
use tallyguard_sdk::Error;
use tallyguard_sdk::instance::{Purpose, Ticket};

/// One instance, and the state after each write that it took.
pub struct Life {
    pub program: usize,
    /// The first is the state that it booted on.
    states: Vec<Content>,
    tickets: Vec<Ticket>,
}

impl Life {
    pub fn begin(rig: &mut Rig, disk: usize) -> Self {
        Self { program: rig.launch(disk, Purpose::Serve), states: Vec::new(), tickets: Vec::new() }
    }

    /// Whether it has booted. An honest disk is never refused, and shows one of `allowed`.
    pub fn check_boot(&mut self, rig: &mut Rig, allowed: &[Content]) -> bool {
        if self.states.is_empty()
            && let Some(booted) = rig.instance(self.program).booted()
        {
            booted.expect("an honest volume boots");
            let (content, _) = rig.start_read(self.program);
            assert!(allowed.contains(&content), "booted on {content:?}, not one of {allowed:?}");
            self.states.push(content);
        }
        !self.states.is_empty()
    }

    /// A transaction of one to three puts and deletes.
    pub fn write(&mut self, rig: &mut Rig) {
        let mut state = self.states.last().unwrap().clone();
        let Rig { programs, rng, value_bytes, keys, .. } = rig;
        let taken = programs[self.program].instance.transact(|tx| {
            for _ in 0..rng.random_range(1..=3) {
                let key = vec![rng.random_range(0..*keys)];
                if rng.random_ratio(1, 5) {
                    tx.delete(&key)?;
                    state.remove(&key);
                } else {
                    let value: Vec<u8> =
                        (0..rng.random_range(value_bytes.clone())).map(|_| rng.random()).collect();
                    tx.put(&key, &value)?;
                    state.insert(key, value);
                }
            }
            Ok::<(), Error>(())
        });
        if let Ok((_, ticket)) = taken {
            self.tickets.push(ticket);
            self.states.push(state);
        }
    }

    /// It shows its last write, unless it has ended.
    pub fn check_reads(&self, rig: &mut Rig) {
        if rig.instance(self.program).ended().is_none() {
            assert!(rig.start_read(self.program).0 == *self.states.last().unwrap());
        }
    }

    pub fn writes(&self) -> usize {
        self.tickets.len()
    }

    pub fn acked(&self, rig: &Rig) -> usize {
        let instance = &rig.programs[self.program].instance;
        self.tickets.iter().take_while(|it| matches!(instance.outcome(it), Some(Ok(_)))).count()
    }

    /// What the next boot may show: every acked write, and any whole run of those in doubt.
    pub fn legacy(&self, rig: &Rig) -> Option<Vec<Content>> {
        (!self.states.is_empty()).then(|| self.states[self.acked(rig)..].to_vec())
    }

    /// Runs for `steps`, writing now and then.
    pub fn run(&mut self, rig: &mut Rig, allowed: &[Content], steps: usize) {
        for _ in 0..steps {
            if self.check_boot(rig, allowed) && rig.rng.random_ratio(1, 3) {
                self.write(rig);
            }
            rig.step_or_tick();
        }
    }

    pub fn boot(rig: &mut Rig, disk: usize, allowed: &[Content]) -> Self {
        let mut life = Self::begin(rig, disk);
        rig.run_until(|rig| life.check_boot(rig, allowed).then_some(()));
        life
    }
}
