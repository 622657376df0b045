//! Rolling a release over the nodes of many cells, one node of each cell at a time.
//!
//! A cell's view does not show which image a node runs. So the seats that are done have an empty file
//! in `rollouts/NAME`, from which the same command goes on.

use crate::asking::leader::Leader;
use crate::asking::seat_line::SeatLine;
use crate::cell::Cell;
use crate::files::config::{Name, SeatConfig};
use crate::files::document::{create_dir, exists, replace_file};
use crate::files::keys;
use crate::waiting::in_parallel;
use crate::{MeshDir, Unavailable, invalid, orders};
use anyhow::{Context, Result, bail};
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, Instant};
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::authority::Signer;
use tallyguard_protocol::ids::{MachineTag, MemberId, SeatId};
use tallyguard_protocol::order::{Action, OrderRefused};
use tallyguard_protocol::parking::PARKING_LEVEL;
use tallyguard_protocol::status::{CellView, SeatState, SeatView};
use tallyguard_serve::logging::say;

const LOOK_EVERY: Duration = Duration::from_millis(500);

pub type Hook<'a> = &'a (dyn Fn(&Cell, &SeatConfig) -> Result<()> + Sync);

pub struct Rollout<'a> {
    pub mesh: &'a MeshDir,
    pub signer: Signer,
    pub name: Name,
    /// What each node must then run, if the operator has said.
    pub security_version: Option<u32>,
    /// How long the canary cell is watched, after its first node and after its last.
    pub soak: Duration,
    pub cells_at_once: NonZeroUsize,
    /// For each permit, and for each node to come back.
    pub timeout: Duration,
    /// Installs the release on the seat's machine, and restarts its node.
    pub hook: Hook<'a>,
    /// Restarts the seat's keeper.
    pub keeper_hook: Option<Hook<'a>>,
}

/// Marks a failure for which the release may be to blame, so that no other cell gets it.
#[derive(Debug, thiserror::Error)]
#[error("seat {0} is not well after the hook, so the rollout has stopped")]
struct Unwell(SeatId);

