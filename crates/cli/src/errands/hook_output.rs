//! The pipe that is a hook's output. Its end shows that no process of the hook has that any more.

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{Mode, fchmod};
use std::fs::File;
use std::io::{self, ErrorKind, PipeReader, PipeWriter, Read, Write};
use std::time::Duration;

/// The most that a pipe holds, so one read empties it.
const PIPE_SIZE: usize = 1 << 20;

#[derive(Default)]
pub(super) struct HookOutput {
    pipe: Option<PipeReader>,
    room: Vec<u8>,
}

impl HookOutput {
    pub fn open(&mut self) -> io::Result<PipeWriter> {
        let (pipe, hooks_end) = io::pipe()?;
        // So that another user's step can open `/dev/stderr`. Nobody else has a path to the pipe.
        fchmod(&hooks_end, Mode::from_raw_mode(0o622))?;
        *self = Self { pipe: Some(pipe), room: vec![0; PIPE_SIZE] };
        Ok(hooks_end)
    }

    pub fn is_open(&self) -> bool {
        self.pipe.is_some()
    }

    /// Copies what has been printed to standard error. It waits up to `patience` for some.
    pub fn pass_on(&mut self, patience: Duration) {
        let Some(mut pipe) = self.pipe.as_ref() else { return std::thread::sleep(patience) };
        let patience = Timespec::try_from(patience).ok();
        if poll(&mut [PollFd::new(pipe, PollFlags::IN)], patience.as_ref()) != Ok(1) {
            return;
        }
        match pipe.read(&mut self.room) {
            Ok(0) => {
                self.pipe = None;
                // Whoever reads the rollout's errors must not wait for this process.
                File::open("/dev/null").map(rustix::stdio::dup2_stderr).ok();
            }
            Ok(length) => print(&self.room[..length]),
            Err(_) => {}
        }
    }
}

/// A hook goes on though nobody reads what it prints.
fn print(mut bytes: &[u8]) {
    while !bytes.is_empty() {
        match io::stderr().write(bytes) {
            Ok(length @ 1..) => bytes = &bytes[length..],
            Err(why) if matches!(why.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => {
                poll(&mut [PollFd::new(&io::stderr(), PollFlags::OUT)], None).ok();
            }
            _ => return,
        }
    }
}
