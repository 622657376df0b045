//! A boot fences an owner only if the disk that it last checked was sound.
//!
//! No boot can check its disk and fence in one step. In between, a host can still spoil the disk, or what the owner has
//! added to it. A history does not show when that was done, so this also tells which refused boots had a right to fence.

use crate::fleet::{Program, ProgramId};
use crate::world::World;
use std::collections::BTreeSet;
use std::time::Duration;
use tallyguard_protocol::frame::Request;
use tallyguard_protocol::ids::Digest;
use tallyguard_protocol::record::Command;
use tallyguard_sdk::{Code, DiskOp, FileName};

#[derive(Default)]
pub struct FenceWatch {
    /// The segments of its last check that the host had damaged by then. None before the first check.
    flawed: Option<BTreeSet<FileName>>,
    /// How many it has begun since that check.
    later_looks: u32,
    /// When its fence first reached a node. `flawed` then stands still.
    fenced_at: Option<Duration>,
    /// Those of `flawed` that the last head which it had sought by then lists.
    ignored: Vec<FileName>,
    /// Whether its host kept the true files from it, in each of its last two looks since the fence. A refusal takes two.
    misled: [bool; 2],
    /// A log or a checkpoint on its disk was damaged during one of the operations of its last look before the fence.
    could_see_damage: bool,
    /// It has read a damaged one since the fence.
    has_read_damage: bool,
}

impl World {
    /// Call it as the disk carries out `op`.
    pub fn note_check(&mut self, id: ProgramId, op: &DiskOp) {
        let is_damaged = self.has_a_damaged_chain(id);
        let (disk, watch) = (self.disk(id), self.audit.fences.entry(id).or_default());
        if watch.fenced_at.is_none() {
            // Damage that has been healed since an earlier look is no reason to hold a fence back.
            watch.could_see_damage &= !matches!(op, DiskOp::List { .. });
            watch.could_see_damage |= is_damaged;
        }
        if let (DiskOp::Read { file, .. }, Some(_)) = (op, watch.fenced_at) {
            watch.has_read_damage |= !file.is_segment() && disk.flaw(*file).flatten().is_some();
        }
        watch.later_looks += u32::from(matches!(op, DiskOp::List { .. }));
        if let (DiskOp::CheckSegments { segments, .. }, None) = (op, watch.fenced_at) {
            watch.later_looks = 0;
            let files = segments.iter().map(|listed| listed.file);
            watch.flawed = Some(files.filter(|it| disk.flaw(*it).flatten().is_some()).collect());
        }
    }

    pub fn note_shown_copy(&mut self, id: ProgramId, is_true: bool) {
        let watch = self.audit.fences.entry(id).or_default();
        watch.misled = [watch.misled[1], watch.fenced_at.is_some() && !is_true];
    }

    pub fn audit_fence(&mut self, request: Request) {
        let id = Program::id_of(request.caller.sender.owner);
        let Some(watch) = self.audit.fences.get_mut(&id) else { return };
        if !matches!(request.command, Command::Fence { .. }) || watch.fenced_at.is_some() {
            return;
        }
        watch.fenced_at = Some(self.now);
        let needed = self.audit.inventories.segments_sought_by(id);
        // It had nothing to check.
        if needed.is_empty() {
            watch.flawed.get_or_insert_default();
        } else if watch.later_looks > 1 {
            self.violate(format!("program {id} fenced, though its last two looks checked nothing"));
        } else {
            let flawed = watch.flawed.iter().flatten().copied();
            watch.ignored = flawed.filter(|file| needed.contains(file)).collect();
        }
    }

    /// A boot can have read past the head that it sought, to a record that drops the segment. So only the head
    /// that its fence has stopped can tell.
    pub fn audit_fenced_head(&mut self, id: ProgramId, head: Digest) {
        let Some(watch) = self.audit.fences.get(&id) else { return };
        let needed = self.audit.inventories.segments_of(head);
        if let Some(&file) = watch.ignored.iter().find(|file| needed.contains(file)) {
            self.violate(format!("program {id} fenced, though {file} was damaged at its check"));
        }
    }

    /// Whether a boot sent a fence in that time, and was refused for what its last check could not have found.
    pub fn was_spoilt_under_a_fence(&self, volume: usize, from: Duration, until: Duration) -> bool {
        self.audit.fences.iter().any(|(&id, watch)| {
            let program = &self.programs[id];
            let Some(refusal) = program.ended.as_ref().map(ToString::to_string) else {
                return false;
            };
            let came_later = |file: &FileName| {
                watch.flawed.as_ref().is_some_and(|flawed| !flawed.contains(file))
                    && refusal.contains(&file.to_string())
            };
            let is_corrupt = program.ended.as_ref().is_some_and(|it| it.code() == Code::Corrupt);
            program.volume == volume
                && watch.fenced_at.is_some_and(|at| (from..=until).contains(&at))
                && (watch.misled.contains(&true)
                    || is_corrupt && watch.has_read_damage && !watch.could_see_damage
                    || self.volumes[volume].damaged_segments.keys().any(came_later))
        })
    }
}
