//! Choosing which volumes go where. Nothing here changes a cell or the mesh directory.

use super::spread::{self, CellLoad};
use super::{Mover, gateways};
use crate::asking::latest;
use crate::asking::leader::Leader;
use crate::asking::whereabouts::SignedRows;
use crate::cell::Cell;
use crate::files::keys;
use crate::records::enrolment;
use crate::records::register::Register;
use crate::volumes::moves;
use crate::waiting::{in_parallel, retry};
use crate::{invalid, unavailable};
use anyhow::Result;
use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use tallyguard_daemon::logging::say;
use tallyguard_protocol::admin::Review;
use tallyguard_protocol::cell::RecoveryRule;
use tallyguard_protocol::census::Whereabouts;
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::ids::{Lineage, VolumeId};

/// Which of a cell's volumes go to the same cell.
#[derive(Debug, Clone)]
pub enum Grouping {
    None,
    /// Those that last booted on one machine.
    Machine,
    /// Those whose names in the register are equal up to this text.
    NameUntil(String),
}

pub(super) type VolumeGroup = Vec<VolumeId>;
/// The cell that keeps each volume, by the register.
pub(super) type Homes = HashMap<VolumeId, Lineage>;

#[derive(Default)]
pub struct MovePlan(pub Vec<PlannedMove>);

pub struct PlannedMove {
    pub from: Cell,
    pub to: Cell,
    /// The largest first, but a rebalance puts those that the register lacks last.
    pub(super) groups: Vec<VolumeGroup>,
}

impl MovePlan {
    pub fn volumes(&self) -> usize {
        self.0.iter().map(PlannedMove::volumes).sum()
    }

    fn add(&mut self, from: &Cell, to: &Cell, group: VolumeGroup) {
        match self.0.iter_mut().find(|it| it.from.name == from.name && it.to.name == to.name) {
            Some(planned) => planned.groups.push(group),
            None => {
                self.0.push(PlannedMove { from: from.clone(), to: to.clone(), groups: vec![group] })
            }
        }
    }
}

impl PlannedMove {
    pub fn volumes(&self) -> usize {
        self.groups.iter().map(Vec::len).sum()
    }
}

/// A cell, as it has signed for itself.
struct ReviewedCell {
    cell: Cell,
    review: Review,
    recovery: RecoveryRule,
}

impl ReviewedCell {
    fn new(cell: Cell, review: Review) -> Result<Self> {
        Ok(Self { recovery: cell.rules()?.recovery, cell, review })
    }

    fn floors(&self) -> FloorLevels {
        FloorLevels::from(&self.review.view).for_a_move()
    }

    fn room(&self) -> u64 {
        self.review.view.volume_limit.saturating_sub(self.review.view.volumes)
    }
}

pub(super) fn check_is_upgraded(cell: &Cell, review: &Review) -> Result<()> {
    match review.view.level {
        5.. => Ok(()),
        _ => Err(invalid!("cell {} is below level 5; upgrade every node, spares too", cell.name)),
    }
}

