//! Creating volumes.
//!
//! A name has another id in each cell, so no cell can tell that it is in use in another. Instead each
//! cell is restricted to the names that end in its own [`Tag`], and a [`VolumeCreation`] creates
//! those. Below level 7 a [`VolumeEntry`] does. A mesh's only cell takes creations of plain names.

use crate::authority::{Authority, Delegated};
use crate::floors::FloorLevels;
use crate::ids::{CellId, Hash, PublicKey, prefix};
use crate::limits::{Limits, OrderKind};
use crate::order::{Action, ENTERED_ONLY, Order, SignedOrder};
use crate::signed::Statement;
use crate::status::CellView;
use crate::transfer::Binding;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::num::NonZeroU32;

pub const TAGS_FROM_LEVEL: u8 = 5;
pub const CREATIONS_FROM_LEVEL: u8 = 7;
pub const PLAIN_CREATIONS_FROM_LEVEL: u8 = 8;

/// What ends every name that one identity of a restricted cell creates.
///
/// Its salt is fresh, so no older name bears it. A recovery changes it, so a name whose record was
/// lost cannot be created again.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Tag(u64);

impl Tag {
    /// None unless it is an [`Action::Tag`].
    pub fn given_by(order: &Order) -> Option<Self> {
        let Action::Tag { salt } = order.action else { return None };
        let hash = Hash::of("tallyguard cell tag", &(order.cell, salt));
        Some(Self(u64::from_be_bytes(prefix(&hash.0))))
    }

    /// None unless `name` ends in `@` and 16 hex digits, in lower case.
    pub fn ending(name: &str) -> Option<Self> {
        let (_, digits) = name.rsplit_once('@')?;
        let is_digit = |letter| matches!(letter, b'0'..=b'9' | b'a'..=b'f');
        let is_a_tag = digits.len() == 16 && digits.bytes().all(is_digit);
        u64::from_str_radix(digits, 16).ok().filter(|_| is_a_tag).map(Self)
    }

    pub fn name(self, stem: &str) -> String {
        format!("{stem}{self}")
    }
}

impl std::fmt::Display for Tag {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "@{:016x}", self.0)
    }
}

/// Gives an empty record to each of these names that has none, unless any of them is in use.
///
/// It has no number, since a replay changes nothing. So a refusal is not final either.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeEntry {
    pub cell: CellId,
    pub names: Vec<String>,
    /// Whom the records belong to from the start. A verifier's entry names none.
    pub program: Option<String>,
    /// Keeps a host from passing off an earlier receipt, from before a name was used. It may also
    /// hold a [`EntryTicket`], which a cell below level 6 so passes over.
    pub nonce: Hash,
}

pub type SignedEntry = Delegated<VolumeEntry>;

/// Gives each of these names an empty record that bears the ticket, unless any has a record which is in
/// use or does not bear it. Like a [`VolumeEntry`], it has no number, and no refusal is final.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeCreation {
    pub cell: CellId,
    pub names: Vec<String>,
    /// Whom the records belong to from the start. A verifier's names none.
    pub program: Option<String>,
    pub ticket: EntryTicket,
    /// Keeps a host from passing off an earlier receipt, from before a name was used.
    pub nonce: Hash,
}

pub type SignedCreation = Delegated<VolumeCreation>;

/// Stands for the command that calls a name new, and for its retries. A name that has one is new to no other.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EntryTicket(NonZeroU32);

/// At level 6, the two together do what a [`VolumeCreation`] does, but for a record with no ticket.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum EntryStep {
    /// Refuses a name that is in use, and puts the ticket on none.
    Begin,
    /// Puts the ticket on each unused name, and passes over one that is in use.
    Take,
}

impl EntryStep {
    fn label(self) -> &'static [u8; 12] {
        match self {
            Self::Begin => b"begin entry ",
            Self::Take => b"take entry  ",
        }
    }
}

impl EntryTicket {
    pub fn new(seed: Hash) -> Self {
        Self(NonZeroU32::new(u32::from_be_bytes(prefix(&seed.0))).unwrap_or(NonZeroU32::MIN))
    }

    pub fn of_request(id: &str) -> Self {
        Self::new(Hash::of("tallyguard request id", id))
    }

    /// The ticket, the step's label and 16 random bytes.
    pub fn nonce(self, step: EntryStep) -> Hash {
        let mut nonce = Hash::random();
        nonce.0[..4].copy_from_slice(&self.0.get().to_be_bytes());
        nonce.0[4..16].copy_from_slice(step.label());
        nonce
    }

