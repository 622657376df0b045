//! Carrying a plan out: ordinary moves, from all of its cells at once, at one rate.
//!
//! A volume is out of service until it has arrived. So the first order between two cells takes only
//! the smallest group, and a cell gets its next order only once the last has arrived.

use super::plan::{MovePlan, PlannedMove, VolumeGroup};
use super::{Mover, cordon};
use crate::asking::attendance::Attendance;
use crate::asking::leader::Leader;
use crate::cell::Cell;
use crate::policy::deciding;
use crate::records::register::Register;
use crate::volumes::moves::{self, BRIEF_TIMEOUT};
use crate::volumes::trails;
use crate::waiting::in_parallel;
use crate::{orders, unavailable};
use anyhow::{Context, Result};
use std::sync::{Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};
use tallyguard_daemon::logging::say;
use tallyguard_protocol::admin::Review;
use tallyguard_protocol::ids::Lineage;
use tallyguard_protocol::order::{Action, PER_ORDER};

const REPORT_EVERY: Duration = Duration::from_secs(1);
/// At a low rate, orders shrink to come at least this often.
const ORDERS_A_SECOND: usize = 10;

struct MoveProgress {
    planned: usize,
    moved: usize,
    started: Instant,
    next_turn: Instant,
    reported: Instant,
}

impl Mover<'_> {
    /// Cordons `cell`, and returns once no volume is live there or on its way in or out.
    pub fn drain(&self, cell: &Cell, to: &[String]) -> Result<MovePlan> {
        let (mut leader, mut done) = (Leader::of(cell.clone(), self.timeout)?, MovePlan::default());
        let review = leader.review()?;
        self.resend_what_is_stuck(cell, &review);
        let mut plan = self.plan_drain(cell, to)?;
        let view = leader.review()?.view;
        if view.takes_volumes() {
            cordon::set_limit(self.mesh, &self.signer, (cell, &view), 0, self.timeout)?;
        }
        loop {
            self.carry_out(&plan)?;
            done.0.append(&mut plan.0);
            self.await_moves_into(cell)?;
            // Some may have been created or have arrived since they were listed.
            let index = leader.review()?.index;
            if leader.census(index)?.total == 0 {
                break;
            }
            plan = self.plan_drain(cell, to)?;
        }
        moves::await_all_that_can_arrive(self.mesh, &mut leader)?;
        self.correct_register(std::slice::from_ref(cell))?;
        match leader.review()?.view.takes_volumes() {
            true => {
                Err(unavailable!("cell {} was uncordoned meanwhile; run this again", cell.name))
            }
            false => Ok(done),
        }
    }

    /// A cordon stops no move that has begun. The register speaks for the unasked cells.
    fn await_moves_into(&self, cell: &Cell) -> Result<()> {
        self.await_moves_from(&self.ask_every_cell(&[])?, cell.rules()?.lineage())?;
        let cells = self.mesh.founded_cells(None)?;
        let mut unasked = cells.iter().filter(|it| self.is_unasked(it));
        unasked.try_for_each(|from| trails::check_have_arrived(self.mesh, from, cell, self.timeout))
    }

    /// Returns once these cells are sending nothing to `target`.
    pub(super) fn await_moves_from(&self, cells: &[(Cell, Review)], target: Lineage) -> Result<()> {
        let await_those_of = |(cell, _): &(Cell, Review)| {
            let mut leader = Leader::of(cell.clone(), self.timeout)?;
            moves::await_arrival_of(&mut leader, |to, _| to == target)
                .with_context(|| format!("cell {} is still sending it volumes", cell.name))
        };
        in_parallel(cells, await_those_of).into_iter().collect()
    }

    /// Returns once the volumes of [`Self::plan_rebalance`] have arrived.
    pub fn rebalance(&self, among: &[String]) -> Result<MovePlan> {
        let mut cells = self.mesh.founded_cells_among(among)?;
        cells.retain(|cell| !self.is_unasked(cell));
        let cells = Attendance::of(cells, self.timeout)?.present;
        in_parallel(&cells, |(cell, review)| self.resend_what_is_stuck(cell, review));
        let plan = self.plan_rebalance(among)?;
        self.carry_out(&plan)?;
        self.correct_register(&Vec::from_iter(cells.into_iter().map(|(cell, _)| cell)))?;
        Ok(plan)
    }

    /// Gives late moves the config's addresses and this key. One that stays stuck holds up no other.
    /// Call it before planning, since no cell counts a volume that is in transit.
    pub(super) fn resend_what_is_stuck(&self, cell: &Cell, review: &Review) {
        let resend = || {
            let mut leader = Leader::of(cell.clone(), self.timeout.min(BRIEF_TIMEOUT))?;
            moves::await_all_that_can_arrive(self.mesh, &mut leader).or_else(|_| {
                let signer = self.signer.delegation.unverified();
                let resends = moves::resends_of_all(self.mesh, signer, cell, self.timeout)?;
                orders::give(self.mesh, &self.signer, resends, self.timeout).map(drop)
            })
        };
        if review.view.moving > 0
            && let Err(why) = resend()
        {
            say(format_args!("warning: an earlier move from cell {} is stuck: {why:#}", cell.name));
        }
    }

    fn carry_out(&self, plan: &MovePlan) -> Result<()> {
        let (planned, now) = (plan.volumes(), Instant::now());
        let progress = Mutex::new(MoveProgress {
            planned,
            moved: 0,
            started: now,
            next_turn: now,
            reported: now,
        });
        let by_source = plan.0.chunk_by(|one, other| one.from.name == other.from.name);
        let outcomes = in_parallel(by_source, |moves| {
            moves.iter().try_for_each(|planned| {
                let PlannedMove { from, to, .. } = planned;
                self.send(planned, &progress).with_context(|| {
                    format!("the move from cell {} to cell {} has stopped", from.name, to.name)
                })
            })
        });
        outcomes.into_iter().collect::<Result<()>>().inspect_err(|_| {
            let moved = lock(&progress).moved;
            say(format_args!("{moved} of {planned} volumes have left; run this again to go on"));
        })
    }

    fn send(&self, planned: &PlannedMove, progress: &Mutex<MoveProgress>) -> Result<()> {
        let mut leader = Leader::of(planned.from.clone(), self.timeout)?;
        let mut taker = Leader::of(planned.to.clone(), self.timeout)?;
        let (to, rate) = (moves::destination(&planned.to)?, self.rate.get());
        for volumes in in_orders(&planned.groups, rate as usize / ORDERS_A_SECOND) {
            let wait = lock(progress).take_turn(Duration::from_secs(volumes.len() as u64) / rate);
            thread::sleep(wait);
            self.check_still_takes(&mut leader, &mut taker, volumes.len())?;
            let order = Action::MoveById { volumes: volumes.clone(), to: to.clone() };
            leader.turn_to_leading_seat();
            deciding::order(&mut leader, &self.signer, &order)?;
            lock(progress).count(volumes.len());
            moves::await_arrival(&mut leader, volumes.into_iter())?;
        }
        orders::settle(self.mesh, &planned.from, &mut leader);
        Ok(())
    }

    /// By the cells' own redirects, so it also notes what an earlier run has moved.
    fn correct_register(&self, cells: &[Cell]) -> Result<()> {
        let cells = cells.iter().map(|it| Ok(it.rules()?.lineage())).collect::<Result<Vec<_>>>()?;
        let kept = Register::read(&self.mesh.path)?.kept_by(&cells)?;
        trails::correct_register(self.mesh, &kept, self.timeout)
            .context("the volumes have moved, but the register does not say so yet; run this again")
    }
}

