//! How long the disk has left an operation unanswered, so that its stall is not taken for an outage of the mesh.

use crate::disk::Lane;
use crate::{Error, Stall, TICK};
use std::time::Duration;

const TICKS_IN_A_SECOND: u32 = (Duration::from_secs(1).as_nanos() / TICK.as_nanos()) as u32;

pub(super) struct DiskWaits {
    has_copies: bool,
    /// A wait of this many ticks is a stall: a second, or a call's whole timeout.
    patience: u32,
    /// For how many ticks each lane's operation has been outstanding.
    ages: [Option<u32>; 3],
    owes_a_report: bool,
    /// How many operations have ended.
    pub ended: u64,
}

impl DiskWaits {
    pub fn new(has_copies: bool, timeout: Duration) -> Self {
        let patience = (timeout.div_duration_f64(TICK) as u32).clamp(1, TICKS_IN_A_SECOND);
        Self { has_copies, patience, ages: [None; 3], owes_a_report: false, ended: 0 }
    }

    pub fn begin(&mut self, lane: Lane) {
        self.ages[lane as usize] = Some(0);
    }

    pub fn end(&mut self, lane: Lane) {
        self.ages[lane as usize] = None;
        self.ended += 1;
    }

    fn longest(&self) -> u32 {
        self.ages.into_iter().flatten().max().unwrap_or(0)
    }

    pub fn tick(&mut self) {
        self.ages.iter_mut().flatten().for_each(|age| *age = age.saturating_add(1));
        // Stores have alerts of their own.
        self.owes_a_report |= !self.has_copies
            && self.longest() > 0
            && self.longest().is_multiple_of(TICKS_IN_A_SECOND);
    }

    /// Whether no operation has been outstanding for that long.
    pub fn answers_within(&self, time: Duration) -> bool {
        TICK * self.longest() < time
    }

    pub fn take_report(&mut self) -> bool {
        std::mem::take(&mut self.owes_a_report)
    }

    /// Names the disk in an error that does not say what was waited for, if the disk has stalled.
    pub fn explain(&self, error: Error) -> Error {
        match error {
            Error::InDoubt(cause) => Error::InDoubt(self.explain(*cause).into()),
            Error::Unavailable(Stall::Timeout) if self.longest() >= self.patience => {
                Error::Unavailable(if self.has_copies {
                    Stall::TooFewStores
                } else {
                    Stall::DiskStalled
                })
            }
            error => error,
        }
    }
}
