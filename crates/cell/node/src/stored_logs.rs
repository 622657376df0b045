//! The logs that earlier launches left in a node's directory, as a recovery reads them, and as a
//! joiner does to spare its link.

use crate::log::{
    self, CellLabel, CutShort, LogEnding, LogFileKind, LogFileName, LogKeys, OpenedCheckpoint,
    SeatMarker,
};
use serde::de::DeserializeOwned;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::io;
use std::time::Instant;
use tallyguard_control::home::{self, HomeFile};
use tallyguard_enclave::Dir;
use tallyguard_node_core::{LogRecord, RecordCache, ReplayedLog};
use tallyguard_protocol::cell::CellCertificate;
use tallyguard_protocol::founding::{LaterIdentity, LogPosition, LogSummary};
use tallyguard_protocol::ids::{MemberId, PublicKey};
use tallyguard_protocol::keys::Secret;
use tallyguard_protocol::token::Credentials;
use tallyguard_protocol::wire::{self, Format, Malformed};

/// Each is a whole state in memory. It covers the old and new voters of the largest cell.
const MAX_LOGS: usize = 16;
/// A crash can leave one checkpoint unfinished, and so can the launch after it.
const MAX_CACHES_TRIED: usize = 4;
/// Keeps an offer small, whatever files a host makes.
const MAX_LATER_IDENTITIES: usize = 64;
/// Every release that reads this level writes trailers.
const TRAILERS_LEVEL: u8 = 4;

/// The logs of `cell` in `dir`, or of a pile of them those that a recovery has most use for.
///
/// It fails if one cannot be read, or is genuine but cannot be understood, because passing over any part of that log
/// could lose acked writes.
pub fn read_logs(
    dir: &Dir,
    sealing_key: &Secret,
    cell: &CellCertificate,
) -> io::Result<Vec<ReplayedLog>> {
    let files = |(member, checkpoints)| {
        (member, MemberLog { dir, keys: LogKeys::new(sealing_key, cell, member), checkpoints })
    };
    let mut members: BTreeMap<_, _> = log::members(dir, cell)?.into_iter().map(files).collect();
    if members.len() > MAX_LOGS {
        let mut summaries = Vec::new();
        for (&member, files) in &members {
            summaries.extend(files.read(member)?.map(|log| log.summary().clone()));
        }
        let chosen = most_useful(&summaries);
        tracing::warn!(found = members.len(), offered = chosen.len(), "passed over some old logs");
        members.retain(|member, _| chosen.contains(member));
    }
    let mut logs = Vec::new();
    for (member, files) in members {
        let Some(log) = files.read(member)? else {
            tracing::warn!(%member, "this member's files hold no readable log of the cell");
            continue;
        };
        let position = log.summary().position;
        tracing::info!(%member, term = position.last_term, index = position.last_index, "read a log");
        logs.push(log);
    }
    Ok(logs)
}

/// The checkpoint of `cell` that seems to be the latest in `dir`, of those that open, and its records.
/// The two share their memory.
pub fn read_cache(
    dir: &Dir,
    sealing_key: &Secret,
    cell: &CellCertificate,
) -> Option<(OpenedCheckpoint<LogRecord>, RecordCache)> {
    let (started, label) = (Instant::now(), CellLabel::new(cell));
    let mut checkpoints = LogFileName::list(dir).ok()?;
    checkpoints.retain(|name| (name.cell, name.kind) == (label, LogFileKind::Checkpoint));
    let modified = |name: &LogFileName| dir.open(&name.to_string())?.metadata()?.modified();
    checkpoints.sort_by_cached_key(|name| Reverse(modified(name).ok()));
    let (opened, cache) = checkpoints.iter().take(MAX_CACHES_TRIED).find_map(|name| {
        let keys = LogKeys::new(sealing_key, cell, name.member);
        let opened = log::open_checkpoint(dir, &keys, name.number).ok()??;
        let whole = LogRecord::whole_checkpoint(opened.records)?;
        let cache = RecordCache::from_log([whole.clone()])?;
        Some((OpenedCheckpoint { records: vec![whole], ..opened }, cache))
    })?;
    let (records, seconds) = (cache.volumes(), started.elapsed().as_secs_f64());
    tracing::info!(records, seconds, "read an earlier launch's records, to check with the cell");
    Some((opened, cache))
}

