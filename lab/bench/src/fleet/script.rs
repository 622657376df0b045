//! What happens to a program, step by step: its first and last boot, and each fault between.

use super::boots::Reason;
use super::forged_disks::{Forgery, TrueDisk};
use super::port::Event;
use super::program::{Program, Restraint};
use super::shard::Context;
use super::timers::Alarm;
use crate::plan::PlannedFault;
use crate::witness::Key;
use crate::workload::{FaultKind, Tamper};
use rand::Rng;
use std::io;
use std::ops::Range;
use std::time::Duration;
use tallyguard_adversary::disk::Damage;
use tallyguard_sdk::TICK;

/// The prefill keeps about this much in flight for each program.
const PREFILL_BYTES: usize = 1 << 20;
/// A crash comes up to this long after a write, so before, during or after its sync and its ack.
const MID_WRITE: Duration = Duration::from_micros(1500);

#[derive(Clone)]
pub enum Step {
    /// Waits for a time.
    Until(Duration),
    /// Waits until no boot is under way.
    Booted,
    /// Whether arrivals are skipped.
    Hold(bool),
    Write(Range<Key>),
    /// Waits for those writes, and makes them again if any failed.
    Acked(Range<Key>),
    /// Writes every key from this one on.
    Prefill(Key),
    /// Keeps a snapshot of the disk.
    Keep,
    /// Waits for a moment of random length.
    Linger,
    Crash,
    Boot(Reason),
    /// Boots that many instances on forged disks.
    Forge(Forgery, usize),
    /// Forges the copy in the store of the program's own host.
    ForgeCopy(Forgery),
    Clone(usize),
    Restrain(Restraint),
    /// Waits until the owner has tried to send.
    Sent,
    /// Waits until a clone has taken over, or all have failed.
    Claimed,
    /// Delivers all that was held back.
    Release,
}

/// The steps for the `nth` victim of a fault. `zero` is the start of the measured time, and
/// `foreign` is another volume's disk.
pub fn of_fault(
    planned: &PlannedFault,
    nth: usize,
    zero: Duration,
    foreign: Option<TrueDisk>,
    has_copies: bool,
) -> Vec<Step> {
    use Step::*;
    let during = planned.fault.during();
    let (at, end) = (zero + during.start, zero + during.end);
    let come_back =
        |at, outage_end| vec![Until(at), Boot(Reason::Return { outage_end }), Booted, Hold(false)];
    // Afterwards the kept snapshot is a real state, which lacks an acked write.
    let outgrow = || vec![Write(0..1), Acked(0..1), Keep, Write(0..1), Acked(0..1)];
    let forge = |forgery| {
        // The other zones have the latest state, so with copies the program must boot on that.
        let launch = match has_copies {
            true => vec![ForgeCopy(forgery), Boot(Reason::Return { outage_end: None })],
            false => vec![Forge(forgery, 1)],
        };
        [vec![Hold(true)], outgrow(), vec![Crash], launch, vec![Booted], come_back(end, None)]
            .concat()
    };
    let gag = || vec![Hold(true), Restrain(Restraint::Gagged), Write(0..1), Sent];
    let reboot = || match planned.fault.kind.reboot_over() {
        Some(over) => {
            come_back(end + over.mul_f64(nth as f64 / planned.programs.len() as f64), Some(end))
        }
        None => come_back(end, None),
    };
    let steps = match planned.fault.kind {
        FaultKind::ZoneOutage { .. } => [vec![Hold(true), Crash], reboot()].concat(),
        FaultKind::ProgramCrash { .. } => {
            [vec![Hold(true), Write(0..1), Linger, Crash], reboot()].concat()
        }
        FaultKind::ProgramRollback { .. } => forge(Forgery::Old),
        FaultKind::ProgramTamper { how, .. } => forge(match how {
            Tamper::Erase => Forgery::Empty,
            Tamper::Flip => Forgery::Damaged(Damage::Flip),
            Tamper::Truncate => Forgery::Damaged(Damage::Truncate),
            Tamper::Splice => Forgery::Damaged(Damage::Splice),
            Tamper::Swap => foreign.map_or(Forgery::Empty, Forgery::Foreign),
        }),
        FaultKind::ProgramClone { clones, stale: true, .. } if has_copies => {
            let race = vec![ForgeCopy(Forgery::Old), Clone(clones), Claimed, Release, Hold(false)];
            [outgrow(), gag(), race].concat()
        }
        FaultKind::ProgramClone { clones, stale: true, .. } => {
            [outgrow(), vec![Forge(Forgery::Old, clones)]].concat()
        }
        FaultKind::ProgramClone { clones, .. } => {
            [gag(), vec![Clone(clones), Claimed, Release, Hold(false)]].concat()
        }
        FaultKind::ProgramPause { .. } => {
            let take_over = vec![Restrain(Restraint::Frozen), Clone(1), Claimed, Hold(false)];
            [gag(), take_over, vec![Until(end), Release]].concat()
        }
        _ => unreachable!("the plan gives no other fault any programs"),
    };
    [vec![Until(at), Booted], steps].concat()
}

