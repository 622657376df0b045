//! What a driver does for a volume that has segments. For any other volume, these give nothing.

use super::bare::BareInstance;
use super::layers::{DoneJob, LayerFiles, VolumeJob};
use super::{Instance, Storage};
use crate::disk::{FileName, News};
use crate::segment::{BlockSource, SegmentReader};
use crate::store::Store;
use crate::{Error, View};

/// One state of a volume, as a long read holds it. Its segments stay listed until this is dropped.
pub struct HeldState(Store);

impl HeldState {
    /// Shows the state to `body`.
    ///
    /// # Errors
    /// If a segment cannot be read.
    pub fn read_through<T>(
        &self,
        blocks: &dyn BlockSource,
        body: impl FnOnce(&View<'_>) -> T,
    ) -> Result<T, Error> {
        View::new(&self.0, SegmentReader::uncached(blocks)).show_to(body)
    }
}

impl Instance {
    /// The state as it is now, which may be stale or unacked.
    ///
    /// # Errors
    /// Fails if the instance takes no calls.
    pub fn hold_state(&mut self) -> Result<HeldState, Error> {
        self.store().cloned().map(HeldState)
    }

    /// The next piece of a spill or a merge. Ask after each input, as for [`Self::next_output`].
    pub fn next_job(&mut self) -> Option<VolumeJob> {
        self.layers()?.0.next_job()
    }

    /// Takes what a job has made.
    pub fn job_done(&mut self, done: DoneJob) {
        if let Some((layers, store, bare)) = self.layers() {
            layers.job_done(done, store, bare);
            self.drive();
        }
    }

    /// A close or a destroy does not end while there are any. Each that ends counts as its disk's progress.
    pub(crate) fn note_reads_in_flight(&mut self, are_any: bool) {
        if let Some((layers, ..)) = self.layers() {
            layers.has_reads_in_flight = are_any;
            self.note_disks_progress();
        }
    }

    /// A read has found this segment damaged or missing. The disk is told, unless a successor removed it.
    pub fn segment_failed(&mut self, file: FileName) {
        if let Some((layers, _, bare)) = self.layers() {
            layers.suspect(file, bare);
            self.drive();
        }
    }

    pub(super) fn news_of_storage(&mut self) -> Option<News> {
        let Storage::Owning(owner) = &mut self.storage else { return None };
        if std::mem::take(&mut owner.log.has_shrunk) {
            return Some(News::HasShrunk);
        }
        let ownership = &self.bare.ownership;
        let reserve = owner.log.next_reserve(&owner.store, ownership.course);
        reserve.or_else(|| owner.log.layers.as_mut()?.next_news(ownership, &owner.store))
    }

    fn layers(&mut self) -> Option<(&mut LayerFiles, &mut Store, &mut BareInstance)> {
        let Storage::Owning(owner) = &mut self.storage else { return None };
        Some((owner.log.layers.as_mut()?, &mut owner.store, &mut self.bare))
    }
}
