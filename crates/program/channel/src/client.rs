//! The client's end: fetching a quote, and checking it against the handshake that carried it.

use crate::error::ChannelError;
use crate::identity::{KeyPin, TlsIdentity, as_pem};
use crate::program::{ChannelQuote, QUOTE_PATH};
use crate::trust::Trust;
use crate::verifier::{PROVIDER, ServerVerifier};
use rustls::client::Resumption;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{ClientConfig, ClientConnection, StreamOwned};
use serde::Deserialize;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tallyguard_io::Endpoint;
use tallyguard_sdk::protocol::{EnclaveSigned, Hash, Secret};

const MAX_ANSWER: u64 = 256 << 10;

/// A launch that has proved itself. All of this holds until the program is launched again.
#[derive(Debug, Clone)]
#[non_exhaustive]
pub struct AttestedServer {
    /// Trust this, and no other.
    pub certificate: CertificateDer<'static>,
    /// Of the certificate's key.
    pub pin: KeyPin,
    /// It has been verified, and its token has the manifest.
    pub quote: EnclaveSigned<ChannelQuote>,
}

impl AttestedServer {
    /// For curl's `--cacert`, or Python's `cadata`.
    pub fn certificate_pem(&self) -> String {
        as_pem(&self.certificate)
    }

    /// For any HTTP library that is built on rustls. It connects to this launch alone.
    pub fn client_config(&self, caller: Option<&TlsIdentity>) -> ClientConfig {
        client_config(ServerVerifier::Pinned(self.certificate.clone()), caller)
    }
}

pub(crate) fn client_config(
    verifier: ServerVerifier,
    caller: Option<&TlsIdentity>,
) -> ClientConfig {
    let builder = ClientConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("ring has TLS 1.3")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(verifier));
    let mut config = match caller {
        Some(caller) => builder.with_client_cert_resolver(caller.resolver()),
        None => builder.with_no_client_auth(),
    };
    config.resumption = Resumption::disabled();
    config
}

/// Checks that the server at `url` is the expected program, and that it owns its volume now.
///
/// # Errors
/// Each [`ChannelError`] says what to do next.
pub fn attest(url: &str, trust: &Trust, timeout: Duration) -> Result<AttestedServer, ChannelError> {
    let malformed = || ChannelError::BadArgument(format!("{url:?} is not like https://HOST:PORT"));
    let origin = ServerOrigin::parse(url).ok_or_else(malformed)?;
    let nonce = Hash(*Secret::random().expose());
    let (certificate, quote) = origin.fetch(nonce, timeout).map_err(|why| match why.kind() {
        io::ErrorKind::InvalidData => ChannelError::Untrusted(printable(&why.to_string())),
        io::ErrorKind::WouldBlock => ChannelError::NoQuote("timed out".into()),
        _ => ChannelError::NoQuote(printable(&why.to_string())),
    })?;
    let said = trust.verify(&quote).map_err(ChannelError::Untrusted)?;
    let untrusted = |why: &str| ChannelError::Untrusted(why.into());
    if said.nonce != nonce {
        return Err(untrusted("its quote was made for an earlier request"));
    }
    let pin = KeyPin::of(&certificate).filter(|_| *said == ChannelQuote::new(&certificate, nonce));
    let pin = pin.ok_or_else(|| untrusted("its quote is for another key than the connection's"))?;
    Ok(AttestedServer { certificate, pin, quote })
}

/// The text may quote a hostile server.
fn printable(text: &str) -> String {
    format!("{:.300}", text.trim().replace(char::is_control, " "))
}

struct ServerOrigin {
    authority: http::uri::Authority,
    name: ServerName<'static>,
    port: u16,
}

impl ServerOrigin {
    fn parse(url: &str) -> Option<Self> {
        let url = url.parse::<http::Uri>().ok().filter(|it| it.scheme_str() == Some("https"))?;
        let authority = url.authority()?.clone();
        let port = match authority.as_str().strip_prefix(authority.host())? {
            "" => 443,
            _ => authority.port_u16()?,
        };
        let name = authority.host().trim_matches(['[', ']']).to_owned().try_into().ok()?;
        Some(Self { authority, name, port })
    }

