//! Rolling a release over the nodes of many cells, one node of each cell at a time.
//!
//! A seat is done only while it runs the very launch that its hook started, and the same goes for
//! its keeper. That is asked anew before each step and before the exit.

mod launches;
mod notes;

use crate::asking::leader::Leader;
use crate::cell::Cell;
use crate::files::config::{Name, SeatConfig};
use crate::files::keys;
use crate::waiting::{in_parallel, retry};
use crate::{MeshDir, Unavailable, invalid, orders, unavailable};
use anyhow::{Context, Result, anyhow, bail, ensure};
use launches::{RESTARTED, check_never_resumed, keeper_of};
use notes::{RolloutNotes, SeatPart};
use std::fs::File;
use std::num::NonZeroUsize;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, Instant};
use tallyguard_daemon::logging::say;
use tallyguard_protocol::admin::Review;
use tallyguard_protocol::authority::Signer;
use tallyguard_protocol::cell::Seated;
use tallyguard_protocol::ids::{MachineTag, MemberId, SeatId};
use tallyguard_protocol::order::{Action, OrderRefused};
use tallyguard_protocol::parking::PARKING_LEVEL;
use tallyguard_protocol::status::{CellView, SeatState, SeatView};

const LOOK_EVERY: Duration = Duration::from_millis(500);

