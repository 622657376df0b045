//! A local mesh's secrets, all in one private directory. They protect nothing of value.

use anyhow::{Result, ensure};
use std::fs::{self, DirBuilder};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::Duration;
use tallyguard_ops::MeshDir;
use tallyguard_ops::cell::Cell;
use tallyguard_ops::files::document::{Document, create_dir, exists};
use tallyguard_ops::files::keys::{self, ForRoots, RootKey};
use tallyguard_ops::records::mesh_dir::{AUTHORITY, CONFIG};
use tallyguard_ops::records::mesh_dir::{PLATFORM_ROOT, THROWAWAY as DIR, has_throwaway_keys};
use tallyguard_ops::succession::holder::RootHolder;
use tallyguard_ops::succession::install;
use tallyguard_ops::succession::signing::RootDocument;
use tallyguard_platform::PlatformRoot;
use tallyguard_protocol::authority::{Authority, Delegation, Signer};
use tallyguard_protocol::founding::Charter;
use tallyguard_protocol::keys::SigningKey;
use tallyguard_protocol::signed::{Signed, Statement};
use tallyguard_recovery_rules::Installed;

const ROOTS: [&str; 3] = ["root-1.key", "root-2.key", "root-3.key"];
const THRESHOLD: u8 = 2;
const SIGNER: &str = "signing.key";

pub struct Throwaway {
    pub dir: PathBuf,
    pub roots: Vec<SigningKey>,
    pub platform_root: PlatformRoot,
    pub signer: Signer,
}

impl Throwaway {
    pub fn is_in(mesh: &Path) -> bool {
        has_throwaway_keys(mesh)
    }

    /// Loads the keys in `mesh`, first making them if the directory is new.
    pub(super) fn open(mesh: &Path) -> Result<Self> {
        let dir = std::path::absolute(mesh.join(DIR))?;
        if !Self::is_in(mesh) {
            // Made aside and renamed, so that an interrupted start leaves all of them or none.
            let staged = tempfile::Builder::new().prefix(".throwaway").tempdir_in(mesh)?;
            make_keys(&staged.path().join(DIR))?;
            fs::rename(staged.path().join(DIR), &dir)?;
        }
        let (roots, platform_root, authority) = load_roots(&dir)?;
        if !exists(&mesh.join(AUTHORITY))? {
            MeshDir::init(mesh, &authority)?;
        }
        let signer = keys::load_signer(&authority, &dir.join(SIGNER))?;
        Ok(Self { dir, roots, platform_root, signer })
    }

    pub fn sign_as_roots<T: Statement>(&self, statement: &mut Signed<T>) {
        self.roots[..THRESHOLD.into()].iter().for_each(|root| statement.sign(root));
    }

    fn holders(&self) -> impl Iterator<Item = (RootHolder, &SigningKey)> {
        let holder = |name, key: &SigningKey| {
            RootHolder::at(key.public(), keys::records_path(&self.dir.join(name)))
        };
        ROOTS.iter().zip(&self.roots).map(move |(name, key)| (holder(name, key), key))
    }

    /// Has the threshold of holders sign the document at `path`, as `root sign` does.
    pub fn sign_file(&self, path: &Path) -> Result<()> {
        let mut document = RootDocument::load(path)?;
        for (holder, key) in self.holders().take(THRESHOLD.into()) {
            document.check_for(&holder, path)?;
            document.sign(&holder, key)?;
            document.save_signed_by(Some(&holder), path)?;
        }
        Ok(())
    }

    /// Whether the holders who sign can recover `source` with no waiver.
    pub(super) fn records_cover(&self, source: &Charter) -> Result<bool> {
        let mut signers = self.holders().take(THRESHOLD.into());
        signers.try_fold(true, |all, (holder, _)| Ok(all && holder.records()?.cover(source)))
    }

