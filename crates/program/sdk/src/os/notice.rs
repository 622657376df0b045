//! What a running launch tells the others in its directory.
//!
//! A notice is a number under a topic. The topic names slots of bytes in the directory itself, and the
//! launch holds a shared lock on one byte of each. So a notice takes no room on the disk, no copy of the
//! directory has it, and it ends with its process. Where locks do not reach, others merely see none.

use nix::fcntl::{FcntlArg, fcntl};
use nix::libc;
use std::ops::Range;
use tallyguard_enclave::Dir;

/// Each of a topic's three slots holds this many bits of the number.
const SLOT_BITS: usize = 22;
const SLOT_BYTES: i64 = 1 << SLOT_BITS;

/// It is withdrawn when dropped.
pub(crate) struct LockNotice {
    dir: Dir,
    bytes: [i64; 3],
}

impl LockNotice {
    pub fn post(dir: &Dir, topic: &str, number: u64) -> Self {
        let notice = Self { dir: dir.clone(), bytes: bytes_of(number, slots_of(topic)) };
        notice.bytes.into_iter().for_each(|byte| notice.set(byte, libc::F_RDLCK));
        notice
    }

    /// The topic is never without a number meanwhile.
    pub fn change(&mut self, number: u64) {
        let new = bytes_of(number, self.bytes.map(|byte| byte & -SLOT_BYTES));
        for (old, new) in std::mem::replace(&mut self.bytes, new).into_iter().zip(new) {
            if old != new {
                self.set(new, libc::F_RDLCK);
                self.set(old, libc::F_UNLCK);
            }
        }
    }

    pub fn read(dir: &Dir, topic: &str) -> Option<u64> {
        slots_of(topic).into_iter().rev().try_fold(0, |number: u64, slot| {
            let mut found = byte_lock(libc::F_WRLCK, slot..slot + SLOT_BYTES);
            fcntl(dir, FcntlArg::F_GETLK(&mut found)).ok()?;
            // During a change, the old byte and the new may be one lock.
            let is_posted =
                matches!((i32::from(found.l_type), found.l_len), (libc::F_RDLCK, 1 | 2));
            is_posted.then(|| number << SLOT_BITS | (found.l_start - slot) as u64)
        })
    }

    /// For a reader that must not take a failed look for a withdrawal.
    pub fn is_posted(dir: &Dir, topic: &str) -> std::io::Result<bool> {
        let [slot, ..] = slots_of(topic);
        let mut found = byte_lock(libc::F_WRLCK, slot..slot + SLOT_BYTES);
        fcntl(dir, FcntlArg::F_GETLK(&mut found))?;
        Ok(i32::from(found.l_type) == libc::F_RDLCK)
    }

    /// Whether anyone has posted under `topic`, other than through `dir` and its clones.
    pub fn is_anothers(dir: &Dir, topic: &str) -> bool {
        let [slot, ..] = slots_of(topic);
        let mut found = byte_lock(libc::F_WRLCK, slot..slot + SLOT_BYTES);
        fcntl(dir, FcntlArg::F_OFD_GETLK(&mut found)).is_ok()
            && i32::from(found.l_type) == libc::F_RDLCK
    }

    fn set(&self, byte: i64, kind: i32) {
        let _ = fcntl(&self.dir, FcntlArg::F_OFD_SETLK(&byte_lock(kind, byte..byte + 1)));
    }
}

impl Drop for LockNotice {
    fn drop(&mut self) {
        // A forked child shares its parent's locks.
        if crate::check_process().is_ok() {
            self.bytes.into_iter().for_each(|byte| self.set(byte, libc::F_UNLCK));
        }
    }
}

fn bytes_of(number: u64, slots: [i64; 3]) -> [i64; 3] {
    std::array::from_fn(|at| slots[at] + ((number >> (at * SLOT_BITS)) % SLOT_BYTES as u64) as i64)
}

/// No two slots touch, since the kernel joins locks that do.
fn slots_of(topic: &str) -> [i64; 3] {
    let hash = blake3::hash(topic.as_bytes());
    let (words, _) = hash.as_bytes().as_chunks();
    std::array::from_fn(|at| i64::from_le_bytes(words[at]) & i64::MAX & -(2 * SLOT_BYTES))
}

pub(super) fn byte_lock(kind: i32, Range { start, end }: Range<i64>) -> libc::flock {
    let (l_type, l_whence) = (kind as i16, libc::SEEK_SET as i16);
    libc::flock { l_type, l_whence, l_start: start, l_len: end - start, l_pid: 0 }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_notice_is_read_only_under_its_topic_and_until_it_is_dropped() {
        let scratch = tempfile::tempdir().unwrap();
        let [own, other] = [(); 2].map(|()| Dir::at(scratch.path()).unwrap());
        for number in [0, 1, 1 << 22, 0x1234_5678_9abc_def0, u64::MAX] {
            let notice = LockNotice::post(&own, "topic", number);
            assert_eq!(LockNotice::read(&other, "topic"), Some(number));
            assert_eq!(LockNotice::read(&other, "another"), None);
            drop(notice);
            assert_eq!(LockNotice::read(&other, "topic"), None);
        }
    }
}
