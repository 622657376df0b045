//! The keys that a processor's maker would hold, and those that it would burn into each machine.

use serde::{Deserialize, Serialize};
use std::fs::File;
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;
use tallyguard_protocol::authority::Authority;
use tallyguard_protocol::ids::PublicKey;
use tallyguard_protocol::keys::{Secret, SigningKey};
use tallyguard_protocol::signed::Signed;
use tallyguard_protocol::token::{Enrolment, Machine};
use tallyguard_protocol::wire;
use zeroize::Zeroizing;

/// Enrols machines. Whoever holds it can unseal every volume of the fleet, so it stays offline.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct PlatformRoot(Secret);

impl PlatformRoot {
    pub fn generate() -> Self {
        Self(Secret::random())
    }

    /// What an [`Authority`] names as its `platform_root`.
    pub fn public(&self) -> PublicKey {
        self.key().public()
    }

    /// Makes a new machine, which will launch only what `authority` signs.
    pub fn enrol(&self, authority: &Authority) -> MachineSecrets {
        let seed = Secret::random();
        let enrolment = Enrolment { machine: SigningKey::new(&seed).public() };
        let nonce = authority.nonce.as_ref().map_or(&[][..], |nonce| &nonce.0);
        MachineSecrets {
            authority: authority.clone(),
            enrolment: enrolment.sign(authority, &self.key()),
            seed,
            sealing_root: self.0.derive("tallyguard sealing root", nonce),
            signer_floor: 0,
        }
    }

    fn key(&self) -> SigningKey {
        SigningKey::new(&self.0.derive("tallyguard platform root key", &[]))
    }
}

/// All that one machine's platform knows. On disk it is `MAGIC`, then its [`wire`] encoding.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct MachineSecrets {
    /// Without this, a host could sign its own code with its own roots and run it as an enclave.
    pub(crate) authority: Authority,
    enrolment: Signed<Enrolment>,
    seed: Secret,
    sealing_root: Secret,
    /// The keys below it were retired before the machine was enrolled.
    #[serde(skip)]
    pub signer_floor: u32,
}

const MAGIC: &[u8] = b"tallyguard machine secrets\n";
/// The floor comes first. A platform that would not enforce it cannot read the file.
const MAGIC_WITH_FLOOR: &[u8] = b"tallyguard machine secrets, with a signer floor\n";
const MAX_FILE: usize = 4096;

impl MachineSecrets {
    /// The machine's name: seats are bound to it, and hosts find its platform by it.
    pub fn machine(&self) -> PublicKey {
        self.enrolment.unverified().machine
    }

    pub fn into_machine(self) -> Machine {
        Machine {
            platform_root: self.authority.platform_root,
            key: SigningKey::new(&self.seed),
            enrolment: self.enrolment,
            sealing_root: self.sealing_root,
        }
    }

    /// Writes a new file that only this user can read. It never replaces one.
    pub fn save(&self, path: &Path) -> io::Result<()> {
        let mut file = File::options().write(true).create_new(true).mode(0o600).open(path)?;
        let head = match self.signer_floor {
            0 => MAGIC.to_vec(),
            floor => [MAGIC_WITH_FLOOR, &floor.to_le_bytes()].concat(),
        };
        let written = file
            .write_all(&head)
            .and_then(|()| file.write_all(&Zeroizing::new(wire::MACHINE_SECRETS.encode(self))))
            .and_then(|()| file.sync_all());
        // After a failed sync the file would read well until the next power cut.
        written.inspect_err(|_| drop(std::fs::remove_file(path)))
    }

    /// Refuses a file that any other user could read or change.
    pub fn load(path: &Path) -> io::Result<Self> {
        let file = File::open(path)?;
        let metadata = file.metadata()?;
        if metadata.uid() != rustix::process::geteuid().as_raw() || metadata.mode() & 0o077 != 0 {
            let why = "the file must belong to the platform's user and have mode 600";
            return Err(io::Error::new(ErrorKind::PermissionDenied, why));
        }
        let mut bytes = Zeroizing::new(Vec::with_capacity(MAX_FILE));
        file.take(MAX_FILE as u64).read_to_end(&mut bytes)?;
        Self::decode(&bytes)
    }

    fn decode(bytes: &[u8]) -> io::Result<Self> {
        let invalid = |why: String| io::Error::new(ErrorKind::InvalidData, why);
        let with_floor = bytes.strip_prefix(MAGIC_WITH_FLOOR).and_then(<[u8]>::split_first_chunk);
        let parts = with_floor.or(bytes.strip_prefix(MAGIC).map(|body| (&[0; 4], body)));
        let (&floor, body) =
            parts.ok_or_else(|| invalid("this is not a machine's secrets file".into()))?;
        let secrets: Self =
            wire::MACHINE_SECRETS.decode(body).map_err(|why| invalid(why.to_string()))?;
        let enrolled = secrets.enrolment.enrolled_in(&secrets.authority);
        if enrolled != Ok(SigningKey::new(&secrets.seed).public()) {
            return Err(invalid("the machine's key is not the one that was enrolled".into()));
        }
        Ok(Self { signer_floor: u32::from_le_bytes(floor), ..secrets })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;
    use std::os::unix::fs::PermissionsExt;

    fn new_mesh(root: &PlatformRoot) -> Authority {
        let nonce = Some(tallyguard_protocol::ids::Hash::random());
        Authority { roots: Vec::new(), threshold: 1, platform_root: root.public(), nonce }
    }

    fn enrolled() -> MachineSecrets {
        let root = PlatformRoot::generate();
        root.enrol(&new_mesh(&root))
    }

    #[test]
    fn meshes_that_share_a_platform_root_share_no_sealing_root() {
        let root = PlatformRoot::generate();
        let (ours, theirs) = (new_mesh(&root), new_mesh(&root));
        let sealing_root = |mesh| *root.enrol(mesh).sealing_root.expose();
        assert_eq!(sealing_root(&ours), sealing_root(&ours));
        assert_ne!(sealing_root(&ours), sealing_root(&theirs));
    }

    #[test]
    fn a_file_is_private_and_never_replaced() {
        let scratch = tempfile::tempdir().unwrap();
        let (path, secrets) = (scratch.path().join("machine"), enrolled());
        secrets.save(&path).unwrap();
        assert_eq!(enrolled().save(&path).unwrap_err().kind(), ErrorKind::AlreadyExists);
        assert_eq!(MachineSecrets::load(&path).unwrap().machine(), secrets.machine());

        std::fs::set_permissions(&path, PermissionsExt::from_mode(0o640)).unwrap();
        assert_eq!(MachineSecrets::load(&path).unwrap_err().kind(), ErrorKind::PermissionDenied);
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn a_cut_file_is_refused_whatever_follows(cut in 0_usize..160, noise: Vec<u8>) {
            let body = wire::MACHINE_SECRETS.encode(&enrolled());
            prop_assert!(MachineSecrets::decode(&[MAGIC, &body[..cut], &noise].concat()).is_err());
        }
    }
}
