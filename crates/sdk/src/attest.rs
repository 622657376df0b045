//! How a program proves itself to its own clients.

use serde::{Deserialize, Serialize};
use tallyguard_protocol::authority::Authority;
use tallyguard_protocol::ids::CellId;
use tallyguard_protocol::manifest::Manifest;
use tallyguard_protocol::signed::{Statement, Untrusted};
use tallyguard_protocol::token::Quote;

/// A program's word that it owned its volume after it had seen `challenge`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Attestation {
    /// The client's fresh nonce, and whatever else the program binds, such as its TLS key.
    pub challenge: Vec<u8>,
}

impl Statement for Attestation {
    const KIND: &'static str = "attestation";
}

/// Whom a client means to talk to.
#[derive(Debug, Clone, Copy)]
pub struct Expected<'a> {
    /// The root keys of the fleet's owner.
    pub authority: &'a Authority,
    /// The cell that the program's manifest pins.
    pub cell: CellId,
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
    /// A signature is wrong, or does not lead back to the owner's keys.
    #[error(transparent)]
    Untrusted(#[from] Untrusted),
    /// The attestation is genuine, but differs from [`Expected`] in the part that this names.
    #[error("the attestation is genuine, but its {0} is not the expected one")]
    Unexpected(&'static str),
}

impl Expected<'_> {
    /// Checks an answer to `challenge`, and returns the manifest that the program runs.
    ///
    /// # Errors
    /// [`BadAttestation`] if the quote is forged, answers another challenge, or is another program's.
    pub fn verify<'q>(
        &self,
        quote: &'q Quote<Attestation>,
        challenge: &[u8],
    ) -> Result<&'q Manifest, BadAttestation> {
        let (identity, attestation) = quote.verify(self.authority)?;
        let (manifest, program) = (identity.manifest, identity.manifest.program()?);
        let checks = [
            ("challenge", attestation.challenge == challenge),
            ("cell", program.cell.id == self.cell),
            ("program", program.name == self.program),
            ("volume", program.volume == self.volume),
            ("security version", manifest.security_version >= self.min_security_version),
            ("signing key", identity.signer_serial >= self.min_signer_serial),
        ];
        match checks.into_iter().find(|(_, holds)| !holds) {
            Some((what, _)) => Err(BadAttestation::Unexpected(what)),
            None => Ok(manifest),
        }
    }
}
