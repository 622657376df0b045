//! What each native library links to. The system's loader cannot look into a pack, but it takes a
//! library that is loaded already, if that has the right `SONAME`.

use crate::{Contents, Unpackable};
use anyhow::{Result, ensure};
use elf::abi::{DT_NEEDED, DT_NULL, DT_RPATH, DT_RUNPATH, DT_SONAME, DT_STRTAB};
use elf::abi::{PT_DYNAMIC, PT_LOAD};
use elf::dynamic::{Dyn, DynamicTable};
use elf::endian::{AnyEndian, EndianParse};
use elf::{ElfBytes, parse::ParseAt, string_table::StringTable};
use serde::Serialize;
use std::collections::BTreeMap;

/// The loader opens the libraries that these name too.
const DT_AUXILIARY: i64 = 0x7fff_fffd;
const DT_FILTER: i64 = 0x7fff_ffff;

/// By path. No other file of the pack may be loaded.
pub type Libraries = BTreeMap<String, Linkage>;

#[derive(Serialize)]
pub struct Linkage {
    /// `SONAME`s, each with its path unless it is the system's.
    needs: Vec<(String, Option<String>)>,
    /// Where the file has the low byte of each `RPATH` or `RUNPATH` tag.
    searches: Vec<usize>,
}

struct SharedLibrary<'a> {
    path: &'a str,
    machine: u16,
    soname: Option<&'a str>,
    needed: Vec<&'a str>,
    filtees: Vec<&'a str>,
    searches: Vec<usize>,
}

pub fn list(contents: &Contents, warnings: &mut Vec<String>) -> Result<Libraries> {
    let all: Vec<_> = contents.iter().filter_map(|(path, content)| parse(path, content)).collect();
    let mut libraries = Libraries::new();
    for SharedLibrary { path, machine, needed, filtees, searches, .. } in &all {
        for name in needed.iter().chain(filtees) {
            // The loader expands a word such as `$LIB` to a path.
            ensure!(
                !name.contains(['/', '$']),
                Unpackable(format!("{path:?} links to the path {name:?}, which is not measured"))
            );
        }
        let mut needs = Vec::new();
        for &name in needed {
            let fitting = all.iter().filter(|it| it.soname == Some(name) && it.machine == *machine);
            let nearest = fitting.max_by_key(|it| {
                it.path.bytes().zip(path.bytes()).take_while(|(its, own)| its == own).count()
            });
            if nearest.is_none() && all.iter().any(|it| it.path.rsplit('/').next() == Some(name)) {
                warnings.push(format!(
                    "{path:?} cannot use the packed {name}; link that with -Wl,-soname,{name}"
                ));
            }
            needs.push((name.into(), nearest.map(|it| it.path.into())));
        }
        libraries.insert(path.to_string(), Linkage { needs, searches: searches.clone() });
    }
    Ok(libraries)
}

/// Like the loader it reads only segments, since a library need have no sections.
fn parse<'a>(path: &'a str, content: &'a [u8]) -> Option<SharedLibrary<'a>> {
    let file = ElfBytes::<AnyEndian>::minimal_parse(content).ok()?;
    let (segments, endian, class) = (file.segments()?, file.ehdr.endianness, file.ehdr.class);
    let dynamic = segments.iter().filter(|it| it.p_type == PT_DYNAMIC).last()?;
    let table = DynamicTable::new(endian, class, content.get(dynamic.p_offset as usize..)?);
    let entries: Vec<Dyn> = table.iter().take_while(|entry| entry.d_tag != DT_NULL).collect();

    let address = entries.iter().rfind(|entry| entry.d_tag == DT_STRTAB)?.d_ptr();
    let strings = segments.iter().filter(|it| it.p_type == PT_LOAD).find_map(|segment| {
        let within = address.checked_sub(segment.p_vaddr).filter(|&it| it < segment.p_filesz)?;
        Some(StringTable::new(&file.segment_data(&segment).ok()?[within as usize..]))
    })?;
    let names = |tags: &[i64]| -> Option<Vec<&str>> {
        let tagged = entries.iter().filter(|entry| tags.contains(&entry.d_tag));
        tagged.map(|entry| strings.get(entry.d_val() as usize).ok()).collect()
    };

    let size = Dyn::size_for(class);
    let low_byte = dynamic.p_offset as usize + if endian.is_little() { 0 } else { size / 2 - 1 };
    let searches =
        (0..entries.len()).filter(|&at| matches!(entries[at].d_tag, DT_RPATH | DT_RUNPATH));
    Some(SharedLibrary {
        path,
        machine: file.ehdr.e_machine,
        soname: names(&[DT_SONAME])?.pop(),
        needed: names(&[DT_NEEDED])?,
        filtees: names(&[DT_AUXILIARY, DT_FILTER])?,
        searches: searches.map(|at| low_byte + at * size).collect(),
    })
}
