//! Makes a program that serves HTTPS look like one that speaks lines, so that every attack applies.

use crate::net::HttpsClient;
use anyhow::Result;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;
use tallyguard_channel::{AttestedServer, ChannelError, TlsIdentity, Trust, attest};

const ATTEST_TIMEOUT: Duration = Duration::from_secs(60);

/// An honest client of one volume's program, with a key that the manifest names.
#[derive(Debug, Clone)]
pub struct Caller {
    pub identity: TlsIdentity,
    pub trust: Trust,
}

/// A caller's talk with one launch.
#[derive(Debug)]
pub struct Conversation {
    pub requests: Sender<String>,
    /// Known once the program has greeted.
    pub address: Arc<OnceLock<SocketAddr>>,
    /// What the program has printed since.
    pub output: Arc<Mutex<Receiver<String>>>,
}

impl Caller {
    pub fn attest(&self, address: SocketAddr) -> Result<AttestedServer, ChannelError> {
        attest(&format!("https://{address}"), &self.trust, ATTEST_TIMEOUT)
    }

    /// The lines that it returns are the program's greeting, and then one for each request.
    pub fn converse(self, output: Receiver<String>) -> (Conversation, Receiver<String>) {
        let ((requests, asked), (said, lines)) = (mpsc::channel::<String>(), mpsc::channel());
        let talk =
            Conversation { requests, address: Arc::default(), output: Arc::new(output.into()) };
        let (known, output) = (talk.address.clone(), talk.output.clone());
        std::thread::spawn(move || {
            let greeting = output.lock().unwrap().recv().ok()?;
            let address = address_in(&greeting).inspect(|&it| _ = known.set(it));
            said.send(greeting).ok()?;
            let (address, mut server) = (address?, None);
            asked.iter().try_for_each(|request| {
                let answer = self.ask(address, &mut server, &request);
                said.send(answer.unwrap_or_else(|why| format!("no answer: {why}"))).ok()
            })
        });
        (talk, lines)
    }

    /// Attests only once, as with a pin. So it is each answer that must be fresh.
    fn ask(
        &self,
        address: SocketAddr,
        server: &mut Option<AttestedServer>,
        request: &str,
    ) -> Result<String> {
        let server = match server {
            Some(server) => server,
            None => server.insert(self.attest(address)?),
        };
        let (_, body) =
            HttpsClient::connect(address, server, Some(&self.identity))?.post(request)?;
        Ok(body.trim().into())
    }
}

fn address_in(greeting: &str) -> Option<SocketAddr> {
    let (_, rest) = greeting.split_once("https://127.0.0.1:")?;
    let port = rest.split(|it: char| !it.is_ascii_digit()).next()?.parse().ok()?;
    Some((Ipv4Addr::LOCALHOST, port).into())
}
