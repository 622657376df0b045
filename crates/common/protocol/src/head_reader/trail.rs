//! Where a store looks for one volume's record, which may move between cells.

use super::cell_session::BelievedCell;
use super::{ReadHead, StoreRefusal};
use crate::copied_volume::CopiedVolume;
use crate::frame::Answer;
use crate::ids::Lineage;
use crate::record::{Record, VolumeState};

pub(super) struct VolumeTrail {
    born_in: Lineage,
    /// By the last manifest that the store has shown.
    pinned: BelievedCell,
    pub current: BelievedCell,
    /// It is asked too while the current one is silent, since the volume may have gone back.
    pub former: Option<BelievedCell>,
    /// The most moves that any cell has told of. An answer with fewer is out of date.
    moves: u32,
}

pub(super) enum TrailNews {
    Found(ReadHead),
    /// Ask the current cell, which is another now.
    Moved,
    /// The record is on its way. Ask again later.
    InTransit,
}

fn pin_of(volume: &CopiedVolume) -> BelievedCell {
    BelievedCell::new(volume.cell(), volume.manifest().signer_serial())
}

impl VolumeTrail {
    pub fn new(volume: &CopiedVolume) -> Self {
        let pinned = pin_of(volume);
        Self { born_in: volume.born_in(), pinned, current: pinned, former: None, moves: 0 }
    }

    /// A manifest may pin a cell that no trail leads to, as when the last one has been retired.
    pub fn take_manifest(&mut self, volume: &CopiedVolume) {
        if std::mem::replace(&mut self.pinned, pin_of(volume)) != self.pinned {
            self.go_to(self.pinned);
        }
    }

    fn go_to(&mut self, cell: BelievedCell) {
        if cell != self.current {
            self.former = Some(std::mem::replace(&mut self.current, cell));
        }
    }

    pub fn take_answer(
        &mut self,
        from: BelievedCell,
        lineage: Lineage,
        answer: Answer,
    ) -> TrailNews {
        let head = match answer {
            Answer::VolumeState(VolumeState::Live(record @ Record { moves, .. }))
                if moves >= self.moves =>
            {
                (self.current, self.former, self.moves) = (from, None, moves);
                ReadHead::Live(record)
            }
            Answer::VolumeState(VolumeState::Moved { to, moves })
                if moves > self.moves || (moves == self.moves && from == self.current) =>
            {
                self.moves = moves;
                self.go_to(BelievedCell::new(to, from.signer_serial));
                return if self.current == from { TrailNews::InTransit } else { TrailNews::Moved };
            }
            Answer::VolumeState(VolumeState::Destroyed) => ReadHead::Destroyed,
            _ if from != self.current => return TrailNews::InTransit,
            Answer::VolumeState(VolumeState::Unknown)
                if self.moves == 0 && lineage == self.born_in =>
            {
                ReadHead::Unborn
            }
            Answer::MachineRevoked => ReadHead::Refused(StoreRefusal::MachineRevoked),
            Answer::SignerRetired => ReadHead::Refused(StoreRefusal::SignerRetired),
            Answer::VersionTooLow { floor } => {
                ReadHead::Refused(StoreRefusal::VersionTooLow { floor })
            }
            Answer::VolumeState(_)
            | Answer::WrongProgram
            | Answer::CellFull
            | Answer::NotEntered => {
                return TrailNews::InTransit;
            }
        };
        TrailNews::Found(head)
    }
}
