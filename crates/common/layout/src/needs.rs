//! Which files a head needs, and which no head ever will.

use crate::{FileName, Inventory, Listed};
use std::sync::Arc;
use tallyguard_protocol::planted::Bug;

/// All that a boot on one head reads. The default is that of an empty volume, which needs nothing.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Needs {
    /// The last log, up to the head's record.
    pub log: Option<Listed>,
    /// The last in that part of it.
    pub inventory: Arc<Inventory>,
}

impl Needs {
    /// The listed files, and then the last log.
    pub fn files(&self) -> impl Iterator<Item = Listed> {
        self.inventory.files.iter().copied().chain(self.log)
    }

    /// What is needed of `file`.
    pub fn get(&self, file: FileName) -> Option<Listed> {
        self.log.filter(|log| log.file == file).or_else(|| self.inventory.get(file).copied())
    }

    /// Whether neither this head nor any later one needs `file`, so that it may be deleted. The mesh must
    /// have held `epoch` together with this head, however long ago.
    ///
    /// It does not hold once the mesh has lost writes, so ask a [`Witness`](crate::Witness) first.
    pub fn is_dead(&self, file: FileName, epoch: u64) -> bool {
        // Its maker has been fenced, or had finished with it by this head.
        let is_settled = file.counter < epoch.max(self.inventory.mark);
        // Only the log that a checkpoint starts can add it, so this need not wait for the next mark.
        let is_passed = !file.is_segment()
            && self.log.is_some_and(|log| match Bug::UnlistedCheckpointIsDead.is_planted() {
                false => file < log.file.its_checkpoint(),
                true => file < log.file,
            });
        (is_settled || is_passed) && self.get(file).is_none()
    }
}
