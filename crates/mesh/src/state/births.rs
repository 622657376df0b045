//! Creating volumes in a cell that is one of several.
//!
//! A name has another id in each cell, so no cell can tell that it is in use in another. The
//! operator looks in them all, and then enters it in one. A manifest alone creates nothing.

use super::orders::check_count;
use super::{Outcome, Row, StateMachine};
use tallyguard_protocol::ids::{ProgramId, VolumeId};
use tallyguard_protocol::order::{BENCHMARK_PROGRAM, ENTERED_ONLY, MovingVolume, OrderRefused};
use tallyguard_protocol::record::{Command, Record, VolumeState};
use tallyguard_protocol::transfer::Binding;

impl StateMachine {
    /// Whether the volume has no record, and only an entry may give it one.
    pub(super) fn awaits_entry(&self, volume: VolumeId) -> bool {
        self.state.level >= 4
            && self.state.rows.get(volume).is_none()
            && self.state.floors.programs.contains_key(&ProgramId::new(ENTERED_ONLY))
    }

    /// Whether `program`'s `command` must fail for want of an entry.
    pub(super) fn lacks_entry(
        &self,
        volume: VolumeId,
        program: ProgramId,
        command: &Command,
    ) -> bool {
        let is_benchmarks = || {
            matches!(command, Command::Claim { .. }) && program == ProgramId::new(BENCHMARK_PROGRAM)
        };
        self.awaits_entry(volume) && !is_benchmarks()
    }

    /// It changes no record that exists, so it gives no volume away.
    pub(super) fn enter(
        &mut self,
        volumes: &[MovingVolume],
        program: Option<ProgramId>,
        to_leave: bool,
    ) -> Outcome {
        check_count(volumes)?;
        if let Some(stranger) = volumes.iter().find(|it| it.born_in != self.state.lineage) {
            return Err(OrderRefused::NotHere(stranger.id()));
        }
        let volumes = Vec::from_iter(volumes.iter().map(MovingVolume::id));
        if (!to_leave || self.state.is_leaving()) && !self.has_room_for(volumes.iter().copied()) {
            return Err(OrderRefused::CellFull);
        }
        let binding = Binding { program, ..Binding::default() };
        for volume in volumes {
            if self.volume_state(volume) == VolumeState::Unknown {
                self.set(volume, Row::new(VolumeState::Live(Record::UNBORN), binding));
            }
        }
        Ok(())
    }
}
