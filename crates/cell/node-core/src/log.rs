//! What a member writes to its disk. Only a recovery believes it, or a launch whose baton names it.
//!
//! It holds no terms or votes. A member outlives its process only by a baton, which has those.

use crate::quorum::{GuardsOf, Tips};
use crate::state::{
    CommitPoint, Entry, LEVEL, LogRecordV1, Membership, ReplayedV1, State, StateMachine, Tip,
    replay_v1,
};
use crate::stored_records::{RecordCache, RecordPiece, RecordUpdate, StoredRecords};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::sync::Arc;
use tallyguard_protocol::cell::Seated;
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::founding::{LogDetail, LogEnd, LogPosition, LogSummary, Marks};
use tallyguard_protocol::ids::{MemberId, VolumeId};
use tallyguard_protocol::planted::Bug;
use tallyguard_protocol::record::VolumeState;
use tallyguard_protocol::wire::Malformed;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct LogRecord(pub(crate) Content);

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum Content {
    Checkpoint(CellCheckpoint),
    /// Its first entry replaces any at that index and after.
    Append {
        entries: Vec<Entry>,
        committed: u64,
    },
    /// Advances that the member accepted in a round.
    Tips(Arc<Vec<(VolumeId, Tip)>>),
    /// Of owners whose claims the member lacked when it accepted their advances, which come next.
    Guards(Vec<GuardsOf>),
    /// Comes before a checkpoint, which then holds only the records that have changed since.
    Records(RecordPiece),
    /// From level 5, these three take the place of those without [`crate::marks`]. A checkpoint has
    /// all the marks, and the others have those that have risen.
    MarkedCheckpoint(CellCheckpoint, Marks),
    MarkedAppend {
        entries: Vec<Entry>,
        committed: u64,
        marks: Marks,
    },
    MarkedTips(Arc<Vec<(VolumeId, Tip)>>, Marks),
}

impl Content {
    pub fn with_marks(self, marks: Option<Marks>) -> Self {
        match (self, marks) {
            (content, None) => content,
            (Self::Checkpoint(it), Some(marks)) => Self::MarkedCheckpoint(it, marks),
            (Self::Append { entries, committed }, Some(marks)) => {
                Self::MarkedAppend { entries, committed, marks }
            }
            (Self::Tips(it), Some(marks)) => Self::MarkedTips(it, marks),
            (_, Some(_)) => unreachable!("no other record has marks"),
        }
    }

    pub fn marks(&self) -> Option<&Marks> {
        match self {
            Self::MarkedCheckpoint(_, marks)
            | Self::MarkedAppend { marks, .. }
            | Self::MarkedTips(_, marks) => Some(marks),
            _ => None,
        }
    }
}

/// Carries the entries after its state, so that it replaces all earlier records in one step.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct CellCheckpoint {
    pub state: Box<State>,
    pub tail: Vec<Entry>,
    pub tips: Tips,
    pub halted: bool,
}

impl LogRecord {
    fn checkpoint(&self) -> Option<&CellCheckpoint> {
        match &self.0 {
            Content::Checkpoint(it) | Content::MarkedCheckpoint(it, _) => Some(it),
            _ => None,
        }
    }

    /// The checkpoint that a log starts with, holding the records of its files too.
    pub fn whole_checkpoint(records: impl IntoIterator<Item = Self>) -> Option<Self> {
        let mut stored = StoredRecords::default();
        for Self(mut content) in records {
            match content {
                Content::Records(piece) => stored.add(piece),
                Content::Checkpoint(ref mut it) | Content::MarkedCheckpoint(ref mut it, _) => {
                    it.state.rows = stored.beneath(std::mem::take(&mut it.state.rows));
                    return Some(Self(content));
                }
                _ => break,
            }
        }
        None
    }

    pub fn is_checkpoint(&self) -> bool {
        self.checkpoint().is_some()
    }

    /// Whether it is the checkpoint of a halted member, which acks nothing more.
    pub fn is_halted(&self) -> bool {
        self.checkpoint().is_some_and(|it| it.halted)
    }

