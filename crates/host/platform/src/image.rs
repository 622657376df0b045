//! Measuring an image, and keeping the measured bytes where nobody can change them.

use crate::messages::LaunchError;
use rustix::fs::{MemfdFlags, Mode, SealFlags, memfd_create};
use rustix::io::Errno;
use std::collections::{HashMap, VecDeque};
use std::fs::File;
use std::io::{self, Read, Seek};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use tallyguard_protocol::ids::Hash;

/// The running binary, even if its file has since been replaced.
pub const OWN_IMAGE: &str = "/proc/self/exe";

/// The most bytes in an image, or in a further file.
pub const MAX_IMAGE: u64 = 1 << 30;
const CACHED_IMAGES: usize = 4;

/// The hash that a manifest must name to launch this file.
pub fn measure(image: &Path) -> io::Result<Hash> {
    hash(contents(&File::open(image)?)?)
}

/// Measures a file again only when it has changed.
#[derive(Default)]
pub struct Measurer(HashMap<PathBuf, (Stamp, Hash)>);

impl Measurer {
    pub fn measure(&mut self, image: &Path) -> io::Result<Hash> {
        let file = File::open(image)?;
        let now = stamp(&file)?;
        if let Some((_, known)) = self.0.get(image).filter(|(then, _)| *then == now) {
            return Ok(*known);
        }
        let measured = hash(contents(&file)?)?;
        self.0.insert(image.into(), (now, measured));
        Ok(measured)
    }
}

/// [`Hash::of_image`], a piece at a time. Filling a buffer with the whole image takes far longer.
fn hash(bytes: impl Read) -> io::Result<Hash> {
    Ok(Hash(blake3::Hasher::new().update_reader(bytes)?.finalize().into()))
}

fn contents(mut image: &File) -> io::Result<impl Read> {
    let metadata = image.metadata()?;
    if !metadata.is_file() || metadata.len() > MAX_IMAGE {
        return Err(io::Error::other("an image must be a regular file of at most 1 GiB"));
    }
    // An image is read more than once, and its host chooses the offset that it comes with.
    image.rewind()?;
    Ok(image.take(metadata.len()))
}

/// A copy of `image` in memory, which can never hold anything else.
pub(crate) fn seal(image: &File, mode: u32) -> io::Result<File> {
    let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
    let mut file = File::from(match memfd_create("tallyguard", flags | MemfdFlags::EXEC) {
        // Kernels before 6.3 do not know the flag, and do not need it.
        Err(Errno::INVAL) => memfd_create("tallyguard", flags)?,
        created => created?,
    });
    io::copy(&mut contents(image)?, &mut file)?;
    file.rewind()?;
    rustix::fs::fchmod(&file, Mode::from_raw_mode(mode))?;
    add_seals(&file)?;
    Ok(file)
}

/// The kernel waits about 150 ms for others to let go of a file's pages, and then says "busy". Its
/// own work, such as moving a page, can hold one for longer on a loaded machine.
fn add_seals(file: &File) -> Result<(), Errno> {
    const ATTEMPTS: usize = 40;
    let seals = SealFlags::WRITE | SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL;
    let mut attempts = (0..ATTEMPTS).map(|_| rustix::fs::fcntl_add_seals(file, seals));
    attempts.find(|outcome| *outcome != Err(Errno::BUSY)).unwrap_or(Err(Errno::BUSY))
}

/// The images that were launched last, so that a relaunch reads and hashes nothing.
pub(crate) struct Images {
    cache: Mutex<VecDeque<Measured>>,
    /// Of the sealed copies.
    mode: u32,
}

struct Measured {
    hash: Hash,
    source: Stamp,
    sealed: Arc<File>,
}

/// Tells whether a file has changed. A host that forges it gets the signed bytes all the same.
type Stamp = (u64, u64, u64, i64, i64);

fn stamp(file: &File) -> io::Result<Stamp> {
    file.metadata().map(|it| (it.dev(), it.ino(), it.len(), it.ctime(), it.ctime_nsec()))
}

impl Images {
    /// The kernel closes a process to debuggers from its first instruction if its image cannot be
    /// read, which leaves no moment before the enclave shields itself.
    pub fn executable() -> Self {
        Self { cache: Mutex::default(), mode: 0o111 }
    }

