//! A cell's genesis rules, which give its lineage, and its charter, which gives its identity.

use crate::authority::{Authority, MAX_ROOTS};
use crate::founding::Recovery;
use crate::ids::{CellId, Hash, Lineage, MemberId, PublicKey, Route, SeatId};
use crate::signed::{Signed, Statement, Untrusted};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::ops::Deref;

/// The most seats in a cell, spares included.
pub const MAX_SEATS: usize = 16;
/// The numbers of voters that a cell may have.
pub const VOTER_COUNTS: [u8; 3] = [3, 5, 7];
/// The limit on a new cell's records, and the highest that its owner may set.
pub const MAX_VOLUMES: u64 = 16_000_000;
const MAX_ZONE_NAME: usize = 64;

/// A place for one node, bound to one machine.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Seat {
    pub id: SeatId,
    pub machine: PublicKey,
    pub zone: String,
}

/// Whether these voters keep a majority when any one zone is lost.
pub fn survives_a_zone(voters: &[&Seat]) -> bool {
    let in_zone = |zone| voters.iter().filter(|seat| seat.zone == zone).count();
    voters.iter().all(|seat| 2 * in_zone(seat.zone.as_str()) < voters.len())
}

/// Why some rules or seats cannot make a cell.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum BadRules {
    #[error(
        "there must be 1 to {MAX_ROOTS} distinct root keys, and a threshold from 1 to their number"
    )]
    Roots,
    #[error("a cell has 3, 5 or 7 voters, not {0}")]
    VoterCount(u8),
    #[error("{voters} voters need {voters} to {MAX_SEATS} seats, not {seats}")]
    SeatCount { voters: u8, seats: usize },
    #[error("seat {0} repeats another seat's number or machine")]
    RepeatedSeat(SeatId),
    #[error("the zone of seat {0} needs a name of 1 to {MAX_ZONE_NAME} bytes")]
    ZoneName(SeatId),
    #[error(
        "one zone would hold half of the votes or more; spread the seats over at least three zones"
    )]
    Zones,
}

pub fn check_roots(Authority { roots, threshold, .. }: &Authority) -> Result<(), BadRules> {
    let distinct = roots.iter().collect::<BTreeSet<_>>().len() == roots.len();
    let attainable = (1..=roots.len()).contains(&(*threshold).into());
    if distinct && attainable && roots.len() <= MAX_ROOTS { Ok(()) } else { Err(BadRules::Roots) }
}

/// Checks that `voters` of these seats can vote without any zone holding half.
pub fn check_seats(seats: &[&Seat], voters: u8) -> Result<(), BadRules> {
    if !VOTER_COUNTS.contains(&voters) {
        return Err(BadRules::VoterCount(voters));
    }
    if !(voters.into()..=MAX_SEATS).contains(&seats.len()) {
        return Err(BadRules::SeatCount { voters, seats: seats.len() });
    }
    let mut usable = 0;
    for (at, seat) in seats.iter().enumerate() {
        let earlier = &seats[..at];
        if earlier.iter().any(|other| other.id == seat.id || other.machine == seat.machine) {
            return Err(BadRules::RepeatedSeat(seat.id));
        }
        if !(1..=MAX_ZONE_NAME).contains(&seat.zone.len()) {
            return Err(BadRules::ZoneName(seat.id));
        }
        let in_zone = earlier.iter().filter(|other| other.zone == seat.zone).count();
        usable += u8::from(in_zone < usize::from(voters / 2));
    }
    if usable < voters { Err(BadRules::Zones) } else { Ok(()) }
}

/// What a cell allows once it has lost its majority.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self", rename_all = "snake_case")]
pub enum RecoveryRule {
    Forbidden,
    /// Programs follow the activation of a successor.
    Allowed,
    /// Programs refuse a successor until they have manifests that pin it.
    WithNewManifests,
}

// Release 0.1 had a boolean here. The first two variants have its bytes, and keep its JSON.
impl Serialize for RecoveryRule {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Forbidden | Self::Allowed => serializer.serialize_bool(*self == Self::Allowed),
            Self::WithNewManifests => Self::serialize(self, serializer),
        }
    }
}

