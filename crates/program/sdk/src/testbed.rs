//! A mesh and a disk in memory, for testing programs. They protect nothing.
//!
//! The handshake, the frames, the sealing and the record's rules are the real ones.

use crate::{BlockSource, Options, SegmentFault, TICK, bare, blocking};
use crate::{Completion, Disk, DiskOp, DiskReply, DiskResult, Error, FileName, Inbox, Link};
use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::mpsc::{self, Sender};
use std::sync::{Arc, Mutex, MutexGuard};
use tallyguard_enclave::Dir;
use tallyguard_protocol::envelope::{Envelope, Kind};
use tallyguard_protocol::founding::Charter;
use tallyguard_protocol::frame::{Answer, SessionRoot};
use tallyguard_protocol::handshake::Responder;
use tallyguard_protocol::ids::{Hash, VolumeId};
use tallyguard_protocol::record::VolumeState;
use tallyguard_protocol::testbed::{PaperCell, Testbed};
use tallyguard_protocol::token::Credentials;

/// Runs jobs in order on a thread of its own, so that no completion runs inside its submission.
#[derive(Clone)]
struct JobThread(Sender<Box<dyn FnOnce() + Send>>);

impl Default for JobThread {
    fn default() -> Self {
        let (jobs, queue) = mpsc::channel::<Box<dyn FnOnce() + Send>>();
        std::thread::spawn(|| queue.into_iter().for_each(|job| job()));
        Self(jobs)
    }
}

impl JobThread {
    fn run(&self, job: impl FnOnce() + Send + 'static) {
        self.0.send(Box::new(job)).expect("no job has panicked");
    }
}

/// The contents of a volume's directory.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Files(pub BTreeMap<FileName, Vec<u8>>);

impl Files {
    /// Carries out `op` on the files in memory.
    ///
    /// # Errors
    /// `AlreadyExists` if an append would create a file that is there.
    pub fn perform(&mut self, op: DiskOp) -> DiskResult {
        match op {
            DiskOp::List { .. } => return Ok(DiskReply::Files(self.0.keys().copied().collect())),
            DiskOp::Read { file, offset, length } => {
                let rest = self.0.get(&file).and_then(|bytes| bytes.get(offset as usize..));
                let rest = rest.unwrap_or_default();
                return Ok(DiskReply::Bytes(rest[..length.min(rest.len())].to_vec()));
            }
            DiskOp::Append { file, offset: 0, .. } if self.0.contains_key(&file) => {
                return Err(ErrorKind::AlreadyExists.into());
            }
            DiskOp::Append { file, offset: 0, bytes, .. } => drop(self.0.insert(file, bytes)),
            // As on a real disk, a file that was removed while open takes writes and keeps none.
            DiskOp::Append { file, bytes, .. } => {
                self.0.entry(file).and_modify(|held| held.extend(bytes));
            }
            DiskOp::LeaveProof { log, header } => drop(self.0.insert(log, header)),
            DiskOp::Mend { segment, bytes } => drop(self.0.insert(segment.file, bytes)),
            DiskOp::Remove(files) => self.0.retain(|file, _| !files.contains(file)),
            DiskOp::Trim { file, length } => {
                self.0.entry(file).and_modify(|held| held.truncate(length as usize));
            }
            DiskOp::CheckSegments { segments, depth } => {
                return Ok(SegmentFault::reply(&segments, depth, |file| self.0.get(&file)));
            }
            DiskOp::Sync(_) | DiskOp::Repair | DiskOp::Check { .. } | DiskOp::StartAfresh => {}
        }
        Ok(DiskReply::Done)
    }
}

impl BlockSource for Files {
    fn read_block(&self, file: FileName, offset: u32, length: u32, _: Hash) -> io::Result<Vec<u8>> {
        let rest = self.0.get(&file).ok_or(ErrorKind::NotFound)?.get(offset as usize..);
        let block = rest.and_then(|rest| rest.get(..length as usize));
        Ok(block.ok_or(ErrorKind::UnexpectedEof)?.to_vec())
    }
}

/// Clones share the files, as two instances in one directory would.
#[derive(Clone, Default)]
pub struct MemoryDisk {
    files: Arc<Mutex<Files>>,
    worker: JobThread,
}

impl MemoryDisk {
    /// For looking at, and tampering with.
    pub fn files(&self) -> MutexGuard<'_, Files> {
        self.files.lock().expect("no disk operation panics")
    }

    /// Another disk with the same files, as a host's snapshot would be.
    pub fn snapshot(&self) -> Self {
        Self { files: Arc::new(Mutex::new(self.files().clone())), worker: self.worker.clone() }
    }
}

impl Disk for MemoryDisk {
    fn submit(&self, op: DiskOp, done: Completion) {
        let disk = self.clone();
        self.worker.run(move || {
            let result = disk.files().perform(op);
            done.finish(result);
        });
    }

    fn read_block(
        &self,
        file: FileName,
        offset: u32,
        length: u32,
        hash: Hash,
    ) -> io::Result<Vec<u8>> {
        self.files().read_block(file, offset, length, hash)
    }

