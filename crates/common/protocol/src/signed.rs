//! Statements with signatures. The body is reached by verifying it, or by a name that says not.

use crate::group::BadGroup;
use crate::ids::{Hash, PublicKey, Signature};
use crate::keys::SigningKey;
use crate::limits::Limits;
use serde::{Deserialize, Serialize};

/// Something that can be signed.
pub trait Statement: Serialize {
    /// Keeps a signature on one kind from passing for another. It is hashed, so it never changes.
    const KIND: &'static str;
    /// What errors call the statement.
    const NAME: &'static str = Self::KIND;

    fn hash(&self) -> Hash {
        Hash::of("tallyguard statement", &(Self::KIND, self))
    }

    /// Whether a signing key with these limits may make the statement.
    fn is_within(&self, _: &Limits) -> bool {
        false
    }
}

/// Why a statement is not believed.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Untrusted {
    #[error("the {0} is not signed by the expected key")]
    Signature(&'static str),
    #[error("the {kind} has {found} of the {needed} root signatures it needs")]
    Threshold { kind: &'static str, found: usize, needed: usize },
    #[error("the manifest answers to other root keys, or to another mesh that shares them")]
    ForeignAuthority,
    #[error("the {0} was not authorised for this mesh")]
    OtherMesh(&'static str),
    #[error("the manifest is not for {0}")]
    Role(&'static str),
    #[error("the {0} belongs to another cell")]
    OtherCell(&'static str),
    #[error("the token belongs to another launch than the one that presented it")]
    BorrowedToken,
    #[error("the charter's terms are not the ones that were signed")]
    AlteredCharter,
    #[error("the {0} is outside the limits of the key that signed it")]
    OutsideLimits(&'static str),
    #[error("the manifest's group of stores is unsound: {0}")]
    Group(#[from] BadGroup),
    #[error("the {0}'s machine is not in the volume's group of stores")]
    OutsideGroup(&'static str),
    #[error("the store's security version or signing key is retired")]
    RetiredStore,
    #[error("the key that signed its manifest is retired")]
    RetiredSigner,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Signed<T> {
    pub(crate) body: T,
    pub(crate) signatures: Vec<(PublicKey, Signature)>,
}

impl<T: Statement> Signed<T> {
    /// A statement that awaits its signatures.
    pub fn draft(body: T) -> Self {
        Self { body, signatures: Vec::new() }
    }

    pub fn by(body: T, key: &SigningKey) -> Self {
        let mut signed = Self::draft(body);
        signed.sign(key);
        signed
    }

    /// Adds a signature, in place of any earlier one by that key.
    pub fn sign(&mut self, key: &SigningKey) {
        self.put(key.public(), key.sign(&self.body.hash()));
    }

    /// Adds an Ed25519 signature of the body's hash that was made elsewhere, if one of `keys` made it.
    pub fn attach(&mut self, signature: Signature, keys: &[PublicKey]) -> Option<PublicKey> {
        let hash = self.body.hash();
        let &key = keys.iter().find(|key| key.signed(&hash, &signature))?;
        self.put(key, signature);
        Some(key)
    }

    fn put(&mut self, key: PublicKey, signature: Signature) {
        self.signatures.retain(|(signer, _)| *signer != key);
        self.signatures.push((key, signature));
    }

    /// The body, for display and routing. Anyone may have written it.
    pub fn unverified(&self) -> &T {
        &self.body
    }

    /// For display. It has not been checked.
    pub fn signature_by(&self, key: PublicKey) -> Option<Signature> {
        self.signatures.iter().find(|(signer, _)| *signer == key).map(|&(_, signature)| signature)
    }

    pub fn verify(&self, key: PublicKey) -> Result<&T, Untrusted> {
        match self.count_signers(&[key]) {
            0 => Err(Untrusted::Signature(T::NAME)),
            _ => Ok(&self.body),
        }
    }

    /// How many of `keys` signed.
    pub fn count_signers(&self, keys: &[PublicKey]) -> usize {
        self.good_signatures(keys, self.body.hash()).len()
    }

    /// Drops all but the good signatures of `keys`. Nothing covers the list, so any host can pad it:
    /// call this before keeping a statement or passing it on, unless it is inside a signed body.
    pub fn trim(&mut self, keys: &[PublicKey]) {
        self.signatures = self.good_signatures(keys, self.body.hash());
    }

    /// Each key is tried once, so padding the list costs a verifier nothing.
    pub(crate) fn good_signatures(
        &self,
        keys: &[PublicKey],
        hash: Hash,
    ) -> Vec<(PublicKey, Signature)> {
        let mut untried = keys.to_vec();
        let is_good = |&(key, signature): &(PublicKey, Signature)| {
            untried.extract_if(.., |other| *other == key).count() > 0
                && key.signed(&hash, &signature)
        };
        self.signatures.iter().copied().filter(is_good).collect()
    }
}
