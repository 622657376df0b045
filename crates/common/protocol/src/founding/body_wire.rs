//! A charter's body in binary messages, where one without safeguards has the layout of release 0.2.
//!
//! That release had an optional plan in the last place. An option is encoded as an enum is, so a
//! third variant can carry the safeguards, and an older reader refuses it.

use super::{CharterBody, Recovery, Safeguards};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

#[derive(Serialize, Deserialize)]
enum LastField<R, S> {
    Founding,
    Plan(R),
    WithSafeguards(Option<R>, S),
}

impl Serialize for CharterBody {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() {
            return Self::serialize(self, to);
        }
        let Self { rules, founders, bootstrap_node, recovery, safeguards } = self;
        let last = match (recovery.as_ref(), safeguards) {
            (None, None) => LastField::Founding,
            (Some(plan), None) => LastField::Plan(plan),
            (plan, Some(safeguards)) => LastField::WithSafeguards(plan, safeguards),
        };
        (rules, founders, bootstrap_node, last).serialize(to)
    }
}

impl<'de> Deserialize<'de> for CharterBody {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if from.is_human_readable() {
            return Self::deserialize(from);
        }
        let (rules, founders, bootstrap_node, last): (_, _, _, LastField<Recovery, Safeguards>) =
            Deserialize::deserialize(from)?;
        let (recovery, safeguards) = match last {
            LastField::Founding => (None, None),
            LastField::Plan(plan) => (Some(plan), None),
            LastField::WithSafeguards(plan, safeguards) => (plan, Some(safeguards)),
        };
        Ok(Self { rules, founders, bootstrap_node, recovery, safeguards })
    }
}
