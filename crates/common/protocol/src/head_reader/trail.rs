//! Where a store looks for one volume's record, which may move between cells.

use super::cell_session::BelievedCell;
use super::{ReadHead, StoreRefusal};
use crate::copied_volume::CopiedVolume;
use crate::frame::Answer;
use crate::ids::{Lineage, Route};
use crate::record::{Record, VolumeState};

pub(super) struct VolumeTrail {
    born_in: Option<Lineage>,
    /// By the last believed manifest that the store has shown.
    pinned: Option<BelievedCell>,
    /// Where the volume is thought to be.
    route: Route,
    /// The identity there. None until a believed manifest or a cell has named one.
    current: Option<BelievedCell>,
    /// It is asked too while the current one is silent, since the volume may have gone back.
    former: Option<BelievedCell>,
    /// The most moves that any cell has told of. An answer with fewer is out of date.
    moves: u32,
    /// The cell and the moves of the last record that was read.
    pub stay: Option<(Route, u32)>,
}

pub(super) enum TrailNews {
    Found(ReadHead),
    /// Ask the current cell, which is another now.
    Moved,
    /// The record is on its way. Ask again later.
    InTransit,
}

impl VolumeTrail {
    pub fn new(volume: &CopiedVolume) -> Self {
        let (born_in, route) = (Some(volume.born_in()), volume.cell().route);
        Self { born_in, pinned: None, route, current: None, former: None, moves: 0, stay: None }
    }

    /// For a question that concerns this cell, and no volume.
    pub fn ending_at(cell: BelievedCell) -> Self {
        let (route, current) = (cell.route, Some(cell));
        Self { born_in: None, pinned: None, route, current, former: None, moves: 0, stay: None }
    }

    /// A manifest may pin a cell that no trail leads to, as when the last one has been retired.
    pub fn take_manifest(&mut self, volume: &CopiedVolume) {
        let pin = BelievedCell::new(volume.cell(), volume.manifest().signer_serial());
        if self.pinned.replace(pin) != Some(pin) {
            self.go_to(pin);
        }
    }

    fn go_to(&mut self, cell: BelievedCell) {
        if Some(cell) != self.current {
            (self.former, self.route) = (self.current.replace(cell), cell.route);
        }
    }

    /// The cell to ask first, given those that the host lists.
    pub fn first_choice(&self, listed: &[BelievedCell]) -> Option<BelievedCell> {
        self.current.or_else(|| listed.iter().copied().find(|it| it.route == self.route))
    }

    pub fn is_a_volumes_in(&self, route: Route) -> bool {
        self.born_in.is_some() && self.route == route
    }

    /// Whether it ends at a cell that the host no longer lists.
    pub fn is_cold(&self, listed: &[BelievedCell]) -> bool {
        listed.iter().all(|it| it.route != self.route)
    }

    /// The cells to ask while that is silent. Only if the host no longer lists it is every other one believed.
    pub fn choices(&self, listed: &[BelievedCell]) -> impl Iterator<Item = BelievedCell> {
        let is_gone = self.is_cold(listed);
        let is_new = |it: &BelievedCell| self.current.is_none_or(|current| current.id != it.id);
        let others = listed
            .iter()
            .copied()
            .filter(move |it| is_gone || it.route == self.route && is_new(it));
        self.current.into_iter().chain(self.former).chain(others)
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
                (self.current, self.former) = (Some(from), None);
                (self.route, self.moves) = (from.route, moves);
                ReadHead::Live(record)
            }
            Answer::VolumeState(VolumeState::Moved { to, moves })
                if moves > self.moves || (moves == self.moves && from.route == self.route) =>
            {
                self.moves = moves;
                self.go_to(BelievedCell::new(to, from.signer_serial));
                return if self.current == Some(from) {
                    TrailNews::InTransit
                } else {
                    TrailNews::Moved
                };
            }
            Answer::VolumeState(VolumeState::Destroyed) => ReadHead::Destroyed,
            _ if from.route != self.route => return TrailNews::InTransit,
            Answer::VolumeState(VolumeState::Unknown)
                if self.moves == 0 && Some(lineage) == self.born_in =>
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
            | Answer::NotEntered
            | Answer::Revocations(_) => {
                return TrailNews::InTransit;
            }
        };
        TrailNews::Found(head)
    }
}
