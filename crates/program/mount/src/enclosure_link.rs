//! The file server's way into the enclosure.

use crate::orders::{EnclosureOrder, InnerSocket, ProgramRuns, ProgramStarted, WrittenBytes};
use crate::write_call::number_after;
use rustix::io::Errno;
use std::fs::{File, read_to_string};
use std::io::{self, Read, Seek};
use std::net::{Ipv4Addr, SocketAddrV4, TcpStream};
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::{Mutex, MutexGuard, OnceLock};
use std::time::Duration;
use tallyguard_enclave::channel;
use tallyguard_files::{FileError, FileResult};

/// The socket to the first process, which answers one order at a time.
pub struct EnclosureLink {
    socket: Mutex<OwnedFd>,
    /// The program's id, as FUSE requests have it. None if it has gone, or never ran.
    program: OnceLock<Option<u64>>,
}

impl EnclosureLink {
    pub fn new(socket: OwnedFd) -> Self {
        Self { socket: Mutex::new(socket), program: OnceLock::new() }
    }

    fn socket(&self) -> MutexGuard<'_, OwnedFd> {
        self.socket.lock().expect("a panic exits")
    }

    /// For an order that has no answer.
    pub fn tell(&self, order: &EnclosureOrder) -> io::Result<()> {
        channel::send(&*self.socket(), order, &[])
    }

    /// A [`tallyguard_files::CallReader`].
    pub fn read_write(&self, thread: u32, offset: u64) -> FileResult<Option<Vec<u8>>> {
        // If another process were killed in its call, the launch would go on with a file that is longer than
        // the kernel believes.
        if *self.program.wait() != Some(thread.into()) {
            return Ok(None);
        }
        self.ask_for_a_write(offset).map_err(|why| {
            // Without the first process the caller is being killed, and its piece must not stay.
            match Errno::from_io_error(&why) == Some(Errno::FAULT) || channel::is_hang_up(&why) {
                true => FileError::BAD_BUFFER,
                false => FileError::Ended(why.into()),
            }
        })
    }

    fn ask_for_a_write(&self, offset: u64) -> io::Result<Option<Vec<u8>>> {
        let socket = self.socket();
        channel::send(&*socket, &EnclosureOrder::ReadWrite { offset }, &[])?;
        let (answer, [file]) = channel::receive(&*socket)?;
        drop(socket);
        match answer {
            WrittenBytes::Read => {
                let (mut file, mut bytes) = (File::from(file), Vec::new());
                file.rewind()?;
                file.read_to_end(&mut bytes).map(|_| Some(bytes))
            }
            WrittenBytes::LeftAlone => Ok(None),
            WrittenBytes::Unreadable => Err(Errno::FAULT.into()),
        }
    }

    /// Returns the program's output.
    pub fn start(&self) -> io::Result<File> {
        let socket = self.socket();
        channel::send(&*socket, &EnclosureOrder::Start, &[])?;
        let (ProgramStarted, [output, directory]) = channel::receive(&*socket)?;
        // The mount now outlasts the program, so the connection never ends but by a fault.
        std::mem::forget(directory);
        let program = match channel::receive(&*socket) {
            Ok((ProgramRuns, [handle])) => {
                let facts = read_to_string(format!("/proc/self/fdinfo/{}", handle.as_raw_fd()))?;
                number_after("Pid:", &facts)
            }
            Err(why) if channel::is_hang_up(&why) => None,
            Err(why) => return Err(why),
        };
        self.program.get_or_init(|| program);
        Ok(output.into())
    }

    pub fn connect(&self, port: u16) -> io::Result<TcpStream> {
        let socket = self.socket();
        channel::send(&*socket, &EnclosureOrder::LendSocket, &[])?;
        let (InnerSocket, [lent]) = channel::receive(&*socket)?;
        drop(socket);
        let address = SocketAddrV4::new(Ipv4Addr::LOCALHOST, port);
        rustix::net::connect(&lent, &address)?;
        let program = TcpStream::from(lent);
        // With no listener, TCP can join a socket to itself, and that would keep the port from the program.
        if program.local_addr()? == address.into() {
            rustix::net::sockopt::set_socket_linger(&program, Some(Duration::ZERO))?;
            return Err(io::ErrorKind::ConnectionRefused.into());
        }
        Ok(program)
    }
}
