//! Records in transit between cells.
//!
//! Each side signs with its cell key, which only its admitted nodes hold, so any channel will do.

use crate::authority::Authority;
use crate::cell::CellCard;
use crate::ids::{Lineage, VolumeId};
use crate::record::Record;
use crate::signed::{Signed, Statement, Untrusted};
use serde::{Deserialize, Serialize};

/// Records that a cell has given up for good, in a committed entry.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Consignment {
    pub to: Lineage,
    /// Identities of that lineage from before this generation may not import it.
    pub generation: u16,
    pub records: Vec<(VolumeId, Record)>,
}

impl Statement for Consignment {
    const KIND: &'static str = "consignment";
}

/// A statement by a cell, with the roots' word on whose key that is.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FromCell<T> {
    pub card: Signed<CellCard>,
    pub statement: Signed<T>,
}

impl<T: Statement> FromCell<T> {
    pub fn verify(&self, authority: &Authority) -> Result<(&CellCard, &T), Untrusted> {
        let card = authority.verify(&self.card)?;
        Ok((card, self.statement.verify(card.key)?))
    }
}

impl Consignment {
    pub fn is_for(&self, cell: &CellCard) -> bool {
        cell.lineage == self.to && cell.generation >= self.generation
    }
}
