//! Secret keys. They are wiped when dropped and never printed.

use crate::ids::{ExchangeKey, Hash, MemberId, OwnerId, PublicKey, Signature, prefix};
use ed25519_dalek::Signer;
use serde::{Deserialize, Serialize};
use zeroize::{Zeroize, ZeroizeOnDrop, Zeroizing};

/// 256 secret bits.
#[derive(Clone, Serialize, Deserialize, Zeroize, ZeroizeOnDrop)]
pub struct Secret([u8; 32]);

impl Secret {
    pub fn random() -> Self {
        let mut secret = Self([0; 32]);
        getrandom::fill(&mut secret.0).expect("the system has a random source");
        secret
    }

    pub fn from_bytes(bytes: [u8; 32]) -> Self {
        Self(bytes)
    }

    pub fn expose(&self) -> &[u8; 32] {
        &self.0
    }

    /// An independent secret for each `purpose` and `context`.
    pub fn derive(&self, purpose: &str, context: &[u8]) -> Self {
        let mut hasher = blake3::Hasher::new_derive_key(purpose);
        Self(hasher.update(&self.0).update(context).finalize().into())
    }
}

impl std::fmt::Debug for Secret {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("Secret(..)")
    }
}

/// An Ed25519 key pair.
#[derive(Clone)]
pub struct SigningKey(ed25519_dalek::SigningKey);

impl SigningKey {
    pub fn new(seed: &Secret) -> Self {
        Self(ed25519_dalek::SigningKey::from_bytes(seed.expose()))
    }

    pub fn public(&self) -> PublicKey {
        PublicKey(self.0.verifying_key().to_bytes())
    }

    pub(crate) fn sign(&self, hash: &Hash) -> Signature {
        Signature(self.0.sign(&hash.0).to_bytes())
    }
}

impl PublicKey {
    pub(crate) fn signed(&self, hash: &Hash, signature: &Signature) -> bool {
        crate::signature_cache::check(self, hash, signature, || self.verify(hash, signature))
    }

    fn verify(&self, hash: &Hash, signature: &Signature) -> bool {
        let signature = ed25519_dalek::Signature::from_bytes(&signature.0);
        ed25519_dalek::VerifyingKey::from_bytes(&self.0)
            .is_ok_and(|key| key.verify_strict(&hash.0, &signature).is_ok())
    }
}

/// The key of one launch of an enclave. Clones share a sealing key, but never this.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct LaunchKey(Secret);

/// The public half of a [`LaunchKey`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaunchPublic {
    pub signing: PublicKey,
    pub exchange: ExchangeKey,
}

impl LaunchKey {
    pub fn new(seed: Secret) -> Self {
        Self(seed)
    }

    pub fn signing(&self) -> SigningKey {
        SigningKey::new(&self.0.derive("tallyguard launch signing key", &[]))
    }

    /// The static key for Noise handshakes.
    pub fn exchange(&self) -> Zeroizing<[u8; 32]> {
        Zeroizing::new(*self.0.derive("tallyguard launch exchange key", &[]).expose())
    }

    pub fn public(&self) -> LaunchPublic {
        let exchange = x25519_dalek::StaticSecret::from(*self.exchange());
        LaunchPublic {
            signing: self.signing().public(),
            exchange: ExchangeKey(x25519_dalek::PublicKey::from(&exchange).to_bytes()),
        }
    }
}

impl LaunchPublic {
    pub fn owner_id(&self) -> OwnerId {
        OwnerId(prefix(&Hash::of("tallyguard owner id", self).0))
    }

    pub fn member_id(&self) -> MemberId {
        MemberId(prefix(&Hash::of("tallyguard member id", self).0))
    }
}

/// The secret that only one cell's admitted nodes hold. It never reaches a disk.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct CellSecret(Secret);

impl CellSecret {
    pub fn new(seed: Secret) -> Self {
        Self(seed)
    }

    /// The key that the cell's identity names.
    pub fn signing(&self) -> SigningKey {
        SigningKey::new(&self.0.derive("tallyguard cell signing key", &[]))
    }

    /// What every program's session keys derive from.
    pub(crate) fn session_root(&self) -> Secret {
        self.0.derive("tallyguard session root", &[])
    }

    /// Shown by `member` on its own attested links, to prove that it was admitted.
    pub fn membership_proof(&self, member: MemberId) -> Hash {
        Hash(*self.0.derive("tallyguard member badge", &member.0).expose())
    }

    /// Shows other holders of the secret that a holder made `statement`.
    pub fn prove(&self, purpose: &str, statement: &impl Serialize) -> Hash {
        Hash(*self.0.derive(purpose, &crate::wire::canonical(statement)).expose())
    }

    /// It takes the same time however much of `proof` is right.
    pub fn has_proved(&self, purpose: &str, statement: &impl Serialize, proof: Hash) -> bool {
        blake3::Hash::from(self.prove(purpose, statement).0) == proof.0
    }
}

impl Hash {
    /// A fresh nonce.
    pub fn random() -> Self {
        Self(*Secret::random().expose())
    }
}
