//! Whether a cell answers, has been given up, or neither. Silence shows nothing about a cell.

use crate::asking::latest::{self, ANSWER_TIMEOUT, SLOW_LINK};
use crate::asking::leader::Leader;
use crate::asking::recovery::Statuses;
use crate::cell::Cell;
use crate::records::gone;
use crate::{Unavailable, invalid};
use anyhow::Result;
use std::thread;
use std::time::Duration;
use tallyguard_protocol::admin::Review;

pub enum CellStanding {
    /// The identity that the mesh directory has for it has just signed this.
    Answering(Box<Review>),
    GivenUp,
    /// With the reason that it gave no answer.
    Unknown(LifeSigns, anyhow::Error),
}

/// What is seen of a cell that gave no answer.
pub enum LifeSigns {
    None,
    /// Some node says so, which its host could make up.
    HasAMajority,
    /// Another identity of the cell has signed, so the mesh directory is out of date.
    Superseded,
}

impl CellStanding {
    /// A cell gets all of `timeout` only if its nodes claim a majority.
    pub fn of(cell: &Cell, timeout: Duration) -> Result<Self> {
        Self::within(cell, timeout, SLOW_LINK)
    }

    /// The same, where they have `patience` to make that claim.
    pub(crate) fn within(cell: &Cell, timeout: Duration, patience: Duration) -> Result<Self> {
        if gone::is_given_up(cell)? {
            return Ok(Self::GivenUp);
        }
        let charter = cell.charter()?;
        let ask = |timeout| {
            let review = Leader::of_identity(cell.clone(), charter.id(), timeout).review();
            review.map(|review| Self::Answering(Box::new(review)))
        };
        Ok(ask(ANSWER_TIMEOUT.min(patience)).unwrap_or_else(|silence| {
            let (nodes, is_latest) = thread::scope(|scope| {
                let nodes = scope.spawn(|| Statuses::ask_within(cell, patience));
                let is_latest = latest::check_answers(cell, &charter, patience);
                (nodes.join().expect("asking does not panic"), is_latest)
            });
            match is_latest {
                Err(why) => Self::Unknown(LifeSigns::Superseded, why),
                Ok(false) if nodes.linked_to_a_majority().is_empty() => {
                    Self::Unknown(LifeSigns::None, silence)
                }
                Ok(_) => {
                    ask(timeout).unwrap_or_else(|why| Self::Unknown(LifeSigns::HasAMajority, why))
                }
            }
        }))
    }

    /// For a step that depends on `cell`.
    pub fn review(self, cell: &Cell) -> Result<Review> {
        match self {
            Self::Answering(review) => Ok(*review),
            Self::GivenUp => Err(invalid!("cell {} has been given up", cell.name)),
            Self::Unknown(_, why) => Err(Unavailable(format!("{why:#}")).into()),
        }
    }

    /// For a step that can do without a cell that is down. One that serves under another identity is not.
    pub fn unless_down(self) -> Result<Option<Review>> {
        match self {
            Self::Answering(review) => Ok(Some(*review)),
            Self::Unknown(LifeSigns::Superseded, why) => Err(why),
            Self::GivenUp | Self::Unknown(..) => Ok(None),
        }
    }
}
