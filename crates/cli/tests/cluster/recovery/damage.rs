//! Recoveries from logs that their disks have spoilt.

use super::{assert_kept, load, three_nodes};
use crate::support::{Local, SmallDisk, eventually};
use std::fs::{self, File};
use std::os::unix::fs::{FileExt, symlink};
use std::path::{Path, PathBuf};

const BLOCK: usize = 4096;

/// A block of a frame, as `crates/cell/node/src/formats.md` has it.
struct Block {
    segment: PathBuf,
    offset: usize,
    frame: u64,
    is_first_copy: bool,
}

impl Block {
    /// Flips a bit in each block of its sector.
    fn spoil(&self, sector: usize) {
        let file = File::options().read(true).write(true).open(&self.segment).unwrap();
        for at in (self.offset / sector * sector..).step_by(BLOCK).take(sector / BLOCK) {
            let mut byte = [0];
            file.read_exact_at(&mut byte, at as u64 + 30).unwrap();
            file.write_all_at(&[byte[0] ^ 1], at as u64 + 30).unwrap();
        }
    }
}

fn segments(dir: &Path) -> Vec<PathBuf> {
    let files = fs::read_dir(dir).unwrap().map(|file| file.unwrap().path());
    files.filter(|file| file.extension().unwrap() == "log").collect()
}

fn blocks(dir: &Path) -> Vec<Block> {
    let mut blocks = Vec::new();
    for segment in segments(dir) {
        for (offset, block) in
            (0..).step_by(BLOCK).zip(fs::read(&segment).unwrap().chunks_exact(BLOCK))
        {
            let frame = u64::from_le_bytes(block[2..10].try_into().unwrap());
            if block[0] == 2 && frame != u64::MAX {
                blocks.push(Block {
                    segment: segment.clone(),
                    offset,
                    frame,
                    is_first_copy: block[1] == 0,
                });
            }
        }
    }
    assert!(blocks.len() > 20, "the log is in blocks");
    blocks
}

/// Spoils one copy of every frame on two seats, and recovers without the third.
fn assert_repaired(mesh: &Local, sector: usize) {
    let written = mesh.cut_power_under(load(mesh));
    for seat in 0..2 {
        let is_spoilt =
            |it: &Block| it.is_first_copy == (seat == 0) && it.offset.is_multiple_of(sector);
        blocks(&mesh.disk(seat)).into_iter().filter(is_spoilt).for_each(|it| it.spoil(sector));
    }
    mesh.read_logs_on(0..2);
    mesh.plan_without(&[2]).ok();
    assert!(fs::read_to_string(&mesh.nodes()[0].log).unwrap().contains("second copy"));
    mesh.sign_and_apply();
    assert_kept(mesh, &written);
}

#[test]
fn logs_with_one_copy_of_every_frame_spoilt_lose_nothing() {
    assert_repaired(&three_nodes(), BLOCK);
}

#[test]
fn nor_do_logs_on_a_disk_with_large_sectors() {
    let mesh = three_nodes();
    let Some(disk) = SmallDisk::with_large_sectors(&mesh.scratch("xfs")) else { return };
    for node in &mesh.nodes()[..2] {
        let dir = disk.path.join(node.seat.to_string());
        fs::create_dir(&dir).unwrap();
        fs::rename(&node.data_dir, node.data_dir.with_extension("old")).unwrap();
        symlink(&dir, &node.data_dir).unwrap();
        eventually("the log has moved", || (segments(&dir).len() > 2).then_some(()));
    }
    mesh.healthy();
    assert_repaired(&mesh, 4 * BLOCK);
}

fn assert_counts_only_on_the_signers_word(spoil: impl Fn(&Path)) {
    let mesh = three_nodes();
    let written = mesh.cut_power_under(load(&mesh));
    spoil(&mesh.disk(0));
    mesh.read_logs_on(0..2);
    mesh.plan_without(&[2]).fails(1, "--accept-damage");
    mesh.plan().ok();
    mesh.sign_and_apply();
    assert_kept(&mesh, &written);
}

#[test]
fn a_log_with_both_copies_of_a_frame_spoilt_counts_only_on_the_signers_word() {
    assert_counts_only_on_the_signers_word(|dir| {
        let blocks = blocks(dir);
        let last = blocks.iter().map(|block| block.frame).max().unwrap();
        blocks.iter().filter(|block| block.frame == last - 1).for_each(|block| block.spoil(BLOCK));
    });
}

#[test]
fn a_log_that_lost_every_segment_counts_only_on_the_signers_word() {
    assert_counts_only_on_the_signers_word(|dir| {
        segments(dir).iter().for_each(|segment| fs::remove_file(segment).unwrap())
    });
}
