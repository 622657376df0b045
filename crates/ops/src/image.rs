//! Checking that a file could be launched, before it is signed as an image.

use elf::ElfStream;
use elf::abi::{ET_DYN, ET_EXEC};
use elf::endian::AnyEndian;
use std::fs::File;
use std::path::Path;

/// Says what is wrong, unless `path` is a whole executable. It may be for another processor.
pub(crate) fn check_executable(path: &Path) -> Result<(), String> {
    let file = File::open(path).map_err(|error| error.to_string())?;
    let length = file.metadata().map_err(|error| error.to_string())?.len();
    let elf = ElfStream::<AnyEndian, _>::open_stream(file)
        .map_err(|_| "it is not an ELF executable, or is only a part of one")?;
    let is_cut =
        |it: &elf::segment::ProgramHeader| it.p_offset.saturating_add(it.p_filesz) > length;
    if ![ET_EXEC, ET_DYN].contains(&elf.ehdr.e_type) || elf.ehdr.e_entry == 0 {
        Err("it is a library or an object file, not an executable".into())
    } else if elf.segments().iter().any(is_cut) {
        Err("it is cut short".into())
    } else {
        Ok(())
    }
}
