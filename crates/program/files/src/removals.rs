//! The steps that follow a removal or a truncation, under a program or at the next boot.
//!
//! What damage keeps them from finishing stays marked, for a later boot to try again.

use crate::calls::{ChangeTurn, FileSystem};
use crate::change::{FileResult, require};
use crate::format::InodeNumber;
use crate::keys;
use crate::sweeps::BlockSweep;
use fuser::Errno;
use std::ops::Range;
use tallyguard_sdk::Refusal;

impl FileSystem {
    /// Frees an inode that has no name, once nobody uses it. Other calls go on meanwhile.
    pub fn purge(&self, number: InodeNumber) -> FileResult<()> {
        let Some(inode) = self.look().if_readable(|call| call.inode(number)) else { return Ok(()) };
        require(inode.links == 0, Errno::EBUSY)?;
        let end = self.look().end_of_blocks(number, inode.size);
        let mut sweep = BlockSweep::new(number, 0..end, self.blocks_in_a_step());
        while sweep.can_go_on() {
            self.sweep_on(&self.take_turn(), &mut sweep)?;
        }
        self.change(|call| {
            if sweep.is_done() {
                for key in [keys::inode, keys::orphan, keys::truncated] {
                    call.delete(key(number));
                }
            }
            Ok(())
        })
    }

    pub(crate) fn is_orphan(&self, number: InodeNumber) -> bool {
        self.look().if_readable(|call| call.inode(number)).is_some_and(|it| it.links == 0)
    }

    /// Deletes the blocks past a truncated file's end. It keeps the turn, so that the file cannot grow over them.
    pub(crate) fn trim(&self, turn: &mut ChangeTurn, number: InodeNumber) -> FileResult<()> {
        let inode = self.look().if_readable(|call| call.inode(number));
        let past = inode.map(|it| it.size..self.look().end_of_blocks(number, it.size));
        if !past.map_or(Ok(false), |bytes| self.sweep(turn, number, bytes))? {
            turn.may_have_stray_blocks = true;
            return Ok(());
        }
        self.step(turn, |call| {
            call.delete(keys::truncated(number));
            Ok(())
        })
    }

    /// Call it before a file grows to `end`, so that no old block comes back into it.
    pub(crate) fn clear_up_to(
        &self,
        turn: &ChangeTurn,
        number: InodeNumber,
        end: u64,
    ) -> FileResult<()> {
        if turn.may_have_stray_blocks
            && !self.sweep(turn, number, self.attributes(number)?.size..end)?
        {
            let why = "a file cannot grow so far, since a damaged segment may have its old blocks";
            return Err(Refusal::Corrupt.because(why).into());
        }
        Ok(())
    }

    pub(crate) fn finish_removals(&self) -> FileResult<()> {
        let orphans = self.look().marked(keys::ORPHANS);
        orphans.into_iter().flatten().try_for_each(|number| self.purge(number))?;
        let (mut turn, truncated) = (self.take_turn(), self.look().marked(keys::TRUNCATED));
        turn.may_have_stray_blocks |= truncated.is_none();
        truncated.into_iter().flatten().try_for_each(|number| self.trim(&mut turn, number))
    }

    /// Returns whether all the blocks that begin within `bytes` have gone.
    fn sweep(&self, turn: &ChangeTurn, file: InodeNumber, bytes: Range<u64>) -> FileResult<bool> {
        let mut sweep = BlockSweep::new(file, bytes, self.blocks_in_a_step());
        while sweep.can_go_on() {
            self.sweep_on(turn, &mut sweep)?;
        }
        Ok(sweep.is_done())
    }

    fn sweep_on(&self, turn: &ChangeTurn, sweep: &mut BlockSweep) -> FileResult<()> {
        self.step(turn, |call| {
            sweep.take_step(call);
            Ok(())
        })
    }
}
