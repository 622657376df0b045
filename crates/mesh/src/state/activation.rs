//! Whether the owner has let this identity begin to act.

use super::{Ledger, Outcome, State};
use serde::{Deserialize, Serialize};
use tallyguard_protocol::activation::SignedActivation;
use tallyguard_protocol::order::OrderRefused;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Activations {
    /// This identity has been activated. One from release 0.1 always was, with no signed order.
    pub active: bool,
    /// The orders that activated this identity and those before it, the oldest first.
    pub signed: Vec<SignedActivation>,
}

impl State {
    /// Until this holds, the identity may be abandoned, and so must do nothing that outlives it.
    pub fn is_active(&self) -> bool {
        self.activations.active
    }
}

impl Ledger {
    /// The leader has checked the order's signatures, and that it names this identity.
    pub(super) fn activate(&mut self, order: &SignedActivation) -> Outcome {
        if self.state.activations.active {
            return Ok(());
        }
        if order.signer_serial() < self.state.floors.signer {
            return Err(OrderRefused::SignerRetired);
        }
        self.state.activations.active = true;
        self.state.activations.signed.push(order.clone());
        Ok(())
    }
}
