//! The operator's key files: roots, signing keys, and the platform root that enrols machines.

use crate::files::document::{Document, ensure_absent, read_text};
use crate::invalid;
use anyhow::Result;
use serde::{Deserialize, Serialize};
use spki::der::DecodePem;
use spki::{ObjectIdentifier, SubjectPublicKeyInfoOwned};
use std::path::{Path, PathBuf};
use tallyguard_platform::PlatformRoot;
use tallyguard_protocol::authority::{Authority, Delegation, Signer};
use tallyguard_protocol::ids::PublicKey;
use tallyguard_protocol::keys::{Secret, SigningKey};
use tallyguard_protocol::limits::{Limits, MAX_LIMITS, OrderKind};
use tallyguard_protocol::order::Action;
use tallyguard_protocol::signed::{Signed, Untrusted};
use tallyguard_protocol::wire;
use tallyguard_recovery_rules::HolderRecords;

/// The longest name of a volume or a program, in bytes.
const MAX_NAME: usize = 255;

/// From RFC 8410.
const ED25519: ObjectIdentifier = ObjectIdentifier::new_unwrap("1.3.101.112");

/// One of the keys of which a threshold rules a mesh. It belongs offline.
#[derive(Serialize, Deserialize)]
pub struct RootKey(Secret);

/// Signs manifests and orders, once the roots have signed its delegation.
#[derive(Serialize, Deserialize)]
#[serde(transparent)]
pub struct SignerKey {
    secret: Secret,
    #[serde(skip)]
    purpose: KeyPurpose,
}

#[derive(Clone, Copy, Default)]
pub enum KeyPurpose {
    #[default]
    Operator,
    /// A `dev` mesh has one directory, and any release's `run` may sign with its key.
    Throwaway,
}

/// A statement on its way round the holders of the root keys.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ForRoots<T> {
    /// Tells an offline signer who else must sign. Verifiers use their own copy.
    pub authority: Authority,
    pub statement: Signed<T>,
}

/// What the holder of a root key has signed.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct HolderFile {
    pub key: PublicKey,
    pub records: HolderRecords,
}

impl Document for HolderFile {
    const FORMAT: &'static str = "holder's records";
}

impl Document for RootKey {
    const FORMAT: &'static str = "root key";
    const SECRET: bool = true;
}

impl Document for SignerKey {
    const FORMAT: &'static str = "signing key";
    /// Its content is that of version 1, but the tools of release 0.4 refuse it. They would let a
    /// compromised cell give a name a second volume.
    const VERSION: u32 = 2;
    const SECRET: bool = true;

    fn version(&self) -> u32 {
        match self.purpose {
            KeyPurpose::Operator => 2,
            KeyPurpose::Throwaway => 1,
        }
    }
}

impl Document for PlatformRoot {
    const FORMAT: &'static str = "platform root key";
    const SECRET: bool = true;
}

impl Document for PublicKey {
    const FORMAT: &'static str = "public key";
}

impl Document for Authority {
    const FORMAT: &'static str = "authority";
    const VERSION: u32 = 2;

    fn version(&self) -> u32 {
        if self.nonce.is_some() { 2 } else { 1 }
    }
}

impl Document for ForRoots<Delegation> {
    const FORMAT: &'static str = "delegation";
    const VERSION: u32 = 3;

    fn version(&self) -> u32 {
        version_to_hold(self.statement.unverified())
    }
}

/// The oldest version of a delegation's file, or of a manifest's, that can hold `delegation`.
pub(crate) fn version_to_hold(delegation: &Delegation) -> u32 {
    match delegation {
        Delegation { mesh: Some(_), .. } => 3,
        Delegation { limits: Some(_), .. } => 2,
        _ => 1,
    }
}

impl ForRoots<Delegation> {
    /// The roots sign only a delegation that names the mesh which its file shows them.
    pub(crate) fn check_names_its_mesh(&self) -> Result<()> {
        match self.statement.unverified().mesh {
            Some(mesh) if mesh == self.authority.fingerprint() => Ok(()),
            Some(_) => Err(invalid!("the delegation names another mesh than its file describes")),
            None => Err(invalid!(
                "the delegation names no mesh, so it could be used in others with these roots; \
                 make the key again with this release's `tallyguard signer new`"
            )),
        }
    }
}

impl RootKey {
    pub fn generate() -> Self {
        Self(Secret::random())
    }

    pub fn key(&self) -> SigningKey {
        SigningKey::new(&self.0)
    }
}

/// Writes a new root key to `path`, and its public half and its holder's records beside it.
pub fn create_root(path: &Path) -> Result<PublicKey> {
    let (root, records) = (RootKey::generate(), records_path(path));
    ensure_absent(path)?;
    ensure_absent(&records)?;
    let key = create_pair(&root, root.key().public(), path)?;
    HolderFile { key, records: HolderRecords::for_new_key() }.create(&records).map(|()| key)
}

