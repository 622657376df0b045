//! The proof of the last ack, by which a boot notices a recovery that has lost it.
//!
//! A draft's files name only the ack before their own. So an owner that idles or closes leaves an empty file, whose
//! name has the counter of its last ack and a MAC. So does a draft that makes no file. Nothing acked rests on it.

use crate::Error;
use crate::driver::Driver;
use crate::format::bare_name;
use std::io;
use tallyguard_enclave::{Dir, DirSync};
use tallyguard_protocol::keys::Secret;

pub(super) struct AckProofFiles {
    /// It outlasts the instance's keys, since a close knows its last ack only once those are wiped.
    key: Secret,
    /// The last write that a durable name proves.
    pub acked: u64,
    /// No name may go back from this one, which need not be durable yet.
    named: u64,
    /// The host has been told that the last attempt failed.
    pub is_failing: bool,
    names: Vec<String>,
}

impl AckProofFiles {
    pub fn read(driver: &Driver, listed: &[String]) -> Result<Self, Error> {
        let key = driver.derive("tallyguard bare proof of an ack", b"")?;
        let mut proofs = Self { key, acked: 0, named: 0, is_failing: false, names: Vec::new() };
        for name in listed {
            let digits = name.strip_prefix("acked-").and_then(|rest| rest.split_once('-'));
            let counter = digits.and_then(|it| u64::from_str_radix(it.0, 16).ok());
            if let Some(acked) = counter.filter(|it| bare_name::is_same(&proofs.name_of(*it), name))
            {
                proofs.acked = proofs.acked.max(acked);
                proofs.names.push(name.clone());
            }
        }
        Ok(proofs)
    }

    fn name_of(&self, acked: u64) -> String {
        let mac = self.key.derive(bare_name::PURPOSE, &acked.to_le_bytes());
        format!("acked-{acked:016x}-{}.proof", bare_name::tag(&mac))
    }

    /// Has the one proof name write `acked`, unless that is proved. It is durable after the sync that this returns.
    pub fn name(&mut self, dir: &Dir, acked: u64) -> io::Result<Option<DirSync>> {
        if acked <= self.acked {
            return Ok(None);
        }
        self.named = self.named.max(acked);
        let (name, sync) = (self.name_of(self.named), dir.prepare_sync()?);
        // Its host may have removed the last.
        if self.names.pop_if(|last| dir.rename(last, &name).is_ok()).is_none() {
            // With no journal, the directory's sync does not cover the file itself.
            dir.create(&name)?.sync_all().inspect_err(|_| drop(dir.remove(&name)))?;
        }
        self.names.push(name);
        Ok(Some(sync))
    }

    pub fn note_synced(&mut self, dir: &Dir, acked: u64) {
        (self.acked, self.is_failing) = (self.acked.max(acked), false);
        let last = self.names.pop();
        self.remove(dir);
        self.names.extend(last);
    }

    /// The volume is destroyed, so it writes no more either.
    pub fn end(&mut self, dir: &Dir) {
        self.acked = u64::MAX;
        self.remove(dir);
    }

    /// One that cannot be removed only takes room.
    fn remove(&mut self, dir: &Dir) {
        self.names.drain(..).for_each(|name| drop(dir.remove(&name)));
    }
}