/// The file is a lock. A hook's process must hold it, since that may outlive the rollout.
pub type Hook<'a> = &'a (dyn Fn(&Cell, &SeatConfig, &File) -> Result<()> + Sync);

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
        Ok(self.survey(cell)?.1)
    }

    /// The seats that still run the launch that their hook started, and then the others.
    fn survey(&self, cell: &Cell) -> Result<(Vec<Seated>, Vec<SeatId>)> {
        let Review { view, leader, .. } = Leader::of(cell.clone(), self.timeout)?.review()?;
        let (notes, mut done, mut left) = (self.notes(cell), Vec::new(), Vec::new());
        for seen in seats_in_use(&view) {
            let (seat, is_placed) = (cell.seat(seen.seat.id)?.id, has_its_place(seen));
            let patience = if is_placed { self.timeout } else { Duration::ZERO };
            match notes.launch(seat, SeatPart::Node)?.map(|member| Seated { seat, member }) {
                Some(it) if retry(patience, || self.check_runs(cell, &view, it)).is_ok() => {
                    done.push(it)
                }
                _ => {
                    // One that was cut off comes first, and the leader last, so that it hands over once.
                    let is_untouched = !notes.has_begun(seat)?;
                    let is_at_rest = is_placed && view.permit != Some(seat);
                    left.push(((is_untouched, is_at_rest, seen.member == Some(leader)), seat))
                }
            }
        }
        left.sort();
        Ok((done, left.into_iter().map(|(_, seat)| seat).collect()))
    }

    fn check_runs(
        &self,
        cell: &Cell,
        view: &CellView,
        Seated { seat, member }: Seated,
    ) -> Result<()> {
        let seen = seen(view, seat).filter(|it| it.member == Some(member)).context(RESTARTED)?;
        self.check_version("it", seen.security_version)?;
        match view.level >= PARKING_LEVEL {
            true => check_never_resumed(cell.seat(seat)?, member),
            false => Ok(()),
        }
    }

    fn check_version(&self, who: &str, runs: Option<u32>) -> Result<()> {
        match runs.zip(self.security_version) {
            Some((runs, wanted)) if runs != wanted => {
                bail!("{who} runs security version {runs}, and not {wanted}")
            }
            _ => Ok(()),
        }
    }

    /// Rolls over the `canary`, and then the `others`. One of those that cannot begin holds up no other.
    pub fn run(&self, canary: &Cell, others: &[Cell]) -> Result<()> {
        let (has_stopped, waiting) = (AtomicBool::new(false), Mutex::new(others.iter()));
        self.roll(canary, self.soak, &has_stopped)?;
        let next = || {
            waiting.lock().expect("no holder panics").next().filter(|_| !has_stopped.load(SeqCst))
        };
        let roll = |cell| {
            self.check_is_done(canary).inspect_err(|_| has_stopped.store(true, SeqCst))?;
            self.roll(cell, Duration::ZERO, &has_stopped)
        };
        let failures = in_parallel(0..self.cells_at_once.get().min(others.len()), |_| {
            Vec::from_iter(std::iter::from_fn(next).filter_map(|cell| roll(cell).err()))
        });
        worst_of(failures.into_iter().flatten())?;
        let checks = in_parallel([canary].into_iter().chain(others), |it| self.check_is_done(it));
        worst_of(checks.into_iter().filter_map(Result::err))
    }

    fn check_is_done(&self, cell: &Cell) -> Result<()> {
        let check = || {
            let (done, left) = self.survey(cell)?;
            ensure!(left.is_empty(), "seats {left:?} do not run the nodes that the hook started");
            for Seated { seat, .. } in done.into_iter().filter(|_| self.keeper_hook.is_some()) {
                ensure!(
                    self.has_its_new_keeper(cell, seat)?,
                    "seat {seat} has lost its new keeper"
                );
            }
            Ok(())
        };
        check().with_context(|| format!("cell {} is no longer done", cell.name))
    }

    fn roll(&self, cell: &Cell, soak: Duration, has_stopped: &AtomicBool) -> Result<()> {
        let roll = || {
            let _lock = notes::lock_cell(self.mesh, cell, self.timeout)?;
            let (mut done, left) = self.survey(cell)?;
            for (at, &seat) in left.iter().enumerate().take_while(|_| !has_stopped.load(SeqCst)) {
                let member = self.renew(cell, seat)?;
                done.push(Seated { seat, member });
                let is_at_an_end = at == 0 || at + 1 == left.len();
                self.watch(cell, &done, if is_at_an_end { soak } else { Duration::ZERO })?;
                self.notes(cell).record(seat, SeatPart::Node, member)?;
                say(format_args!(
                    "cell {}: seat {seat} is done, {} to go",
                    cell.name,
                    left.len() - at - 1
                ));
            }
            // Keepers go last, so that a bad release finds the old ones to park with.
            let mut seats = done.iter().take_while(|_| !has_stopped.load(SeqCst));
            seats.try_for_each(|it| self.renew_keeper(cell, it.seat))
        };
        roll()
            .inspect_err(|why| _ = has_stopped.fetch_or(why.is::<Unwell>(), SeqCst))
            .with_context(|| format!("cell {} is not done", cell.name))
    }

    fn has_its_new_keeper(&self, cell: &Cell, seat: SeatId) -> Result<bool> {
        let Some(new) = self.notes(cell).launch(seat, SeatPart::Keeper)? else { return Ok(false) };
        let keeper = retry(self.timeout, || keeper_of(cell.seat(seat)?))?;
        Ok(keeper.is_some_and(|it| it.id == new && it.is_in_use))
    }

    /// A keeper that stops ends any member that is parked with it, so the cell must be healthy first.
    fn renew_keeper(&self, cell: &Cell, seat: SeatId) -> Result<()> {
        let Some(hook) = self.keeper_hook else { return Ok(()) };
        if self.has_its_new_keeper(cell, seat)? {
            return Ok(());
        }
        let config = cell.seat(seat)?;
        Leader::of(cell.clone(), self.timeout)?.view_when(|review| trouble(&review.view, seat))?;
        let old = retry(self.timeout, || keeper_of(config))?.map(|it| it.id);
        let restart = || {
            notes::with_hooks_lock(self.mesh, cell, |lock| hook(cell, config, lock))?;
            let new = retry(self.timeout, || match keeper_of(config)? {
                Some(it) if Some(it.id) == old => Err(unavailable!("it still has its old keeper")),
                Some(it) if it.is_in_use => Ok(it),
                _ => Err(unavailable!("its node has no keeper that it can use")),
            });
            // The hook has failed, which is not the same as a cell that is down.
            let new = new.map_err(|why| anyhow!("{why:#}"))?;
            self.check_version("its keeper", Some(new.security_version)).map(|()| new.id)
        };
        self.notes(cell).record(seat, SeatPart::Keeper, restart().context(Unwell(seat))?)?;
        say(format_args!("cell {}: seat {seat} has a new keeper", cell.name));
        Ok(())
    }

    /// Returns the seat's new member, once the cell is healthy again.
    fn renew(&self, cell: &Cell, seat: SeatId) -> Result<MemberId> {
        let (mut leader, notes) = (Leader::of(cell.clone(), self.timeout)?, self.notes(cell));
        let (view, has_begun) = (leader.review()?.view, notes.has_begun(seat)?);
        // No permit is given beside a voter that is down. It needs none if it is the only one.
        let voters_up = view.seats.iter().filter(|it| it.state == SeatState::Voter).count();
        let is_down_alone =
            !seen(&view, seat).is_some_and(has_its_place) && voters_up + 1 >= view.voters.into();
        let needs_permit = !(has_begun && is_down_alone);
        if needs_permit {
            leader.view_when(|review| trouble(&review.view, seat))?;
        }
        notes.begin(seat)?;
        if needs_permit {
            self.get_permit(cell, seat, has_begun && view.permit == Some(seat))?;
        }
        let old = seen(&leader.review()?.view, seat).and_then(|seen| seen.member);
        let mut restart = || {
            notes::with_hooks_lock(self.mesh, cell, |lock| {
                (self.hook)(cell, cell.seat(seat)?, lock)
            })?;
            let view = leader.view_when(|review| {
                let is_new = seen(&review.view, seat).is_some_and(|seen| seen.member != old);
                let is_replaced = is_new && review.view.permit != Some(seat);
                trouble(&review.view, seat)
                    .or((!is_replaced).then(|| "it has not been started anew".into()))
            })?;
            seen(&view, seat).and_then(|seen| seen.member).context("it has no node")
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

    /// Fails if one of the seats that are `done` loses its launch in that time.
    fn watch(&self, cell: &Cell, done: &[Seated], length: Duration) -> Result<()> {
        let mut leader = Leader::of(cell.clone(), self.timeout)?;
        let mut look = || {
            done.iter().try_for_each(|&it| {
                let check = || {
                    let view = leader.view_when(|review| trouble(&review.view, it.seat))?;
                    self.check_runs(cell, &view, it)
                };
                retry(self.timeout, check).context(Unwell(it.seat))
            })
        };
        look()?;
        if !length.is_zero() {
            say(format_args!("cell {} is the canary, and is watched for {length:?}", cell.name));
        }
        let started = Instant::now();
        while started.elapsed() < length {
            std::thread::sleep(length.saturating_sub(started.elapsed()).min(LOOK_EVERY));
            look()?;
        }
        Ok(())
    }

    fn notes<'a>(&self, cell: &'a Cell) -> RolloutNotes<'a> {
        RolloutNotes::of(self.mesh, &self.name, cell)
    }
}

/// The others become warnings.
fn worst_of(failures: impl Iterator<Item = anyhow::Error>) -> Result<()> {
    let mut failures = Vec::from_iter(failures);
    failures.sort_by_key(|why| (why.is::<Unwell>(), !why.is::<Unavailable>()));
    let worst = failures.pop();
    failures.iter().for_each(|why| say(format_args!("warning: {why:#}")));
    worst.map_or(Ok(()), Err)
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

fn seats_in_use(view: &CellView) -> impl Iterator<Item = &SeatView> {
    let is_revoked =
        |it: &SeatView| view.revoked_machines.contains(&MachineTag::new(it.seat.machine));
    view.seats.iter().filter(move |it| !it.retired && !is_revoked(it))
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