impl Mover<'_> {
    /// Sends each live volume of `from` to the emptiest of the cells `to`, or of all that can take it.
    pub fn plan_drain(&self, from: &Cell, to: &[String]) -> Result<MovePlan> {
        let review = Leader::of(from.clone(), self.timeout)?.review()?;
        check_is_upgraded(from, &review)?;
        if to.iter().any(|name| **name == *from.name) {
            return Err(invalid!("cell {} cannot be drained into itself", from.name));
        }
        let needed = Vec::from_iter(to.iter().map(String::as_str).chain([&*from.name]));
        let asked = self.ask_every_cell(&needed)?;
        let (source, mut plan) = (ReviewedCell::new(from.clone(), review)?, MovePlan::default());
        let groups = self.groups_in(&source)?;
        if groups.is_empty() {
            return self.checked(plan, &Homes::new(), &asked);
        }
        let takers = self.takers(&asked, to, Some(&source))?;
        let mut loads = self.loads_of(&takers)?;
        for group in groups {
            let at = spread::place(&mut loads, group.len() as u64).ok_or_else(|| {
                invalid!(
                    "the cells that can take cell {}'s volumes, {:?}, lack the room; add a cell, or \
                     see `tallyguard order volume-limit`",
                    from.name,
                    Vec::from_iter(takers.iter().map(|it| &*it.cell.name))
                )
            })?;
            plan.add(from, &takers[at].cell, group);
        }
        self.checked(plan, &self.homes()?, &asked)
    }

    /// Evens out the live volumes of the cells `among`, or of all. Volumes move only between cells
    /// with equal floors, and unless those are named, with one rule of recovery.
    pub fn plan_rebalance(&self, among: &[String]) -> Result<MovePlan> {
        let asked = self.ask_every_cell(&Vec::from_iter(among.iter().map(String::as_str)))?;
        let (mut others, mut plan) = (self.takers(&asked, among, None)?, MovePlan::default());
        let (count, homes) = (others.len(), self.homes()?);
        let kind = |it: &ReviewedCell| (it.floors(), among.is_empty().then_some(it.recovery));
        while let Some(first) = others.first().map(kind) {
            let equals = Vec::from_iter(others.extract_if(.., |it| kind(it) == first));
            if equals.len() < count {
                let names = Vec::from_iter(equals.iter().map(|it| &*it.cell.name));
                say(format_args!(
                    "warning: no volume enters or leaves the cells {names:?}, whose floors differ \
                     from the others', or whose rule of recovery does"
                ));
            }
            self.even_out(&equals, &homes, &mut plan)?;
        }
        self.checked(plan, &homes, &asked)
    }

    fn even_out(&self, cells: &[ReviewedCell], homes: &Homes, plan: &mut MovePlan) -> Result<()> {
        let (mut loads, mut givers) = (self.loads_of(cells)?, Vec::new());
        for ((share, load), reviewed) in
            spread::even_shares(&loads).into_iter().zip(&mut loads).zip(cells)
        {
            load.room = share.saturating_sub(load.live);
            givers.extend((load.live > share).then(|| (reviewed, load.live - share)));
        }
        let listed = in_parallel(&givers, |(reviewed, _)| self.groups_in(reviewed));
        for ((giver, mut surplus), groups) in givers.into_iter().zip(listed) {
            let mut groups = groups?;
            // Volumes that other directories have created can mostly stay where they are.
            groups.sort_by_cached_key(|group| !group.iter().all(|id| homes.contains_key(id)));
            for group in groups {
                if let Some(rest) = surplus.checked_sub(group.len() as u64)
                    && let Some(at) = spread::place(&mut loads, group.len() as u64)
                {
                    surplus = rest;
                    plan.add(&giver.cell, &cells[at].cell, group);
                }
            }
        }
        Ok(())
    }

    /// Those of the `asked` cells that can take volumes, from `source` if there is one. All that are
    /// `named` must.
    fn takers(
        &self,
        asked: &[(Cell, Review)],
        named: &[String],
        source: Option<&ReviewedCell>,
    ) -> Result<Vec<ReviewedCell>> {
        let mut cells = self.mesh.founded_cells_among(named)?;
        cells.retain(|cell| source.is_none_or(|source| source.cell.name != cell.name));
        let (mut takers, mut objections) = (Vec::new(), Vec::new());
        for (cell, review) in asked.iter().filter(|it| cells.iter().any(|c| c.name == it.0.name)) {
            let reviewed = ReviewedCell::new(cell.clone(), review.clone())?;
            let is_unlike = source.is_some_and(|source| source.recovery != reviewed.recovery);
            match self.check_takes(&reviewed, source) {
                Ok(()) if is_unlike && named.is_empty() => objections.push(invalid!(
                    "cell {} has another rule of recovery, so it takes volumes only if --to names it",
                    reviewed.cell.name
                )),
                Ok(()) => takers.push(reviewed),
                Err(why) => objections.push(why),
            }
        }
        let fatal = objections.pop_if(|_| !named.is_empty() || takers.is_empty());
        objections.iter().for_each(|why| say(format_args!("warning: left out: {why:#}")));
        fatal.map_or(Ok(takers), Err)
    }

    fn check_takes(&self, reviewed: &ReviewedCell, source: Option<&ReviewedCell>) -> Result<()> {
        check_is_upgraded(&reviewed.cell, &reviewed.review)?;
        moves::check_takes_volumes(&reviewed.cell, &reviewed.review.view)?;
        enrolment::check(&self.mesh.path, &reviewed.cell)?;
        // A lower floor would hold the volumes up, and a higher one could stop their programs.
        match source.filter(|source| source.floors() != reviewed.floors()) {
            None => Ok(()),
            Some(source) => Err(invalid!(
                "cell {} has other floors or revocations than cell {}; raise them until they are equal",
                reviewed.cell.name,
                source.cell.name
            )),
        }
    }

    /// For each order of a plan, which may be hours old by then.
    pub(super) fn check_still_takes(
        &self,
        from: &mut Leader,
        to: &mut Leader,
        count: usize,
    ) -> Result<()> {
        let ask = |leader: &mut Leader| {
            leader.turn_to_leading_seat();
            ReviewedCell::new(leader.cell().clone(), leader.review()?)
        };
        // An order for every cell reaches one of them first.
        retry(moves::BRIEF_TIMEOUT, || {
            let (source, taker) = (ask(from)?, ask(to)?);
            self.check_takes(&taker, Some(&source))
                .map_err(|why| unavailable!("the plan no longer holds: {why:#}"))?;
            match taker.room() < count as u64 {
                true => Err(unavailable!("cell {} lacks the room by now", taker.cell.name)),
                false => Ok(()),
            }
        })
    }

    fn loads_of(&self, cells: &[ReviewedCell]) -> Result<Vec<CellLoad>> {
        let load = |it @ ReviewedCell { cell, review, .. }: &ReviewedCell| {
            let live = Leader::of(cell.clone(), self.timeout)?.census(review.index)?.total;
            Ok(CellLoad { live, room: it.room() })
        };
        in_parallel(cells, load).into_iter().collect()
    }

    /// The live volumes of a cell, with the largest group first.
    fn groups_in(&self, reviewed: &ReviewedCell) -> Result<Vec<VolumeGroup>> {
        let rows = SignedRows::read(&reviewed.cell, reviewed.review.index, self.timeout)?;
        let live = Vec::from_iter(rows.rows().filter_map(|(volume, row)| match row {
            Whereabouts::Here { machine, .. } => Some((volume, machine)),
            _ => None,
        }));
        let names = match self.grouping {
            Grouping::NameUntil(_) => {
                Register::read(&self.mesh.path)?.names_of(&live.iter().map(|it| it.0).collect())?
            }
            _ => HashMap::new(),
        };
        let (mut groups, mut keyed) = (Vec::new(), BTreeMap::<&[u8], VolumeGroup>::new());
        for (volume, machine) in &live {
            let key = match &self.grouping {
                Grouping::None => None,
                Grouping::Machine => machine.as_ref().map(|machine| &machine.0[..]),
                Grouping::NameUntil(end) => {
                    names.get(volume).and_then(|name| name.split(&**end).next()).map(str::as_bytes)
                }
            };
            match key {
                Some(key) => keyed.entry(key).or_default().push(*volume),
                None => groups.push(vec![*volume]),
            }
        }
        groups.extend(keyed.into_values());
        groups.sort_by_key(|group| Reverse(group.len()));
        Ok(groups)
    }

    /// Makes every check of an ordinary move, once for each pair of cells.
    fn checked(&self, plan: MovePlan, homes: &Homes, asked: &[(Cell, Review)]) -> Result<MovePlan> {
        keys::check_may_sign(&self.signer, "a move of volumes by their ids", |_| false)?;
        let check = |PlannedMove { from, to, .. }: &PlannedMove| {
            latest::check(to)?;
            let mut from = Leader::of(from.clone(), self.timeout)?;
            let signer = self.signer.delegation.unverified();
            moves::check_as(self.mesh, &mut from, signer, &moves::by_id(Vec::new(), to)?, true)
        };
        in_parallel(&plan.0, check).into_iter().collect::<Result<()>>()?;
        self.check_claims(&plan, homes)?;
        self.check_none_is_elsewhere(&plan, asked)?;
        gateways::check_reach(self.mesh, plan.0.iter().map(|it| &it.to), self.timeout)?;
        Ok(plan)
    }
}
