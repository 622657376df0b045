//! A program's honest caller, and a host that stands between the two.

use super::acceptor::{Acceptor, each_chunk};
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tallyguard_channel::rustls::crypto::ring::sign::any_supported_type;
use tallyguard_channel::rustls::pki_types::{PrivateKeyDer, pem::PemObject};
use tallyguard_channel::rustls::sign::{CertifiedKey, SingleCertAndKey};
use tallyguard_channel::rustls::{ClientConfig, ClientConnection, ServerConnection, StreamOwned};
use tallyguard_channel::{AttestedServer, TlsIdentity};

/// Only a hang should reach this.
const TIMEOUT: Duration = Duration::from_secs(120);

/// One connection to a launch that has been attested.
pub struct HttpsClient(BufReader<StreamOwned<ClientConnection, TcpStream>>);

impl HttpsClient {
    pub fn connect(
        address: SocketAddr,
        server: &AttestedServer,
        caller: Option<&TlsIdentity>,
    ) -> io::Result<Self> {
        Self::with(address, server.client_config(caller))
    }

    pub fn with(address: SocketAddr, config: ClientConfig) -> io::Result<Self> {
        let socket = TcpStream::connect(address)?;
        socket.set_nodelay(true)?;
        socket.set_read_timeout(Some(TIMEOUT))?;
        let tls = ClientConnection::new(config.into(), address.ip().into());
        Ok(Self(BufReader::new(StreamOwned::new(tls.map_err(io::Error::other)?, socket))))
    }

    /// A whole request with this body.
    pub fn request(body: &str) -> String {
        let head = "POST / HTTP/1.1\r\nhost: localhost\r\ncontent-type: application/json";
        format!("{head}\r\ncontent-length: {}\r\n\r\n{body}", body.len())
    }

    /// Returns the answer's status and body.
    pub fn post(&mut self, body: &str) -> io::Result<(u16, String)> {
        self.send(Self::request(body)).and_then(|()| self.receive())
    }

    pub fn send(&mut self, bytes: impl AsRef<[u8]>) -> io::Result<()> {
        self.0.get_mut().write_all(bytes.as_ref())
    }

    pub fn receive(&mut self) -> io::Result<(u16, String)> {
        let (head, mut headers) = (read_head(&mut self.0)?, [httparse::EMPTY_HEADER; 32]);
        let mut answer = httparse::Response::new(&mut headers);
        answer.parse(head.as_bytes()).map_err(io::Error::other)?;
        let length =
            answer.headers.iter().find(|it| it.name.eq_ignore_ascii_case("content-length"));
        let length = length.and_then(|it| str::from_utf8(it.value).ok()?.parse().ok());
        let length = length.or((answer.code == Some(100)).then_some(0));
        let length = length.ok_or_else(|| io::Error::other("the answer has no Content-Length"))?;
        Ok((answer.code.unwrap_or_default(), io::read_to_string((&mut self.0).take(length))?))
    }
}

fn read_head(from: &mut impl BufRead) -> io::Result<String> {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        if from.read_line(&mut head)? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(head)
}

/// A port that the host has put in the program's place.
pub struct Interceptor {
    acceptor: Acceptor,
    seen: Arc<[Mutex<Vec<u8>>; 2]>,
}

impl Interceptor {
    /// Passes every byte on to `program`, and keeps a copy.
    pub fn eavesdropping(program: SocketAddr) -> io::Result<Self> {
        Self::open(move |caller, [requests, answers]| {
            let program = TcpStream::connect(program)?;
            let pass = |from, mut to: &TcpStream, copy: &Mutex<Vec<u8>>| {
                each_chunk(from, |bytes| {
                    copy.lock().unwrap().extend(bytes);
                    to.write_all(bytes).is_ok()
                });
                to.shutdown(Shutdown::Write)
            };
            std::thread::scope(|scope| {
                scope.spawn(|| pass(&caller, &program, requests));
                pass(&program, &caller, answers)
            })
        })
    }

    /// Ends TLS with a key of its own, and fetches each answer from the real program, so its quotes are
    /// genuine and fresh. It may show the program's certificate in place of its own.
    pub fn impersonating(
        (program, server): (SocketAddr, AttestedServer),
        borrows_certificate: bool,
    ) -> anyhow::Result<Self> {
        let own = TlsIdentity::generate(&["127.0.0.1"])?;
        let mut config = own.server_config();
        if borrows_certificate {
            let key =
                any_supported_type(&PrivateKeyDer::from_pem_slice(own.expose_pem().as_bytes())?)?;
            let borrowed = CertifiedKey::new(vec![server.certificate.clone()], key);
            config.cert_resolver = Arc::new(SingleCertAndKey::from(borrowed));
        }
        let config = Arc::new(config);
        Ok(Self::open(move |caller, [requests, _]| {
            let tls = ServerConnection::new(config.clone()).map_err(io::Error::other)?;
            let mut caller = BufReader::new(StreamOwned::new(tls, caller));
            let (head, mut real) =
                (read_head(&mut caller)?, HttpsClient::connect(program, &server, None)?);
            requests.lock().unwrap().extend(head.as_bytes());
            let (status, body) = real.send(head).and_then(|()| real.receive())?;
            let length = body.len();
            write!(caller.get_mut(), "HTTP/1.1 {status} \r\ncontent-length: {length}\r\n\r\n{body}")
        })?)
    }

    fn open(
        serve: impl Fn(TcpStream, &[Mutex<Vec<u8>>; 2]) -> io::Result<()> + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let seen: Arc<[_; 2]> = Arc::default();
        let kept = seen.clone();
        Ok(Self { acceptor: Acceptor::open(move |caller| serve(caller, &kept))?, seen })
    }

    pub fn address(&self) -> SocketAddr {
        self.acceptor.address()
    }

    /// All that it has read from callers, and all that it has passed back unchanged.
    pub fn seen(&self) -> [Vec<u8>; 2] {
        self.seen.each_ref().map(|bytes| bytes.lock().unwrap().clone())
    }
}
