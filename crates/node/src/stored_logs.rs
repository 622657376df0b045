//! The logs that earlier launches left in a node's directory, as a recovery reads them.

use crate::log::{self, LogKeys};
use serde::de::DeserializeOwned;
use std::collections::BTreeSet;
use std::io;
use tallyguard_enclave::Dir;
use tallyguard_mesh::SealedLog;
use tallyguard_protocol::cell::CellCard;
use tallyguard_protocol::keys::Secret;
use tallyguard_protocol::wire::{self, Format, Malformed};

/// Each is a whole state in memory.
const MAX_LOGS: usize = 64;

/// Every log of `cell` in `dir`. It fails if one is genuine but cannot be understood, because
/// passing over any part of that log could lose acked writes.
pub fn read_logs(dir: &Dir, sealing_key: &Secret, cell: &CellCard) -> io::Result<Vec<SealedLog>> {
    let mut logs = Vec::new();
    for (member, checkpoints) in log::members(dir, cell)? {
        let files = Files { dir, keys: LogKeys::new(sealing_key, cell, member), checkpoints };
        let read = match files.replay(wire::NODE_LOG, |all| SealedLog::replay(member, all)) {
            Err(Malformed::Version { found: 1, expected: wire::NODE_LOG }) => {
                files.replay(wire::NODE_LOG.at(1), |all| SealedLog::replay_v1(member, all))
            }
            read => read,
        };
        let unreadable = |why| {
            io::Error::other(format!(
                "this release cannot read the log of member {member} ({why}); recover with the \
                 release that wrote it, or a later one"
            ))
        };
        let Some(log) = read.map_err(unreadable)? else {
            tracing::warn!(%member, "this member's files hold no readable log of the cell");
            continue;
        };
        let reach = log.summary().reach;
        tracing::info!(%member, term = reach.last_term, index = reach.last_index, "read a log");
        logs.push(log);
        if logs.len() > MAX_LOGS {
            let why = format!("the directory holds over {MAX_LOGS} logs; move the oldest away");
            return Err(io::Error::other(why));
        }
    }
    Ok(logs)
}

/// One member's log on disk.
struct Files<'a> {
    dir: &'a Dir,
    keys: LogKeys,
    checkpoints: BTreeSet<u64>,
}

type Replayed = Result<Option<SealedLog>, Malformed>;

impl Files<'_> {
    fn replay<R: DeserializeOwned>(
        &self,
        format: Format,
        replay: impl FnOnce(&mut dyn Iterator<Item = R>) -> Replayed,
    ) -> Replayed {
        let mut unreadable = None;
        let records = log::read(self.dir, &self.keys, &self.checkpoints, format);
        let log = replay(
            &mut records.map_while(|record| record.map_err(|why| unreadable = Some(why)).ok()),
        );
        unreadable.map_or(log, Err)
    }
}