impl Rollout<'_> {
    /// The seats of `cell` that are still to do, in their order. It changes nothing.
    pub fn seats_left(&self, cell: &Cell) -> Result<Vec<SeatId>> {
        keys::check_may_order(&self.signer, &Action::CancelPermit)?;
        let review = Leader::of(cell.clone(), self.timeout)?.review()?;
        let mut left = Vec::new();
        for seen in &review.view.seats {
            if is_in_use(&review.view, seen) && !exists(&self.mark(cell, seen.seat.id, "done"))? {
                // One that was cut off comes first, and the leader last, so that it hands over once.
                let is_begun = exists(&self.mark(cell, seen.seat.id, "begun"))?;
                left.push((
                    !is_begun,
                    seen.member == Some(review.leader),
                    cell.seat(seen.seat.id)?.id,
                ));
            }
        }
        left.sort();
        Ok(left.into_iter().map(|(_, _, seat)| seat).collect())
    }

    /// Rolls over the `canary`, and then the `others`. One of those that cannot begin holds up no other.
    pub fn run(&self, canary: &Cell, others: &[Cell]) -> Result<()> {
        let (has_stopped, waiting) = (AtomicBool::new(false), Mutex::new(others.iter()));
        self.roll(canary, self.soak, &has_stopped)?;
        let next = || {
            waiting.lock().expect("no holder panics").next().filter(|_| !has_stopped.load(SeqCst))
        };
        let failures = in_parallel(0..self.cells_at_once.get().min(others.len()), |_| {
            let roll = |cell| self.roll(cell, Duration::ZERO, &has_stopped).err();
            Vec::from_iter(std::iter::from_fn(next).filter_map(roll))
        });
        let mut failures = Vec::from_iter(failures.into_iter().flatten());
        failures.sort_by_key(|why| (why.is::<Unwell>(), !why.is::<Unavailable>()));
        let worst = failures.pop();
        failures.iter().for_each(|why| say(format_args!("warning: {why:#}")));
        worst.map_or(Ok(()), Err)
    }

    fn roll(&self, cell: &Cell, soak: Duration, has_stopped: &AtomicBool) -> Result<()> {
        let roll = || {
            let (left, mut renewed) = (self.seats_left(cell)?, Vec::new());
            for (at, &seat) in left.iter().enumerate().take_while(|_| !has_stopped.load(SeqCst)) {
                renewed.push((seat, self.renew(cell, seat)?));
                let is_at_an_end = at == 0 || at + 1 == left.len();
                self.watch(cell, &renewed, if is_at_an_end { soak } else { Duration::ZERO })?;
                replace_file(&self.mark(cell, seat, "done"), &[], false)?;
                say(format_args!(
                    "cell {}: seat {seat} is done, {} to go",
                    cell.name,
                    left.len() - at - 1
                ));
            }
            self.keeper_hook.map_or(Ok(()), |hook| self.restart_keepers(cell, hook, has_stopped))
        };
        roll()
            .inspect_err(|why| _ = has_stopped.fetch_or(why.is::<Unwell>(), SeqCst))
            .with_context(|| format!("cell {} is not done", cell.name))
    }

    /// Keepers go last, so that a bad release finds the old ones to park with. One that stops ends any
    /// member that is parked with it, so the cell must be healthy before each.
    fn restart_keepers(&self, cell: &Cell, hook: Hook, has_stopped: &AtomicBool) -> Result<()> {
        let mut leader = Leader::of(cell.clone(), self.timeout)?;
        let view = leader.review()?.view;
        let seats = view.seats.iter().filter(|seen| is_in_use(&view, seen)).map(|it| it.seat.id);
        for seat in seats.take_while(|_| !has_stopped.load(SeqCst)) {
            let (config, done) = (cell.seat(seat)?, self.mark(cell, seat, "keeper"));
            if exists(&done)? {
                continue;
            }
            let level = leader.view_when(|review| trouble(&review.view, seat))?.level;
            hook(cell, config).context(Unwell(seat))?;
            if level >= PARKING_LEVEL {
                self.await_keeper(config).context(Unwell(seat))?;
            }
            replace_file(&done, &[], false)?;
            say(format_args!("cell {}: seat {seat} has a new keeper", cell.name));
        }
        Ok(())
    }

    fn await_keeper(&self, seat: &SeatConfig) -> Result<()> {
        let (line, started) = (SeatLine::open(seat), Instant::now());
        while let Some(left) = self.timeout.checked_sub(started.elapsed()) {
            let reply = line.ask(&AdminRequest::Parking, left);
            match reply.believe_because("a host can take its own keeper away in any case") {
                Ok(AdminReply::Parking(parking)) if parking.has_keeper => return Ok(()),
                _ => std::thread::sleep(LOOK_EVERY / 10),
            }
        }
        bail!("its node has no keeper that it can use")
    }

    /// Returns the seat's new member, once the cell is healthy again.
    fn renew(&self, cell: &Cell, seat: SeatId) -> Result<MemberId> {
        let (mut leader, begun) =
            (Leader::of(cell.clone(), self.timeout)?, self.mark(cell, seat, "begun"));
        let (view, was_cut_off) = (leader.review()?.view, exists(&begun)?);
        // No permit is given beside a voter that is down, and such a node needs none.
        if !was_cut_off || seen(&view, seat).is_some_and(has_its_place) {
            leader.view_when(|review| trouble(&review.view, seat))?;
            create_dir(&self.folder())?;
            replace_file(&begun, &[], false)?;
            self.get_permit(cell, seat, was_cut_off && view.permit == Some(seat))?;
        }
        let old = seen(&leader.review()?.view, seat).and_then(|seen| seen.member);
        let mut restart = || {
            (self.hook)(cell, cell.seat(seat)?)?;
            let view = leader.view_when(|review| {
                let is_new = seen(&review.view, seat).is_some_and(|seen| seen.member != old);
                let is_replaced = is_new && review.view.permit != Some(seat);
                trouble(&review.view, seat)
                    .or((!is_replaced).then(|| "it has not been started anew".into()))
            })?;
            match (seen(&view, seat), self.security_version) {
                (Some(&SeatView { security_version: Some(runs), .. }), Some(wanted))
                    if runs != wanted =>
                {
                    bail!("it runs security version {runs}, and not {wanted}")
                }
                (seen, _) => seen.and_then(|seen| seen.member).context("it has no node"),
            }
        };
        restart().context(Unwell(seat))
    }

    /// An old permit says nothing of the voters' health now, so it is cancelled first.
    fn get_permit(&self, cell: &Cell, seat: SeatId, has_an_old_one: bool) -> Result<()> {
        let give = |order| {
            orders::give(self.mesh, &self.signer, vec![(cell.clone(), order)], self.timeout)
        };
        if has_an_old_one {
            give(Action::CancelPermit)?;
        }
        match give(Action::Permit(seat)) {
            Err(why) if matches!(why.downcast_ref(), Some(OrderRefused::NotAVoter(_))) => Ok(()),
            outcome => outcome.map(drop),
        }
    }

    /// Fails if one of the `renewed` seats loses its node in that time, and has it done again.
    fn watch(&self, cell: &Cell, renewed: &[(SeatId, MemberId)], length: Duration) -> Result<()> {
        let (mut leader, started) = (Leader::of(cell.clone(), self.timeout)?, Instant::now());
        if !length.is_zero() {
            say(format_args!("cell {} is the canary, and is watched for {length:?}", cell.name));
        }
        loop {
            let left = length.saturating_sub(started.elapsed());
            for &(seat, member) in renewed {
                let view = leader.view_when(|review| trouble(&review.view, seat));
                let outcome =
                    view.and_then(|view| match seen(&view, seat).and_then(|it| it.member) {
                        now if now == Some(member) => Ok(()),
                        _ => bail!("its node has restarted since"),
                    });
                if let Err(why) = outcome {
                    // The last of them has no such mark yet.
                    _ = std::fs::remove_file(self.mark(cell, seat, "done"));
                    return Err(why.context(Unwell(seat)));
                }
            }
            if left.is_zero() {
                return Ok(());
            }
            std::thread::sleep(left.min(LOOK_EVERY));
        }
    }

    fn folder(&self) -> PathBuf {
        self.mesh.path.join("rollouts").join(&*self.name)
    }

    fn mark(&self, cell: &Cell, seat: SeatId, stage: &str) -> PathBuf {
        self.folder().join(format!("{}-{seat}.{stage}", cell.name))
    }
}

