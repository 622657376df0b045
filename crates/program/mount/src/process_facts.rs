//! What `/proc` tells anyone of a thread.

use std::io;

pub struct ProcessFacts(String);

impl ProcessFacts {
    pub fn of(thread: u32) -> io::Result<Self> {
        // A thread's name can be any bytes.
        let status = std::fs::read(format!("/proc/{thread}/status"))?;
        Ok(Self(String::from_utf8_lossy(&status).into()))
    }

    /// The last number on the line with this name.
    pub fn last(&self, name: &str) -> Option<u32> {
        let line = self.0.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(':'))?;
        line.split_whitespace().last()?.parse().ok()
    }
}
