//! The leader's delivery of moved volumes, repeated until the other cell signs for them.

use crate::cell::Cell;
use crate::output::Output;
use crate::state::State;
use std::collections::BTreeMap;
use std::time::Duration;
use tallyguard_protocol::admin::AdminRequest;
use tallyguard_protocol::order::Receipt;
use tallyguard_protocol::signed::Statement;
use tallyguard_protocol::transfer::FromCell;

const RESEND: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct Courier {
    resend_at: BTreeMap<u64, Duration>,
}

impl Courier {
    /// Sends one shipment at most, since signing a large one takes a while.
    pub fn ship<T>(&mut self, state: &State, cell: &Cell, now: Duration, out: &mut Vec<Output<T>>) {
        self.resend_at.retain(|sequence, _| state.shipments.contains_key(sequence));
        let due = |sequence| self.resend_at.get(sequence).copied().unwrap_or_default();
        let ordered = state.shipments.iter().filter(|(_, sent)| sent.consignment.order.is_some());
        let next = ordered.min_by_key(|(sequence, _)| due(*sequence));
        if let Some((&sequence, shipment)) = next.filter(|(sequence, _)| due(*sequence) <= now) {
            self.resend_at.insert(sequence, now + RESEND);
            let request = AdminRequest::Import(cell.sign(shipment.consignment.clone()));
            out.push(Output::Ship { addresses: shipment.addresses.clone(), request });
        }
    }
}

/// The shipment that `receipt` signs for, if it comes from that shipment's destination.
pub(crate) fn signed_for(receipt: &FromCell<Receipt>, state: &State, cell: &Cell) -> Option<u64> {
    let (signer, receipt) =
        receipt.verify(cell.authority()).ok().filter(|(_, receipt)| receipt.outcome.is_ok())?;
    let mut shipments = state.shipments.iter();
    let found = shipments.find(|(_, sent)| {
        sent.consignment.is_for(signer) && sent.consignment.hash() == receipt.subject
    });
    found.map(|(&sequence, _)| sequence)
}
