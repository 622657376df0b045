//! Choosing the log that a successor starts from.

use super::{DraftError, LogSummary};
use crate::cell::Seated;
use crate::ids::{MemberId, PublicKey};
use crate::planted::Bug;
use std::collections::BTreeSet;

/// A log, and the machine that read it.
#[derive(Debug, Clone, Copy)]
pub struct OfferedLog<'a> {
    pub machine: PublicKey,
    pub log: &'a LogSummary,
    /// That machine has no part in the successor, so the log would have to be carried to another.
    pub is_left_out: bool,
}

impl OfferedLog<'_> {
    fn is_on_a_voters_machine(&self) -> bool {
        self.log.voter_set_seating(self.machine).is_some()
    }

    /// Of two logs that rank alike, and so have the same entries, the one that needs the fewest
    /// changes of voters and the fewest other logs.
    fn preference(&self) -> impl Ord {
        let position = self.log.position;
        let rank = match Bug::LongestLogWins.is_planted() {
            true => (position.last_index, position.last_term),
            false => position.rank(),
        };
        let place = (self.is_on_a_voters_machine(), self.log.is_open_to(self.machine));
        (rank, !self.is_left_out, place, position.committed)
    }
}

/// Returns the place in `offered` of the log with the highest last term, and then last index.
///
/// Every log is ranked, since one that an old log calls a spare's may be a later voter's. But the
/// log must also win an election among those that were read, in which only its voters count.
///
/// A `vacant` member never ran, so its log is known to be empty. That cannot be said of any other
/// whose machine shows no log: its disk may have been wiped.
pub fn choose_log(offered: &[OfferedLog], vacant: &[MemberId]) -> Result<usize, DraftError> {
    let is_ranked =
        |it: &OfferedLog| !Bug::OnlyVotersLogsRanked.is_planted() || it.is_on_a_voters_machine();
    let ranked = offered.iter().enumerate().filter(|(_, it)| is_ranked(it));
    let (place, best) = ranked.max_by_key(|(_, it)| it.preference()).ok_or(DraftError::NoLogs)?;
    let positions = || offered.iter().map(|it| it.log.position);
    if let Some(log) = positions().find(|log| log.committed > best.log.position.last_index) {
        return Err(DraftError::LacksCommitted(log.member));
    }
    check_majorities(best.log, offered, vacant).map(|()| place)
}

/// Checks that `offered` has the logs of a majority of each of `chosen`'s sets of voters.
pub(super) fn check_majorities(
    chosen: &LogSummary,
    offered: &[OfferedLog],
    vacant: &[MemberId],
) -> Result<(), DraftError> {
    let is_read = |voter: &&Seated| {
        offered.iter().any(|it| it.log.position.member == voter.member)
            || (vacant.contains(&voter.member) && !Bug::VacantSeatLacksItsLog.is_planted())
    };
    let has_majority = |voters: &Vec<Seated>| match Bug::SparesCountAsVoters.is_planted() {
        true => 2 * offered.len() > voters.len(),
        false => 2 * voters.iter().filter(is_read).count() > voters.len(),
    };
    let counted = if Bug::OnlyNewestVotersCount.is_planted() { 1 } else { usize::MAX };
    if chosen.voter_sets.iter().take(counted).all(has_majority) {
        return Ok(());
    }
    let missing: BTreeSet<_> = chosen.voters().filter(|voter| !is_read(voter)).collect();
    Err(DraftError::TooFewLogs(missing.iter().map(|voter| voter.seat).collect()))
}
