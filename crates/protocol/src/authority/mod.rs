//! The operator's keys: offline roots, and the signing key that they delegate to.

mod delegation_wire;

use crate::ids::PublicKey;
use crate::keys::SigningKey;
use crate::limits::Limits;
use crate::signed::{Signed, Statement, Untrusted};
use serde::{Deserialize, Serialize};

/// The most root keys that an operator may have.
pub const MAX_ROOTS: usize = 9;

/// Whom a fleet trusts. Cells with the same authority can hand volumes to each other.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Authority {
    pub roots: Vec<PublicKey>,
    /// How many roots must sign.
    pub threshold: u8,
    /// Certifies machines, as a processor's maker would.
    pub platform_root: PublicKey,
}

impl Authority {
    /// The body of a statement that a threshold of the roots has signed.
    pub fn verify<'a, T: Statement>(&self, signed: &'a Signed<T>) -> Result<&'a T, Untrusted> {
        let found = signed.count_signers(&self.roots[..self.roots.len().min(MAX_ROOTS)]);
        let needed = usize::from(self.threshold.max(1));
        if found < needed {
            return Err(Untrusted::Threshold { kind: T::KIND, found, needed });
        }
        Ok(signed.unverified())
    }
}

/// The roots' word that a key may sign manifests and orders.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Delegation {
    pub key: PublicKey,
    /// Rises with each replacement, so that a cell can retire the earlier keys.
    pub serial: u32,
    /// Left out when there are none, so that such a delegation hashes as it did in release 0.1.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub limits: Option<Limits>,
}

impl Statement for Delegation {
    const KIND: &'static str = "delegation";
}

/// A statement by a signing key, with the delegation that empowers it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Delegated<T> {
    #[serde(with = "delegation_wire")]
    delegation: Signed<Delegation>,
    statement: Signed<T>,
}

impl<T: Statement> Delegated<T> {
    pub fn unverified(&self) -> &T {
        self.statement.unverified()
    }

    /// The serial that the delegation states; true once [`Self::verify`] has passed.
    pub fn signer_serial(&self) -> u32 {
        self.delegation.unverified().serial
    }

    pub fn has_limited_signer(&self) -> bool {
        self.delegation.unverified().limits.is_some()
    }

    /// Platforms, cells and clients all come through here, so each of them enforces the limits.
    pub fn verify(&self, authority: &Authority) -> Result<&T, Untrusted> {
        let Delegation { key, limits, .. } = authority.verify(&self.delegation)?;
        let statement = self.statement.verify(*key)?;
        if limits.as_ref().is_some_and(|limits| !statement.is_within(limits)) {
            return Err(Untrusted::OutsideLimits(T::KIND));
        }
        Ok(statement)
    }
}

/// A signing key with its delegation.
#[derive(Clone)]
pub struct Signer {
    pub key: SigningKey,
    pub delegation: Signed<Delegation>,
}

impl Signer {
    pub fn sign<T: Statement>(&self, body: T) -> Delegated<T> {
        Delegated { delegation: self.delegation.clone(), statement: Signed::by(body, &self.key) }
    }
}
