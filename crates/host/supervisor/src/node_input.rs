//! The socket on a node's standard input, over which several threads instruct it.

use std::io;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Mutex, MutexGuard};
use tallyguard_control::settings::Instruction;
use tallyguard_enclave::channel;

#[derive(Debug, Clone)]
pub(crate) struct NodeInput(Arc<Mutex<UnixStream>>);

impl NodeInput {
    pub fn new(socket: UnixStream) -> Self {
        Self(Arc::new(Mutex::new(socket)))
    }

    pub fn send(&self, instruction: Instruction) -> io::Result<()> {
        channel::send(&*self.socket(), &instruction, &[])
    }

    pub fn hand_over(&self, instruction: Instruction, file: impl AsFd) -> io::Result<()> {
        let socket = self.socket();
        channel::send(&*socket, &instruction, &[])?;
        channel::send(&*socket, &(), &[file.as_fd()])
    }

    fn socket(&self) -> MutexGuard<'_, UnixStream> {
        self.0.lock().expect("no holder of the lock panics")
    }
}
