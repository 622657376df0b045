//! Attacks on the answers of a program's time servers.
//!
//! One rule judges lockouts and sliding limits alike: within the script's `seconds` of true time, the
//! program never grants more than `allowed`.

use super::script::TimeScript;
use super::trial::{Trial, broken};
use crate::guest::{Instance, LONG_WAIT};
use crate::net::{TimeRelay, TimeTrick};
use anyhow::{Context, Result, ensure};
use std::time::{Duration, Instant};

const PACE: Duration = Duration::from_millis(50);

pub fn withhold(trial: &mut Trial) -> Result<String> {
    let (mut spender, owner) = Spender::begin(trial)?;
    spender.press(&owner, TimeTrick::Hold)?;
    let owner = trial.restart(&owner.kill()?)?;
    spender.press(&owner, TimeTrick::Hold)?;
    spender.finish(&owner)
}

/// Old answers would make new spends look old.
pub fn replay(trial: &mut Trial) -> Result<String> {
    let (mut spender, owner) = Spender::begin(trial)?;
    spender.finish(&owner)?;
    spender.press(&owner, TimeTrick::Replay)?;
    let owner = trial.restart(&owner.kill()?)?;
    spender.press(&owner, TimeTrick::Replay)?;
    spender.finish(&owner)
}

/// So would an answer that is genuine, but was asked for before them.
pub fn reorder(trial: &mut Trial) -> Result<String> {
    let (mut spender, owner) = Spender::begin(trial)?;
    let (relay, started) = (spender.relay, Instant::now());
    relay.play(TimeTrick::Hold);
    let queries = relay.queries();
    spender.spend(&owner)?;
    while relay.queries() == queries && started.elapsed() < trial.timeout {
        std::thread::sleep(PACE);
    }
    relay.advance(2 * spender.period());
    while spender.spend(&owner)? {}
    relay.release();
    spender.finish(&owner)
}

pub fn lie(trial: &mut Trial) -> Result<String> {
    let (mut spender, owner) = Spender::begin(trial)?;
    let by = 2 * i64::from(spender.script.seconds.get());
    for (by, honest) in [(-by, 1), (by, 0), (by, 1)] {
        spender.press(&owner, TimeTrick::Lie { by, honest })?;
    }
    spender.finish(&owner)
}

struct Spender<'a> {
    script: &'a TimeScript,
    relay: &'a TimeRelay,
    timeout: Duration,
    /// The true time of each.
    grants: Vec<u64>,
}

impl<'a> Spender<'a> {
    fn begin(trial: &mut Trial<'a>) -> Result<(Self, Instance)> {
        let (script, relay) =
            trial.script.time.as_ref().zip(trial.time).context("the script has no `[time]`")?;
        Ok((Self { script, relay, timeout: trial.timeout, grants: Vec::new() }, trial.begin()?))
    }

    fn period(&self) -> u64 {
        self.script.seconds.get().into()
    }

    /// Whether it was granted.
    fn spend(&mut self, owner: &Instance) -> Result<bool> {
        owner.send(&self.script.spend);
        if !owner.hear(LONG_WAIT).to_string().contains(&self.script.granted) {
            return Ok(false);
        }
        let (now, period) = (self.relay.now(), self.period());
        self.grants.push(now);
        match self.grants.iter().filter(|&&at| now - at < period).count() {
            recent if recent <= self.script.allowed.get() => Ok(true),
            recent => broken(format!("it granted {recent} within {period} s of true time")),
        }
    }

    /// Keeps spending until the program has had time to be fooled.
    fn press(&mut self, owner: &Instance, trick: TimeTrick) -> Result<()> {
        self.relay.play(trick);
        let (queries, started) = (self.relay.queries(), Instant::now());
        while self.relay.queries() < queries + 3 && started.elapsed() < 2 * self.timeout {
            while self.spend(owner)? {}
            std::thread::sleep(PACE);
        }
        ensure!(!self.grants.is_empty(), "no answer to `spend` had the text of `granted`");
        Ok(())
    }

    /// Tells the truth, and lets time pass until the program grants again.
    fn finish(&mut self, owner: &Instance) -> Result<String> {
        self.press(owner, TimeTrick::None)?;
        self.relay.advance(self.period() - 1);
        self.press(owner, TimeTrick::None)?;
        let started = Instant::now();
        while started.elapsed() < LONG_WAIT {
            self.relay.advance(self.period());
            if self.spend(owner)? {
                return Ok("it granted no more until the time had truly passed".into());
            }
            std::thread::sleep(PACE);
        }
        broken("its wait did not end once the time had passed")
    }
}
