//! Ends a connection whose far machine has said nothing for a minute, as after a power cut.
//!
//! The kernel's keepalive covers an idle connection, but not one with bytes under way, which it sends again for a
//! quarter of an hour. `TCP_USER_TIMEOUT` would cover that, but it also cuts off a peer that has only stopped reading.

use nix::libc;
use rustix::net::sockopt;
use std::io::{self, ErrorKind};
use std::os::fd::{AsRawFd, RawFd};
use std::sync::LazyLock;
use std::time::Duration;
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep};

const FIRST_PROBE_AFTER: Duration = Duration::from_secs(15);
const BETWEEN_PROBES: Duration = Duration::from_secs(5);
const PROBES: u32 = 9;
const LONGEST_SILENCE: Duration =
    FIRST_PROBE_AFTER.saturating_add(BETWEEN_PROBES.saturating_mul(PROBES));
/// A peer that does not read is asked only every two minutes, so silence alone proves nothing.
const LEAST_UNANSWERED: u8 = 3;

/// It must not outlast its socket.
pub(crate) struct SilenceWatch {
    socket: RawFd,
    patience: Duration,
}

impl SilenceWatch {
    pub fn on(socket: &TcpStream) -> io::Result<Self> {
        sockopt::set_tcp_keepidle(socket, FIRST_PROBE_AFTER)?;
        sockopt::set_tcp_keepintvl(socket, BETWEEN_PROBES)?;
        sockopt::set_tcp_keepcnt(socket, PROBES)?;
        sockopt::set_socket_keepalive(socket, true)?;
        Ok(Self { socket: socket.as_raw_fd(), patience: LONGEST_SILENCE })
    }

    /// `work` must keep the socket open. It fails if the far machine vanishes first.
    pub async fn during<T>(&self, work: impl Future<Output = io::Result<T>>) -> io::Result<T> {
        tokio::select! {
            biased;
            done = work => done,
            why = self.vanished() => Err(why),
        }
    }

    async fn vanished(&self) -> io::Error {
        // All connections look at one moment, so that idle ones wake their thread only once.
        static FIRST: LazyLock<Instant> = LazyLock::new(Instant::now);
        loop {
            let since_last = FIRST.elapsed().as_millis() % BETWEEN_PROBES.as_millis();
            sleep(BETWEEN_PROBES - Duration::from_millis(since_last as u64)).await;
            match self.has_vanished() {
                Ok(false) => {}
                Ok(true) => return ErrorKind::TimedOut.into(),
                Err(why) => return why,
            }
        }
    }

    /// Neither rustix nor nix has `TCP_INFO`.
    fn has_vanished(&self) -> io::Result<bool> {
        let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
        // SAFETY: it has only integers, and the kernel writes at most `length` bytes to it.
        let (status, facts) = unsafe {
            let mut facts: libc::tcp_info = std::mem::zeroed();
            let to = (&raw mut facts).cast();
            (
                libc::getsockopt(self.socket, libc::IPPROTO_TCP, libc::TCP_INFO, to, &mut length),
                facts,
            )
        };
        nix::errno::Errno::result(status)?;
        let silence = facts.tcpi_last_ack_recv.min(facts.tcpi_last_data_recv);
        let unanswered = facts.tcpi_retransmits.max(facts.tcpi_probes);
        Ok(Duration::from_millis(silence.into()) >= self.patience && unanswered >= LEAST_UNANSWERED)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::io::AsyncWriteExt;
    use tokio::net::TcpListener;
    use tokio::time::timeout;

    /// The watch has no patience, so only the count of unanswered packets holds it back.
    async fn watched_pair() -> (TcpStream, SilenceWatch, TcpStream) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let near = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let watch = SilenceWatch { patience: Duration::ZERO, ..SilenceWatch::on(&near).unwrap() };
        (near, watch, listener.accept().await.unwrap().0)
    }

    fn drop_every_packet(socket: &TcpStream) {
        let code = (libc::BPF_RET | libc::BPF_K) as u16;
        let mut keep_nothing = libc::sock_filter { code, jt: 0, jf: 0, k: 0 };
        let program = libc::sock_fprog { len: 1, filter: &mut keep_nothing };
        let (from, length) = ((&raw const program).cast(), size_of_val(&program) as u32);
        let (socket, option) = (socket.as_raw_fd(), libc::SO_ATTACH_FILTER);
        // SAFETY: the kernel only reads the program, which outlasts the call.
        assert_eq!(unsafe { libc::setsockopt(socket, libc::SOL_SOCKET, option, from, length) }, 0);
    }

    #[tokio::test]
    async fn a_machine_that_vanishes_with_a_reply_under_way_is_given_up() {
        let (mut near, watch, far) = watched_pair().await;
        drop_every_packet(&far);
        near.write_all(b"reply").await.unwrap();
        let ended = timeout(2 * LONGEST_SILENCE, watch.during(near.readable())).await;
        assert_eq!(ended.unwrap().unwrap_err().kind(), ErrorKind::TimedOut);
    }

    #[tokio::test]
    async fn a_peer_that_has_only_stopped_reading_is_kept() {
        let (mut near, watch, _far) = watched_pair().await;
        let mut endless = tokio::io::repeat(0);
        let sending = watch.during(tokio::io::copy(&mut endless, &mut near));
        timeout(2 * BETWEEN_PROBES, sending).await.unwrap_err();
    }
}
