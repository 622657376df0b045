//! A client that goes on through restarts and takeovers, by attesting each launch that it meets.

use crate::client::{attest, client_config};
use crate::identity::TlsIdentity;
use crate::trust::Trust;
use crate::verifier::{CertificateJudge, ServerVerifier};
use rustls::ClientConfig;
use rustls::pki_types::CertificateDer;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

/// Whichever launch of a program owns its volume and answers at one URL, such as a load balancer's.
#[derive(Debug, Clone)]
pub struct AttestedService(Arc<LatestLaunch>);

#[derive(Debug)]
struct LatestLaunch {
    url: String,
    trust: Trust,
    timeout: Duration,
    certificate: Mutex<Option<CertificateDer<'static>>>,
}

impl AttestedService {
    /// It connects to nothing yet. `timeout` is for each attestation.
    pub fn new(url: &str, trust: Trust, timeout: Duration) -> Self {
        Self(Arc::new(LatestLaunch {
            url: url.into(),
            trust,
            timeout,
            certificate: Mutex::new(None),
        }))
    }

    /// For any HTTP library that is built on rustls.
    ///
    /// A handshake that meets a new key [attests](attest) the URL on a connection of its own, and goes on
    /// only if that is the key of the owner. It blocks its thread meanwhile, once for each launch.
    pub fn client_config(&self, caller: Option<&TlsIdentity>) -> ClientConfig {
        client_config(ServerVerifier::Judged(self.0.clone()), caller)
    }
}

impl CertificateJudge for LatestLaunch {
    fn judge(&self, shown: &CertificateDer) -> Result<(), String> {
        // It is held throughout, so that many connections to a successor attest it once.
        let mut known = self.certificate.lock().unwrap_or_else(PoisonError::into_inner);
        if known.as_ref() != Some(shown) {
            let owner =
                attest(&self.url, &self.trust, self.timeout).map_err(|it| it.to_string())?;
            if *known.insert(owner.certificate) != *shown {
                return Err("this is not the launch that owns the volume; connect again".into());
            }
        }
        Ok(())
    }
}
