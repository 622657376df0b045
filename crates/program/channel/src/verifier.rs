//! What a handshake checks: that the other end holds its certificate's key. No name, issuer or date
//! counts, since a quote or a manifest says whose key that is.

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{CryptoProvider, verify_tls13_signature};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{DigitallySignedStruct, DistinguishedName, Error, PeerIncompatible, SignatureScheme};
use std::sync::{Arc, LazyLock};

#[allow(deprecated, reason = "ring lacks post-quantum key exchange, as the mesh's own links do")]
pub static PROVIDER: LazyLock<Arc<CryptoProvider>> =
    LazyLock::new(|| rustls::crypto::ring::default_provider().into());

#[derive(Debug)]
pub enum ServerVerifier {
    /// Only for fetching the quote.
    AnyKey,
    Pinned(CertificateDer<'static>),
    Judged(Arc<dyn CertificateJudge>),
}

pub trait CertificateJudge: std::fmt::Debug + Send + Sync {
    /// Fails unless this is the certificate of a launch that has been attested.
    fn judge(&self, shown: &CertificateDer) -> Result<(), String>;
}

/// Anybody may ask for the quote, so the server looks at a caller's key after the handshake.
#[derive(Debug)]
pub struct AnyCaller;

/// The part that rustls's two traits have in common.
macro_rules! checks_of_the_signature {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let algorithms = &PROVIDER.signature_verification_algorithms;
            verify_tls13_signature(message, certificate, signature, algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            PROVIDER.signature_verification_algorithms.supported_schemes()
        }
    };
}

impl ServerCertVerifier for ServerVerifier {
    fn verify_server_cert(
        &self,
        shown: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        match self {
            Self::Pinned(pinned) if pinned != shown => {
                Err(Error::General("this is not the launch that was attested; attest again".into()))
            }
            Self::Judged(judge) => {
                judge.judge(shown).map(|()| ServerCertVerified::assertion()).map_err(Error::General)
            }
            Self::Pinned(_) | Self::AnyKey => Ok(ServerCertVerified::assertion()),
        }
    }

    checks_of_the_signature!();
}

impl ClientCertVerifier for AnyCaller {
    fn client_auth_mandatory(&self) -> bool {
        false
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        _: &CertificateDer,
        _: &[CertificateDer],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        Ok(ClientCertVerified::assertion())
    }

    checks_of_the_signature!();
}
