//! For commands that concern several cells, and still have a use while some are down.

use crate::asking::gaps;
use crate::asking::leader::Leader;
use crate::asking::standing::CellStanding;
use crate::cell::Cell;
use crate::files::config::Name;
use crate::waiting::in_parallel;
use crate::{MeshDir, Unavailable, unavailable};
use anyhow::Result;
use std::time::Duration;
use tallyguard_protocol::admin::Review;

/// How long a cell's nodes get to claim a majority, before the others' answers go out without it.
pub(crate) const SIGN_OF_LIFE: Duration = Duration::from_secs(3);

/// What each cell that answered gave, in the order in which they were named.
pub struct Attendance<T> {
    pub present: Vec<(Cell, T)>,
    pub missing: Missing,
}

/// The cells that did not answer, each with the reason.
#[derive(Default)]
pub struct Missing(Vec<(Name, anyhow::Error)>);

impl Attendance<Review> {
    /// The cell of that name, or else all of them. It fails if one knows of a cell that the
    /// directory lacks.
    pub fn of_mesh(mesh: &MeshDir, only: Option<&str>, timeout: Duration) -> Result<Self> {
        let cells = mesh.founded_cells(only)?;
        if only.is_none() { Self::of_all(mesh, cells, timeout) } else { Self::of(cells, timeout) }
    }

    /// The same for all of the mesh's `cells`, in that order.
    pub fn of_all(mesh: &MeshDir, cells: Vec<Cell>, timeout: Duration) -> Result<Self> {
        let attendance = Self::of(cells, timeout)?;
        gaps::check_lacks_none_that_these_know(mesh, &attendance.present)?;
        Ok(attendance)
    }

    /// A cell gets all of `timeout` only if it is alone, or its nodes claim a majority.
    pub fn of(cells: Vec<Cell>, timeout: Duration) -> Result<Self> {
        let is_alone = cells.len() == 1;
        let present = cells.into_iter().map(|cell| (cell, ())).collect();
        Attendance { present, missing: Missing::default() }.ask(|cell, ()| match is_alone {
            true => Leader::of(cell.clone(), timeout)?.review(),
            false => CellStanding::within(cell, timeout, timeout.min(SIGN_OF_LIFE))?.review(cell),
        })
    }
}

impl<T: Send> Attendance<T> {
    /// Asks all that are present at once. It fails if none answers, or for any error but silence.
    pub fn ask<U: Send>(
        self,
        question: impl Fn(&Cell, T) -> Result<U> + Sync,
    ) -> Result<Attendance<U>> {
        let (mut present, mut missing) = (Vec::new(), self.missing);
        for (answer, cell) in in_parallel(self.present, |(cell, it)| (question(&cell, it), cell)) {
            present.extend(missing.note(&cell.name, answer)?.map(|answer| (cell, answer)));
        }
        if present.is_empty() {
            missing.check()?;
        }
        Ok(Attendance { present, missing })
    }
}

impl Missing {
    /// None if `answer` shows that `cell` is missing. Any other error stays one.
    pub fn note<T>(&mut self, cell: &Name, answer: Result<T>) -> Result<Option<T>> {
        match answer {
            Err(why) if why.is::<Unavailable>() => self.0.push((cell.clone(), why)),
            answer => return answer.map(Some),
        }
        Ok(None)
    }

    pub fn names(&self) -> Vec<Name> {
        self.0.iter().map(|(name, _)| name.clone()).collect()
    }

    /// Fails if any cell is missing.
    pub fn check(&self) -> Result<()> {
        let names = Vec::from_iter(self.0.iter().map(|(name, _)| &**name));
        let reasons = String::from_iter(self.0.iter().map(|(_, why)| format!("\n  {why:#}")));
        match names.is_empty() {
            true => Ok(()),
            false => Err(unavailable!("the cells {names:?} are missing:{reasons}")),
        }
    }
}