    /// How many volumes it holds, if it is a checkpoint.
    pub fn checkpoint_volumes(&self) -> Option<u64> {
        Some(self.checkpoint()?.state.volumes())
    }

    /// Takes the records out of a large cell's whole checkpoint, to be written before it.
    pub fn take_records(&mut self) -> Option<RecordUpdate> {
        let (Content::Checkpoint(it) | Content::MarkedCheckpoint(it, _)) = &mut self.0 else {
            return None;
        };
        let state = &mut it.state;
        state.has_record_files().then(|| RecordUpdate::new(std::mem::take(&mut state.rows), None))
    }

    /// The advances that it adds to the log, for audits of what a sync covered.
    pub fn advances(&self) -> &[(VolumeId, Tip)] {
        match &self.0 {
            Content::Tips(accepted) | Content::MarkedTips(accepted, _) => accepted,
            _ => &[],
        }
    }
}

impl RecordUpdate {
    /// The frames of a file with the records of `only` those volumes, or else all of them.
    pub fn pieces<'a>(&'a self, only: Option<&'a [VolumeId]>) -> impl Iterator<Item = LogRecord> {
        self.cut(only).map(|piece| LogRecord(Content::Records(piece)))
    }
}

impl RecordCache {
    /// Reads a log as far as its checkpoint.
    pub fn from_log(records: impl IntoIterator<Item = LogRecord>) -> Option<Self> {
        Self::new(LogRecord::whole_checkpoint(records)?.checkpoint()?.state.rows.clone())
    }
}

/// One member's log, replayed to its very end.
#[derive(Debug)]
pub struct ReplayedLog {
    pub(crate) summary: LogSummary,
    pub(crate) state_machine: StateMachine,
    pub(crate) tips: Tips,
    pub(crate) committed: CommitPoint,
    marks: Option<Marks>,
    ends_in_a_change: bool,
    is_damaged: bool,
    is_unchecked: bool,
    is_ended: bool,
}

impl ReplayedLog {
    /// Replays a checkpoint and the records after it, as far as they follow on.
    /// Without a checkpoint the member held nothing, and there is no log.
    pub fn replay(
        member: MemberId,
        records: impl IntoIterator<Item = LogRecord>,
    ) -> Result<Option<Self>, Malformed> {
        let Some(mut replay) = LogReplay::of(records)? else { return Ok(None) };
        let mut marks = replay.marks.take();
        let replayed = replay.finish()?;
        // Or a host could have its node join again and again, until no report fitted a message.
        if let Some(Marks { heard, .. }) = &mut marks {
            // A checkpoint keeps the same ones, since a mark is heard only from a committed member.
            heard.retain(|it, _| replayed.memberships[0].members.contains_key(it));
        }
        Ok(Some(Self { marks, ..Self::new(member, replayed) }))
    }

    /// As [`Self::replay`], for a log of format 1.
    pub fn replay_v1(
        member: MemberId,
        records: impl IntoIterator<Item = LogRecordV1>,
    ) -> Result<Option<Self>, Malformed> {
        Ok(replay_v1(records)?.map(
            |ReplayedV1 { state_machine, committed, memberships, halted }| {
                Self::new(
                    member,
                    Replayed {
                        state_machine,
                        tips: Tips::default(),
                        committed,
                        memberships,
                        halted,
                    },
                )
            },
        ))
    }

