//! Whether a recovery may have put a head back, so that a boot must look harder for the writes that it lost.

use tallyguard_protocol::record::Record;

#[derive(Default)]
pub(super) struct RecoveredHeads {
    /// Of the cell that answers.
    generation: u16,
    /// The epoch and the moves of the last head that this cell has shown with an owner. Any other cell that the
    /// volume has been in since may have been recovered.
    owned: Option<(u64, u32)>,
}

impl RecoveredHeads {
    pub fn note_generation(&mut self, generation: u16) {
        if generation != self.generation {
            *self = Self { generation, owned: None };
        }
    }

    /// Whether nobody may have claimed the volume since its last recovery.
    pub fn judge(&mut self, head: &Record) -> bool {
        let stay = Some((head.epoch, head.moves));
        self.owned = head.owner.and(stay).or(self.owned);
        // A recovery clears the owner, which shows even after a move. So does a fence, but only of an owner.
        let has_lost_its_owner = head.epoch > 0 && self.owned != stay;
        // A record that was never claimed has no owner to lose, and a move hides its cell's generation.
        let may_have_left_a_successor = head.epoch == 0 && head.moves > 0;
        has_lost_its_owner || may_have_left_a_successor || head.predates(self.generation)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tallyguard_protocol::ids::OwnerId;
    use tallyguard_protocol::record::GENERATION_SHIFT;

    #[test]
    fn a_head_is_recovered_until_its_first_claim_and_a_fence_that_was_seen_is_no_recovery() {
        let owned = |epoch| Record {
            epoch,
            counter: epoch,
            owner: Some(OwnerId([1; 16])),
            ..Record::UNBORN
        };
        let ownerless = |epoch| Record { owner: None, ..owned(epoch) };
        let (mut heads, later) = (RecoveredHeads::default(), 1 << GENERATION_SHIFT);
        let judged = [Record::UNBORN, ownerless(5), owned(5), ownerless(5), ownerless(9)];
        assert_eq!(judged.map(|it| heads.judge(&it)), [false, true, false, false, true]);
        heads.note_generation(1);
        let judged = [Record::UNBORN, owned(5), ownerless(5), owned(later), ownerless(later)];
        assert_eq!(judged.map(|it| heads.judge(&it)), [true, true, true, false, false]);
    }

    #[test]
    fn an_owner_that_went_while_the_volume_was_in_another_cell_may_have_gone_in_a_recovery() {
        let (mut heads, owner) = (RecoveredHeads::default(), Some(OwnerId([1; 16])));
        let head = |moves, owner| Record { epoch: 5, counter: 5, moves, owner, ..Record::UNBORN };
        let judged = [head(0, owner), head(2, None), head(2, owner), head(2, None)];
        assert_eq!(judged.map(|it| heads.judge(&it)), [false, true, false, false]);
    }

    #[test]
    fn a_record_that_has_moved_and_was_never_claimed_may_have_been_recovered() {
        assert!(RecoveredHeads::default().judge(&Record { moves: 1, ..Record::UNBORN }));
    }
}
