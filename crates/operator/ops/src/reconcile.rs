//! Giving each cell the floors and revocations that the mesh directory has for it, and that it lacks.
//!
//! What only another cell has is shown and never ordered. It may be a canary's, or a compromised
//! cell's invention.

use crate::asking::gaps;
use crate::asking::leader::Leader;
use crate::asking::listing::VolumePages;
use crate::asking::standing::CellStanding;
use crate::cell::Cell;
use crate::files::keys;
use crate::policy::order_checks::check_running_nodes;
use crate::policy::{deciding, floors};
use crate::records::names::Names;
use crate::records::{exported, floor_advice, floor_records};
use crate::waiting::in_parallel;
use crate::{MeshDir, orders};
use anyhow::{Context, Result};
use std::time::Duration;
use tallyguard_protocol::admin::Review;
use tallyguard_protocol::authority::Signer;
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::order::{Action, Order};

#[derive(Default)]
pub struct Reconciliation {
    /// Each cell's orders, with the commands that would give them.
    due: Vec<(Cell, Vec<(Action, String)>)>,
    /// What each of those would do, for a question.
    pub meanings: Vec<String>,
    /// The commands that would give a cell what only others report, and which those are.
    pub elsewhere: Vec<(String, Vec<String>)>,
    /// What keeps some cell from having all that it must. It holds up no other order.
    pub obstacles: Vec<anyhow::Error>,
}

impl Reconciliation {
    pub fn plan(
        mesh: &MeshDir,
        signer: &Signer,
        only: Option<&str>,
        timeout: Duration,
    ) -> Result<Self> {
        exported::check_is_whole(&mesh.path)?;
        let (cells, names) = (mesh.founded_cells(only)?, Names::read(mesh)?);
        let reviews = in_parallel(&cells, |cell| CellStanding::of(cell, timeout));
        let (mut plan, mut seen) = (Self::default(), Vec::new());
        for (cell, review) in cells.into_iter().zip(reviews) {
            match review?.review(&cell) {
                Ok(review) => seen.push((cell, FloorLevels::from(&review.view), review)),
                Err(why) => {
                    plan.obstacles.push(why.context(format!("cell {} does not answer", cell.name)))
                }
            }
        }
        let closings = in_parallel(&seen, |(cell, _, review)| {
            deciding::await_closed_floors(
                &mut Leader::of(cell.clone(), timeout)?,
                signer,
                &review.view,
            )
            .with_context(|| format!("cell {} has not signed that its floors hold", cell.name))
        });
        plan.obstacles.extend(closings.into_iter().filter_map(Result::err));
        if only.is_none() {
            let known = gaps::founded_lineages(mesh)?;
            let lacks_one = |(cell, _, review): &(_, _, Review)| {
                gaps::check_siblings(mesh, cell, &review.view, &known).err()
            };
            plan.obstacles.extend(seen.iter().find_map(lacks_one));
        }
        let mut highest = FloorLevels::default();
        seen.iter().for_each(|(_, floors, _)| highest.raise_to(floors));
        for (cell, floors, review) in &seen {
            let (mut owed, mut due) = (floor_records::owed_by(cell)?, Vec::new());
            // Revocations come first.
            for order in floors.orders_to_reach(&owed).into_iter().rev() {
                let command = floor_advice::command(&order, cell, &names);
                match effect(mesh, signer, (cell, review), &order, timeout) {
                    Ok(effect) => {
                        plan.meanings.push(format!("{command}{effect}"));
                        due.push((order, command));
                    }
                    Err(why) => plan.obstacles.push(why.context(format!("`{command}`"))),
                }
            }
            plan.due.push((cell.clone(), due));
            owed.raise_to(floors);
            for order in owed.orders_to_reach(&highest) {
                let floor = FloorLevels::of(&order).unwrap_or_default();
                let sources = seen.iter().filter(|(_, theirs, _)| theirs.cover(&floor));
                let sources = sources.map(|(other, ..)| other.name.to_string()).collect();
                plan.elsewhere.push((floor_advice::command(&order, cell, &names), sources));
            }
        }
        Ok(plan)
    }

    /// Returns the orders that were carried out. Each other one adds an obstacle.
    pub fn carry_out(&mut self, mesh: &MeshDir, signer: &Signer, timeout: Duration) -> Vec<Order> {
        let give_all = |(cell, due): (Cell, Vec<(Action, String)>)| {
            let give = |(order, command)| {
                let given = orders::give(mesh, signer, vec![(cell.clone(), order)], timeout);
                given.with_context(|| format!("`{command}`"))
            };
            Vec::from_iter(due.into_iter().map(give))
        };
        let mut done = Vec::new();
        for outcome in in_parallel(self.due.drain(..), give_all).into_iter().flatten() {
            match outcome {
                Ok(orders) => done.extend(orders),
                Err(why) => self.obstacles.push(why),
            }
        }
        done
    }
}

/// Makes the checks of the order's own command, and returns what that would say of a floor.
fn effect(
    mesh: &MeshDir,
    signer: &Signer,
    (cell, review): (&Cell, &Review),
    order: &Action,
    timeout: Duration,
) -> Result<String> {
    keys::check_may_order(signer, order)?;
    check_running_nodes(order, &review.view)?;
    match order {
        Action::RevokeMachine(_) => return Ok(String::new()),
        Action::CellLeaves(_) => {
            return Ok(format!(
                "\n    It shuts out {} for ever.",
                floor_advice::shut_out_by(order)
            ));
        }
        _ => {}
    }
    let volumes = VolumePages::after(cell, review, timeout)?;
    Ok(format!("\n    {}", floors::describe(mesh, signer, (cell, Some(volumes)), order)?))
}