/// The log that reaches furthest, and then those of the latest voters. A voter's log may be the
/// oldest of all, under those of launches that died before they could replace it.
fn most_useful(summaries: &[LogSummary]) -> BTreeSet<MemberId> {
    let mut last_voted = BTreeMap::new();
    for summary in summaries {
        for voter in summary.voter_sets.iter().flatten() {
            let rank = last_voted.entry(voter.member).or_default();
            *rank = summary.position.rank().max(*rank);
        }
    }
    let mut reaches: Vec<_> = summaries.iter().map(|summary| summary.position).collect();
    let furthest =
        reaches.iter().max_by_key(|position| (position.rank(), position.committed)).copied();
    reaches.sort_by_key(|position| {
        Reverse((Some(*position) == furthest, last_voted.get(&position.member), position.rank()))
    });
    reaches.iter().take(MAX_LOGS).map(|position| position.member).collect()
}

/// A log with marks was written by a node that acks nothing beside an old one. A halted log is all
/// that its member ever held.
pub fn doubt_those_without_marks(logs: &mut [ReplayedLog]) {
    let may_be_old =
        |log: &&mut ReplayedLog| log.marks().is_none() && !log.summary().position.halted;
    logs.iter_mut().filter(may_be_old).for_each(ReplayedLog::mark_damaged);
}

/// A member may have acked more since its log was copied, unless it had stopped for good by then.
/// Another machine's log is left to the signers, whom the plan asks to vouch for it as a copy.
pub fn doubt_copies(
    dir: &Dir,
    credentials: &Credentials,
    cell: &CellCertificate,
    logs: &mut [ReplayedLog],
) {
    let machine = credentials.identity().machine;
    for log in logs {
        let LogPosition { member, halted, .. } = log.summary().position;
        if halted || log.end().is_ended || voted_on(log).is_some_and(|it| it != machine) {
            continue;
        }
        let keys = LogKeys::new(&credentials.sealing_key, cell, member);
        let why = match home::find(dir, &keys.home()) {
            Ok(HomeFile::Here | HomeFile::Renumbered) => continue,
            Ok(HomeFile::Missing) if log.level() < home::FIRST_LEVEL => continue,
            Ok(HomeFile::Missing | HomeFile::Elsewhere) => "it is a copy".into(),
            Err(why) => format!("cannot read its `.home` file: {why}"),
        };
        tracing::error!(
            %member,
            why,
            "a log counts as damaged, since its member may have acked more on another disk. Put \
             that disk back. Or, if the copy was made after its node had stopped, run \
             `tallyguard node --adopt-copy`"
        );
        log.mark_damaged();
    }
}

/// Marks the logs that show their member voting on this machine, so that they can be deleted in
/// time. Release 0.1 made no markers of its own.
pub fn claim_own(
    dir: &Dir,
    credentials: &Credentials,
    cell: &CellCertificate,
    logs: &[ReplayedLog],
) {
    let machine = credentials.identity().machine;
    let owner = SeatMarker::new(&credentials.sealing_key, machine);
    for log in logs.iter().filter(|log| voted_on(log) == Some(machine)) {
        // Without a marker the log is only kept.
        owner.claim(dir, CellLabel::new(cell), log.summary().position.member).ok();
    }
}

/// The machine of the seat in which the log shows its own member as a voter.
fn voted_on(log: &ReplayedLog) -> Option<PublicKey> {
    let LogSummary { position, voter_sets, seats, .. } = log.summary();
    let voter = voter_sets.iter().flatten().find(|voter| voter.member == position.member)?;
    seats.iter().find(|seat| seat.id == voter.seat).map(|seat| seat.machine)
}

