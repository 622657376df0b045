//! A shard's run from end to end: boot, traffic and faults, then a reboot of every volume.

use super::boots::Reason;
use super::program::Program;
use super::real_stores::RealStores;
use super::script::{self, Step};
use super::shard::Shard;
use crate::machine::grow_heap;
use crate::results::FleetResults;
use anyhow::{Result, bail, ensure};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// How often a shard looks up from its work.
const LOOK_UP: Duration = Duration::from_millis(10);
/// A mesh that has let nothing through for this long past a call's timeout is given up on.
const TIMEOUT: Duration = Duration::from_secs(10);

/// How long a run waits for three copies, unless its workload expects another time.
const MENDING: Duration = Duration::from_secs(120);

impl Shard<'_> {
    pub fn run(mut self) -> Result<FleetResults> {
        self.boot()?;
        grow_heap(self.programs.iter().map(|it| self.cx.setup.growth_of(it.number)).sum());
        self.cx.setup.signals.ready.fetch_add(1, Relaxed);
        self.work_until(|shard| shard.cx.setup.signals.start.get().is_some())?;
        self.play()?;
        self.reboot()?;
        self.cx.count_real_stores_delays();
        let mut results = self.cx.score.finish();
        results.violations.merge(self.cx.witness.close(self.cx.now)?);
        Ok(results)
    }

    fn boot(&mut self) -> Result<()> {
        let setup = self.cx.setup;
        let steps = match &setup.past {
            Some(past) => {
                let own = past.iter().filter(|event| self.slots.contains_key(&event.program));
                own.for_each(|event| self.cx.witness.recall(event.clone()));
                self.cx.witness.end_all(self.cx.now);
                let outage_end = Some(self.cx.read_clock());
                vec![Step::Boot(Reason::Return { outage_end })]
            }
            None if setup.plan.workload.fleet.prefill => {
                vec![Step::Boot(Reason::First), Step::Booted, Step::Prefill(0)]
            }
            None => vec![Step::Boot(Reason::First)],
        };
        self.programs.iter_mut().for_each(|it| it.add_steps(steps.clone(), &mut self.cx));
        self.come_to_rest()?;
        // After a power cut, a volume that does not boot is a finding for the report.
        let unready =
            |it: &&Program| setup.past.is_none() && !(it.is_at_rest() && it.owner.is_some());
        match self.programs.iter().find(unready) {
            Some(program) => {
                bail!("program {} did not start: {}", program.number, self.why_not(program))
            }
            None => Ok(()),
        }
    }

    fn play(&mut self) -> Result<()> {
        let setup = self.cx.setup;
        let workload = &setup.plan.workload;
        let start = *setup.signals.start.get().expect("it was waited for");
        let zero = start + workload.warmup_s.0;
        let end = zero + workload.duration_s.0;
        self.start = Some(start);
        self.cx.score.measured = zero..end;
        self.cx.network.measured_from = zero;
        for planned in &setup.plan.faults {
            for (nth, number) in planned.programs.iter().enumerate() {
                let Some(&slot) = self.slots.get(number) else { continue };
                let neighbour = &self.programs[(slot + 1) % self.programs.len()];
                let foreign = (neighbour.slot != slot).then(|| neighbour.true_disk());
                let steps = script::of_fault(planned, nth, zero, foreign, workload.has_copies());
                self.programs[slot].add_steps(steps, &mut self.cx);
            }
        }
        self.plan_host_faults();
        self.cx.announce_slow_spells(zero);
        let over = end.max(zero + setup.plan.last_fault_ends());
        self.work_until(|shard| shard.cx.now + LOOK_UP >= zero)?;
        let earlier_hedges = self.cx.network.hedges();
        self.work_until(|shard| {
            shard.cx.now >= over
                && shard.traffic.next_at().is_none()
                && setup.signals.calm.load(Relaxed)
        })?;
        self.cx.score.results.hedges = self.cx.network.hedges() - earlier_hedges;
        self.await_mending()?;
        self.come_to_rest()
    }

    /// Works until every volume has three copies, or has missed the workload's bound for that.
    fn await_mending(&mut self) -> Result<()> {
        let bound = self.cx.setup.plan.workload.expect.get("copies.mend_s");
        let bound = bound.and_then(|&it| Duration::try_from_secs_f64(it).ok()).unwrap_or(MENDING);
        self.work_until(|shard| {
            let mut damaged = shard.programs.iter().filter_map(|it| it.homes.as_ref()?.damaged_at);
            damaged.all(|since| shard.cx.now - since > bound)
        })
    }

    fn reboot(&mut self) -> Result<()> {
        self.work_until(|shard| shard.programs.iter().all(|it| it.asides == 0))?;
        self.cx.launches.clear();
        self.cx.keeps_standbys = false;
        for program in &mut self.programs {
            program.give_up_on_homes(&mut self.cx);
            while let Some(last) = program.instances.len().checked_sub(1) {
                program.end(last, &mut self.cx);
            }
            program.disk.crash(&mut self.cx.rng);
            program.launches = 0;
            program.rivals = 0;
            program.trouble = None;
            program.script.clear();
            program.add_steps([Step::Boot(Reason::Last)], &mut self.cx);
        }
        for host in 0..self.cx.stores.hosts.len() {
            self.cx.kill_store(host);
            self.cx.start_store(host);
        }
        self.cx.stores.real.iter().for_each(RealStores::settle);
        self.come_to_rest()?;
        for program in self.programs.iter().filter(|program| program.owner.is_none()) {
            let finding = format!("program {}: {}", program.number, self.why_not(program));
            self.cx.score.results.unbootable.add(finding);
        }
        Ok(())
    }

    fn why_not(&self, program: &Program) -> String {
        let stall = || self.cx.last_stall.as_ref().map(ToString::to_string);
        program.trouble.clone().or_else(stall).unwrap_or_else(|| "its calls kept failing".into())
    }

    /// Works until every program is at rest, or none has got anywhere for too long.
    fn come_to_rest(&mut self) -> Result<()> {
        self.cx.last_progress = self.cx.read_clock();
        self.work_until(|shard| {
            // The check of a large volume's content can take minutes.
            let is_stuck = shard.cx.now > shard.cx.last_progress + shard.cx.timeout() + TIMEOUT
                && shard.programs.iter().all(|it| it.asides == 0);
            is_stuck || shard.programs.iter().all(Program::is_at_rest)
        })
    }

    fn work_until(&mut self, done: impl Fn(&Self) -> bool) -> Result<()> {
        let signals = &self.cx.setup.signals;
        while !done(self) {
            let look_up = self.cx.now + LOOK_UP;
            while self.cx.now < look_up {
                self.turn(look_up)?;
            }
            signals.answered.fetch_add(std::mem::take(&mut self.cx.score.answered), Relaxed);
            signals.failed.fetch_add(std::mem::take(&mut self.cx.score.failed), Relaxed);
            ensure!(!signals.abort.load(Relaxed), crate::run::Aborted);
        }
        Ok(())
    }
}
