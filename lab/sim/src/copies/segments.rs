//! Volumes that spill. A read of a block cannot wait here, so it takes a sound copy straight from a store's disk.
//! Some such reads are then made again over the links, as a caller's would be.

use super::world::CopiesWorld;
use crate::rng::ms;
use std::io;
use std::rc::Rc;
use std::sync::Mutex;
use std::time::Duration;
use tallyguard_protocol::ids::{Hash, VolumeId};
use tallyguard_sdk::copies::BlockTicket;
use tallyguard_sdk::instance::{HeldState, VolumeJob};
use tallyguard_sdk::{BlockSource, Error, FileName, Lane, View};
use tallyguard_store_core::{MemoryShelf, Shelf, ShelfOp, ShelfReply, VolumeOp};

const FIRST_HEDGE: Duration = ms(4);
const LONGEST_HEDGE: Duration = ms(1000);

#[derive(Clone, Copy)]
struct SoughtBlock {
    file: FileName,
    offset: u32,
    length: u32,
    hash: Hash,
}

/// A read over the links that has no answer yet.
pub struct OpenRead {
    hash: Hash,
    /// It keeps the segment listed.
    _state: Rc<HeldState>,
}

struct EveryShelf<'a> {
    volume: VolumeId,
    shelves: Vec<&'a MemoryShelf>,
    sought: Mutex<Vec<SoughtBlock>>,
}

fn has_hash(bytes: &[u8], hash: Hash) -> bool {
    blake3::hash(bytes) == hash.0
}

impl BlockSource for EveryShelf<'_> {
    fn read_block(
        &self,
        file: FileName,
        offset: u32,
        length: u32,
        hash: Hash,
    ) -> io::Result<Vec<u8>> {
        self.sought.lock().unwrap().push(SoughtBlock { file, offset, length, hash });
        let read =
            VolumeOp::Read { file, offset: offset.into(), length: length as usize, is_cold: false };
        let read = ShelfOp::On(self.volume, read);
        let sound = self.shelves.iter().find_map(|shelf| match shelf.run(&read) {
            Ok(ShelfReply::Bytes(bytes)) if has_hash(&bytes, hash) => Some(bytes.to_vec()),
            _ => None,
        });
        sound.ok_or_else(|| io::ErrorKind::NotFound.into())
    }
}

impl CopiesWorld {
    fn every_shelf(&self) -> EveryShelf<'_> {
        let shelves = (0..self.hosts.len()).map(|host| self.stores.shelf(host)).collect();
        EveryShelf { volume: self.volume.id(), shelves, sought: Mutex::default() }
    }

    pub fn start_job(&mut self, id: usize, job: VolumeJob) {
        self.reach(if job.lane() == Lane::Merge { "An owner merged" } else { "An owner spilled" });
        let delay = self.rng.up_to(self.plan.sync);
        self.after(delay, move |world| {
            world.on_program(id, move |world| {
                let done = job.run(&world.every_shelf());
                world.drive(id, move |it| it.instance.job_done(done));
            });
        });
    }

    /// Shows the program's state to `body`. That asks the mesh nothing.
    pub fn look<T>(&mut self, id: usize, body: impl FnOnce(&View) -> T) -> Result<T, Error> {
        let state = Rc::new(self.cores(id).instance.hold_state()?);
        let shelves = self.every_shelf();
        let seen = state.read_through(&shelves, body);
        let sought = shelves.sought.into_inner().unwrap();
        // Only a successor may take a reader's segments away.
        if let (Err(error), true) = (&seen, self.owner() == Some(id)) {
            self.violate(format!("a read of program {id} failed for no good reason: {error}"));
        }
        if let Some(SoughtBlock { file, offset, length, hash }) = self.rng.any(sought) {
            let ticket = self.cores(id).copies.read_block(file, offset, length, hash);
            self.programs[id].reads.insert(ticket, OpenRead { hash, _state: state });
            self.hedge(id, ticket, FIRST_HEDGE);
        }
        seen
    }

    fn hedge(&mut self, id: usize, ticket: BlockTicket, patience: Duration) {
        self.after(patience, move |world| {
            if world.programs[id].cores.is_some() && world.programs[id].reads.contains_key(&ticket)
            {
                world.drive(id, move |it| it.copies.hedge(ticket));
                world.hedge(id, ticket, LONGEST_HEDGE.min(2 * patience));
            }
        });
    }

    pub fn end_read(&mut self, id: usize, ticket: BlockTicket, result: io::Result<Vec<u8>>) {
        let read = self.programs[id].reads.remove(&ticket).expect("a read ends once");
        match result {
            Ok(bytes) if has_hash(&bytes, read.hash) => self.reach("A block came over a link"),
            Ok(_) => self.violate(format!("program {id} was given a wrong block")),
            // The instance has ended.
            Err(_) => {}
        }
    }
}
