//! Threads that answer hellos. A handshake costs as much as some hundreds of writes.

use super::{Letter, Sender};
use crate::mailbox::Mailbox;
use crate::threads::{lock, spawn};
use std::sync::{Arc, Mutex, mpsc};
use tallyguard_protocol::handshake::Greeter;

/// Anyone can make hellos, so they yield a busy core to the threads that serve writes.
const NICENESS: i32 = 5;

pub struct Hello {
    pub body: Vec<u8>,
    pub from: Sender,
    pub door: Arc<Mailbox<Letter>>,
}

/// The doors' budgets bound the queue.
pub fn start(greeter: Greeter, threads: usize) -> mpsc::Sender<Hello> {
    let (queue, hellos) = mpsc::channel::<Hello>();
    let shared = Arc::new((greeter, Mutex::new(hellos)));
    for _ in 0..threads {
        let shared = shared.clone();
        spawn("greeter", move || {
            // On Linux this lowers only the calling thread. Failing that, it runs as it is.
            rustix::process::nice(NICENESS).ok();
            let (greeter, hellos) = &*shared;
            let next = || lock(hellos).recv().ok();
            while let Some(Hello { body, from, door }) = next() {
                let welcome = greeter.answer(&body).ok();
                let welcome = welcome.map(|(welcome, caller)| (welcome, caller.is_ok()));
                door.post(Letter::Greeted { to: from, welcome });
            }
        });
    }
    queue
}
