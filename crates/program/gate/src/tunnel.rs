//! How a tunnel ends, at the gate and at the proxy: in an orderly way only if both directions did.

use rustix::net::sockopt::set_socket_linger;
use std::io::{self, ErrorKind};
use std::os::fd::AsFd;
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::watch;

pub(crate) const PIECE: usize = 64 << 10;

/// From now on closing `socket` resets it, even if this process is killed. A listener passes that on.
pub(crate) fn reset_on_close(socket: impl AsFd) -> io::Result<()> {
    Ok(set_socket_linger(socket, Some(Duration::ZERO))?)
}

/// For a socket that has been given all its bytes and their orderly end. The kernel then sends them.
pub(crate) fn flush_on_close(socket: impl AsFd) -> io::Result<()> {
    Ok(set_socket_linger(socket, None)?)
}

/// Whether a write of requests has failed. The kernel reports a reset only once, so a read that comes
/// after such a write sees an orderly end.
#[derive(Clone)]
pub(crate) struct LostRequests(watch::Receiver<bool>);

impl LostRequests {
    pub fn check(&self) -> io::Result<()> {
        if *self.0.borrow() { Err(ErrorKind::ConnectionReset.into()) } else { Ok(()) }
    }

    /// The same, once it has failed or no more will come.
    pub async fn check_at_the_end(mut self) -> io::Result<()> {
        let _ = self.0.wait_for(|&has_failed| has_failed).await.map(drop);
        self.check()
    }
}

/// Only the client's side can make the future fail. Replies must pass first, and at the gate a round,
/// so what the far side does not take is dropped and only noted.
pub(crate) fn pass_requests(
    mut client: impl AsyncRead + Unpin,
    mut far: impl AsyncWrite + Unpin,
) -> (impl Future<Output = io::Result<()>>, LostRequests) {
    let (has_failed, lost) = watch::channel(false);
    let pass = async move {
        let mut buffer = vec![0; PIECE];
        while let length @ 1.. = client.read(&mut buffer).await? {
            if far.write_all(&buffer[..length]).await.is_err() || far.flush().await.is_err() {
                has_failed.send_replace(true);
            }
        }
        if !*has_failed.borrow() {
            let _ = far.shutdown().await;
        }
        Ok(())
    };
    (pass, LostRequests(lost))
}
