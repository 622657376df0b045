//! Creating volumes before they boot. In a cell that is one of several, a manifest alone creates nothing.
//!
//! See [`tallyguard_protocol::naming`]. A cell that release 0.4 set up takes numbered orders of any
//! name instead, until it is restricted.

use super::orders::check_count;
use super::{Body, Outcome, Row, State, StateMachine};
use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock};
use tallyguard_protocol::authority::{Authority, Delegation};
use tallyguard_protocol::ids::{CellId, Hash, ProgramId, VolumeId};
use tallyguard_protocol::naming::{
    EntryStep, EntryTicket, Naming, PLAIN_CREATIONS_FROM_LEVEL, SignedCreation, SignedEntry, Tag,
};
use tallyguard_protocol::order::{
    BENCHMARK_PROGRAM, ENTERED_ONLY, MovingVolume, OrderRefused, SignedOrder,
};
use tallyguard_protocol::planted::Bug;
use tallyguard_protocol::record::{Command, Record, VolumeState};
use tallyguard_protocol::signed::{Statement, Untrusted};
use tallyguard_protocol::transfer::Binding;

/// Either kind of request for new volumes.
#[derive(Clone)]
pub(crate) enum AnyEntry {
    Entry(Arc<SignedEntry>),
    Creation(Arc<SignedCreation>),
}

impl AnyEntry {
    /// Returns the subject of its receipt.
    pub fn verify(&self, authority: &Authority) -> Result<Hash, Untrusted> {
        match self {
            Self::Entry(signed) => signed.verify(authority).map(Statement::hash),
            Self::Creation(signed) => signed.verify(authority).map(Statement::hash),
        }
    }

    pub fn terms(&self) -> EntryTerms<'_> {
        match self {
            Self::Entry(signed) => EntryTerms::from(&**signed),
            Self::Creation(signed) => EntryTerms::from(&**signed),
        }
    }

    pub fn into_body(self) -> Body {
        match self {
            Self::Entry(signed) => Body::Enter(signed),
            Self::Creation(signed) => Body::Create(signed),
        }
    }
}

/// What either kind asks for.
#[derive(Clone, Copy)]
pub(crate) struct EntryTerms<'a> {
    pub cell: CellId,
    names: &'a [String],
    program: Option<ProgramId>,
    signer: &'a Delegation,
    rule: TicketRule,
}

#[derive(Clone, Copy)]
enum TicketRule {
    /// Release 0.5's entries have no ticket.
    Begin(Option<EntryTicket>),
    Take(EntryTicket),
    Create(EntryTicket),
}

impl<'a> From<&'a SignedEntry> for EntryTerms<'a> {
    fn from(signed: &'a SignedEntry) -> Self {
        let (entry, signer) = (signed.unverified(), signed.delegation());
        let rule = match (entry.step(), entry.ticket()) {
            (Some(EntryStep::Take), Some(ticket)) => TicketRule::Take(ticket),
            (_, ticket) => TicketRule::Begin(ticket),
        };
        let program = entry.program.as_deref().map(ProgramId::new);
        Self { cell: entry.cell, names: &entry.names, program, signer, rule }
    }
}

impl<'a> From<&'a SignedCreation> for EntryTerms<'a> {
    fn from(signed: &'a SignedCreation) -> Self {
        let (it, signer) = (signed.unverified(), signed.delegation());
        let program = it.program.as_deref().map(ProgramId::new);
        Self {
            cell: it.cell,
            names: &it.names,
            program,
            signer,
            rule: TicketRule::Create(it.ticket),
        }
    }
}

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
    pub(crate) fn plan_entry(&self, terms: EntryTerms) -> Result<BTreeSet<VolumeId>, OrderRefused> {
        let EntryTerms { cell, names, program, signer, rule } = terms;
        check_count(names)?;
        if signer.serial < self.floors.signer {
            return Err(OrderRefused::SignerRetired);
        }
        let (tag, takes_plain_names) = (self.tag_of(cell), self.takes_plain_names(rule));
        if tag.is_none() && !takes_plain_names {
            return Err(OrderRefused::NotItsTag);
        }
        let mut changed = BTreeSet::new();
        for name in names {
            let is_its = Tag::ending(name).map_or(takes_plain_names, |it| Some(it) == tag);
            if !is_its && !Bug::EntryIgnoresTheTag.is_planted() {
                return Err(OrderRefused::NotItsTag);
            }
            let volume = VolumeId::new(self.lineage, name);
            let changes =
                self.rows.get(volume).map_or(Some(true), |it| self.meet(it, program, rule));
            changed.extend(changes.ok_or(OrderRefused::NotNew(volume))?.then_some(volume));
        }
        let new = changed.iter().filter(|&&it| self.rows.get(it).is_none()).count() as u64;
        self.share_after(signer, new)?;
        if new > self.room() {
            return Err(OrderRefused::CellFull);
        }
        Ok(changed)
    }

    /// Only while no other cell can have the name.
    fn takes_plain_names(&self, rule: TicketRule) -> bool {
        matches!(rule, TicketRule::Create(_) | TicketRule::Take(_))
            && self.level >= PLAIN_CREATIONS_FROM_LEVEL
            && (!self.awaits_entries() || Bug::AnyCellCreatesPlainNames.is_planted())
    }

    /// Whether an entry changes a `row` that exists. None if that refuses it.
    fn meet(&self, row: &Row, program: Option<ProgramId>, rule: TicketRule) -> Option<bool> {
        let (is_free, holder) =
            (is_unused_and_free_for(row, program), EntryTicket::on(row.binding));
        match rule {
            _ if self.level < 6 => is_free.then_some(false),
            TicketRule::Begin(ticket) => (is_free && holder.or(ticket) == ticket).then_some(false),
            // Release 0.6 sends it after its manifests, which may have booted by now.
            TicketRule::Take(_) if !is_unused(row) => Some(false),
            TicketRule::Take(ticket) => {
                (is_free && holder.is_none_or(|it| it == ticket)).then_some(holder.is_none())
            }
            TicketRule::Create(ticket) => {
                let is_its = match holder {
                    Some(holder) => holder == ticket || Bug::CreationIgnoresTheTicket.is_planted(),
                    None => Bug::CreationTakesAnUntakenName.is_planted(),
                };
                (is_free && is_its).then_some(false)
            }
        }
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

    pub(super) fn enter(&mut self, terms: EntryTerms) -> Outcome {
        let (changed, EntryTerms { program, signer, rule, .. }) =
            (self.state.plan_entry(terms)?, terms);
        let new =
            Vec::from_iter(changed.iter().copied().filter(|&it| self.state.rows.get(it).is_none()));
        self.within_share(signer, new.clone(), |this| {
            new.iter().for_each(|&volume| this.create(volume, program));
            Ok(())
        })?;
        if let TicketRule::Take(ticket) | TicketRule::Create(ticket) = rule
            && self.state.level >= 6
        {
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
