//! How many live volumes each release has. It is kept as rows change, since anyone may ask.

use super::{Row, StateMachine};
use std::collections::BTreeMap;
use tallyguard_protocol::admin::PAGE_ITEMS;
use tallyguard_protocol::census::ReleaseCount;
use tallyguard_protocol::ids::ProgramId;
use tallyguard_protocol::record::VolumeState;

type ProgramAndVersion = (Option<ProgramId>, Option<u32>);

#[derive(Debug, Clone, Default)]
pub(super) struct Census(BTreeMap<ProgramAndVersion, u64>);

impl Census {
    pub fn of<'a>(rows: impl Iterator<Item = &'a Row>) -> Self {
        let mut census = Self::default();
        rows.for_each(|row| census.note(&Row::UNKNOWN, row));
        census
    }

    pub fn note(&mut self, old: &Row, new: &Row) {
        let (old, new) = (release_of(old), release_of(new));
        if old == new {
            return;
        }
        if let Some(old) = old
            && let Some(count @ 2..) = self.0.remove(&old)
        {
            self.0.insert(old, count - 1);
        }
        if let Some(new) = new {
            *self.0.entry(new).or_default() += 1;
        }
    }
}

fn release_of(row: &Row) -> Option<ProgramAndVersion> {
    let VolumeState::Live(record) = &row.volume_state else { return None };
    Some((row.binding.program, (record.epoch > 0).then_some(record.security_version)))
}

impl StateMachine {
    /// Whether it is cordoned, and has no live volume left.
    pub fn is_drained(&self) -> bool {
        self.state.volume_limit == 0 && self.census.0.is_empty()
    }

    /// How many volumes are live, and as many of their releases as fit a page.
    pub fn census(&self) -> (u64, Vec<ReleaseCount>) {
        let count = |(&(program, security_version), &volumes)| ReleaseCount {
            program,
            security_version,
            volumes,
        };
        (self.census.0.values().sum(), self.census.0.iter().take(PAGE_ITEMS).map(count).collect())
    }
}