impl<'de> Deserialize<'de> for RecoveryRule {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        #[serde(untagged, expecting = "true, false or \"with_new_manifests\"")]
        enum Json {
            IsAllowed(bool),
            Named(#[serde(with = "RecoveryRule")] RecoveryRule),
        }
        if !deserializer.is_human_readable() {
            return Self::deserialize(deserializer);
        }
        Ok(match Json::deserialize(deserializer)? {
            Json::IsAllowed(false) => Self::Forbidden,
            Json::IsAllowed(true) => Self::Allowed,
            Json::Named(rule) => rule,
        })
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GenesisRules {
    pub authority: Authority,
    /// The first `voters` of these vote at first; the rest are spares.
    pub seats: Vec<Seat>,
    pub voters: u8,
    #[serde(rename = "recovery_allowed")]
    pub recovery: RecoveryRule,
    pub nonce: Hash,
}

impl GenesisRules {
    pub fn check(&self) -> Result<(), BadRules> {
        check_roots(&self.authority)?;
        let seats: Vec<&Seat> = self.seats.iter().collect();
        check_seats(&seats, self.voters)?;
        check_seats(&seats[..self.voters.into()], self.voters)
    }

    pub fn origin(&self) -> Origin {
        Origin {
            authority: self.authority.clone(),
            rules: Hash::of("tallyguard genesis rules", self),
        }
    }

    pub fn lineage(&self) -> Lineage {
        self.origin().lineage()
    }
}

/// Genesis rules in short: enough to tie a lineage to its root keys.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Origin {
    pub authority: Authority,
    pub rules: Hash,
}

impl Origin {
    pub fn lineage(&self) -> Lineage {
        Lineage(Hash::of("tallyguard lineage", self).0)
    }
}

/// A cell's identity, and where relays find it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CellRef {
    pub id: CellId,
    pub route: Route,
}

/// A charter in short. Its hash is the cell's identity, and it is what the roots sign.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CellCard {
    pub lineage: Lineage,
    /// Made inside the founding enclave, so no second founding can have it.
    pub key: PublicKey,
    /// Zero at genesis, and higher after each recovery.
    pub generation: u16,
    pub terms: Hash,
}

impl Statement for CellCard {
    const KIND: &'static str = "charter";
}

impl CellCard {
    pub fn id(&self) -> CellId {
        CellId(self.hash().0)
    }

    pub fn reference(&self) -> CellRef {
        CellRef { id: self.id(), route: self.lineage.route() }
    }
}

/// A member and the seat that it holds.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Seated {
    pub seat: SeatId,
    pub member: MemberId,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Terms {
    pub rules: GenesisRules,
    /// The first voters.
    pub founders: Vec<Seated>,
    /// The founder that made the cell's key and holds its first state.
    pub keeper: MemberId,
    pub recovery: Option<Recovery>,
}

/// The founding document of one cell identity.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Charter {
    pub card: Signed<CellCard>,
    pub terms: Terms,
}

impl Charter {
    pub fn id(&self) -> CellId {
        self.card.unverified().id()
    }

    pub fn reference(&self) -> CellRef {
        self.card.unverified().reference()
    }

    /// The identities that this one was recovered from, the latest first.
    pub fn predecessors(&self) -> Vec<CellId> {
        let Some(plan) = &self.terms.recovery else { return Vec::new() };
        let earlier = plan.detail.iter().flat_map(|detail| &detail.earlier);
        std::iter::once(&plan.from).chain(earlier).copied().collect()
    }

    /// Such a plan was checked against nothing but the logs, and its cell needed no activation.
    pub fn is_recovery_by_release_0_1(&self) -> bool {
        self.terms.recovery.as_ref().is_some_and(|plan| plan.detail.is_none())
    }

    /// The card, if it describes these terms. A root signs only after this has passed.
    pub fn matching_card(&self) -> Result<&CellCard, Untrusted> {
        let card = self.card.unverified();
        if card.terms != self.terms.hash() || card.lineage != self.terms.rules.lineage() {
            return Err(Untrusted::AlteredCharter);
        }
        Ok(card)
    }

    /// Checks that the roots of `origin`'s lineage signed exactly this charter.
    pub fn verify(&self, origin: &Origin) -> Result<&CellCard, Untrusted> {
        if self.matching_card()?.lineage != origin.lineage() {
            return Err(Untrusted::OtherCell("charter"));
        }
        origin.authority.verify(&self.card)
    }

    /// Like [`Self::verify`], for a charter that is kept.
    pub fn into_verified(self, origin: &Origin) -> Result<VerifiedCharter, Untrusted> {
        self.verify(origin)?;
        Ok(VerifiedCharter(self))
    }
}

/// A charter that has passed [`Charter::verify`].
#[derive(Debug, Clone)]
pub struct VerifiedCharter(Charter);

impl VerifiedCharter {
    pub fn card(&self) -> &CellCard {
        self.0.card.unverified()
    }
}

impl Deref for VerifiedCharter {
    type Target = Charter;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}