/// The cell that goes first, and the others of those `among`, or of all.
pub fn cells(mesh: &MeshDir, among: &[String], canary: Option<&str>) -> Result<(Cell, Vec<Cell>)> {
    let mut cells = mesh.founded_cells_among(among)?;
    match cells.iter().position(|cell| canary.is_none_or(|name| *name == *cell.name)) {
        Some(at) => Ok((cells.remove(at), cells)),
        None => Err(invalid!(
            "the canary {:?} is none of the rollout's cells",
            canary.unwrap_or_default()
        )),
    }
}

fn seen(view: &CellView, seat: SeatId) -> Option<&SeatView> {
    view.seats.iter().find(|seen| seen.seat.id == seat)
}

fn is_in_use(view: &CellView, seen: &SeatView) -> bool {
    !seen.retired && !view.revoked_machines.contains(&MachineTag::new(seen.seat.machine))
}

fn has_its_place(seen: &SeatView) -> bool {
    matches!(seen.state, SeatState::Voter | SeatState::Spare)
}

fn trouble(view: &CellView, seat: SeatId) -> Option<String> {
    match seen(view, seat) {
        None => Some(format!("seat {seat} has been removed")),
        Some(seen) if !has_its_place(seen) => {
            Some(format!("seat {seat} is {}", seen.state.as_str()))
        }
        Some(_) => {
            (!view.healthy).then(|| "the cell is not healthy; see `tallyguard status`".into())
        }
    }
}