    /// For a manifest's further files, which the enclave opens for itself.
    pub fn readable() -> Self {
        Self { cache: Mutex::default(), mode: 0o444 }
    }

    /// A sealed copy of `offered`, if that is the image that was `signed`. Unless that is known
    /// already, it holds what `await_turn` returns while it measures.
    pub fn admit<T>(
        &self,
        offered: &File,
        signed: Hash,
        await_turn: impl FnOnce() -> io::Result<T>,
    ) -> Result<Arc<File>, LaunchError> {
        let source = stamp(offered)?;
        let cache = || self.cache.lock().expect("no holder of the lock panics");
        let cached = || {
            let is_it = |it: &&Measured| (it.hash, it.source) == (signed, source);
            cache().iter().find(is_it).map(|hit| hit.sealed.clone())
        };
        if let Some(hit) = cached() {
            return Ok(hit);
        }
        let _turn = await_turn()?;
        if let Some(hit) = cached() {
            return Ok(hit);
        }
        let sealed = Arc::new(seal(offered, self.mode)?);
        // The copy is measured, not the host's file, which can change at any time.
        let found = hash(&*sealed)?;
        if found != signed {
            return Err(LaunchError::WrongImage { signed, found });
        }
        let mut cache = cache();
        cache.push_front(Measured { hash: signed, source, sealed: sealed.clone() });
        cache.truncate(CACHED_IMAGES);
        Ok(sealed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::os::unix::fs::FileExt;

    #[test]
    fn only_the_signed_bytes_are_admitted_and_they_stay_fixed() {
        let source = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&source, "genuine").unwrap();
        let (images, signed) = (Images::executable(), measure(source.path()).unwrap());
        assert_eq!(signed, Hash::of_image(b"genuine"));
        let admit = || images.admit(&source.reopen().unwrap(), signed, || Ok(()));
        let sealed = admit().unwrap();
        assert!(Arc::ptr_eq(&sealed, &admit().unwrap()));
        assert!(sealed.write_at(b"G", 0).is_err());

        std::fs::write(&source, "genuine, and more").unwrap();
        assert!(matches!(admit(), Err(LaunchError::WrongImage { .. })));
        let mut kept = [0; 32];
        let length = sealed.read_at(&mut kept, 0).unwrap();
        assert_eq!(&kept[..length], b"genuine");
    }

    #[test]
    fn an_image_is_measured_from_its_start_wherever_its_offset_is() {
        let mut source = tempfile::tempfile().unwrap();
        io::Write::write_all(&mut source, b"genuine").unwrap();
        Images::readable().admit(&source, Hash::of_image(b"genuine"), || Ok(())).unwrap();
    }

    #[test]
    fn a_known_image_is_admitted_while_another_waits_to_be_measured() {
        let (images, own) = (Images::readable(), || File::open(OWN_IMAGE).unwrap());
        let signed = measure(OWN_IMAGE.as_ref()).unwrap();
        images.admit(&own(), signed, || Ok(())).unwrap();
        let gave_up = || Err::<(), _>(io::Error::other("gave up"));
        let waiting =
            || images.admit(&own(), signed, gave_up).map_err(io::Error::other).and(gave_up());
        let wrong = images.admit(&own(), Hash([0; 32]), waiting);
        assert_eq!(wrong.unwrap_err(), LaunchError::Io("gave up".into()));
        images.admit(&own(), signed, gave_up).unwrap();
    }

    #[test]
    fn an_image_is_sealed_though_one_of_its_pages_is_held_for_a_while() {
        let file = File::from(memfd_create("test", MemfdFlags::ALLOW_SEALING).unwrap());
        file.write_all_at(&[1; 4096], 0).unwrap();
        // A pipe holds the page that is sent into it.
        let pipe = io::pipe().unwrap();
        rustix::fs::sendfile(&pipe.1, &file, Some(&mut 0), 4096).unwrap();
        assert_eq!(rustix::fs::fcntl_add_seals(&file, SealFlags::WRITE), Err(Errno::BUSY));
        std::thread::spawn(move || {
            std::thread::sleep(std::time::Duration::from_millis(500));
            drop(pipe);
        });
        assert_eq!(add_seals(&file), Ok(()));
    }
}
