//! Opens the blocks of one file of any version, as its bytes come from the disk.

use super::Keys;
use super::file::Cipher;
use super::record::OpenedRecord;
use super::version_3::Version3;
use crate::fingerprint::{Fingerprint, Fingerprinter};
use crate::wiped::Wiped;
use tallyguard_layout::block::{self, FRAMING_LEN, HEADER_LEN, PREAMBLE_LEN, VERSION};
use tallyguard_layout::{Damage, FileKind, FileName, Listed, LogScanner};
use tallyguard_protocol::cipher::TAG_LEN;
use tallyguard_protocol::ids::{Digest, Hash};

pub(crate) struct Reader {
    file: FileName,
    header: [u8; HEADER_LEN],
    cipher: Cipher,
    buffer: Wiped,
    /// How much of the buffer has been opened.
    opened: usize,
    hashes: Box<ReadHashes>,
}

/// Of a file up to the end of the last block that was opened.
#[derive(Clone, Default)]
struct ReadHashes {
    seen: Fingerprinter,
    /// For a log of today's version, with the last digest. Any other file is listed by `whole`.
    chained: Option<(LogScanner, Digest)>,
    whole: blake3::Hasher,
    earlier_version: Option<Version3>,
}

/// A place between two blocks of a file, from which another [`Reader`] can go on.
pub(crate) struct Bookmark {
    header: [u8; HEADER_LEN],
    blocks: u64,
    hashes: Box<ReadHashes>,
}

impl Reader {
    /// Opens the first [`HEADER_LEN`] bytes of a file. None if they were never written whole.
    pub fn open(
        keys: &Keys,
        file: FileName,
        start: &[u8],
    ) -> Result<Option<(Self, Digest)>, Damage> {
        let Some(header) = start.first_chunk::<HEADER_LEN>() else { return Ok(None) };
        let is_current = match block::version_of(header) {
            Err(Damage::Zeros) => return Ok(None),
            version => version? == VERSION,
        };
        // Every version frames its header alike.
        let clear = block::digest_in(header)?;
        let (mut cipher, mut copy) = (Cipher::new(keys, file, &header[..PREAMBLE_LEN]), *header);
        let clear_len = if is_current { clear.0.len() } else { 0 };
        let digest = cipher.open(&mut copy[PREAMBLE_LEN..], clear_len)?.try_into();
        let digest = if is_current { clear } else { Digest(digest.map_err(|_| Damage::Unsealed)?) };

        let mut hashes = Box::<ReadHashes>::default();
        hashes.seen.add(header);
        hashes.whole.update(header);
        if !is_current {
            hashes.earlier_version = Some(Version3::new(keys, digest));
        } else if file.kind == FileKind::Log {
            let mut scanner = LogScanner::new(keys.volume, file);
            scanner.next_record(&mut &header[..])?;
            hashes.chained = Some((scanner, digest));
        }
        let (header, buffer) = (*header, Wiped::default());
        Ok(Some((Self { file, header, cipher, buffer, opened: 0, hashes }, digest)))
    }

    /// Where in the file the last block that was opened ends.
    pub fn position(&self) -> u64 {
        self.hashes.seen.length()
    }

    /// Of the file up to [`Self::position`].
    pub fn fingerprint(&self) -> Fingerprint {
        self.hashes.seen.finish()
    }

    /// What an inventory would say of the file up to [`Self::position`].
    pub fn listed(&self) -> Listed {
        let hash = match &self.hashes.chained {
            Some((_, digest)) => digest.0,
            None => self.hashes.whole.finalize().into(),
        };
        Listed { file: self.file, length: self.position(), hash: Hash(hash) }
    }

    /// By which a record ties this checkpoint into the chain.
    pub fn checkpoint_hash(&self) -> Hash {
        let earlier = self.hashes.earlier_version.as_ref();
        earlier.map_or_else(|| self.listed().hash, Version3::checkpoint_hash)
    }

    pub fn bookmark(&self) -> Bookmark {
        Bookmark { header: self.header, blocks: self.cipher.blocks, hashes: self.hashes.clone() }
    }

    /// Call it before anything is fed.
    ///
    /// It fails under another header than the bookmark's digest covers. The header picks the key, and one
    /// ciphertext can have the right tag under two keys, with two plaintexts.
    pub fn skip_to(&mut self, Bookmark { header, blocks, hashes }: Bookmark) -> Result<(), Damage> {
        if header != self.header {
            return Err(Damage::Unsealed);
        }
        (self.cipher.blocks, self.hashes) = (blocks, hashes);
        Ok(())
    }

    /// Takes the file's next bytes.
    pub fn feed(&mut self, bytes: &[u8]) {
        let unopened = self.buffer.len() - self.opened;
        self.buffer.copy_within(self.opened.., 0);
        self.buffer[unopened..].fill(0);
        self.buffer.truncate(unopened);
        self.buffer.extend_from_slice(bytes);
        self.opened = 0;
    }

    /// Passes over the next block, if all of it has been fed, and says where in the buffer it is.
    fn take_block(&mut self) -> Result<Option<std::ops::Range<usize>>, Damage> {
        let Some(framing) = self.buffer[self.opened..].first_chunk() else { return Ok(None) };
        let place = self.opened..self.opened + FRAMING_LEN + block::length_in(framing)? + TAG_LEN;
        let Some(block) = self.buffer.get(place.clone()) else { return Ok(None) };
        self.opened = place.end;
        self.hashes.seen.add(block);
        if self.hashes.chained.is_none() {
            self.hashes.whole.update(block);
        }
        Ok(Some(place))
    }

    /// The plaintext of a checkpoint's next block, if all of it has been fed.
    pub fn next_block(&mut self) -> Result<Option<&[u8]>, Damage> {
        let Some(place) = self.take_block()? else { return Ok(None) };
        let plaintext = self.cipher.open(&mut self.buffer[place], 0)?;
        self.hashes.earlier_version.iter_mut().for_each(|it| it.add_to_checkpoint(plaintext));
        Ok(Some(plaintext))
    }

    /// A log's next record, if all of it has been fed.
    pub fn next_record(&mut self) -> Result<Option<OpenedRecord<'_>>, Damage> {
        let Some(place) = self.take_block()? else { return Ok(None) };
        let block = &mut self.buffer[place];
        let Some((scanner, last)) = &mut self.hashes.chained else {
            let (plaintext, earlier) =
                (self.cipher.open(block, 0)?, &mut self.hashes.earlier_version);
            return earlier
                .as_mut()
                .and_then(|it| it.record(plaintext))
                .map(Some)
                .ok_or(Damage::Unsealed);
        };
        let scanned = scanner.next_record(&mut &*block)?.ok_or(Damage::Unsealed)?;
        let entries = self.cipher.open(block, scanned.clear_len)?;
        *last = scanned.digest;
        let (digest, acked) = (scanned.digest, scanned.acked);
        let record = OpenedRecord { digest, acked, entries, checkpoint_hash: None, lists: None };
        match scanned.has_inventory {
            true => record.with_lists(self.file, scanned.inventory).map(Some),
            false => Ok(Some(record)),
        }
    }
}