impl Program {
    /// Takes steps until one has to wait.
    pub fn follow_script(&mut self, cx: &mut Context) {
        while let Some(step) = self.script.front() {
            if self.asides > 0 || self.must_wait(step, cx) {
                return;
            }
            let step = self.script.pop_front().expect("there was a step");
            if let Err(error) = self.take(step, cx) {
                return cx.fail(error);
            }
            self.set_alarm(cx);
        }
    }

    pub fn add_steps(&mut self, steps: impl IntoIterator<Item = Step>, cx: &mut Context) {
        let was_idle = self.script.is_empty();
        self.script.extend(steps);
        if was_idle {
            self.set_alarm(cx);
            self.follow_script(cx);
        }
    }

    fn set_alarm(&self, cx: &mut Context) {
        if let Some(&Step::Until(time)) = self.script.front() {
            cx.timers.set(time, Alarm::Script(self.slot));
        }
    }

    fn must_wait(&self, step: &Step, cx: &Context) -> bool {
        let owner = || self.owner_index().map(|index| &self.instances[index]);
        match step {
            Step::Until(time) => cx.now < *time,
            Step::Booted => self.launches > 0,
            Step::Acked(_) => {
                owner().is_some_and(|it| it.calls.iter().any(|call| call.is_untimed_call()))
            }
            Step::Sent => owner().is_some_and(|it| it.withheld.is_empty()),
            // The clone could write before that boot has claimed, which would rightly be refused.
            Step::Clone(_) => self.owner.is_none() && self.launches > 0,
            Step::Claimed => {
                self.launches > 0 && (self.owner.is_none() || self.owner_is_restrained())
            }
            _ => false,
        }
    }

    fn take(&mut self, step: Step, cx: &mut Context) -> io::Result<()> {
        match (step, self.owner_index()) {
            (Step::Hold(held), _) => self.held = held,
            (Step::Write(keys), Some(owner)) => {
                self.untimed_call_failed = false;
                keys.for_each(|key| self.write_untimed_call(owner, key, cx));
            }
            (Step::Acked(keys), Some(_)) if self.untimed_call_failed => {
                self.insert([
                    Step::Until(cx.now + TICK),
                    Step::Write(keys.clone()),
                    Step::Acked(keys),
                ]);
            }
            (Step::Acked(_), _) => cx.last_progress = cx.now,
            (Step::Prefill(from), Some(_)) => self.prefill(from, cx),
            (Step::Keep, _) => {
                let read = self.true_disk().reader(cx);
                let keep = |program: &mut Self, snapshot, cx: &mut Context| match snapshot {
                    Ok(snapshot) => program.kept = snapshot,
                    Err(error) => cx.fail(error),
                };
                self.aside(cx, read, keep);
            }
            (Step::Linger, _) => {
                self.insert([Step::Until(cx.now + MID_WRITE.mul_f64(cx.rng.random()))])
            }
            (Step::Crash, Some(owner)) => {
                self.spare_calls(owner);
                self.end(owner, cx);
                self.disk.crash(&mut cx.rng);
                self.rivals = 0;
            }
            (Step::Boot(reason), _) => self.launch(reason, self.disk.clone(), cx),
            // Without an owner the script's writes were not made, and the disk might be sound.
            (Step::Forge(forgery, count), _) if self.trouble.is_none() => {
                let forger = self.forger(forgery, cx);
                self.launch_copies(Reason::Forgery, forger, count, cx)?;
            }
            (Step::ForgeCopy(forgery), _) if self.trouble.is_none() => {
                self.forge_copy(forgery, cx)?
            }
            (Step::Clone(count), _) => {
                let disk = self.disk.clone();
                self.launch_copies(Reason::Clone, move || disk.snapshot(), count, cx)?;
            }
            (Step::Restrain(restraint), Some(owner)) => {
                self.spare_calls(owner);
                self.instances[owner].restraint = Some(restraint);
            }
            (Step::Release, _) => self.release(cx),
            _ => {}
        }
        Ok(())
    }

    fn insert<const N: usize>(&mut self, steps: [Step; N]) {
        steps.into_iter().rev().for_each(|step| self.script.push_front(step));
    }

    fn prefill(&mut self, from: Key, cx: &Context) {
        let fleet = &cx.setup.plan.workload.fleet;
        let at_once = (PREFILL_BYTES / fleet.value_bytes[1].max(256)) as Key;
        let keys = from..fleet.keys_per_volume.min(from.saturating_add(at_once));
        if !keys.is_empty() {
            self.insert([
                Step::Write(keys.clone()),
                Step::Acked(keys.clone()),
                Step::Prefill(keys.end),
            ]);
        }
    }

    fn release(&mut self, cx: &Context) {
        for it in self.instances.iter_mut().filter(|it| it.restraint.is_some()) {
            it.restraint = None;
            let events = it.withheld.drain(..).chain([Event::Woken]);
            events.for_each(|event| cx.mailbox.post(it.address, event));
        }
    }
}
