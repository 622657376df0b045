//! The program's end: a key that never leaves the enclave, and quotes that vouch for it.

use crate::identity::TlsIdentity;
use rustls::pki_types::CertificateDer;
use serde::{Deserialize, Serialize};
use tallyguard_sdk::protocol::{Hash, Statement};
use tallyguard_sdk::{Error, Volume};

/// A client asks for a quote with a `GET` of this path, followed by its nonce in 64 hex digits.
pub const QUOTE_PATH: &str = "/.well-known/tallyguard/quote/";

/// A program's word that it alone holds a certificate's key, and owned its volume after it saw `nonce`.
///
/// It is a kind of its own, so a program that attests whatever it is sent cannot vouch for a host's key.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ChannelQuote {
    pub(crate) certificate: Hash,
    pub(crate) nonce: Hash,
}

impl Statement for ChannelQuote {
    const KIND: &'static str = "channel quote";
}

impl ChannelQuote {
    pub(crate) fn new(certificate: &CertificateDer, nonce: Hash) -> Self {
        Self { certificate: Hash::of("tallyguard channel certificate", &certificate[..]), nonce }
    }
}

/// One launch's TLS key. It is never stored, so each launch has another.
#[derive(Debug, Clone)]
pub struct ProgramChannel {
    identity: TlsIdentity,
    volume: Volume,
}

impl ProgramChannel {
    /// `names` is a list such as `pins.example.com,10.0.0.5`, which curl and Python compare with their
    /// URL. It may come from the host, since trust rests on the key. Loopback is always named.
    ///
    /// # Errors
    /// [`Error::BadLaunch`] if a name is not ASCII.
    pub fn new(volume: &Volume, names: &str) -> Result<Self, Error> {
        let given = names.split(',').map(str::trim).filter(|name| !name.is_empty());
        let names = Vec::from_iter(given.chain(["localhost", "127.0.0.1", "::1"]));
        let identity =
            TlsIdentity::generate(&names).map_err(|it| Error::BadLaunch(it.to_string()))?;
        Ok(Self { identity, volume: volume.clone() })
    }

    /// What to serve TLS with.
    pub fn identity(&self) -> &TlsIdentity {
        &self.identity
    }

    /// The JSON that answers a `GET` of `path`, once the mesh has confirmed this instance.
    ///
    /// # Errors
    /// [`Error::BadRequest`] unless `path` is [`QUOTE_PATH`] and a nonce, and those of [`Volume::read`].
    pub async fn quote(&self, path: &str) -> Result<String, Error> {
        let nonce = path.strip_prefix(QUOTE_PATH).and_then(|nonce| nonce.parse().ok());
        let malformed = || Error::BadRequest(format!("ask for {QUOTE_PATH} and 64 hex digits"));
        let quote = ChannelQuote::new(self.identity.certificate(), nonce.ok_or_else(malformed)?);
        Ok(serde_json::to_string(&self.volume.vouch(quote).await?).expect("it is plain data"))
    }
}
