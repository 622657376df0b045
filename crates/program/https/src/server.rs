//! Accepting connections, until the instance ends or the host stops it.

use crate::connection::Frontend;
use bytes::Bytes;
use http::{Request, Response};
use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;
use tallyguard_channel::{KeyPin, ProgramChannel};
use tallyguard_sdk::{Ending, Error};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::sync::oneshot;
use tokio::time::sleep;

/// Connections that have shown no known key, beyond those in the callers' free places. One more pushes
/// out the oldest, so strangers cannot keep callers out by staying.
const MAX_STRANGERS: usize = 256;
/// For the answers that say why the instance has ended, and after a failure to accept.
const PAUSE: Duration = Duration::from_millis(200);

/// A server that is listening.
#[derive(Debug)]
pub struct HttpsServer {
    listeners: Vec<TcpListener>,
    address: SocketAddr,
    channel: ProgramChannel,
    ending: Ending,
    stops: [Signal; 2],
    callers: Vec<KeyPin>,
    runtime: Runtime,
}

impl HttpsServer {
    pub(crate) fn new(
        listeners: Vec<std::net::TcpListener>,
        channel: ProgramChannel,
        ending: Ending,
        callers: Vec<KeyPin>,
    ) -> io::Result<Self> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let address = listeners[0].local_addr()?;
        let entered = runtime.enter();
        let adopt =
            |it: std::net::TcpListener| it.set_nonblocking(true).and_then(|()| it.try_into());
        let listeners = listeners.into_iter().map(adopt).collect::<io::Result<_>>()?;
        let stops = [signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?];
        drop(entered);
        Ok(Self { address, listeners, channel, ending, stops, callers, runtime })
    }

    /// With the port that the system chose, if it was asked to.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Serves on this thread until the instance ends, and returns why it did. After SIGTERM or SIGINT it
    /// takes no more requests, answers those that it has taken, and returns `Ok`.
    ///
    /// `handler` runs on Tokio, so it must not block. Its future runs to its end even if the caller
    /// hangs up. The request's extensions have the caller's [`KeyPin`].
    ///
    /// # Errors
    /// The error that ended the instance.
    pub fn serve<F: Future<Output = Response<Bytes>> + Send + 'static>(
        self,
        handler: impl Fn(Request<Bytes>) -> F + Send + Sync + 'static,
    ) -> Result<(), Error> {
        let Self { mut listeners, channel, mut ending, stops, callers, runtime, .. } = self;
        let [mut terminate, mut interrupt] = stops;
        let frontend = Arc::new(Frontend::new(channel, callers, handler));
        runtime.block_on(async {
            let mut strangers: VecDeque<oneshot::Sender<()>> = VecDeque::new();
            let ended = loop {
                let accepted = tokio::select! {
                    ended = &mut ending => break Err(ended),
                    _ = terminate.recv() => break Ok(()),
                    _ = interrupt.recv() => break Ok(()),
                    accepted = accept_any(&mut listeners) => accepted,
                };
                let Ok((socket, _)) = accepted else {
                    sleep(PAUSE).await;
                    continue;
                };
                strangers.retain(|place| !place.is_closed());
                while strangers.len() >= MAX_STRANGERS + frontend.free_places() {
                    strangers.pop_front();
                }
                let (place, pushed_out) = oneshot::channel();
                strangers.push_back(place);
                tokio::spawn(frontend.clone().converse(socket, pushed_out));
                // Lets the one that was pushed out close, and handshakes go on during a flood.
                tokio::task::yield_now().await;
            };
            drop(listeners);
            match ended {
                // Each wait for a client has its own limit, and the volume's timeout bounds a handler's.
                Ok(()) => frontend.drain.finish().await,
                Err(_) => sleep(PAUSE).await,
            }
            ended
        })
    }
}

async fn accept_any(listeners: &mut [TcpListener]) -> io::Result<(TcpStream, SocketAddr)> {
    // So that a flood on one starves no other.
    listeners.rotate_left(1);
    poll_fn(|context| {
        listeners
            .iter()
            .map(|it| it.poll_accept(context))
            .find(Poll::is_ready)
            .unwrap_or(Poll::Pending)
    })
    .await
}
