//! Stands between a program and one store. It records what the store says, and can then lead elsewhere.

use super::acceptor::{Acceptor, each_chunk};
use std::io::{self, Write};
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::sync::{Arc, Mutex};

const MOST_RECORDED: usize = 1 << 20;

pub struct Rerouter {
    acceptor: Acceptor,
    route: Arc<Mutex<Rerouting>>,
}

struct Rerouting {
    /// None while it answers from the recording.
    target: Option<SocketAddr>,
    callers: Vec<TcpStream>,
    /// What the first caller was told, from the start of its handshake.
    recording: Vec<u8>,
}

impl Rerouter {
    pub fn open(store: SocketAddr) -> io::Result<Self> {
        let route = Rerouting { target: Some(store), callers: Vec::new(), recording: Vec::new() };
        let route = Arc::new(Mutex::new(route));
        let shared = route.clone();
        Ok(Self { acceptor: Acceptor::open(move |caller| serve(&caller, &shared))?, route })
    }

    pub fn address(&self) -> SocketAddr {
        self.acceptor.address()
    }

    /// Ends its connections. New ones go to `target`.
    pub fn lead_to(&self, target: SocketAddr) {
        let mut route = self.route.lock().unwrap();
        route.target = Some(target);
        route.callers.iter().for_each(|caller| drop(caller.shutdown(Shutdown::Both)));
    }

    /// From now on, all that a caller sends is answered with the recording, on old connections and new ones.
    pub fn replay(&self) {
        self.route.lock().unwrap().target = None;
    }
}

fn serve(mut caller: &TcpStream, route: &Mutex<Rerouting>) -> io::Result<()> {
    let (target, is_first) = {
        let mut route = route.lock().unwrap();
        route.callers.push(caller.try_clone()?);
        (route.target, route.callers.len() == 1)
    };
    let store = target.map(TcpStream::connect).transpose();
    let store = store.inspect_err(|_| drop(caller.shutdown(Shutdown::Both)))?;
    std::thread::scope(|scope| {
        if let Some(store) = &store {
            store.set_nodelay(true)?;
            scope.spawn(move || {
                each_chunk(store, |bytes| {
                    if is_first {
                        let recording = &mut route.lock().unwrap().recording;
                        recording.extend(bytes.iter().take(MOST_RECORDED - recording.len()));
                    }
                    caller.write_all(bytes).is_ok()
                });
                _ = caller.shutdown(Shutdown::Both);
            });
        }
        each_chunk(caller, |bytes| {
            let route = route.lock().unwrap();
            let replayed = route.target.is_none().then(|| route.recording.clone());
            drop(route);
            match (replayed, store.as_ref()) {
                (Some(recording), _) => caller.write_all(&recording).is_ok(),
                (None, store) => store.is_some_and(|mut store| store.write_all(bytes).is_ok()),
            }
        });
        store.iter().try_for_each(|store| store.shutdown(Shutdown::Both))
    })
}