    /// Installs the cell's signed proposal, confirms it if it is a recovery, and enrols each holder
    /// that lacks a record.
    pub fn install(&self, mesh: &MeshDir, cell: &Cell, timeout: Duration) -> Result<Charter> {
        let install = || install::install(mesh, cell, &self.signer_file(), timeout);
        if let Installed::AwaitsConfirmation(_) = install()? {
            self.sign_file(&cell.confirmation_path())?;
            ensure!(matches!(install()?, Installed::Active(_)), "the confirmation was not taken");
        }
        let charter = cell.charter()?;
        for (holder, _) in self.holders() {
            if !holder.records()?.cover(&charter) {
                holder.start_record(mesh, cell, timeout)?;
            }
        }
        Ok(charter)
    }

    pub fn signer_file(&self) -> PathBuf {
        self.dir.join(SIGNER)
    }

    /// Where the signing key is, from the mesh directory.
    pub(super) fn signer_path() -> PathBuf {
        Path::new(DIR).join(SIGNER)
    }

    /// The secrets file of the machine called `name`, which is enrolled if it is new.
    pub fn machine(&self, mesh: &MeshDir, name: &str) -> Result<PathBuf> {
        let record = mesh.machine_path(name)?;
        let secrets = self.dir.join(format!("{name}.machine"));
        if !exists(&record)? {
            if exists(&secrets)? {
                // An enrolment was interrupted, so nothing names this machine yet.
                fs::remove_file(&secrets)?;
            }
            tallyguard_ops::records::machines::enrol(mesh, &self.platform_root, name, &secrets)?;
        }
        Ok(secrets)
    }

    /// Copies all that a founding starts from, and nothing that it produces.
    pub(super) fn copy_with_rules(&self, mesh: &MeshDir, to: &Path) -> Result<()> {
        private_dir(&to.join(DIR))?;
        create_dir(&to.join("machines"))?;
        for folder in [DIR, "machines"] {
            for file in fs::read_dir(mesh.path.join(folder))? {
                let file = file?;
                let is_record = file.path().extension().is_some_and(|it| it == "record");
                if file.file_type()?.is_file() && !is_record {
                    fs::copy(file.path(), to.join(folder).join(file.file_name()))?;
                }
            }
        }
        fs::copy(mesh.path.join(CONFIG), to.join(CONFIG))?;
        let twin = MeshDir::init(to, &mesh.authority)?;
        for (cell, twin) in mesh.cells().iter().zip(twin.cells()) {
            create_dir(&twin.dir)?;
            cell.rules()?.create(&twin.rules_path())?;
        }
        Ok(())
    }
}

fn private_dir(dir: &Path) -> Result<()> {
    Ok(DirBuilder::new().mode(0o700).create(dir)?)
}

fn make_keys(dir: &Path) -> Result<()> {
    private_dir(dir)?;
    for name in ROOTS {
        keys::create_root(&dir.join(name))?;
    }
    keys::create_platform_root(&dir.join(PLATFORM_ROOT))?;
    let (roots, _, authority) = load_roots(dir)?;
    keys::create_signer(&authority, 1, None, (&dir.join(SIGNER), keys::KeyPurpose::Throwaway))?;

    let path = keys::delegation_path(&dir.join(SIGNER));
    let mut delegation = ForRoots::<Delegation>::load(&path)?;
    // These roots serve no other mesh, and programs of earlier releases can check this form.
    let unbound = Delegation { mesh: None, ..delegation.statement.unverified().clone() };
    delegation.statement = tallyguard_protocol::signed::Signed::draft(unbound);
    roots[..THRESHOLD.into()].iter().for_each(|root| delegation.statement.sign(root));
    delegation.replace(&path)
}

fn load_roots(dir: &Path) -> Result<(Vec<SigningKey>, PlatformRoot, Authority)> {
    let load = |name: &&str| Ok(RootKey::load(&dir.join(name))?.key());
    let roots = ROOTS.iter().map(load).collect::<Result<Vec<_>>>()?;
    let platform_root = PlatformRoot::load(&dir.join(PLATFORM_ROOT))?;
    let authority = Authority {
        roots: roots.iter().map(SigningKey::public).collect(),
        threshold: THRESHOLD,
        platform_root: platform_root.public(),
        nonce: None,
    };
    Ok((roots, platform_root, authority))
}
