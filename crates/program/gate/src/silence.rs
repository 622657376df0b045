//! Ends a connection whose far machine has given no sign of life though it was asked for a whole minute, as after
//! a power cut.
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
const LONGEST_SILENCE: Duration = Duration::from_secs(60);
/// The last is sent that long after the first, so no shorter outage loses them all.
const PROBES: u32 = (LONGEST_SILENCE.as_secs() / BETWEEN_PROBES.as_secs()) as u32 + 1;
const TIME_TO_ANSWER: Duration = Duration::from_secs(3);
/// A peer that does not read is asked only every two minutes, so silence alone proves nothing.
const LEAST_UNANSWERED: u16 = 3;

/// What the kernel has counted on a connection.
#[derive(Clone, Copy)]
struct PacketCounts {
    /// Of every kind, since the far side's own probes are a sign of life too.
    received: u32,
    unanswered: u16,
}

/// A time in which nothing has come. The kernel's retries grow rare, so its length proves nothing: the link may have
/// been back since the last one. Only a packet that is sent after the patience has run out settles it.
struct SilentSpell {
    received: u32,
    stage: SpellStage,
}

#[derive(Clone, Copy)]
enum SpellStage {
    NothingAsked,
    AskedSince(Instant),
    Overdue { unanswered: u16 },
    AskedAgain(Instant),
}

impl SilentSpell {
    const NONE: Self = Self { received: 0, stage: SpellStage::NothingAsked };

    /// Returns whether the far machine has vanished.
    fn note(&mut self, counts: PacketCounts, now: Instant, patience: Duration) -> bool {
        use SpellStage::{AskedAgain, AskedSince, NothingAsked, Overdue};
        let PacketCounts { received, unanswered } = counts;
        if received != self.received {
            *self = Self { received, ..Self::NONE };
        }
        self.stage = match self.stage {
            _ if unanswered == 0 => NothingAsked,
            NothingAsked => AskedSince(now),
            AskedSince(then) if now - then >= patience => Overdue { unanswered },
            Overdue { unanswered: before } if unanswered > before => AskedAgain(now),
            same => same,
        };
        unanswered >= LEAST_UNANSWERED
            && matches!(self.stage, AskedAgain(then) if now - then >= TIME_TO_ANSWER)
    }
}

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
        let mut spell = SilentSpell::NONE;
        loop {
            let since_last = FIRST.elapsed().as_millis() % BETWEEN_PROBES.as_millis();
            sleep(BETWEEN_PROBES - Duration::from_millis(since_last as u64)).await;
            match self.counts().map(|it| spell.note(it, Instant::now(), self.patience)) {
                Ok(false) => {}
                Ok(true) => return ErrorKind::TimedOut.into(),
                Err(why) => return why,
            }
        }
    }

    /// Neither rustix nor nix has `TCP_INFO`.
    fn counts(&self) -> io::Result<PacketCounts> {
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
        let unanswered = u16::from(facts.tcpi_retransmits) + u16::from(facts.tcpi_probes);
        Ok(PacketCounts { received: facts.tcpi_segs_in, unanswered })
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

    /// The second at which a peer is given up, if bytes are lost at 0, and it is heard at the seconds `heard`.
    fn given_up_at(heard: &[u64]) -> Option<u64> {
        const RETRIES: [u64; 10] = [0, 1, 1, 3, 6, 13, 25, 51, 102, 205];
        let (start, mut spell) = (Instant::now(), SilentSpell::NONE);
        (1..200).step_by(5).find(|&second| {
            let count = |times: &[u64]| times.iter().filter(|&&it| it <= second).count();
            let counts =
                PacketCounts { received: count(heard) as u32, unanswered: count(&RETRIES) as u16 };
            spell.note(counts, start + Duration::from_secs(second), LONGEST_SILENCE)
        })
    }

    #[test]
    fn only_a_retry_after_a_whole_minute_of_silence_gives_a_peer_up() {
        assert_eq!(given_up_at(&[]), Some(111));
        // The link was back after 52 s, but nothing was sent until the next retry.
        assert_eq!(given_up_at(&[103]), None);
        // Its own probe came less than a minute before that retry.
        assert_eq!(given_up_at(&[55]), None);
    }

    #[tokio::test]
    async fn the_probes_of_an_idle_connection_span_a_whole_minute() {
        let (near, _watch, _far) = watched_pair().await;
        let gaps = sockopt::tcp_keepcnt(&near).unwrap() - 1;
        assert!(sockopt::tcp_keepintvl(&near).unwrap() * gaps >= Duration::from_secs(60));
    }

    #[tokio::test]
    async fn a_peer_whose_probes_arrive_is_kept_though_its_acks_do_not() {
        let (mut near, watch, far) = watched_pair().await;
        drop_every_packet(&far);
        sockopt::set_tcp_keepidle(&far, Duration::from_secs(1)).unwrap();
        sockopt::set_tcp_keepintvl(&far, Duration::from_secs(1)).unwrap();
        sockopt::set_tcp_keepcnt(&far, 127).unwrap();
        sockopt::set_socket_keepalive(&far, true).unwrap();
        near.write_all(b"reply").await.unwrap();
        timeout(5 * BETWEEN_PROBES, watch.during(near.readable())).await.unwrap_err();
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
