//! Cell 0 is retired in the chaos, while other operators go on ordering moves to it.

use crate::calm::CALM_TIMEOUT;
use crate::plan::Plan;
use crate::rng::{SeededRng, ms};
use crate::sweep::on_all_cores;
use crate::world::{Checked, World};
use tallyguard_protocol::admin::{AdminReply, AdminRequest, Review};
use tallyguard_protocol::census::Whereabouts;
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::ids::{Hash, VolumeId};
use tallyguard_protocol::order::{Action, Destination, MovingVolume};
use tallyguard_protocol::planted::Bug;
use tallyguard_recovery_rules::DirectoryChange;

const NONCE: Hash = Hash([0; 32]);
const STRANDED: &str = "a volume is in the retired cell";

/// Each volume beside the number of the move that took it away, unless it is live.
type Rows = Vec<(VolumeId, Option<u32>)>;

#[derive(Debug, Clone, Copy, PartialEq)]
enum Stage {
    Telling(usize),
    AwaitingMovesToIt,
    Draining,
    Retired,
}

impl World {
    fn review(&mut self, cell: usize) -> Checked<Option<Review>> {
        Ok(match self.ask_leader(cell, &AdminRequest::Review { nonce: NONCE })? {
            Some(AdminReply::Review(review)) => Some(review.statement.unverified().clone()),
            _ => None,
        })
    }

    /// How many volumes are live in the leaver, or on their way out.
    fn left_in_the_leaver(&mut self) -> Checked<Option<u64>> {
        let Some(before) = self.review(0)? else { return Ok(None) };
        let reply = self.ask_leader(0, &AdminRequest::Census { nonce: NONCE })?;
        let Some(AdminReply::Census(census)) = reply else { return Ok(None) };
        let census = census.statement.unverified();
        let after = self.review(0)?.filter(|_| census.index >= before.index);
        Ok(after.map(|after| census.total + after.view.moving))
    }

    /// The leaver's rows. A later order by name can still send out a tombstone, so those are left out.
    fn rows_of_the_leaver(&mut self) -> Checked<Option<Rows>> {
        let request = AdminRequest::Whereabouts { nonce: NONCE, after: None, most: u16::MAX };
        let reply = self.ask_leader(0, &request)?;
        let Some(AdminReply::Whereabouts(page)) = reply else { return Ok(None) };
        let brief = |&(volume, row): &(VolumeId, Whereabouts)| match row {
            Whereabouts::Here { .. } => Some((volume, None)),
            Whereabouts::Left { moves, .. } => Some((volume, Some(moves))),
            Whereabouts::Destroyed => None,
        };
        Ok(Some(page.statement.unverified().items.iter().filter_map(brief).collect()))
    }

    /// Fails if a volume is in the leaver, or has passed through it since it had the `saved` rows.
    /// Returns whether it answered.
    fn check_none_came(&mut self, saved: &Rows) -> Checked<bool> {
        let Some(rows) = self.rows_of_the_leaver()? else { return Ok(false) };
        let is_unchanged = rows.iter().all(|row| row.1.is_some() && saved.contains(row));
        if is_unchanged { Ok(true) } else { Err(STRANDED.into()) }
    }

    fn retire_further(&mut self, stage: Stage, saved: &mut Rows) -> Checked<Stage> {
        let (is_done, next) = match stage {
            Stage::Telling(cell) => {
                let order = Action::CellLeaves(self.cells[0].origin.lineage());
                let floor = FloorLevels::of(&order).expect("it is filed as a floor");
                self.directory(cell).apply(DirectoryChange::Floors(&floor));
                let next = if cell == 0 { Stage::Telling(1) } else { Stage::AwaitingMovesToIt };
                (self.order(cell, order)?, next)
            }
            Stage::AwaitingMovesToIt => {
                (self.review(1)?.is_some_and(|it| it.view.moving == 0), Stage::Draining)
            }
            Stage::Draining => {
                let volumes = self.volumes.iter().map(|it| it.id).collect();
                let certificate = self.cells[1].charter().certificate.clone();
                let to = Box::new(Destination { certificate, addresses: vec!["1".into()] });
                self.order(0, Action::MoveById { volumes, to })?;
                self.run_for(ms(30))?;
                let is_empty = self.left_in_the_leaver()? == Some(0);
                let rows = if is_empty { self.rows_of_the_leaver()? } else { None };
                (rows.map(|rows| *saved = rows).is_some(), Stage::Retired)
            }
            Stage::Retired => (self.check_none_came(saved)?, Stage::Retired),
        };
        Ok(if is_done { next } else { stage })
    }
}

/// Returns how far the retirement came before the calm.
fn play(seed: u64) -> Checked<Stage> {
    let mut rng = SeededRng::new(seed);
    let mut world = World::new(
        Plan { cells: 2, liar: None, ends_crippled: false, ..Plan::draw(&mut rng) },
        rng,
    );
    world.set_up()?;
    // No first boot creates these later.
    let born_in = world.cells[0].origin.lineage();
    let native = world.volumes.iter().filter(|volume| volume.born_in == 0);
    let volumes = native.map(|it| MovingVolume { born_in, name: it.name.clone() }).collect();
    world.insist(0, Action::Enter { volumes, to_leave: false, nonce: NONCE })?;

    let (mut stage, mut saved) = (Stage::Telling(0), Rows::new());
    world.chaos_with(|world, cell| {
        world.move_volumes(1)?;
        for _ in 0..world.rng.within(0..4) {
            stage = world.retire_further(stage, &mut saved)?;
        }
        world.do_a_chore(cell)
    })?;
    let in_the_chaos = stage;
    world.finish()?;
    world.free_moves_from_floors()?;
    let deadline = world.now + CALM_TIMEOUT;
    while stage != Stage::Retired || !world.check_none_came(&saved)? {
        stage = world.retire_further(stage, &mut saved)?;
        world.run_for(ms(10))?;
        if world.now > deadline {
            return Err(format!("the retirement is stuck at {stage:?}"));
        }
    }
    Ok(in_the_chaos)
}

#[test]
fn a_retirement_ends_and_strands_no_volume() {
    let seeds = std::env::var("RETIREMENT_SEEDS").map_or(150, |it| it.parse().unwrap());
    let stages = std::sync::Mutex::new(Vec::new());
    on_all_cores(0..seeds, |seed| {
        let stage = play(seed).unwrap_or_else(|why| panic!("seed {seed}: {why}"));
        stages.lock().unwrap().push(stage);
    });
    let stages = stages.into_inner().unwrap();
    for stage in [Stage::Telling(1), Stage::AwaitingMovesToIt, Stage::Draining, Stage::Retired] {
        assert!(stages.contains(&stage), "the chaos never ended at {stage:?}");
    }
}

#[test]
fn a_move_to_a_leaving_cell_is_caught() {
    let is_caught = |seed| play(seed).is_err_and(|why| why == STRANDED);
    assert!(Bug::MoveToALeavingCell.plant(|| (0..150).any(is_caught)));
}
