//! A cell's genesis rules, which give its lineage, and its certificate, which gives its identity.

use crate::authority::{Authority, MAX_ROOTS};
use crate::ids::{CellId, Hash, Lineage, MAX_ZONE_NAME, MemberId, PublicKey, Route, SeatId};
use crate::signed::Statement;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// The most seats in a cell, spares included.
pub const MAX_SEATS: usize = 16;
/// The numbers of voters that a cell may have.
pub const VOTER_COUNTS: [u8; 3] = [3, 5, 7];
/// The limit on a new cell's records, and the highest that its operator may set.
pub const MAX_VOLUMES: u64 = 16_000_000;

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
    voters.is_empty() || 2 * most_in_a_zone(voters) < voters.len()
}

pub fn most_in_a_zone(voters: &[&Seat]) -> usize {
    let in_zone = |zone| voters.iter().filter(|seat| seat.zone == zone).count();
    voters.iter().map(|seat| in_zone(seat.zone.as_str())).max().unwrap_or(0)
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
    let are_keys = roots.len() <= MAX_ROOTS && !roots.contains(&PublicKey::NOBODY);
    if distinct && attainable && are_keys { Ok(()) } else { Err(BadRules::Roots) }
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
pub struct CellCertificate {
    pub lineage: Lineage,
    /// Made inside the founding enclave, so no second founding can have it.
    pub key: PublicKey,
    /// Zero at genesis, and higher after each recovery.
    pub generation: u16,
    #[serde(rename = "terms")]
    pub body_hash: Hash,
}

impl Statement for CellCertificate {
    const KIND: &'static str = "charter";
}

impl CellCertificate {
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
