//! Creating volumes in a cell that is one of several. A manifest alone creates nothing there.
//!
//! See [`tallyguard_protocol::naming`]. A cell that release 0.4 set up takes numbered orders of any
//! name instead, until it is restricted.

use super::orders::check_count;
use super::{Outcome, Row, State, StateMachine};
use std::collections::BTreeSet;
use std::sync::LazyLock;
use tallyguard_protocol::ids::{CellId, ProgramId, VolumeId};
use tallyguard_protocol::naming::{EntryStep, EntryTicket, Naming, SignedEntry, Tag, VolumeEntry};
use tallyguard_protocol::order::{
    BENCHMARK_PROGRAM, ENTERED_ONLY, MovingVolume, OrderRefused, SignedOrder,
};
use tallyguard_protocol::planted::Bug;
use tallyguard_protocol::record::{Command, Record, VolumeState};
use tallyguard_protocol::transfer::Binding;

impl State {
    pub fn naming(&self) -> Option<&Naming> {
        self.level_5.as_ref().map(|added| &added.naming)
    }

    fn naming_mut(&mut self) -> Option<&mut Naming> {
        self.level_5.as_mut().map(|added| &mut added.naming)
    }

    pub fn awaits_entries(&self) -> bool {
        static ENTRY: LazyLock<ProgramId> = LazyLock::new(|| ProgramId::new(ENTERED_ONLY));
        self.level >= 4 && self.floors.programs.contains_key(&ENTRY)
    }

    fn is_restricted(&self) -> bool {
        self.naming().is_some_and(|naming| naming.is_restricted)
    }

    fn tag_of(&self, identity: CellId) -> Option<Tag> {
        let order = self.naming()?.tag_order.as_ref()?.unverified();
        Tag::given_by(order).filter(|_| order.cell == identity)
    }

    pub(super) fn restrict(&mut self) {
        self.floors.program_mut(ENTERED_ONLY);
        if let Some(naming) = self.naming_mut() {
            naming.is_restricted = true;
        }
    }

    pub(super) fn take_tag(&mut self, order: &SignedOrder) -> Outcome {
        let is_due = self.is_restricted() && self.tag_of(order.unverified().cell).is_none();
        let naming = self.naming_mut().filter(|_| is_due).ok_or(OrderRefused::NoTagIsDue)?;
        naming.tag_order = Some(order.clone());
        Ok(())
    }

    /// The volumes that this vetted entry would create or take now, or why it would be refused.
    pub fn plan_entry(&self, signed: &SignedEntry) -> Result<BTreeSet<VolumeId>, OrderRefused> {
        let (entry, signer) = (signed.unverified(), signed.delegation());
        check_count(&entry.names)?;
        if signer.serial < self.floors.signer {
            return Err(OrderRefused::SignerRetired);
        }
        let tag = self.tag_of(entry.cell).ok_or(OrderRefused::NotItsTag)?;
        let program = entry.program.as_deref().map(ProgramId::new);
        let ticket = entry.ticket();
        let (takes, mut changed) = (self.ticket_to_keep(entry).is_some(), BTreeSet::new());
        for name in &entry.names {
            if Tag::ending(name) != Some(tag) && !Bug::EntryIgnoresTheTag.is_planted() {
                return Err(OrderRefused::NotItsTag);
            }
            let volume = VolumeId::new(self.lineage, name);
            let holder = |row: &Row| EntryTicket::on(row.binding).filter(|_| self.level >= 6);
            match self.rows.get(volume).map(|row| (row, holder(row))) {
                None => _ = changed.insert(volume),
                // The command's own manifest may have booted by now.
                Some((row, _)) if takes && !is_unused(row) => {}
                Some((row, holder))
                    if is_unused_and_free_for(row, program) && holder.or(ticket) == ticket =>
                {
                    changed.extend((takes && holder.is_none()).then_some(volume))
                }
                Some(_) => return Err(OrderRefused::NotNew(volume)),
            }
        }
        let new = changed.iter().filter(|&&it| self.rows.get(it).is_none()).count() as u64;
        self.share_after(signer, new)?;
        if new > self.room() {
            return Err(OrderRefused::CellFull);
        }
        Ok(changed)
    }

