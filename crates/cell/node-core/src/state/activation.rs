//! Whether the operator has let this identity begin to act.

use super::{Outcome, State, StateMachine};
use serde::{Deserialize, Serialize};
use tallyguard_protocol::activation::SignedActivation;
use tallyguard_protocol::order::OrderRefused;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Activations {
    /// This identity has been activated. One from release 0.1 always was, with no signed order.
    pub active: bool,
    /// Nodes show it to programs that pin a predecessor.
    pub signed: Option<SignedActivation>,
}

impl State {
    /// Until this holds, the identity may be abandoned, and so must do nothing that outlives it.
    pub fn is_active(&self) -> bool {
        self.activations.active
    }

    pub fn activation(&self) -> Option<&SignedActivation> {
        self.activations.signed.as_ref()
    }
}

impl StateMachine {
    /// The leader has checked the order's signatures, and that it names this identity.
    pub(super) fn activate(&mut self, order: &SignedActivation) -> Outcome {
        // Programs follow no activation by an older key than their own, so a newer one replaces it.
        if self.state.activation().is_some_and(|it| it.signer_serial() >= order.signer_serial()) {
            return Ok(());
        }
        if order.signer_serial() < self.state.floors.signer {
            return Err(OrderRefused::SignerRetired);
        }
        self.state.activations.active = true;
        self.state.activations.signed = Some(order.clone());
        Ok(())
    }
}
