//! The threads that relay connections, in a gate and in a proxy.
//!
//! Waking a thread costs its waker more than relaying a reply does, and the waker is often the program. So each
//! connection stays on one thread, and that stays awake through a burst. See `journal/mount.md`.

use crate::room::{ConnectionRoom, NewCaller};
use std::io;
use std::net::TcpStream;
use std::num::NonZero;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Handle};
use tokio::sync::{Notify, oneshot};

const ACCEPT_PAUSE: Duration = Duration::from_millis(20);
const MOST_THREADS: usize = 4;
/// About what a sleep costs the sleeper and its waker.
const GAP_IN_A_BURST: Duration = Duration::from_micros(150);
const LEAST_CORES_TO_STAY_AWAKE: usize = 4;

struct ConnectionThread {
    runtime: Handle,
    has_work: Arc<Notify>,
}

/// Runs `attend` for each connection, unless the listener is unusable. Connections outlast this call.
pub(crate) async fn accept_for_ever<F: Future<Output = io::Result<()>> + Send + 'static>(
    listener: std::net::TcpListener,
    room: &Arc<ConnectionRoom>,
    attend: impl Fn(tokio::net::TcpStream, NewCaller) -> F + Clone + Send + 'static,
) -> io::Result<()> {
    static THREADS: tokio::sync::OnceCell<Vec<ConnectionThread>> =
        tokio::sync::OnceCell::const_new();
    let threads = THREADS.get_or_try_init(start_threads).await?;
    listener.set_nonblocking(true)?;
    let listener = TcpListener::from_std(listener)?;
    for thread in threads.iter().cycle() {
        match listener.accept().await.and_then(|(socket, _)| socket.into_std()) {
            Ok(socket) => {
                let (arrival, attend) = (room.arrive().await, attend.clone());
                thread.take(socket, move |socket| attend(socket, arrival));
            }
            Err(_) => tokio::time::sleep(ACCEPT_PAUSE).await,
        }
    }
    unreachable!("there is a thread")
}

async fn start_threads() -> io::Result<Vec<ConnectionThread>> {
    let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
    let awake = if cores >= LEAST_CORES_TO_STAY_AWAKE { GAP_IN_A_BURST } else { Duration::ZERO };
    let mut threads = Vec::new();
    for _ in 0..(cores / 2).clamp(1, MOST_THREADS) {
        let (tell, told) = oneshot::channel();
        let has_work = Arc::new(Notify::new());
        let watched = has_work.clone();
        std::thread::Builder::new().name("gate-relay".into()).spawn(move || {
            match Builder::new_current_thread().enable_all().build() {
                Ok(runtime) => {
                    let _ = tell.send(Ok(runtime.handle().clone()));
                    runtime.block_on(stay_awake(&watched, awake));
                }
                Err(why) => drop(tell.send(Err(why))),
            }
        })?;
        threads
            .push(ConnectionThread { runtime: told.await.map_err(io::Error::other)??, has_work });
    }
    Ok(threads)
}

async fn stay_awake(has_work: &Notify, awake: Duration) {
    loop {
        has_work.notified().await;
        let (since, mut more) = (Instant::now(), pin!(has_work.notified()));
        while since.elapsed() < awake {
            // It looks at the sockets without sleeping.
            tokio::task::yield_now().await;
            if more.as_mut().enable() {
                has_work.notify_one();
                break;
            }
            std::thread::yield_now();
        }
    }
}

impl ConnectionThread {
    fn take<F: Future<Output = io::Result<()>> + Send + 'static>(
        &self,
        socket: TcpStream,
        attend: impl FnOnce(tokio::net::TcpStream) -> F + Send + 'static,
    ) {
        let has_work = self.has_work.clone();
        self.runtime.spawn(async move {
            let mut attending = pin!(attend(tokio::net::TcpStream::from_std(socket)?));
            std::future::poll_fn(|context| {
                has_work.notify_one();
                attending.as_mut().poll(context)
            })
            .await
        });
    }
}