    fn ticket_to_keep(&self, entry: &VolumeEntry) -> Option<EntryTicket> {
        entry.ticket().filter(|_| self.level >= 6 && entry.step() == Some(EntryStep::Take))
    }
}

fn is_unused(row: &Row) -> bool {
    matches!(row.volume_state, VolumeState::Live(record) if record.counter == 0)
}

/// Whether it may be what an earlier entry for `program` has left.
fn is_unused_and_free_for(row: &Row, program: Option<ProgramId>) -> bool {
    is_unused(row) && (row.binding.program.is_none() || row.binding.program == program)
}

impl StateMachine {
    /// Whether the volume has no record, and only an entry may give it one.
    pub(super) fn awaits_entry(&self, volume: VolumeId) -> bool {
        self.state.rows.get(volume).is_none() && self.state.awaits_entries()
    }

    /// Whether the name has no record and ends like a tag, so that another cell may have it.
    pub(super) fn is_kept_for_an_entry(&self, volume: &MovingVolume) -> bool {
        self.state.level >= 6
            && Tag::ending(&volume.name).is_some()
            && self.state.rows.get(volume.id()).is_none()
    }

    /// Whether `program`'s `command` must fail for want of an entry.
    pub(super) fn lacks_entry(
        &self,
        volume: VolumeId,
        program: ProgramId,
        command: &Command,
    ) -> bool {
        let is_benchmarks = || {
            matches!(command, Command::Claim { .. })
                && program == ProgramId::new(BENCHMARK_PROGRAM)
                && !self.state.is_restricted()
        };
        self.awaits_entry(volume) && !is_benchmarks()
    }

    pub(super) fn enter(&mut self, signed: &SignedEntry) -> Outcome {
        let (changed, signer) = (self.state.plan_entry(signed)?, signed.delegation());
        let program = signed.unverified().program.as_deref().map(ProgramId::new);
        let new =
            Vec::from_iter(changed.iter().copied().filter(|&it| self.state.rows.get(it).is_none()));
        self.within_share(signer, new.clone(), |this| {
            new.iter().for_each(|&volume| this.create(volume, program));
            Ok(())
        })?;
        if let Some(ticket) = self.state.ticket_to_keep(signed.unverified()) {
            for volume in changed {
                let row = self.row(volume);
                self.set(volume, Row::new(row.volume_state, ticket.put_on(row.binding)));
            }
        }
        if let Some(naming) = self.state.naming_mut().filter(|_| !new.is_empty()) {
            let entered = naming.entered.entry(signer.key).or_default();
            entered.serial = signer.serial;
            entered.volumes = entered.volumes.saturating_add(new.len() as u64);
        }
        Ok(())
    }

    /// It changes no record that exists, so it gives no volume away.
    pub(super) fn enter_by_order(&mut self, volumes: &[MovingVolume], to_leave: bool) -> Outcome {
        check_count(volumes)?;
        let is_barred =
            self.state.is_restricted() || volumes.iter().any(|it| self.is_kept_for_an_entry(it));
        if is_barred && !Bug::RestrictedCellTakesOldEntries.is_planted() {
            return Err(OrderRefused::NotItsTag);
        }
        if let Some(stranger) = volumes.iter().find(|it| it.born_in != self.state.lineage) {
            return Err(OrderRefused::NotHere(stranger.id()));
        }
        let volumes = Vec::from_iter(volumes.iter().map(MovingVolume::id));
        if (!to_leave || self.state.is_leaving()) && !self.has_room_for(volumes.iter().copied()) {
            return Err(OrderRefused::CellFull);
        }
        for volume in volumes {
            if self.volume_state(volume) == VolumeState::Unknown {
                self.create(volume, None);
            }
        }
        Ok(())
    }

    fn create(&mut self, volume: VolumeId, program: Option<ProgramId>) {
        let binding = Binding { program, ..Binding::default() };
        self.set(volume, Row::new(VolumeState::Live(Record::UNBORN), binding));
    }
}
