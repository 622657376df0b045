//! The last batch of volumes whose signatures a member has checked.
//!
//! Every node of a cell is sent each batch, and the followers pass theirs on. So the leader meets it
//! a dozen times in a row, and serves no write while it checks one.

use crate::cell::CellIdentity;
use tallyguard_protocol::ids::Hash;
use tallyguard_protocol::signed::Statement;
use tallyguard_protocol::transfer::{BadMigrationBatch, CheckedBatch, FromCell, MigrationBatch};

#[derive(Default)]
pub(crate) struct LastBatch(Option<Box<(FromCell<MigrationBatch>, CheckedBatch, Hash)>>);

impl LastBatch {
    /// The signatures must be the same too.
    pub fn is(&self, signed: &FromCell<MigrationBatch>) -> bool {
        self.0.as_ref().is_some_and(|last| last.0 == *signed)
    }

    /// What `cell` may take of the batch, and the batch's hash.
    pub fn check(
        &mut self,
        signed: &FromCell<MigrationBatch>,
        cell: &CellIdentity,
    ) -> Result<(CheckedBatch, Hash), BadMigrationBatch> {
        if let Some((_, checked, hash)) = self.0.as_deref().filter(|_| self.is(signed)) {
            return Ok((checked.clone(), *hash));
        }
        let checked = signed.verify_import(cell.authority(), cell.certificate())?;
        let hash = signed.statement.unverified().hash();
        self.0 = Some(Box::new((signed.clone(), checked.clone(), hash)));
        Ok((checked, hash))
    }
}