/// The identities after `cell` that have log files in `dir`, the newest first.
pub fn later_identities(dir: &Dir, cell: &CellCertificate) -> io::Result<Vec<LaterIdentity>> {
    let old = CellLabel::new(cell);
    let files = LogFileName::list(dir)?;
    let length = |file: &LogFileName| dir.open(&file.to_string())?.metadata().map(|it| it.len());
    let is_empty = |file: &LogFileName| matches!(length(file), Ok(0));
    let unwritten = files.iter().filter(|it| it.kind == LogFileKind::Checkpoint && is_empty(it));
    let unwritten: HashSet<_> = unwritten.map(|it| (it.cell, it.member)).collect();
    // Markers and records come before the first checkpoint, and are no log without it.
    let logs = files.iter().filter(|file| match file.kind {
        LogFileKind::Owner | LogFileKind::Home | LogFileKind::Starting | LogFileKind::Records => {
            false
        }
        _ => !(unwritten.contains(&(file.cell, file.member)) && is_empty(file)),
    });
    let later: BTreeSet<_> = logs.filter_map(|file| file.cell.after(old)).collect();
    Ok(later.into_iter().rev().take(MAX_LATER_IDENTITIES).collect())
}

/// One member's log on disk.
struct MemberLog<'a> {
    dir: &'a Dir,
    keys: LogKeys,
    checkpoints: BTreeSet<u64>,
}

impl MemberLog<'_> {
    fn read(&self, member: MemberId) -> io::Result<Option<ReplayedLog>> {
        let Some(end) = log::read_end(self.dir, &self.keys)? else { return self.read_all(member) };
        let why = match log::read_vouched(self.dir, &self.keys, end, |all| {
            ReplayedLog::replay(member, all)
        }) {
            Ok(Ok(mut log)) => {
                log.iter_mut().for_each(ReplayedLog::mark_ended);
                return Ok(log);
            }
            Ok(Err(why)) => why.to_string(),
            Err(why) => why.to_string(),
        };
        let mut log = self.read_all(member)?;
        if let Some(log) = log.as_mut().filter(|log| !log.summary().position.halted) {
            tracing::error!(%member, why, "a log is not the one that its end file names");
            log.mark_damaged();
        }
        Ok(log)
    }

    fn read_all(&self, member: MemberId) -> io::Result<Option<ReplayedLog>> {
        let read = match self.replay(wire::NODE_LOG, |all| ReplayedLog::replay(member, all)) {
            Err(CutShort::Content(Malformed::Version { found: 1, expected: wire::NODE_LOG })) => {
                self.replay(wire::NODE_LOG.at(1), |all| ReplayedLog::replay_v1(member, all))
            }
            read => read,
        };
        read.map_err(|why| match why {
            CutShort::Content(why) => io::Error::other(format!(
                "this release cannot read the log of member {member} ({why}); recover with the \
                 release that wrote it, or a later one"
            )),
            why => io::Error::other(format!(
                "{why}. The rest of that log may hold acked writes, so it is not offered. Mend the \
                 file in {:?}, or recover without this machine",
                self.dir.path()
            )),
        })
    }

    fn replay<R: DeserializeOwned + Send>(
        &self,
        format: Format,
        replay: impl FnOnce(&mut dyn Iterator<Item = R>) -> Result<Option<ReplayedLog>, Malformed>,
    ) -> Result<Option<ReplayedLog>, CutShort> {
        let mut cut_short = None;
        let mut records = log::read(self.dir, &self.keys, &self.checkpoints, format);
        let readable = |record: Result<R, _>| record.map_err(|why| cut_short = Some(why)).ok();
        let log = replay(&mut records.by_ref().map_while(readable));
        let damage = match cut_short {
            None => None,
            Some(why @ CutShort::Damaged(_)) => Some(why),
            Some(why) => return Err(why),
        };
        let Some(mut log) = log? else { return Ok(None) };
        match (damage, records.ending()) {
            // Nothing follows a halt's checkpoint.
            _ if log.summary().position.halted => {}
            (Some(why), _) => {
                tracing::error!(%why, "only the first part of a log can be offered");
                log.mark_damaged();
            }
            (None, LogEnding::WithoutSegments) => {
                tracing::error!("a log has no segments, so only its checkpoint can be offered");
                log.mark_damaged();
            }
            (None, LogEnding::WithoutTrailer) if log.level() < TRAILERS_LEVEL => {
                log.mark_unchecked()
            }
            (None, LogEnding::WithoutTrailer | LogEnding::Sound) => {}
        }
        Ok(Some(log))
    }
}
