//! Files that the volume has given up, and has yet to remove.
//!
//! A boot refuses a file whose header does not open, even if the head does not need it. So before a healing
//! advances, it gives each such file a name that boots ignore. That may be another volume's file, which has
//! taken the name. Only one that was damaged in place is known to be the volume's own, and is removed.

use super::host_log::tell_host;
use super::inherited::InheritedFiles;
use crate::FileName;
use crate::disk::{is_full, lacks_a_descriptor};
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use tallyguard_enclave::{Dir, FileId};
use tallyguard_layout::block::{HEADER_LEN, WHOLE_HEADER_PROOF_LEN, has_whole_header};

pub(super) struct FormerFile {
    pub name: FileName,
    /// None if it had lost its name by the time it was closed, since another file may then get its id.
    pub id: Option<FileId>,
    pub header: Option<blake3::Hash>,
}

#[derive(Default)]
pub(super) struct FormerFiles {
    files: Vec<FormerFile>,
    /// The new names of the volume's own.
    aside: Vec<String>,
    /// Files of the boot that were still in doubt. Their markers must stay for as long as they do.
    doubted: Option<Box<InheritedFiles>>,
}

impl FormerFiles {
    pub fn add(&mut self, files: Vec<FormerFile>) {
        self.files.extend(files);
    }

    pub fn add_doubted(&mut self, files: InheritedFiles) {
        self.doubted = Some(files.into());
    }

    /// Call it once they have gone, since a healing's next attempt may use their names.
    pub fn forget(&mut self, names: &[FileName]) {
        self.files.retain(|file| !names.contains(&file.name));
        self.files.shrink_to_fit();
    }

    /// Renames each one that has a whole header, but not the one that it had.
    pub fn set_aside(&mut self, dir: &Dir) -> io::Result<()> {
        for &FormerFile { name, id, header } in &self.files {
            let (name, aside) = (name.to_string(), format!("{name}.aside"));
            let set_aside = |file: File| {
                if whole_header_of(&file).is_some_and(|found| Some(found) != header) {
                    let is_own = id == Some(FileId::of(&file)?);
                    dir.rename(&name, &aside)?;
                    if is_own {
                        self.aside.push(aside);
                    } else {
                        tell_host(format_args!(
                            "warning: another file had taken the name {name}, and is now {aside}"
                        ));
                    }
                }
                Ok(())
            };
            // A healing that can go on must not stop for this.
            match dir.open_if_regular(&name).and_then(|file| file.map_or(Ok(()), set_aside)) {
                Err(error) if is_full(&error) || lacks_a_descriptor(&error) => return Err(error),
                _ => {}
            }
        }
        Ok(())
    }

    /// Call it when a healing has removed the files.
    pub fn remove_leftovers(&mut self, dir: &Dir) -> io::Result<()> {
        self.doubted.take().map_or(Ok(()), |files| files.end_doubt())?;
        self.aside.drain(..).try_for_each(|name| dir.remove_if_present(&name))
    }
}

/// None if a boot would pass over the file, or it cannot be read.
pub(super) fn whole_header_of(file: &File) -> Option<blake3::Hash> {
    let mut start = [0; WHOLE_HEADER_PROOF_LEN];
    file.read_exact_at(&mut start, 0).ok()?;
    has_whole_header(&start).then(|| blake3::hash(&start[..HEADER_LEN]))
}