    fn new(member: MemberId, replayed: Replayed) -> Self {
        let Replayed { state_machine, tips, committed, memberships, halted } = replayed;
        let mut voter_sets: Vec<Vec<Seated>> = Vec::new();
        for membership in &memberships {
            let newer: Vec<_> = membership.seated_voter_sets().collect();
            voter_sets.retain(|voter_set| !newer.contains(voter_set));
            voter_sets.splice(..0, newer);
        }
        let state = state_machine.state();
        let summary = LogSummary {
            position: LogPosition {
                member,
                last_term: state.term,
                last_index: state.index,
                committed: committed.index,
                halted,
            },
            voter_sets,
            seats: state.membership.seats.values().cloned().collect(),
            generation: state.generation.max(tips.generation()),
            volumes: state.volumes(),
            node_floor: state.floors.node,
            signer_floor: state.floors.signer,
            detail: Some(LogDetail {
                activated: state.is_active(),
                last_order: state.last_order(),
                retired: state.membership.retired.iter().copied().collect(),
                revoked: state.revoked_seats().collect(),
                tips: (tips.len() > 0).then(|| tips.hash()),
            }),
        };
        Self {
            summary,
            state_machine,
            tips,
            committed,
            marks: None,
            ends_in_a_change: memberships.last().is_some_and(Membership::is_swapping),
            is_damaged: false,
            is_unchecked: false,
            is_ended: false,
        }
    }

    /// Says that its files go on after a frame that does not open. A plan is then told so.
    pub fn mark_damaged(&mut self) {
        (self.is_damaged, self.is_unchecked) = (true, false);
    }

    /// Says that it counts as damaged, because its release left no way to tell.
    pub fn mark_unchecked(&mut self) {
        (self.is_damaged, self.is_unchecked) = (true, true);
    }

    /// Says that it is just what its member's end file names.
    pub fn mark_ended(&mut self) {
        self.is_ended = true;
    }

    pub fn end(&self) -> LogEnd {
        let raised =
            self.committed.floors.orders_to_reach(&self.state_machine.state().floors.levels());
        let mut tail_floors = FloorLevels::default();
        raised.iter().filter_map(FloorLevels::of).for_each(|floor| tail_floors.raise_to(&floor));
        let (is_damaged, is_unchecked, marks) =
            (self.is_damaged, self.is_unchecked, self.marks.clone());
        LogEnd {
            committed_term: self.committed.term,
            tail_floors,
            is_damaged,
            is_unchecked,
            marks,
            is_ended: self.is_ended,
        }
    }

    pub fn marks(&self) -> Option<&Marks> {
        self.marks.as_ref()
    }

    pub fn summary(&self) -> &LogSummary {
        &self.summary
    }

    pub(crate) fn offered_summary(&self) -> LogSummary {
        self.summary.as_offered(self.ends_in_a_change)
    }

    /// Its member could read this level, or it would not have stored the entry that raises it.
    pub fn level(&self) -> u8 {
        self.state_machine.state().level
    }

    /// What this log's entries make of `volume`, without its tips.
    pub fn logged_volume_state(&self, volume: VolumeId) -> VolumeState {
        self.state_machine.volume_state(volume)
    }

    /// What a recovery from this log would find for `volume`.
    pub fn volume_state(&self, volume: VolumeId) -> VolumeState {
        let recovered = |tip| self.state_machine.recovered(volume, tip, self.tips.guards(volume));
        let raised = self.tips.get(volume).and_then(recovered);
        raised.map_or(self.state_machine.volume_state(volume), |row| row.volume_state)
    }
}

/// What the replay of a log ends with, whatever its format.
struct Replayed {
    /// Has every entry, committed or not.
    pub state_machine: StateMachine,
    pub tips: Tips,
    pub committed: CommitPoint,
    /// The last committed membership, and then each later one.
    pub memberships: Vec<Membership>,
    pub halted: bool,
}

/// A parked member's log. It has applied only what the log shows as committed, since the rest may
/// yet be replaced.
#[derive(Debug)]
pub struct ResumableLog {
    pub(crate) state: State,
    pub(crate) tail: Vec<Entry>,
    pub(crate) tips: Tips,
    pub(crate) marks: Option<Marks>,
}

impl ResumableLog {
    /// None unless the records are a checkpoint and what follows on from it, with no halt.
    pub fn replay(records: impl IntoIterator<Item = LogRecord>) -> Option<Self> {
        let LogReplay { mut state_machine, mut tail, tips, marks, halted, has_gap } =
            LogReplay::of(records).ok()??;
        if Bug::ResumeAppliesItsTail.is_planted() {
            tail.drain(..).try_for_each(|entry| state_machine.apply_stored(&entry)).ok()?;
        }
        let log = Self { state: state_machine.into_state(), tail: tail.into(), tips, marks };
        (!halted && !has_gap).then_some(log)
    }

