//! Proof that an identity serves now.

use crate::error::SuccessionError;
use std::ops::Deref;
use tallyguard_protocol::admin::{AdminRequest, Inspection};
use tallyguard_protocol::founding::VerifiedCharter;
use tallyguard_protocol::ids::{Hash, VolumeId};
use tallyguard_protocol::transfer::FromCell;

/// An inspection of no volume. Only an identity that is active and has its majority answers one.
#[derive(Debug)]
pub struct Challenge {
    nonce: Hash,
}

/// An identity that answered a [`Challenge`].
#[derive(Debug, Clone)]
pub struct Serving(VerifiedCharter);

impl Challenge {
    /// `nonce` must be random, and must never have been used.
    pub fn new(nonce: Hash) -> Self {
        Self { nonce }
    }

    pub fn request(&self) -> AdminRequest {
        AdminRequest::Inspect { volume: VolumeId([0; 16]), nonce: self.nonce }
    }

    pub fn verify(
        &self,
        charter: &VerifiedCharter,
        answer: &FromCell<Inspection>,
    ) -> Result<Serving, SuccessionError> {
        let (signer, inspection) = answer.verify(&charter.body.rules.authority)?;
        match signer.id() == charter.id() && inspection.nonce == self.nonce {
            true => Ok(Serving(charter.clone())),
            false => Err(SuccessionError::NotAnAnswer),
        }
    }
}

impl Deref for Serving {
    type Target = VerifiedCharter;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}
