//! The orders that were sent from this mesh directory, and whose outcome it has not learnt.
//!
//! A host can keep such an order, and deliver it at any time until another uses its number. Each is
//! noted before it is sent, so that neither a timeout nor a killed command hides it. The notes hold
//! no signature, because a copy of the directory may reach a host.

use crate::cell::Cell;
use crate::files::document::{Document, create_dir, exists, list_documents};
use anyhow::{Context, Result};
use std::io::ErrorKind;
use std::path::PathBuf;
use tallyguard_protocol::ids::CellId;
use tallyguard_protocol::limits::OrderKind;
use tallyguard_protocol::order::{ListedOrder, Order, OrderRefused};
use tallyguard_protocol::signed::Statement;

impl Document for Order {
    const FORMAT: &'static str = "unanswered order";
}

/// What became of an order that got no receipt.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Fate {
    /// It may yet take effect.
    Open,
    CarriedOut,
    Refused(OrderRefused),
    /// It never took effect, and now never can.
    Void,
    /// It can no longer take effect, but the cell does not remember whether it did.
    Forgotten,
}

/// What a cell has signed about its orders.
pub struct OrderHistory {
    pub cell: CellId,
    pub next: u64,
    /// The oldest first.
    pub latest: Vec<ListedOrder>,
}

impl OrderHistory {
    pub fn fate_of(&self, order: &Order) -> Fate {
        let hash = order.hash();
        let has_passed = order.cell != self.cell || order.sequence < self.next;
        let remembered_from = self.latest.first().map_or(self.next, |first| first.sequence);
        match self.latest.iter().find(|listed| listed.hash == hash).map(|it| &it.outcome) {
            Some(Some(Ok(()))) => Fate::CarriedOut,
            Some(Some(Err(refusal))) => Fate::Refused(refusal.clone()),
            Some(None) => Fate::Open,
            None if !has_passed => Fate::Open,
            None if order.sequence >= remembered_from => Fate::Void,
            None => Fate::Forgotten,
        }
    }
}

impl Fate {
    /// A sentence for the operator.
    pub fn describe(&self, order: &Order) -> String {
        let kind = OrderKind::name(OrderKind::of(&order.action));
        let fate = match self {
            Self::Open => "may yet take effect; `tallyguard order withdraw` prevents that".into(),
            Self::CarriedOut => "WAS CARRIED OUT".into(),
            Self::Refused(refusal) => format!("was refused: {refusal}"),
            Self::Void => "never took effect, and now never can".into(),
            Self::Forgotten => "can no longer take effect, but may have done so".into(),
        };
        format!("order {} ({kind}), which got no receipt, {fate}", order.sequence)
    }
}

pub(crate) fn note(cell: &Cell, order: &Order) -> Result<()> {
    create_dir(&dir(cell))?;
    order.replace(&path(cell, order))
}

pub(crate) fn forget(cell: &Cell, order: &Order) -> Result<()> {
    let path = path(cell, order);
    match std::fs::remove_file(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed.with_context(|| format!("cannot remove {path:?}")),
    }
}

/// In the order of their numbers.
pub fn of_cell(cell: &Cell) -> Result<Vec<Order>> {
    let mut orders = Vec::new();
    for path in list_documents(&dir(cell))? {
        match Order::load(&path) {
            // Another command has just had its receipt.
            Err(_) if !exists(&path)? => {}
            order => orders.push(order?),
        }
    }
    orders.sort_by_key(|order| order.sequence);
    Ok(orders)
}

fn dir(cell: &Cell) -> PathBuf {
    cell.dir.join("unanswered")
}

fn path(cell: &Cell, order: &Order) -> PathBuf {
    dir(cell).join(format!("order-{}-{:.16}.json", order.sequence, order.hash()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use tallyguard_protocol::ids::PublicKey;
    use tallyguard_protocol::order::Action;

    #[test]
    fn an_order_is_void_only_if_the_cell_would_remember_having_taken_it() {
        let (cell, predecessor) = (CellId([1; 32]), CellId([2; 32]));
        let order = |cell, sequence, action| Order { cell, sequence, action };
        let listed = |sequence, outcome| ListedOrder {
            sequence,
            hash: order(cell, sequence, Action::Skip).hash(),
            kind: None,
            signer: PublicKey([3; 32]),
            signer_serial: 1,
            outcome,
        };
        let refusal = OrderRefused::Unhealthy;
        let latest =
            vec![listed(5, Some(Ok(()))), listed(6, Some(Err(refusal.clone()))), listed(7, None)];
        let history = OrderHistory { cell, next: 8, latest };
        for (order, fate) in [
            (order(cell, 4, Action::Skip), Fate::Forgotten),
            (order(cell, 5, Action::Skip), Fate::CarriedOut),
            (order(cell, 5, Action::CancelPermit), Fate::Void),
            (order(cell, 6, Action::Skip), Fate::Refused(refusal)),
            (order(cell, 7, Action::Skip), Fate::Open),
            (order(cell, 8, Action::Skip), Fate::Open),
            (order(predecessor, 8, Action::Skip), Fate::Void),
        ] {
            assert_eq!(history.fate_of(&order), fate, "{order:?}");
        }
    }
}
