//! Which of the offered logs are known to be only a first part, and whether a plan can do without
//! the rest of them.

use super::choice::check_majorities;
use super::{ReadLog, choose_log};
use crate::ids::MemberId;
use crate::planted::Bug;

/// How a log is known to have lost its end.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum LogDamage {
    /// Its own files show it.
    InItsFiles,
    /// None was found, but it was not halted, and the release that wrote it hid some kinds.
    Unchecked,
    /// That member's log has a mark beyond its end. It is an old copy, or its disk lost writes.
    Witnessed { by: MemberId },
}

/// The damage that one log is known to have, given `all` that the plan uses.
pub fn damage_to((offered, end): ReadLog, all: &[ReadLog]) -> Option<LogDamage> {
    if end.is_damaged {
        let is_unchecked = end.is_unchecked && end.marks.is_none();
        return Some(if is_unchecked { LogDamage::Unchecked } else { LogDamage::InItsFiles });
    }
    let (member, last) = (offered.log.position.member, end.marks.as_ref().map_or(0, |it| it.own));
    let has_later_mark = |(_, end): &&ReadLog| {
        end.marks.as_ref().and_then(|it| it.heard.get(&member)).is_some_and(|&mark| mark > last)
    };
    let (witness, _) = all.iter().find(has_later_mark)?;
    let by = witness.log.position.member;
    (!Bug::MarksAreIgnored.is_planted()).then_some(LogDamage::Witnessed { by })
}

/// A damaged log may lack acked writes, which does no harm if the intact ones make a majority. If
/// they do not, this returns the places in `used` of the damaged ones. The `unused` logs are only
/// witnesses.
pub fn check_intact_logs_suffice(
    used: &[ReadLog],
    unused: &[ReadLog],
    vacant: &[MemberId],
) -> Result<(), Vec<usize>> {
    let all = [used, unused].concat();
    let is_intact = |log: ReadLog| damage_to(log, &all).is_none();
    let damaged = Vec::from_iter((0..used.len()).filter(|&at| !is_intact(used[at])));
    if damaged.is_empty() || suffice(used, vacant, is_intact) { Ok(()) } else { Err(damaged) }
}

/// Whether the logs that pass `test` are a majority for the log that a plan chooses from `all`. Their
/// own sets of voters show nothing, since those may have been replaced.
fn suffice(all: &[ReadLog], vacant: &[MemberId], test: impl Fn(ReadLog) -> bool) -> bool {
    let offered = Vec::from_iter(all.iter().map(|(log, _)| *log));
    let passed = Vec::from_iter(all.iter().filter(|&&log| test(log)).map(|(log, _)| *log));
    choose_log(&offered, vacant)
        .is_ok_and(|chosen| check_majorities(offered[chosen].log, &passed, vacant).is_ok())
}

/// Whether a log is proven to be all that its member ever held, given `all` that the plan uses.
pub fn is_final(log @ (offered, end): ReadLog, all: &[ReadLog]) -> bool {
    // A report's signature covers `is_ended` only beside marks.
    let has_ended = end.is_ended && end.marks.is_some();
    (has_ended || offered.log.position.halted) && damage_to(log, all).is_none()
}

/// If the final logs alone are a majority, then no ack is missing, and the old cell cannot serve.
///
/// It counts members and never seats, since every restart leaves an end file that a host can keep.
pub fn final_logs_suffice(all: &[ReadLog], vacant: &[MemberId]) -> bool {
    suffice(all, vacant, |log| is_final(log, all))
}
