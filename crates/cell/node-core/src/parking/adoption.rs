//! Which keeper a launch would leave its baton with.
//!
//! A keeper's manifest may have been retired by a floor that this member has yet to apply. So the
//! member trusts one only after an entry that it submitted once it had attested that keeper.

use super::check_launch;
use crate::state::Peer;
use tallyguard_protocol::ids::MemberId;
use tallyguard_protocol::parking::{CellRules, PARKING_LEVEL};
use tallyguard_protocol::planted::Bug;

#[derive(Default)]
pub(crate) struct Adoption {
    pub linked: Option<Peer>,
    /// An entry is on its way for this one.
    proposed: Option<Peer>,
    adopted: Option<Peer>,
}

impl Adoption {
    /// For the keeper that has just handed over a baton, and so had the secret.
    pub fn adopt_linked(&mut self) {
        self.adopted = self.linked;
    }

    /// Returns whether the member must now submit an entry.
    pub fn review(&mut self, rules: &CellRules, awaits_entry: bool) -> bool {
        if !awaits_entry || Bug::AnyAttestedKeeperWillDo.is_planted() {
            self.adopted = self.proposed.take().or(self.adopted);
        }
        let is_new = self.linked.is_some() && self.linked != self.proposed.or(self.adopted);
        if is_new && rules.level >= PARKING_LEVEL {
            self.proposed = self.linked;
            return true;
        }
        false
    }

    pub fn keeper(&self, rules: &CellRules) -> Option<MemberId> {
        let keeper = self.adopted.as_ref().filter(|_| self.adopted == self.linked)?;
        check_launch(rules, keeper).is_ok().then_some(keeper.member)
    }
}
