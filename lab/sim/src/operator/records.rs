//! What the operator's mesh directory holds of one cell, beside its charter and its seats.

use std::collections::BTreeSet;
use tallyguard_protocol::activation::Activation;
use tallyguard_protocol::founding::{Charter, LastOrder};
use tallyguard_protocol::ids::CellId;

#[derive(Default)]
pub struct Records {
    /// Every charter that the roots have signed, whatever became of it.
    pub signed: Vec<Charter>,
    /// The highest generation that the tools have sent to any node.
    pub generation_sent: u16,
    /// Each identity that was recorded as its predecessor's one successor.
    pub succession: Vec<Activation>,
    /// The serial of the key that signed the last activation.
    pub activating_key: u32,
    /// The identities whose activation has been signed, and those that gave a receipt for it.
    pub activations_signed: BTreeSet<CellId>,
    pub activation_receipts: BTreeSet<CellId>,
    /// The last order that the cell has signed for having obeyed.
    pub last_order: Option<LastOrder>,
}

impl Records {
    pub fn never_activated_after(&self, old: &Charter) -> Vec<CellId> {
        let later = self.signed_after(old).map(|later| later.cell);
        later.filter(|identity| !self.activations_signed.contains(identity)).collect()
    }

    pub fn signed_after(&self, old: &Charter) -> impl Iterator<Item = Activation> {
        let generation = old.certificate.unverified().generation;
        self.signed.iter().map(Activation::of).filter(move |it| it.generation > generation)
    }

    /// Whether the tools would recover or activate this identity.
    pub fn allow(&self, charter: &Charter) -> bool {
        let identity = Activation::of(charter);
        !self.succession.iter().any(|chosen| chosen.rules_out(&identity))
    }
}
