//! How a program proves itself to its own clients.

use serde::{Deserialize, Serialize};
use tallyguard_protocol::authority::Authority;
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::ids::{CellId, Hash, Lineage, MachineTag};
use tallyguard_protocol::manifest::Manifest;
use tallyguard_protocol::signed::{Signed, Statement, Untrusted};
use tallyguard_protocol::token::{Credentials, EnclaveSigned, VerifiedToken};

/// A program's word that it owned its volume after it had seen `challenge`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Attestation {
    /// The client's fresh nonce, and whatever else the program binds.
    pub challenge: Vec<u8>,
}

impl Statement for Attestation {
    const KIND: &'static str = "attestation";
}

/// A quote, with the place in the volume's history at which it was made.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proof {
    /// It can be checked alone, by a client of any release.
    pub quote: EnclaveSigned<Attestation>,
    /// Signed by the same launch.
    pub position: Signed<Position>,
}

/// A program's word on its volume's counter when it made an attestation.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Position {
    /// The hash of the [`Attestation`].
    pub attestation: Hash,
    /// The last write that the program had made. The mesh has acked it.
    pub counter: u64,
}

impl Statement for Position {
    const KIND: &'static str = "position";
}

impl Proof {
    pub(crate) fn new(credentials: &Credentials, attestation: Attestation, counter: u64) -> Self {
        let position = Position { attestation: attestation.hash(), counter };
        let position = Signed::by(position, &credentials.launch_key.signing());
        Self { quote: credentials.sign(attestation), position }
    }
}

/// What a client knows of a volume's cell: a [`Lineage`] or a [`CellId`].
pub trait ExpectedCell {
    /// Whether a program with this manifest is of that cell.
    fn matches(&self, manifest: &Manifest) -> bool;
}

/// The lineage that the volume was born in. No recovery or move changes it.
impl ExpectedCell for Lineage {
    fn matches(&self, manifest: &Manifest) -> bool {
        manifest.origin.lineage() == *self
    }
}

/// The identity that the manifest pins. One signed after a recovery or a move pins another.
impl ExpectedCell for CellId {
    fn matches(&self, manifest: &Manifest) -> bool {
        manifest.program().is_ok_and(|program| program.cell.id == *self)
    }
}

/// Whom a client means to talk to.
#[derive(Debug, Clone, Copy)]
pub struct Expected<'a, Cell = CellId> {
    /// The fleet's root keys and platform root.
    pub authority: &'a Authority,
    /// The machines, signing keys and releases that the operator has shut out. `tallyguard-channel`'s
    /// `Trust::load` reads them, together with the authority.
    pub floors: &'a FloorLevels,
    /// See [`ExpectedCell`]. Give a [`Lineage`] unless the client must notice new manifests.
    pub cell: Cell,
    /// The program's name in its manifest.
    pub program: &'a str,
    /// The volume's name.
    pub volume: &'a str,
    /// Releases of a lower security version are not believed.
    pub min_security_version: u32,
    /// Manifests signed by an earlier signing key are not believed.
    pub min_signer_serial: u32,
}

/// Why a client should not believe a program.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum BadAttestation {
    /// A signature is wrong, or does not lead back to the operator's keys.
    #[error(transparent)]
    Untrusted(#[from] Untrusted),
    /// The attestation is genuine, but differs from [`Expected`] in the part that this names.
    #[error("the attestation is genuine, but its {0} is not the expected one")]
    Unexpected(&'static str),
    /// [`Expected::floors`] shut the launch out, for the reason that this gives.
    #[error("{0}")]
    ShutOut(&'static str),
}

impl<Cell: ExpectedCell> Expected<'_, Cell> {
    /// Checks an answer to `challenge`, and returns the manifest that the program runs.
    ///
    /// # Errors
    /// [`BadAttestation`] if the quote is forged, answers another challenge, or is another program's.
    pub fn verify<'q>(
        &self,
        quote: &'q EnclaveSigned<Attestation>,
        challenge: &[u8],
    ) -> Result<&'q Manifest, BadAttestation> {
        let (identity, attestation) = quote.verify(self.authority)?;
        if attestation.challenge != challenge {
            return Err(BadAttestation::Unexpected("challenge"));
        }
        self.admit(&identity)
    }

    /// For the attested channel, which has verified the token under the same authority.
    #[doc(hidden)]
    pub fn admit<'q>(&self, identity: &VerifiedToken<'q>) -> Result<&'q Manifest, BadAttestation> {
        let (manifest, program) = (identity.manifest, identity.manifest.program()?);
        let checks = [
            ("cell", self.cell.matches(manifest)),
            ("program", program.name == self.program),
            ("volume", program.volume == self.volume),
            ("security version", manifest.security_version >= self.min_security_version),
            ("signing key", identity.signer_serial >= self.min_signer_serial),
        ];
        let floors = [
            (
                "its machine has been revoked",
                !self.floors.revoked.contains(&MachineTag::new(identity.machine)),
            ),
            (
                "the key that signed its manifest is retired",
                identity.signer_serial >= self.floors.signer,
            ),
            (
                "its release is below the program's floor",
                self.floors.programs.get(&program.name) <= Some(&manifest.security_version),
            ),
        ];
        let failed =
            |checks: &[(&'static str, bool)]| checks.iter().find(|it| !it.1).map(|it| it.0);
        let unexpected = failed(&checks).map(BadAttestation::Unexpected);
        unexpected.or(failed(&floors).map(BadAttestation::ShutOut)).map_or(Ok(manifest), Err)
    }

    /// Like [`Self::verify`], and returns the proof's counter.
    ///
    /// # Errors
    /// Those of [`Self::verify`], and the same if the counter was not signed with this quote.
    pub fn verify_proof(&self, proof: &Proof, challenge: &[u8]) -> Result<u64, BadAttestation> {
        self.verify(&proof.quote, challenge)?;
        let position = proof.position.verify(proof.quote.token.unverified().key.signing)?;
        match position.attestation == proof.quote.statement.unverified().hash() {
            true => Ok(position.counter),
            false => Err(BadAttestation::Unexpected("position")),
        }
    }
}
