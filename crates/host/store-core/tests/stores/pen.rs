//! Writes an owner's files, whose ciphertext and tags are any bytes.

use bytes::Bytes;
use tallyguard_copies::{Completes, FilePiece};
use tallyguard_layout::{
    Clear, FileKind, FileName, GroupId, Inventory, Listed, LogChain, Needs, block, counter_of,
};
use tallyguard_protocol::ids::{Digest, Hash, VolumeId};

const TAG: [u8; 16] = [0xaa; 16];

#[derive(Clone)]
pub struct Pen {
    volume: VolumeId,
    group: GroupId,
    epoch: u64,
    counter: u64,
    pub digest: Digest,
    pub acked: Option<Digest>,
    log: Option<Listed>,
    files: Vec<Listed>,
    has_new_list: bool,
    serial: u32,
    pub piece_length: usize,
}

impl Pen {
    pub fn new(volume: VolumeId, group: GroupId, epoch: u64, head: Digest, needs: &Needs) -> Self {
        let (counter, digest, files) = (epoch, head, needs.files().collect());
        let (acked, log, has_new_list, serial) = Default::default();
        Self {
            volume,
            group,
            epoch,
            counter,
            digest,
            acked,
            log,
            files,
            has_new_list,
            serial,
            piece_length: 400,
        }
    }

    fn last_acked(&self) -> u64 {
        self.acked.map_or(self.epoch, counter_of)
    }

    fn cut(&self, file: FileName, start: u64, bytes: Vec<u8>, last: Completes) -> Vec<FilePiece> {
        let bytes = Bytes::from(bytes);
        let piece = |at: usize| {
            let end = bytes.len().min(at + self.piece_length);
            let completes = if end == bytes.len() { last } else { Completes::Nothing };
            let (offset, bytes) = (start + at as u64, bytes.slice(at..end));
            FilePiece { file, offset, completes, acked: self.acked, bytes }
        };
        (0..bytes.len()).step_by(self.piece_length).map(piece).collect()
    }

    /// The next record, with `length` bytes of ciphertext.
    pub fn record(&mut self, length: usize) -> Vec<FilePiece> {
        self.counter += 1;
        let (file, start, mut bytes) = match self.log {
            Some(log) => (log.file, log.length, Vec::new()),
            None => {
                let header = [
                    &block::preamble(&block::salt_of(self.volume, [1; 32]))[..],
                    &block::framing(32),
                    &self.digest.0,
                    &TAG,
                ];
                (FileName { counter: self.counter, kind: FileKind::Log }, 0, header.concat())
            }
        };
        self.files.sort_by_key(|it| it.file);
        let list = || Inventory {
            files: self.files.clone(),
            mark: self.last_acked(),
            group: Some(self.group),
        };
        let inventory = (self.has_new_list || start == 0).then(list);
        let clear = Clear { counter: self.counter, acked: self.acked.map(counter_of), inventory };
        let (fixed, inventory) = clear.encode();
        let body = [&fixed[..], &inventory, &vec![self.counter as u8; length]].concat();
        bytes.extend([&block::framing(body.len())[..], &body, &TAG].concat());
        self.digest = LogChain::new(self.volume, file).extend(self.digest, self.counter, &bytes);
        self.log =
            Some(Listed { file, length: start + bytes.len() as u64, hash: Hash(self.digest.0) });
        self.has_new_list = false;
        self.cut(file, start, bytes, Completes::State(self.digest))
    }

    fn file(&mut self, file: FileName, length: usize) -> Vec<FilePiece> {
        let mut bytes = vec![0; length];
        blake3::Hasher::new().update(file.to_string().as_bytes()).finalize_xof().fill(&mut bytes);
        let hash = Hash(blake3::hash(&bytes).into());
        self.files.push(Listed { file, length: length as u64, hash });
        self.has_new_list = true;
        self.cut(file, 0, bytes, Completes::File(hash))
    }

    /// A checkpoint that replaces all but the segments. The next record starts a log, and lists it.
    pub fn checkpoint(&mut self, length: usize) -> Vec<FilePiece> {
        self.files.retain(|it| it.file.is_segment());
        self.log = None;
        self.file(FileName { counter: self.counter, kind: FileKind::Checkpoint }, length)
    }

    /// A segment, which the next record lists. A merge replaces all the others.
    pub fn segment(&mut self, length: usize, is_merge: bool) -> Vec<FilePiece> {
        self.files.retain(|it| !(is_merge && it.file.is_segment()));
        self.serial += 1;
        let kind = FileKind::Segment { serial: self.serial };
        self.file(FileName { counter: self.last_acked(), kind }, length)
    }
}
