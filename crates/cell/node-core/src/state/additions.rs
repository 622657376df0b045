//! What each level adds to the state, and how a state of any level is encoded.
//!
//! The encoding has no field names, so the fields of [`State`] and every type in them are frozen as
//! level 2 has them. Each later level has a struct of its own, which exists once the cell has
//! reached that level, and which is encoded after the rest. So a cell's snapshots and checkpoints
//! are, byte for byte, those of the release that its level belongs to.

use super::State;
use super::floor_shares::TakenByKeys;
use super::owed_numbers::OwedNumbers;
use serde::de::{DeserializeOwned, Error, SeqAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::collections::{BTreeMap, VecDeque};
use tallyguard_protocol::ids::{OwnerId, PublicKey};
use tallyguard_protocol::naming::Naming;
use tallyguard_protocol::wire::Format;

/// Each level's additions are a byte string, so a release can decode a state of a later level far
/// enough to say which level that is.
const ADDITIONS: Format = Format::new("additions to the state", 1);

/// What level 3 adds to the state.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Level3 {
    pub(super) orders: super::orders::LatestOrders,
    /// How many records each limited key's orders have added.
    pub records_added: BTreeMap<PublicKey, u64>,
    pub(super) event_details: super::event_details::EventDetails,
}

/// What level 4 adds to the state.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Level4 {
    pub(super) revocations: TakenByKeys,
    pub(super) program_floors: TakenByKeys,
    /// How many records each limited key's boots have added.
    pub(super) records_booted: BTreeMap<PublicKey, u64>,
    /// The last launches whose key had no share left for their volume, each with that key.
    pub(super) over_share: VecDeque<(OwnerId, PublicKey)>,
}

/// What level 5 adds to the state.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Level5 {
    pub(super) naming: Naming,
}

/// What level 6 adds to the state.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Level6 {
    pub(super) owed_numbers: OwedNumbers,
}

/// What level 7 adds to the state.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Level7 {}

/// What level 8 adds to the state.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Level8 {}

impl State {
    /// The only way in which the level changes. A field that starts from the older state gets its
    /// value here.
    pub fn raise_level(&mut self, level: u8) {
        self.level = self.level.max(level);
        if self.level >= 3 && self.level_3.is_none() {
            self.level_3 = Some(Level3::default());
            self.end_returned_moves();
            self.stamp_events(None);
        }
        if self.level >= 4 {
            self.level_4.get_or_insert_default();
        }
        if self.level >= 5 {
            self.level_5.get_or_insert_default();
            self.close_if_leaving();
        }
        if self.level >= 6 && self.level_6.is_none() {
            self.level_6.get_or_insert_default().owed_numbers =
                OwedNumbers::from_number(self.next_order());
        }
        if self.level >= 7 {
            self.level_7.get_or_insert_default();
        }
        if self.level >= 8 {
            self.level_8.get_or_insert_default();
        }
    }
}

/// The frozen fields alone.
struct Base<S>(S);

impl Serialize for Base<&State> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        State::serialize(self.0, to)
    }
}

impl<'de> Deserialize<'de> for Base<State> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        State::deserialize(from).map(Self)
    }
}

impl Serialize for State {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let Some(level_3) = &self.level_3 else { return Base(self).serialize(to) };
        let mut parts = to.serialize_tuple(2)?;
        parts.serialize_element(&Base(self))?;
        let mut additions = vec![ADDITIONS.encode(level_3)];
        additions.extend(self.level_4.as_ref().map(|level_4| ADDITIONS.encode(level_4)));
        additions.extend(self.level_5.as_ref().map(|level_5| ADDITIONS.encode(level_5)));
        additions.extend(self.level_6.as_ref().map(|level_6| ADDITIONS.encode(level_6)));
        additions.extend(self.level_7.as_ref().map(|level_7| ADDITIONS.encode(level_7)));
        additions.extend(self.level_8.as_ref().map(|level_8| ADDITIONS.encode(level_8)));
        parts.serialize_element(&additions)?;
        parts.end()
    }
}

impl<'de> Deserialize<'de> for State {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_tuple(2, StateVisitor)
    }
}

struct StateVisitor;

impl<'de> Visitor<'de> for StateVisitor {
    type Value = State;

    fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("a state, and what its level adds")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<State, A::Error> {
        let Base::<State>(mut state) = parts.next_element()?.ok_or_else(cut_short)?;
        if state.level >= 3 {
            let additions: Vec<Vec<u8>> = parts.next_element()?.ok_or_else(cut_short)?;
            let mut reached = (3..=state.level).map(|level| additions.get(usize::from(level - 3)));
            state.level_3 = reached.next().map(decode).transpose()?;
            state.level_4 = reached.next().map(decode).transpose()?;
            state.level_5 = reached.next().map(decode).transpose()?;
            state.level_6 = reached.next().map(decode).transpose()?;
            state.level_7 = reached.next().map(decode).transpose()?;
            state.level_8 = reached.next().map(decode).transpose()?;
        }
        Ok(state)
    }
}

fn decode<T: DeserializeOwned, E: Error>(added: Option<&Vec<u8>>) -> Result<T, E> {
    ADDITIONS.decode(added.ok_or_else(cut_short)?).map_err(E::custom)
}

fn cut_short<E: Error>() -> E {
    E::custom("the state is cut short")
}

#[cfg(test)]
impl State {
    pub fn blank_at(level: u8) -> Self {
        let mut state = Self::blank(&tallyguard_protocol::testbed::Testbed::new(1).rules(3, 0));
        state.raise_level(level);
        state
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state::LEVEL;
    use tallyguard_protocol::wire::NODE_LOG;

    #[test]
    fn a_state_has_additions_from_their_level_on_and_what_follows_it_still_decodes() {
        for level in 0..=LEVEL + 1 {
            let bytes = NODE_LOG.encode(&(State::blank_at(level), "next"));
            let (state, next): (State, &str) = NODE_LOG.decode(&bytes).unwrap();
            assert_eq!((state.level, state.level_3.is_some(), next), (level, level >= 3, "next"));
            assert_eq!(state.level_4.is_some(), level >= 4);
            assert_eq!(state.level_5.is_some(), level >= 5);
            assert_eq!(state.level_6.is_some(), level >= 6);
            assert_eq!(state.level_7.is_some(), level >= 7);
            assert_eq!(state.level_8.is_some(), level >= 8);
        }
    }

    #[test]
    fn a_state_without_the_additions_of_its_level_is_refused() {
        let bytes = NODE_LOG.encode(&Base(&State::blank_at(3)));
        assert!(NODE_LOG.decode::<State>(&bytes).is_err());
    }
}
