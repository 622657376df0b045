//! Identity tokens: a machine's word that one launch runs one manifest.

use crate::authority::Authority;
use crate::cell::Origin;
use crate::dating::MessageDate;
use crate::ids::{Hash, PublicKey};
use crate::keys::{LaunchKey, LaunchPublic, Secret, SigningKey};
use crate::manifest::{Manifest, Role, SignedManifest};
use crate::signed::{Signed, Statement, Untrusted};
use serde::{Deserialize, Serialize};
use std::ops::Deref;

/// The platform root's word that a key belongs to a genuine machine.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Enrolment {
    pub machine: PublicKey,
}

impl Statement for Enrolment {
    const KIND: &'static str = "machine enrolment";
}

impl Enrolment {
    /// What the platform root signs. In a mesh with a nonce it covers the mesh, so that secrets
    /// which leak from another mesh of that platform root attest nothing here.
    fn hash_in(&self, authority: &Authority) -> Hash {
        match authority.nonce {
            Some(_) => Hash::of("tallyguard enrolment in a mesh", &(authority, self)),
            None => self.hash(),
        }
    }

    pub fn sign(self, authority: &Authority, platform_root: &SigningKey) -> Signed<Self> {
        let signature = platform_root.sign(&self.hash_in(authority));
        Signed { body: self, signatures: vec![(platform_root.public(), signature)] }
    }
}

impl Signed<Enrolment> {
    /// The machine's key, if it was enrolled in `authority`'s mesh.
    pub fn enrolled_in(&self, authority: &Authority) -> Result<PublicKey, Untrusted> {
        let (root, hash) = (authority.platform_root, self.body.hash_in(authority));
        match self.signature_by(root).is_some_and(|signature| root.signed(&hash, &signature)) {
            true => Ok(self.body.machine),
            false => Err(Untrusted::Signature(Enrolment::KIND)),
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct LaunchStatement {
    manifest: SignedManifest,
    key: LaunchPublic,
}

impl Statement for LaunchStatement {
    const KIND: &'static str = "identity token";
}

/// The public part of an enclave's identity. It proves nothing without the launch key.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Token {
    enrolment: Signed<Enrolment>,
    launch: Signed<LaunchStatement>,
}

/// What a token says, whether or not it is true.
#[derive(Debug, Clone, Copy)]
pub struct Identity<'a> {
    pub manifest: &'a Manifest,
    pub signer_serial: u32,
    pub machine: PublicKey,
    pub key: LaunchPublic,
}

/// What a token says, once its signatures have been checked. Anyone may have presented it.
#[derive(Debug, Clone, Copy)]
pub struct VerifiedToken<'a>(Identity<'a>);

/// A verified token whose presenter holds its launch key, and so is that launch.
#[derive(Debug, Clone, Copy)]
pub struct AttestedLaunch<'a>(Identity<'a>);

impl Token {
    /// For an enclave's own token, which its platform handed over, and for display.
    pub fn unverified(&self) -> Identity<'_> {
        let launch = self.launch.unverified();
        Identity {
            manifest: launch.manifest.unverified(),
            signer_serial: launch.manifest.signer_serial(),
            machine: self.enrolment.unverified().machine,
            key: launch.key,
        }
    }

    pub(crate) fn manifest(&self) -> &SignedManifest {
        &self.launch.unverified().manifest
    }

    pub(crate) fn dated(mut self, date: MessageDate, key: &LaunchKey) -> Self {
        self.launch.signatures.push(date.signed_by(key));
        self
    }

    pub(crate) fn stated_date(&self) -> Option<MessageDate> {
        Some(MessageDate::among(&self.launch.signatures)?.0)
    }

    pub(crate) fn is_dated_by_its_launch(&self) -> bool {
        let key = self.unverified().key.signing;
        MessageDate::among(&self.launch.signatures)
            .is_some_and(|(date, signature)| key.signed(&date.hash(), &signature))
    }

    pub(crate) fn has_limited_signer(&self) -> bool {
        self.launch.unverified().manifest.delegation().limits.is_some()
    }

    pub(crate) fn signing_key(&self) -> PublicKey {
        self.launch.unverified().manifest.delegation().key
    }

    /// Whether the platform signed a manifest that its host had padded, as release 0.3 would.
    pub(crate) fn has_padded_manifest(&self, authority: &Authority) -> bool {
        let manifest = &self.launch.unverified().manifest;
        let mut trimmed = manifest.clone();
        trimmed.trim(authority);
        trimmed != *manifest
    }

    /// Checks both chains: platform root to machine to launch, and root keys to signer to manifest.
    pub fn verify(&self, authority: &Authority) -> Result<VerifiedToken<'_>, Untrusted> {
        if self.unverified().manifest.origin.authority != *authority {
            return Err(Untrusted::ForeignAuthority);
        }
        let machine = self.enrolment.enrolled_in(authority)?;
        self.launch.verify(machine)?.manifest.verify(authority)?;
        Ok(VerifiedToken(self.unverified()))
    }

    /// Checks the token of a node of `origin`'s lineage.
    pub fn verify_node(&self, origin: &Origin) -> Result<VerifiedToken<'_>, Untrusted> {
        let identity = self.verify(&origin.authority)?;
        if identity.manifest.role != Role::Node {
            return Err(Untrusted::Role("a node"));
        }
        if identity.manifest.origin != *origin {
            return Err(Untrusted::OtherCell("node"));
        }
        Ok(identity)
    }
}

