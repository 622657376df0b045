//! What a driver does so that an owner knows its room.

use super::room::VolumeRoom;
use super::{Instance, Storage};
use crate::Error;
use crate::disk::KEPT_FOR_DELETIONS;
use crate::format::entry::KeyChange;

impl Instance {
    /// Whether it wants one more [`Self::note_room`]. Ask after [`Self::next_news`].
    pub fn take_room_request(&mut self) -> bool {
        self.room().is_some_and(|room| {
            let asks = room.capacity.take_request();
            room.is_in_a_hurry &= !asks;
            asks
        })
    }

    /// Takes what [`Disk::room`](crate::Disk::room) says. Until then it counts on any amount.
    pub fn note_room(&mut self, free: u64) {
        self.room().into_iter().for_each(|room| room.capacity.take_answer(free));
        self.drive();
    }

    /// Whether that request can wait for the end of the disk's next operation, so that a small volume needs no
    /// thread to ask on.
    pub(crate) fn room_can_wait(&self) -> bool {
        let Storage::Owning(owner) = &self.storage else { return false };
        let room = &owner.log.room;
        owner.log.layers.is_none() && room.capacity.has_asked() && !room.is_in_a_hurry
    }

    /// For a caller who wants the room as it is now. A volume with segments has been asking all along.
    pub(crate) fn begin_a_question(&mut self) -> bool {
        let is_small = matches!(&self.storage, Storage::Owning(it) if it.log.layers.is_none());
        self.room().filter(|_| is_small).map(|room| room.capacity.ask_again()).is_some()
            && self.take_room_request()
    }

    pub(crate) fn find_quotas(&mut self) {
        self.room().into_iter().for_each(|room| room.must_find_quotas = true);
    }

    /// About how many bytes of new keys would be admitted. It leaves some for the zeros ahead of a log.
    pub(crate) fn room_for_writes(&mut self) -> Result<usize, Error> {
        let owner = self.serving()?.0;
        let room = owner.log.rule(&owner.store).room_for_writes();
        Ok(room.saturating_sub(if owner.log.layers.is_none() { KEPT_FOR_DELETIONS } else { 0 })
            as usize)
    }

    pub(crate) fn look_for_room_with(
        &mut self,
        gained: impl Fn() -> Option<u64> + Send + Sync + 'static,
    ) {
        self.room_gained = Some(Box::new(gained));
    }

    /// The disk's last answer can be of any age, so no write is refused before a look for room that has come since.
    pub(super) fn admit<'a>(
        &mut self,
        entries: impl Iterator<Item = KeyChange<'a>> + Clone,
        erases: bool,
    ) -> Result<(), Error> {
        let Storage::Owning(owner) = &mut self.storage else { return self.bare.check_serving() };
        let gained = || self.room_gained.as_ref().map_or(Some(0), |gained| gained());
        owner.log.admit(entries, erases, &owner.store, &gained)
    }

    /// Starts what a refused write has called for, before its ticket is taken. Its answer then waits for that record.
    pub(super) fn begin_to_make_room(&mut self) {
        if self.room().is_some_and(|room| room.wants_a_record) {
            self.drive();
        }
    }

    pub(super) fn room(&mut self) -> Option<&mut VolumeRoom> {
        let Storage::Owning(owner) = &mut self.storage else { return None };
        Some(&mut owner.log.room)
    }
}
