//! The operator's keys: offline roots, and the signing key that they delegate to.

mod authority_wire;
mod delegation_wire;

use crate::ids::{Hash, PublicKey};
use crate::keys::SigningKey;
use crate::limits::Limits;
use crate::planted::Bug;
use crate::signed::{Signed, Statement, Untrusted};
use serde::{Deserialize, Serialize};

/// The most root keys that an operator may have.
pub const MAX_ROOTS: usize = 9;

/// Whom a mesh trusts. Cells with the same authority can hand volumes to each other.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct Authority {
    pub roots: Vec<PublicKey>,
    /// How many roots must sign.
    pub threshold: u8,
    /// Certifies machines, as a processor's maker would.
    pub platform_root: PublicKey,
    /// Keeps meshes apart that share their keys. Those of releases 0.1 and 0.2 have none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub nonce: Option<Hash>,
}

impl Authority {
    /// Names the mesh for good, through every recovery and change of signing key.
    pub fn fingerprint(&self) -> Hash {
        Hash::of("tallyguard mesh fingerprint", self)
    }

    /// The delegation, if the roots have signed it and it holds in this mesh.
    pub fn verify_delegation<'a>(
        &self,
        signed: &'a Signed<Delegation>,
    ) -> Result<&'a Delegation, Untrusted> {
        let holds_here = match signed.unverified().mesh {
            Some(mesh) => mesh == self.fingerprint() || Bug::DelegationHoldsInAnyMesh.is_planted(),
            // A mesh with a nonce never had such a key. An older one retires them by a floor.
            None => self.nonce.is_none(),
        };
        if holds_here { self.verify(signed) } else { Err(Untrusted::OtherMesh("signing key")) }
    }

    /// The body of a statement that a threshold of the roots has signed.
    pub fn verify<'a, T: Statement>(&self, signed: &'a Signed<T>) -> Result<&'a T, Untrusted> {
        self.verify_signed_by(self.threshold.into(), signed)
    }

    /// Keeps only the roots' signatures. See [`Signed::trim`].
    pub fn trim<T: Statement>(&self, signed: &mut Signed<T>) {
        signed.trim(self.counted_roots());
    }

    fn counted_roots(&self) -> &[PublicKey] {
        &self.roots[..self.roots.len().min(MAX_ROOTS)]
    }

    /// So many roots that any two such sets share one, and never fewer than the threshold.
    pub fn quorum(&self) -> usize {
        (self.roots.len() / 2 + 1).max(self.threshold.into())
    }

    /// The body of a statement that `needed` roots have signed, and at least the threshold.
    pub fn verify_signed_by<'a, T: Statement>(
        &self,
        needed: usize,
        signed: &'a Signed<T>,
    ) -> Result<&'a T, Untrusted> {
        let found = signed.count_signers(self.counted_roots());
        let needed = needed.max(self.threshold.into()).max(1);
        if found < needed {
            return Err(Untrusted::Threshold { kind: T::NAME, found, needed });
        }
        Ok(signed.unverified())
    }
}

/// The roots' word that a key may sign manifests and orders in one mesh.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Delegation {
    pub key: PublicKey,
    /// Rises with each replacement, so that a cell can retire the earlier keys.
    pub serial: u32,
    /// Left out when there are none, so that such a delegation hashes as it did in release 0.1.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub limits: Option<Limits>,
    /// See [`Authority::fingerprint`]. Releases 0.1 and 0.2 named no mesh.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mesh: Option<Hash>,
}

impl Statement for Delegation {
    const KIND: &'static str = "delegation";

    fn hash(&self) -> Hash {
        let Self { key, serial, limits, mesh } = self;
        match mesh {
            Some(mesh) => Hash::of("tallyguard delegation in a mesh", &(mesh, key, serial, limits)),
            None => Hash::of("tallyguard statement", &(Self::KIND, self)),
        }
    }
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

    /// What the delegation states; true once [`Self::verify`] has passed.
    pub fn delegation(&self) -> &Delegation {
        self.delegation.unverified()
    }

    /// Platforms, cells and clients all come through here, so each of them holds the key to its
    /// mesh and its limits.
    pub fn verify(&self, authority: &Authority) -> Result<&T, Untrusted> {
        let Delegation { key, limits, .. } = authority.verify_delegation(&self.delegation)?;
        let statement = self.statement.verify(*key)?;
        if limits.as_ref().is_some_and(|limits| !statement.is_within(limits)) {
            return Err(Untrusted::OutsideLimits(T::NAME));
        }
        Ok(statement)
    }

    /// See [`Signed::trim`].
    pub fn trim(&mut self, authority: &Authority) {
        authority.trim(&mut self.delegation);
        self.statement.trim(&[self.delegation.unverified().key]);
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