impl<'a> VerifiedToken<'a> {
    /// Checks that the other end of a Noise handshake is this very launch.
    pub fn holds(self, remote_static: Option<&[u8]>) -> Result<AttestedLaunch<'a>, Untrusted> {
        if remote_static == Some(&self.key.exchange.0) {
            Ok(AttestedLaunch(self.0))
        } else {
            Err(Untrusted::BorrowedToken)
        }
    }
}

impl<'a> Deref for VerifiedToken<'a> {
    type Target = Identity<'a>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl<'a> Deref for AttestedLaunch<'a> {
    type Target = Identity<'a>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

/// What a platform hands to an enclave, and to nobody else.
#[derive(Debug, Serialize, Deserialize)]
pub struct Credentials {
    pub token: Token,
    pub launch_key: LaunchKey,
    /// The same on every machine and release: one for each volume, one for a lineage's nodes.
    /// A store seals nothing, and gets one that no other launch has.
    pub sealing_key: Secret,
}

impl Credentials {
    pub fn identity(&self) -> Identity<'_> {
        self.token.unverified()
    }

    /// This launch, which needs no handshake to know that it holds its own key.
    pub fn attested(&self) -> AttestedLaunch<'_> {
        AttestedLaunch(self.identity())
    }

    pub fn sign<T: Statement>(&self, body: T) -> EnclaveSigned<T> {
        EnclaveSigned {
            token: self.token.clone(),
            statement: Signed::by(body, &self.launch_key.signing()),
        }
    }
}

/// A statement made inside an enclave.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct EnclaveSigned<T> {
    pub token: Token,
    pub statement: Signed<T>,
}

impl<T: Statement> EnclaveSigned<T> {
    pub fn verify(&self, authority: &Authority) -> Result<(VerifiedToken<'_>, &T), Untrusted> {
        let identity = self.token.verify(authority)?;
        Ok((identity, self.statement.verify(identity.key.signing)?))
    }

    /// See [`Signed::trim`].
    pub fn trim(&mut self, authority: &Authority) {
        let Token { enrolment, launch } = &mut self.token;
        let hash = enrolment.body.hash_in(authority);
        enrolment.signatures = enrolment.good_signatures(&[authority.platform_root], hash);
        launch.trim(&[enrolment.body.machine]);
        self.statement.trim(&[launch.body.key.signing]);
    }
}

/// The secrets that a processor would hold.
#[derive(Clone)]
pub struct Machine {
    pub platform_root: PublicKey,
    pub key: SigningKey,
    pub enrolment: Signed<Enrolment>,
    /// Shared by every machine of the mesh, so that volumes can change hosts.
    pub sealing_root: Secret,
}

impl Machine {
    /// Checks a manifest's signatures and makes the credentials for one launch of it.
    /// The caller must have measured the image, and `seed` must be fresh.
    pub fn issue(
        &self,
        mut signed: SignedManifest,
        seed: Secret,
    ) -> Result<Credentials, Untrusted> {
        let authority = &signed.unverified().origin.authority.clone();
        if authority.platform_root != self.platform_root {
            return Err(Untrusted::ForeignAuthority);
        }
        // A stranger may name their own roots here, but those hash to another lineage and key.
        if let Some(copies) = signed.verify(authority)?.copies() {
            copies.group.check()?;
        }
        signed.trim(authority);
        Ok(self.issue_unchecked(signed, seed))
    }

    pub(crate) fn issue_unchecked(&self, signed: SignedManifest, seed: Secret) -> Credentials {
        let manifest = signed.unverified();
        let volume = manifest.program().ok().map(|program| &program.volume);
        let sealed_to = crate::wire::canonical(&(manifest.origin.lineage(), volume));
        let sealing_key = match manifest.role {
            // It has no volume either, and must not get the nodes' key.
            Role::Store => seed.derive("tallyguard store's sealing key", &[]),
            _ => self.sealing_root.derive("tallyguard sealing key", &sealed_to),
        };
        let launch_key = LaunchKey::new(seed);
        let launch =
            Signed::by(LaunchStatement { manifest: signed, key: launch_key.public() }, &self.key);
        let token = Token { enrolment: self.enrolment.clone(), launch };
        Credentials { token, launch_key, sealing_key }
    }
}