    fn fetch(
        &self,
        nonce: Hash,
        timeout: Duration,
    ) -> io::Result<(CertificateDer<'static>, EnclaveSigned<ChannelQuote>)> {
        let config = client_config(ServerVerifier::AnyKey, None);
        let tls =
            ClientConnection::new(config.into(), self.name.clone()).map_err(io::Error::other)?;
        let socket =
            TimedSocket::connect(&format!("{}:{}", self.authority.host(), self.port), timeout)?;
        let mut stream = StreamOwned::new(tls, socket);
        // No server may answer version 1.0 in chunks.
        let request =
            format!("GET {QUOTE_PATH}{nonce} HTTP/1.0\r\nHost: {}\r\n\r\n", self.authority);
        stream.write_all(request.as_bytes())?;
        let quote = read_quote(BufReader::new((&mut stream).take(MAX_ANSWER)))?;
        let shown = stream.conn.peer_certificates().expect("the handshake is over");
        Ok((shown[0].clone(), quote))
    }
}

/// Public for the fuzzer.
#[doc(hidden)]
pub fn read_quote(mut answer: impl BufRead) -> io::Result<EnclaveSigned<ChannelQuote>> {
    let mut head = Vec::new();
    while !head.ends_with(b"\r\n\r\n") {
        if answer.read_until(b'\n', &mut head)? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    let mut headers = [httparse::EMPTY_HEADER; 64];
    let mut response = httparse::Response::new(&mut headers);
    response.parse(&head).map_err(|why| io::Error::new(io::ErrorKind::InvalidData, why))?;
    let mut body = serde_json::Deserializer::from_reader(answer);
    match response.code.unwrap_or_default() {
        200 => Ok(EnclaveSigned::deserialize(&mut body)?),
        status @ 500.. => {
            let said = serde_json::Value::deserialize(&mut body).unwrap_or_default();
            let message = said["message"].as_str().unwrap_or_default();
            Err(io::Error::other(format!("status {status} {message}")))
        }
        status => {
            let why = format!("it answers a request for its quote with the status {status}");
            Err(io::Error::new(io::ErrorKind::InvalidData, why))
        }
    }
}

/// How long a name's last addresses are tried, before the lookup under way is asked for newer ones.
const FORMER_ADDRESS_TRIAL: Duration = Duration::from_secs(2);

/// One timeout covers all of its calls, so that a server cannot hold a client by trickling.
struct TimedSocket {
    socket: TcpStream,
    started: Instant,
    timeout: Duration,
}

fn time_left(started: Instant, timeout: Duration) -> io::Result<Duration> {
    let left = Some(timeout.saturating_sub(started.elapsed())).filter(|it| !it.is_zero());
    left.ok_or(io::ErrorKind::TimedOut.into())
}

impl TimedSocket {
    fn connect(to: &str, timeout: Duration) -> io::Result<Self> {
        let (started, name) = (Instant::now(), Endpoint::new(to)?);
        let former = tallyguard_io::resolve_all(to)?;
        // The name server is slow, and these may be a dead host's addresses.
        if name.is_looking() {
            let trial = FORMER_ADDRESS_TRIAL.min(timeout / 2);
            if let Ok(socket) = connect_to_any(&former, started, trial) {
                return Ok(Self { socket, started, timeout });
            }
            name.await_lookup(trial.saturating_sub(started.elapsed()));
        }
        Ok(Self { socket: connect_to_any(&name.addresses()?, started, timeout)?, started, timeout })
    }
}

fn connect_to_any(
    addresses: &[SocketAddr],
    started: Instant,
    timeout: Duration,
) -> io::Result<TcpStream> {
    let mut failure = io::ErrorKind::NotFound.into();
    for address in addresses {
        match TcpStream::connect_timeout(address, time_left(started, timeout)?) {
            Ok(socket) => return socket.set_nodelay(true).and(Ok(socket)),
            Err(why) => failure = why,
        }
    }
    Err(failure)
}

impl Read for TimedSocket {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.socket.set_read_timeout(Some(time_left(self.started, self.timeout)?))?;
        self.socket.read(buffer)
    }
}

impl Write for TimedSocket {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.socket.set_write_timeout(Some(time_left(self.started, self.timeout)?))?;
        self.socket.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
