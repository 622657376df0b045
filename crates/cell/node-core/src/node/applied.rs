//! Cheap views of what a member has applied, for audits that look after every step.

use super::{Node, NodeStage};
use std::collections::BTreeSet;
use tallyguard_protocol::ids::{CellId, MemberId, VolumeId};
use tallyguard_protocol::record::VolumeState;

impl<T> Node<T> {
    /// The term in which this node believes that it leads, and so takes orders.
    pub fn leading_term(&self) -> Option<u64> {
        let NodeStage::Member(me) = &self.stage else { return None };
        (me.consensus.leads() && !me.halted).then(|| me.consensus.term())
    }

    /// A member's term, and who has its vote in that term.
    pub fn ballot(&self) -> Option<(u64, Option<MemberId>)> {
        let NodeStage::Member(me) = &self.stage else { return None };
        Some((me.consensus.term(), me.consensus.vote()))
    }

    /// The term and index of the last entry that it has applied.
    pub fn last_applied(&self) -> (u64, u64) {
        self.stage.cell().map_or((0, 0), |(_, state)| (state.term, state.index))
    }

    /// The identity whose logs made this one.
    pub fn recovered_from(&self) -> Option<CellId> {
        Some(self.stage.cell()?.0.body.recovery.as_ref()?.from)
    }

    /// The members whose logs made this identity, if its plan did without some voter's log.
    pub fn sources_of_a_partial_plan(&self) -> Option<Vec<MemberId>> {
        let plan =
            self.stage.cell()?.0.body.recovery.as_ref().filter(|it| !it.missing.is_empty())?;
        Some(plan.found.iter().map(|(_, log)| log.member).collect())
    }

    /// The voters, spares and joiners as of that entry.
    pub fn members(&self) -> impl Iterator<Item = MemberId> {
        self.stage
            .cell()
            .into_iter()
            .flat_map(|(_, state)| state.membership.members.keys().copied())
    }

    /// What the entries up to that one make of `volume`.
    pub fn applied_volume_state(&self, volume: VolumeId) -> Option<VolumeState> {
        Some(self.stage.cell()?.1.rows.get(volume)?.volume_state)
    }

    /// The voters as of that entry, and during a change of voters the outgoing voters too.
    pub fn voter_sets(&self) -> impl Iterator<Item = &BTreeSet<MemberId>> {
        self.stage.cell().into_iter().flat_map(|(_, state)| state.membership.voter_sets())
    }
}