fn lock(progress: &Mutex<MoveProgress>) -> MutexGuard<'_, MoveProgress> {
    progress.lock().expect("no holder panics")
}

impl MoveProgress {
    /// Books a turn of this `length`, and returns how long it is until then.
    fn take_turn(&mut self, length: Duration) -> Duration {
        let now = Instant::now();
        let turn = self.next_turn.max(now);
        self.next_turn = turn + length;
        turn - now
    }

    fn count(&mut self, volumes: usize) {
        self.moved += volumes;
        if self.reported.elapsed() >= REPORT_EVERY {
            self.reported = Instant::now();
            let rate = self.moved as f64 / self.started.elapsed().as_secs_f64();
            say(format_args!(
                "moved {} of {} volumes, {rate:.0} a second",
                self.moved, self.planned
            ));
        }
    }
}

/// Packs whole groups into orders of about `size`, after one with only the last group. It splits only
/// a group that no order can hold.
fn in_orders(groups: &[VolumeGroup], size: usize) -> Vec<VolumeGroup> {
    let mut orders = Vec::<VolumeGroup>::new();
    for part in groups.iter().rev().flat_map(|group| group.chunks(PER_ORDER)) {
        match &mut orders[..] {
            [_, .., last] if last.len() + part.len() <= size.min(PER_ORDER) => last.extend(part),
            _ => orders.push(part.to_vec()),
        }
    }
    orders
}

#[cfg(test)]
mod tests {
    use super::*;
    use tallyguard_protocol::ids::VolumeId;

    #[test]
    fn the_smallest_group_goes_first_and_alone_and_none_that_fits_is_split() {
        let groups = [PER_ORDER + 5, 7, 3, 2, 1, 1].map(|size| vec![VolumeId([0; 16]); size]);
        let sizes = Vec::from_iter(in_orders(&groups, 4).iter().map(Vec::len));
        assert_eq!(sizes, [1, 3, 3, 7, PER_ORDER, 5]);
    }
}