/// Writes the public half of a root key that an outside signer holds, from a PEM file, to `path`.
pub fn import_root(pem: &Path, path: &Path) -> Result<PublicKey> {
    let not_ed25519 = |why: &dyn std::fmt::Display| {
        invalid!("{pem:?} is not an Ed25519 public key that starts with BEGIN PUBLIC KEY: {why}")
    };
    let info = SubjectPublicKeyInfoOwned::from_pem(read_text(pem)?.trim());
    let info = info.map_err(|why| not_ed25519(&why))?;
    if info.algorithm.oid != ED25519 {
        return Err(not_ed25519(&format_args!("its algorithm is {}", info.algorithm.oid)));
    }
    let key = info.subject_public_key.raw_bytes().try_into();
    let key = PublicKey(key.map_err(|why| not_ed25519(&why))?);
    key.create(path).map(|()| key)
}

/// Writes a new platform root to `path`, and its public half beside it.
pub fn create_platform_root(path: &Path) -> Result<PublicKey> {
    let root = PlatformRoot::generate();
    create_pair(&root, root.public(), path)
}

fn create_pair(secret: &impl Document, public: PublicKey, path: &Path) -> Result<PublicKey> {
    let public_path = public_path(path);
    ensure_absent(&public_path)?;
    secret.create(path)?;
    public.create(&public_path)?;
    Ok(public)
}

pub fn public_path(key: &Path) -> PathBuf {
    key.with_added_extension("pub")
}

pub fn records_path(key: &Path) -> PathBuf {
    key.with_added_extension("record")
}

pub fn delegation_path(key: &Path) -> PathBuf {
    key.with_added_extension("delegation")
}

/// Writes a new signing key to `path`, and beside it a delegation for the roots to sign.
pub fn create_signer(
    authority: &Authority,
    serial: u32,
    limits: Option<Limits>,
    (path, purpose): (&Path, KeyPurpose),
) -> Result<PublicKey> {
    limits.iter().try_for_each(check_limits)?;
    ensure_absent(&delegation_path(path))?;
    let secret = SignerKey { secret: Secret::random(), purpose };
    let key = SigningKey::new(&secret.secret).public();
    secret.create(path)?;
    let mesh = Some(authority.fingerprint());
    let statement = Signed::draft(Delegation { key, serial, limits, mesh });
    ForRoots { authority: authority.clone(), statement }.create(&delegation_path(path))?;
    Ok(key)
}

/// Refuses limits that are too long for a handshake, or that cannot be what was meant.
fn check_limits(limits: &Limits) -> Result<()> {
    let length = wire::canonical(limits).len();
    if length > MAX_LIMITS {
        return Err(invalid!("these limits take {length} bytes, and {MAX_LIMITS} is the most"));
    }
    limits.programs.iter().try_for_each(|name| check_name(name))?;
    let needs_volumes = limits.orders.is_empty()
        || limits.orders.iter().any(|kind| !kind.affects_the_whole_cell())
        || !(limits.programs.is_empty() || limits.orders.contains(&OrderKind::ProgramFloor));
    if needs_volumes && limits.volume_prefixes.is_empty() {
        return Err(invalid!(
            "this key would reach no volume; add --volume-prefix. An empty prefix reaches every \
             volume, and lets the key's holder read them all, whichever programs it may sign"
        ));
    }
    Ok(())
}

/// Platforms and cells refuse what is outside a key's limits. This says so before anything is done.
pub fn check_may_sign(
    signer: &Signer,
    what: impl std::fmt::Display,
    allows: impl Fn(&Limits) -> bool,
) -> Result<()> {
    match &signer.delegation.unverified().limits {
        Some(limits) if !allows(limits) => {
            Err(invalid!("this signing key cannot sign {what}; it is limited to {limits}"))
        }
        _ => Ok(()),
    }
}

pub fn check_may_order(signer: &Signer, action: &Action) -> Result<()> {
    let what = format_args!("this {} order", OrderKind::name(OrderKind::of(action)));
    check_may_sign(signer, what, |limits| limits.allow_action(action))
}

/// Loads the signing key at `path`, if `authority` has delegated to it.
pub fn load_signer(authority: &Authority, path: &Path) -> Result<Signer> {
    let key = SigningKey::new(&SignerKey::load(path)?.secret);
    let file = delegation_path(path);
    let ForRoots { authority: made_for, statement: delegation } = ForRoots::load(&file)?;
    // For a key of release 0.1 or 0.2, only its file says which mesh it was made for.
    if made_for != *authority {
        return Err(invalid!(
            "{path:?} is a key of the mesh with the fingerprint {:.16}, and this mesh has {:.16}",
            made_for.fingerprint(),
            authority.fingerprint()
        ));
    }
    let delegated = authority.verify_delegation(&delegation).map_err(|error| match error {
        Untrusted::Threshold { .. } => invalid!("{error}; run `tallyguard root sign` on {file:?}"),
        _ => invalid!("{file:?}: {error}"),
    })?;
    if delegated.key != key.public() {
        return Err(invalid!("{file:?} delegates to another key than {path:?}"));
    }
    Ok(Signer { key, delegation })
}

pub(crate) fn check_name(name: &str) -> Result<()> {
    if (1..=MAX_NAME).contains(&name.len()) {
        return Ok(());
    }
    let start: String = name.chars().take(40).collect();
    Err(invalid!("a name has 1 to {MAX_NAME} bytes, and {start:?} has {}", name.len()))
}