    fn never_hangs(&self) -> bool {
        true
    }
}

/// One cell, with no replicas and no consensus.
#[derive(Clone)]
pub struct MemoryCell {
    /// The cell's identity, which manifests pin.
    pub charter: Charter,
    /// The key from which every session's keys derive.
    pub sessions: SessionRoot,
    /// Each volume's record. Change it to play a mesh that has lost writes.
    pub volumes: BTreeMap<VolumeId, VolumeState>,
    /// How many recoveries it has played. Each claim moves a counter into that generation.
    pub generation: u16,
    responder: Arc<Responder>,
}

impl MemoryCell {
    /// Founds an empty cell under `testbed`'s keys.
    pub fn new(testbed: &Testbed) -> Self {
        let PaperCell { charter, secret, nodes } = testbed.paper_cell();
        let responder =
            Arc::new(Responder::new(&nodes[0], charter.certificate.unverified().clone(), &secret));
        let sessions = SessionRoot::new(&secret);
        Self { charter, sessions, volumes: BTreeMap::new(), generation: 0, responder }
    }

    /// Applies a request frame, and returns the reply frame.
    pub fn apply(&mut self, frame: &[u8]) -> Option<Vec<u8>> {
        let (request, reply_to) = self.sessions.open_request(frame).ok()?;
        let volume_state =
            self.volumes.entry(request.caller.volume).or_insert(VolumeState::Unknown);
        volume_state.apply(&request.caller.sender, &request.command, self.generation);
        let mut reply = Vec::new();
        reply_to.seal(Answer::VolumeState(*volume_state), &mut reply);
        Some(reply)
    }

    /// The kind and body of the envelope that answers `envelope`.
    pub fn answer(&mut self, envelope: Envelope<'_>) -> Option<(Kind, Vec<u8>)> {
        match envelope.kind {
            Kind::Hello => Some((Kind::Welcome, self.responder.answer(envelope.body).ok()?.0)),
            Kind::Request => Some((Kind::Reply, self.apply(envelope.body)?)),
            _ => None,
        }
    }
}

/// An operator's keys and a cell, which launch programs and answer them.
#[derive(Clone)]
pub struct MemoryMesh {
    /// The operator's keys and a machine.
    pub testbed: Arc<Testbed>,
    cell: Arc<Mutex<MemoryCell>>,
    worker: JobThread,
}

impl MemoryMesh {
    /// The same seed gives the same keys.
    pub fn new(seed: u64) -> Self {
        let testbed = Arc::new(Testbed::new(seed));
        let cell = Arc::new(Mutex::new(MemoryCell::new(&testbed)));
        Self { testbed, cell, worker: JobThread::default() }
    }

    /// The mesh answers nobody while this is held.
    pub fn cell(&self) -> MutexGuard<'_, MemoryCell> {
        self.cell.lock().expect("the cell does not panic")
    }

    /// A new launch of a program named `test`.
    pub fn launch(&self, volume: &str) -> Credentials {
        self.testbed.launch_program(&self.cell().charter, volume)
    }

    /// A new link to this mesh, for one volume.
    pub fn link(&self) -> MemoryLink {
        MemoryLink { mesh: self.clone(), inbox: None }
    }

    /// Launches a program on `disk`, and opens its volume.
    ///
    /// # Errors
    /// Those of [`crate::Volume::open`].
    pub fn open(&self, volume: &str, disk: &MemoryDisk) -> Result<blocking::Volume, Error> {
        blocking::Volume::open(self.launch(volume), disk.clone(), self.link(), Options::default())
    }

    /// Launches a program that keeps its own files in the real directory `dir`.
    ///
    /// # Errors
    /// [`Error::Io`] if the directory cannot be opened.
    pub fn boot_bare(&self, volume: &str, dir: &Path) -> Result<bare::Boot, Error> {
        bare::Boot::new(self.launch(volume), Dir::at(dir)?, self.link(), Options::default())
    }
}

/// Carries envelopes to a [`MemoryMesh`], and loses none.
pub struct MemoryLink {
    mesh: MemoryMesh,
    inbox: Option<Inbox>,
}

impl Link for MemoryLink {
    fn attach(&mut self, inbox: Inbox) {
        self.inbox = Some(inbox);
    }

    fn send(&self, Envelope { kind, route, tag, body }: Envelope<'_>) {
        let (mesh, inbox, body) = (self.mesh.clone(), self.inbox.clone(), body.to_vec());
        self.mesh.worker.run(move || {
            let answer = mesh.cell().answer(Envelope { kind, route, tag, body: &body });
            if let Some((inbox, (kind, body))) = inbox.zip(answer) {
                inbox.receive(Envelope { kind, route, tag, body: &body });
            }
        });
    }

    fn request_tick(&self) {
        let inbox = self.inbox.clone();
        std::thread::spawn(move || {
            std::thread::sleep(TICK);
            inbox.iter().for_each(Inbox::tick);
        });
    }
}
