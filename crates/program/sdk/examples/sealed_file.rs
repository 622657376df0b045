//! An encrypted file of up to about a terabyte on the bare API, which its host can neither roll back nor fork.
//!
//! ```sh
//! cargo build --release -p tallyguard-sdk --example sealed_file
//! run="tallyguard run target/release/examples/sealed_file --mesh mesh --volume file --disk disk"
//! $run -- write 0 < image.iso    # from block 0 on
//! $run -- read > copy.iso
//! ```
//!
//! A write seals its blocks into a new file, and never touches the old ones. The state is an index
//! of where each block is, with its hash, so one small digest covers the whole file. A file of blocks
//! goes once the index names none of them. `--set crash_after=STEP` ends the process at a step.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, Read, Write};
use std::os::unix::fs::FileExt;
use std::process::ExitCode;
use tallyguard_sdk::bare::{Boot, Head, Key, Owner, Verified};
use tallyguard_sdk::{Error, Refusal};

const BLOCK_BYTES: u64 = 1 << 20;
/// The host chooses a file's length, so no read is without a limit.
const MAX_INDEX_BYTES: usize = 256 << 20;

/// Where one sealed block is.
#[derive(serde::Serialize, serde::Deserialize)]
struct Place {
    /// The counter of the state whose file holds it.
    counter: u64,
    offset: u64,
    length: usize,
    hash: [u8; 32],
}

struct SealedFile {
    owner: Owner,
    key: Key,
    index: Vec<Place>,
}

fn main() -> ExitCode {
    let Err(error) = run() else { return ExitCode::SUCCESS };
    eprintln!("{}: {error}", error.code());
    error.code().exit_code().into()
}

fn run() -> Result<(), Error> {
    let enclave = tallyguard_sdk::enter()?;
    let crash_after: Option<String> = tallyguard_sdk::setting(&enclave, "crash_after")?;
    let done = |step: &str| {
        if crash_after.as_deref() == Some(step) {
            std::process::abort();
        }
    };
    let args: Vec<_> = std::env::args().skip(1).collect();
    let usage = || Error::BadRequest("the arguments are `read`, or `write FIRST_BLOCK`".into());
    let first_block = match &args[..] {
        [verb] if verb == "read" => None,
        [verb, block] if verb == "write" => Some(block.parse().map_err(|_| usage())?),
        _ => return Err(usage()),
    };

    let boot = Boot::in_enclave(enclave)?;
    let (owner, index) = boot.open(|head| load_index(head).inspect(|_| done("verify")))?;
    done("claim");
    let file = SealedFile { key: owner.key("blocks")?, owner, index };
    match first_block {
        Some(first_block) => file.write(first_block, done),
        None => file.read(),
    }
}

fn load_index(head: &Head) -> Result<(Verified, Vec<Place>), Error> {
    let Some(counter) = head.counter() else { return Ok((head.verify_empty()?, Vec::new())) };
    let mut sealed = Vec::new();
    head.open(counter, "index")?.take(MAX_INDEX_BYTES as u64).read_to_end(&mut sealed)?;
    let state = head.key("index")?.open(&sealed)?;
    let verified = head.verify(&state)?;
    let index: Vec<Place> = serde_json::from_slice(&state).map_err(io::Error::from)?;
    // A copy that lacks a block must not take the volume from an owner that has it.
    for place in &index {
        place.read(&head.open(place.counter, "blocks")?)?;
    }
    Ok((verified, index))
}

impl Place {
    fn read(&self, blocks: &File) -> Result<Vec<u8>, Error> {
        let mut sealed = vec![0; self.length];
        match blocks.read_exact_at(&mut sealed, self.offset) {
            // An old block opens with the same key. Only the index says which one is current.
            Ok(()) if blake3::hash(&sealed) == self.hash => Ok(sealed),
            Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => Err(error.into()),
            _ => Err(Refusal::Corrupt.because("a block is not the one that the index names")),
        }
    }
}

impl SealedFile {
    fn read(&self) -> Result<(), Error> {
        self.owner.confirm()?;
        for place in &self.index {
            io::stdout().write_all(&self.block_at(place)?)?;
        }
        Ok(io::stdout().flush()?)
    }

    fn block_at(&self, place: &Place) -> Result<Vec<u8>, Error> {
        Ok(self.key.open(&place.read(&self.owner.open(place.counter, "blocks")?)?)?.to_vec())
    }

    /// Writes standard input over the file from `first_block` on, all of it or none. What follows stays.
    fn write(mut self, first_block: usize, done: impl Fn(&str)) -> Result<(), Error> {
        let is_whole = |place: &&Place| place.length == BLOCK_BYTES as usize + Key::OVERHEAD;
        let whole = self.index.iter().take_while(is_whole).count();
        if first_block > whole {
            return Err(Error::BadRequest(format!("the file has only {whole} whole blocks")));
        }
        let mut draft = self.owner.draft()?;
        let mut blocks = draft.create("blocks")?;
        done("create");
        for number in first_block.. {
            let mut block = Vec::with_capacity(BLOCK_BYTES as usize);
            if io::stdin().take(BLOCK_BYTES).read_to_end(&mut block)? == 0 {
                break;
            }
            if let Some(old) = self.index.get(number)
                && old.length > block.len() + Key::OVERHEAD
            {
                block.extend_from_slice(&self.block_at(old)?[block.len()..]);
            }
            let (sealed, offset) = (self.key.seal(&block), blocks.length());
            blocks.write_all(&sealed)?;
            let (length, hash) = (sealed.len(), blake3::hash(&sealed).into());
            let place = Place { counter: draft.counter(), offset, length, hash };
            self.index.splice(number..self.index.len().min(number + 1), [place]);
            done("first-block");
        }
        done("blocks");

        let state = serde_json::to_vec(&self.index).map_err(io::Error::from)?;
        let sealed = self.owner.key("index")?.seal(&state);
        if sealed.len() > MAX_INDEX_BYTES {
            let (found, limit) = (sealed.len(), MAX_INDEX_BYTES);
            return Err(Error::TooLarge { what: "index", found, limit });
        }
        draft.replace("index")?.write_all(&sealed)?;
        let needed: BTreeSet<_> = self.index.iter().map(|place| place.counter).collect();
        for (counter, label) in self.owner.files() {
            if label == "blocks" && !needed.contains(&counter) {
                draft.retire(counter, &label);
            }
        }
        done("index");
        let synced = draft.sync(&state)?;
        done("sync");
        let advance = synced.start_advance();
        done("send");
        let counter = advance.wait()?;
        println!("saved as write {counter}");
        done("ack");
        self.owner.close()
    }
}