    /// Its records, for a launch that joins anew after all.
    pub fn cache(&self) -> Option<RecordCache> {
        RecordCache::new(self.state.rows.clone())
    }

    pub fn is_readable_at(&self, level: u8) -> bool {
        self.state.level <= level && self.tail.iter().all(|entry| entry.is_readable_at(level))
    }
}

/// All that a log holds. A resumed member's first checkpoint replaces the log, so it needs every part.
struct LogReplay {
    /// Has the entries known to be committed.
    state_machine: StateMachine,
    tail: VecDeque<Entry>,
    tips: Tips,
    marks: Option<Marks>,
    halted: bool,
    /// It stopped at a record that does not follow on.
    has_gap: bool,
}

impl LogReplay {
    /// None if the log has no checkpoint.
    fn of(records: impl IntoIterator<Item = LogRecord>) -> Result<Option<Self>, Malformed> {
        let (mut replay, mut stored) = (None, StoredRecords::default());
        let mut marks: Option<Marks> = None;
        for LogRecord(content) in records {
            let stated = content.marks().cloned();
            match (content, &mut replay) {
                (Content::Records(piece), _) => stored.add(piece),
                (Content::Checkpoint(it) | Content::MarkedCheckpoint(it, _), _) => {
                    let CellCheckpoint { mut state, tail, tips, halted } = it;
                    state.rows = stored.beneath(state.rows);
                    let state_machine = StateMachine::from_stored(*state)?;
                    replay = Some(Self {
                        state_machine,
                        tail: tail.into(),
                        tips,
                        marks: None,
                        halted,
                        has_gap: false,
                    });
                }
                (_, None) => break,
                (
                    Content::Tips(accepted) | Content::MarkedTips(accepted, _),
                    Some(Self { tips, .. }),
                ) => tips.replay(&accepted),
                (Content::Guards(guards), Some(Self { tips, .. })) => {
                    guards.into_iter().for_each(|guards| _ = tips.keep_guards(guards));
                }
                (
                    Content::Append { entries, committed }
                    | Content::MarkedAppend { entries, committed, .. },
                    Some(replay),
                ) => {
                    if !replay.append(entries, committed)? {
                        replay.has_gap = true;
                        break;
                    }
                }
            }
            if let Some(Marks { own, heard }) = stated {
                let marks = marks.get_or_insert_default();
                marks.own = own;
                marks.heard.extend(heard);
            }
        }
        Ok(replay.map(|replay| Self { marks, ..replay }))
    }

    /// False if the entries leave a gap or rewrite what is committed.
    fn append(&mut self, entries: Vec<Entry>, committed: u64) -> Result<bool, Malformed> {
        if let Some(first) = entries.first() {
            match first.index.checked_sub(self.state_machine.state().index + 1) {
                Some(kept) if kept <= self.tail.len() as u64 => self.tail.truncate(kept as usize),
                _ => return Ok(false),
            }
        }
        self.tail.extend(entries);
        while let Some(entry) = self.tail.pop_front_if(|entry| entry.index <= committed) {
            self.state_machine.apply_stored(&entry)?;
        }
        Ok(true)
    }

    /// Applies the uncommitted tail too: any of it may have been acked without this member knowing.
    fn finish(mut self) -> Result<Replayed, Malformed> {
        let committed = CommitPoint::of(self.state_machine.state());
        let mut memberships = vec![self.state_machine.state().membership.clone()];
        for entry in &self.tail {
            self.state_machine.apply_stored(entry)?;
            if entry.changes_members {
                memberships.push(self.state_machine.state().membership.clone());
            }
        }
        if self.state_machine.state().level > LEVEL {
            return Err(Malformed::Level { found: self.state_machine.state().level, limit: LEVEL });
        }
        Ok(Replayed {
            state_machine: self.state_machine,
            tips: self.tips,
            committed,
            memberships,
            halted: self.halted,
        })
    }
}
