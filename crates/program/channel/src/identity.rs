//! A TLS key with its certificate, and the pin by which others know it.

use crate::error::ChannelError;
use crate::verifier::{AnyCaller, PROVIDER};
use base64::prelude::{BASE64_STANDARD, Engine};
use rcgen::{CertificateParams, KeyPair, PKCS_ECDSA_P256_SHA256};
use ring::digest::{SHA256, digest};
use rustls::ServerConfig;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};
use rustls::server::{NoServerSessionStorage, ParsedCertificate};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use std::sync::Arc;
use std::{fmt, str::FromStr};
use zeroize::Zeroizing;

/// The SHA-256 of a public key. As text it is `sha256//BASE64`, as curl's `--pinnedpubkey` takes it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct KeyPin([u8; 32]);

impl KeyPin {
    /// None if the bytes are no X.509 certificate of version 3.
    pub fn of(certificate: &CertificateDer) -> Option<Self> {
        let key = ParsedCertificate::try_from(certificate).ok()?.subject_public_key_info();
        digest(&SHA256, &key).as_ref().try_into().ok().map(Self)
    }
}

impl FromStr for KeyPin {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let decode = |it| BASE64_STANDARD.decode(it).ok()?.try_into().ok();
        let bytes = text.trim().strip_prefix("sha256//").and_then(decode);
        bytes.map(Self).ok_or("a pin is sha256// and then the SHA-256 of a public key, in base64")
    }
}

impl fmt::Display for KeyPin {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "sha256//{}", BASE64_STANDARD.encode(self.0))
    }
}

/// A private key and its certificate: a program's, or a caller's.
#[derive(Clone)]
pub struct TlsIdentity {
    key: Arc<CertifiedKey>,
    pin: KeyPin,
    pem: Zeroizing<String>,
}

impl TlsIdentity {
    /// A new P-256 key, with a self-signed certificate for these host names and addresses.
    ///
    /// # Errors
    /// [`ChannelError::BadArgument`] if a name is not ASCII.
    pub fn generate(names: &[&str]) -> Result<Self, ChannelError> {
        let failed = |why| unusable(format_args!("for {names:?}: {why}"));
        // rcgen's default is P-384, which is far slower in each handshake.
        let key = Zeroizing::new(KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256).map_err(failed)?);
        let params = CertificateParams::new(Vec::from_iter(names.iter().map(|&it| it.into())));
        let certificate = params.and_then(|it| it.self_signed(&*key)).map_err(failed)?;
        Self::from_pem(&Zeroizing::new(certificate.pem() + &Zeroizing::new(key.serialize_pem())))
    }

    /// Reads a certificate and its private key, which follow each other in either order.
    ///
    /// # Errors
    /// [`ChannelError::BadArgument`] if either is missing, or they do not match.
    pub fn from_pem(pem: &str) -> Result<Self, ChannelError> {
        let certificate = CertificateDer::from_pem_slice(pem.as_bytes()).map_err(unusable)?;
        let pin = KeyPin::of(&certificate).ok_or_else(|| unusable("it is not X.509 version 3"))?;
        let key = PrivateKeyDer::from_pem_slice(pem.as_bytes()).map_err(unusable)?;
        let key = CertifiedKey::from_der(vec![certificate], key, &PROVIDER).map_err(unusable)?;
        Ok(Self { key: key.into(), pin, pem: pem.to_owned().into() })
    }

    /// What a manifest names a caller by.
    pub fn pin(&self) -> KeyPin {
        self.pin
    }

    /// The public part.
    pub fn certificate_pem(&self) -> String {
        as_pem(self.certificate())
    }

    /// The certificate and the private key, for another TLS library. An enclave must keep this in memory.
    pub fn expose_pem(&self) -> &str {
        &self.pem
    }

    /// TLS 1.3 with no resumption. It admits every caller: compare [`KeyPin::of`] the connection's
    /// first peer certificate with those that the manifest names.
    pub fn server_config(&self) -> ServerConfig {
        let mut config = ServerConfig::builder_with_provider(PROVIDER.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("ring has TLS 1.3")
            .with_client_cert_verifier(Arc::new(AnyCaller))
            .with_cert_resolver(self.resolver());
        config.session_storage = Arc::new(NoServerSessionStorage {});
        config.send_tls13_tickets = 0;
        config
    }

    pub(crate) fn certificate(&self) -> &CertificateDer<'static> {
        &self.key.cert[0]
    }

    pub(crate) fn resolver(&self) -> Arc<SingleCertAndKey> {
        Arc::new(self.key.clone().into())
    }
}

impl fmt::Debug for TlsIdentity {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "TlsIdentity({})", self.pin)
    }
}

pub(crate) fn as_pem(certificate: &CertificateDer) -> String {
    let config = pem::EncodeConfig::new().set_line_ending(pem::LineEnding::LF);
    pem::encode_config(&pem::Pem::new("CERTIFICATE", &certificate[..]), config)
}

fn unusable(why: impl fmt::Display) -> ChannelError {
    ChannelError::BadArgument(format!("there is no usable certificate with its private key: {why}"))
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_new_key_is_on_the_curve_p_256() {
        let made = super::TlsIdentity::generate(&["localhost"]).unwrap();
        let scheme = rustls::SignatureScheme::ECDSA_NISTP256_SHA256;
        assert!(made.key.key.choose_scheme(&[scheme]).is_some());
    }
}