    /// For a volume that has never been claimed.
    pub fn on(binding: Binding) -> Option<Self> {
        NonZeroU32::new(binding.signer_serial).map(Self)
    }

    pub fn put_on(self, binding: Binding) -> Binding {
        Binding { signer_serial: self.0.get(), ..binding }
    }
}

impl VolumeEntry {
    pub fn step(&self) -> Option<EntryStep> {
        [EntryStep::Begin, EntryStep::Take]
            .into_iter()
            .find(|it| self.nonce.0[4..16] == *it.label())
    }

    pub fn ticket(&self) -> Option<EntryTicket> {
        self.step().map(|_| EntryTicket::new(self.nonce))
    }
}

impl Statement for VolumeEntry {
    const KIND: &'static str = "entry of volumes";

    fn is_within(&self, limits: &Limits) -> bool {
        limits.allow_entry(&self.names, self.program.as_deref())
    }
}

impl Statement for VolumeCreation {
    const KIND: &'static str = "creation of volumes";

    fn is_within(&self, limits: &Limits) -> bool {
        limits.allow_creation(&self.names, self.program.as_deref())
    }
}

impl Limits {
    pub fn allow_entry(&self, names: &[String], program: Option<&str>) -> bool {
        self.orders.contains(&OrderKind::SetProgram) && self.allow_names(names, program)
    }

    /// Plain names need no order, since the key's manifests would create them at their first boots.
    pub fn allow_creation(&self, names: &[String], program: Option<&str>) -> bool {
        match names.iter().all(|name| Tag::ending(name).is_none()) {
            true => self.allow_names(names, program),
            false => self.allow_entry(names, program),
        }
    }

    fn allow_names(&self, names: &[String], program: Option<&str>) -> bool {
        names.iter().all(|name| self.allow_volume(name))
            && program.is_none_or(|program| self.allow_program(program))
    }
}

/// Which names a cell creates. Below level 5 it has the default.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Naming {
    pub is_restricted: bool,
    /// The last [`Action::Tag`] that it took, perhaps as an earlier identity.
    pub tag_order: Option<SignedOrder>,
    pub entered: BTreeMap<PublicKey, EnteredByKey>,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EnteredByKey {
    pub serial: u32,
    pub volumes: u64,
}

impl Naming {
    /// The tag of that identity. Only the operator's signature shows that the cell did not choose it.
    pub fn tag(&self, identity: CellId, authority: &Authority) -> Option<Tag> {
        self.verified_order(authority).filter(|it| it.cell == identity).and_then(Tag::given_by)
    }

    /// Whether the operator has ever tagged the cell, and so has introduced it to all the others.
    pub fn was_tagged(&self, authority: &Authority) -> bool {
        self.verified_order(authority).and_then(Tag::given_by).is_some()
    }

    fn verified_order(&self, authority: &Authority) -> Option<&Order> {
        self.tag_order.as_ref()?.verify(authority).ok()
    }
}

impl CellView {
    /// Whether a first boot creates nothing. A restricted cell awaits entries, and so may another.
    pub fn awaits_entries(&self) -> bool {
        self.program_floors.iter().any(|(name, _)| name == ENTERED_ONLY)
    }
}

impl FloorLevels {
    /// A charter with these floors awaits entries from its first moment, whatever its logs have lost.
    pub fn await_entries(&mut self) {
        self.programs.entry(ENTERED_ONLY.into()).or_default();
    }

    pub fn awaits_entries(&self) -> bool {
        self.programs.contains_key(ENTERED_ONLY)
    }
}

/// All that a tool needs to place new volumes, as one member has it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct NamingReport {
    pub nonce: Hash,
    /// The entry that the member had applied.
    pub index: u64,
    pub naming: Naming,
    pub view: CellView,
    /// How many of its records are neither redirects nor tombstones.
    pub live: u64,
}

impl Statement for NamingReport {
    const KIND: &'static str = "report on naming";
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tag_has_one_spelling_and_only_the_end_of_a_name_counts() {
        let tag = Tag(0x00ab_cdef_0123_4567);
        assert_eq!(tag.name("a@b"), "a@b@00abcdef01234567");
        assert_eq!(Tag::ending(&tag.name(&Tag(1).name("a"))), Some(tag));
        for ending in [
            "00abcdef01234567",
            "@00ABCDEF01234567",
            "@+0abcdef01234567",
            "@abcdef01234567",
            "@000abcdef01234567",
            "@00abcdef01234567-1",
        ] {
            assert_eq!(Tag::ending(&format!("a{ending}")), None, "{ending}");
        }
    }
}
