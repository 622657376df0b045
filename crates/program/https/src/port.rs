use crate::server::HttpsServer;
use std::net::SocketAddr;
use tallyguard_channel::{KeyPin, ProgramChannel};
use tallyguard_sdk::enclave::Enclave;
use tallyguard_sdk::{Error, SharedPort, Volume, setting};

/// A [`SharedPort`] for HTTPS. Bind it before opening the volume.
#[derive(Debug)]
pub struct HttpsPort {
    socket: SharedPort,
    names: String,
}

impl HttpsPort {
    /// Binds the address in the host's setting `listen`. The setting `names` may list further host
    /// names for the certificate.
    ///
    /// # Errors
    /// [`Error::BadLaunch`] if a setting is missing or malformed, or the address cannot be bound.
    pub fn of(enclave: &Enclave) -> Result<Self, Error> {
        let missing = || Error::BadLaunch("say where to serve, with --set listen=IP:PORT".into());
        let address = setting(enclave, "listen")?.ok_or_else(missing)?;
        Self::bind(address, &setting::<String>(enclave, "names")?.unwrap_or_default())
    }

    /// Like [`Self::of`], with no settings.
    ///
    /// # Errors
    /// Those of [`Self::of`].
    pub fn bind(address: SocketAddr, names: &str) -> Result<Self, Error> {
        if !names.is_ascii() {
            return Err(Error::BadLaunch(format!("write the host names {names:?} in ASCII")));
        }
        let failed = |why| Error::BadLaunch(format!("cannot serve on {address}: {why}"));
        Ok(Self {
            socket: SharedPort::bind(address).map_err(failed)?,
            names: format!("{names},{}", address.ip()),
        })
    }

    /// Makes this launch's TLS key, and begins to take connections.
    ///
    /// # Errors
    /// [`Error::Io`] if the system refuses.
    pub fn listen(self, volume: &Volume, callers: Vec<KeyPin>) -> Result<HttpsServer, Error> {
        let channel = ProgramChannel::new(volume, &self.names)?;
        Ok(HttpsServer::new(self.socket.listen_all()?, channel, volume.ended(), callers)?)
    }
}
