//! The witness's events, written ahead of the calls that they describe.

use super::Event;
use anyhow::{Context, ensure};
use std::fs::{File, OpenOptions};
use std::io::{self, Read, Write};
use std::path::Path;
use std::sync::{Arc, Mutex};

const HEADER: &[u8] = b"tallyguard bench journal 1\n";

/// A file to which many threads append whole records.
#[derive(Clone)]
pub struct SharedFile(Arc<Mutex<File>>);

impl SharedFile {
    pub fn new(file: File) -> Self {
        Self(Arc::new(Mutex::new(file)))
    }

    pub(super) fn drain(&self, records: &mut Vec<u8>) -> io::Result<()> {
        if !records.is_empty() {
            self.0.lock().expect("no writer panics").write_all(records)?;
            records.clear();
        }
        Ok(())
    }
}

/// One thread's way into a journal.
#[derive(Clone)]
pub struct Journal {
    file: SharedFile,
    events: Vec<u8>,
}

impl Journal {
    pub fn create(path: &Path) -> anyhow::Result<Self> {
        let mut file = File::create_new(path)
            .with_context(|| format!("cannot create the journal {}", path.display()))?;
        file.write_all(HEADER)?;
        Ok(Self { file: SharedFile::new(file), events: Vec::new() })
    }

    /// Continues a journal, and returns its events. One that was cut off halfway is dropped.
    pub fn resume(path: &Path) -> anyhow::Result<(Self, Vec<Event>)> {
        let mut file = (OpenOptions::new().read(true).append(true).open(path))
            .with_context(|| format!("cannot open the journal {}", path.display()))?;
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        let mut rest = (bytes.strip_prefix(HEADER))
            .with_context(|| format!("{} is not a journal of this version", path.display()))?;
        let mut events = Vec::new();
        let stop = loop {
            match postcard::take_from_bytes(rest) {
                Ok((event, after)) => {
                    events.push(event);
                    rest = after;
                }
                Err(error) => break error,
            }
        };
        let whole = bytes.len() - rest.len();
        let cut_off = stop == postcard::Error::DeserializeUnexpectedEnd;
        ensure!(cut_off, "the journal {} is damaged at byte {whole}", path.display());
        file.set_len(whole as u64)?;
        Ok((Self { file: SharedFile::new(file), events: Vec::new() }, events))
    }

    pub(super) fn append(&mut self, event: &Event) {
        postcard::to_io(event, &mut self.events).expect("memory takes any event");
    }

    pub(super) fn flush(&mut self) -> io::Result<()> {
        self.file.drain(&mut self.events)
    }
}
