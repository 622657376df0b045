//! A loopback listener that serves each connection on its own thread.

use std::io::{self, Read};
use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

const CHUNK_BYTES: usize = 64 << 10;

/// It stops accepting when dropped. Open connections last until either end closes.
pub(super) struct Acceptor {
    address: SocketAddr,
    closed: Arc<AtomicBool>,
}

impl Acceptor {
    /// An error from `serve` only ends that connection.
    pub fn open(
        serve: impl Fn(TcpStream) -> io::Result<()> + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        let acceptor = Self { address: listener.local_addr()?, closed: Arc::default() };
        let (closed, serve) = (acceptor.closed.clone(), Arc::new(serve));
        std::thread::spawn(move || {
            let callers = listener.incoming().take_while(|_| !closed.load(Ordering::SeqCst));
            for caller in callers.flatten() {
                let serve = serve.clone();
                std::thread::spawn(move || caller.set_nodelay(true).and_then(|()| serve(caller)));
            }
        });
        Ok(acceptor)
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }
}

impl Drop for Acceptor {
    fn drop(&mut self) {
        self.closed.store(true, Ordering::SeqCst);
        // Wakes the thread that is blocked in accept.
        let _ = TcpStream::connect(self.address);
    }
}

/// Reads until the stream ends or `take` declines.
pub(super) fn each_chunk(mut stream: &TcpStream, mut take: impl FnMut(&[u8]) -> bool) {
    let mut buffer = vec![0; CHUNK_BYTES];
    while stream.read(&mut buffer).is_ok_and(|read| read > 0 && take(&buffer[..read])) {}
}
