//! What a root holder reads of a bundle, beside its rows: what cells share, and each unusual plan.

use super::bundle::Bundled;
use super::{RootDocument, charters};
use tallyguard_recovery_rules::Proposal;

/// Each statement once, under the cells that it holds for. Then the unusual plans, in full.
pub fn describe_bundle(items: &[Bundled]) -> String {
    let usual = Vec::from_iter(items.iter().filter(|item| !item.document.is_unusual()));
    let notes = usual.iter().flat_map(|item| {
        charters::notes(&item.document).into_iter().map(|note| (note, item.cell.as_str()))
    });
    let mut lines = Vec::new();
    for (cells, notes) in group(group(notes).into_iter().map(|(note, cells)| (cells, note))) {
        lines.push(match cells.len() == items.len() {
            true => "\nFor every cell:".into(),
            false => format!("\nFor {}:", cells.join(", ")),
        });
        lines.extend(notes.iter().map(|note| format!("  - {}", note.replace('\n', "\n    "))));
    }
    let unusual = items.iter().filter(|item| item.document.is_unusual());
    lines.extend(unusual.map(|item| {
        format!("\nThe plan of {} is UNUSUAL.\n{}", item.cell, item.document.describe())
    }));
    lines.join("\n")
}

/// The distinct values of each key, all in the order in which they first come.
fn group<K: PartialEq, V: PartialEq>(pairs: impl Iterator<Item = (K, V)>) -> Vec<(K, Vec<V>)> {
    let mut groups: Vec<(K, Vec<V>)> = Vec::new();
    for (key, value) in pairs {
        match groups.iter_mut().find(|(known, _)| *known == key) {
            Some((_, values)) if values.contains(&value) => {}
            Some((_, values)) => values.push(value),
            None => groups.push((key, vec![value])),
        }
    }
    groups
}

impl RootDocument {
    /// Whether a row and the shared statements would hide something of it.
    pub fn is_unusual(&self) -> bool {
        matches!(self, Self::Proposal(proposal) if !is_routine(proposal))
    }
}

/// The same machines go on, each with its own sound log, and the logs have every order.
fn is_routine(proposal: &Proposal) -> bool {
    let Some(plan) = &proposal.charter.body.recovery else { return false };
    let mut logs = proposal.offers.iter().flat_map(|offer| &offer.statement.unverified().logs);
    let (Some(detail), Some(chosen)) = (&plan.detail, logs.find(|it| it.position == plan.chosen))
    else {
        return false;
    };
    let listed = &detail.operator.seats;
    plan.is_complete()
        && !proposal.charter.has_waiver()
        && plan.found.iter().any(|(_, log)| *log == plan.chosen)
        && listed.len() == chosen.seats.len()
        && listed.iter().all(|seat| chosen.seats.contains(seat))
        && detail.last_order == detail.operator.last_order
        && charters::pending_floors(proposal).is_empty()
        && charters::warnings(proposal).is_empty()
}
