//! What each native library links to. The system's loader cannot look into a pack, but it takes a
//! library that is loaded already, if that has the right `SONAME`.

use crate::{Contents, Unpackable};
use anyhow::{Result, ensure};
use elf::abi::{DT_NEEDED, DT_SONAME};
use elf::{ElfBytes, endian::AnyEndian};
use std::collections::BTreeMap;

/// For each library, the `SONAME`s that it needs, each with its path unless it is the system's.
pub type Needs = BTreeMap<String, Vec<(String, Option<String>)>>;

struct SharedLibrary<'a> {
    path: &'a str,
    machine: u16,
    soname: Option<&'a str>,
    needed: Vec<&'a str>,
}

pub fn needs(contents: &Contents, warnings: &mut Vec<String>) -> Result<Needs> {
    let all: Vec<_> = contents.iter().filter_map(|(path, content)| parse(path, content)).collect();
    let mut needs = Needs::new();
    for SharedLibrary { path, machine, needed, .. } in &all {
        for &name in needed {
            ensure!(
                !name.contains('/'),
                Unpackable(format!("{path:?} links to the path {name:?}, which is not measured"))
            );
            let fitting = all.iter().filter(|it| it.soname == Some(name) && it.machine == *machine);
            let nearest = fitting.max_by_key(|it| {
                it.path.bytes().zip(path.bytes()).take_while(|(its, own)| its == own).count()
            });
            if nearest.is_none() && all.iter().any(|it| it.path.rsplit('/').next() == Some(name)) {
                warnings.push(format!(
                    "{path:?} cannot use the packed {name}; link that with -Wl,-soname,{name}"
                ));
            }
            let chosen = nearest.map(|it| it.path.into());
            needs.entry(path.to_string()).or_default().push((name.into(), chosen));
        }
    }
    Ok(needs)
}

fn parse<'a>(path: &'a str, content: &'a [u8]) -> Option<SharedLibrary<'a>> {
    let file = ElfBytes::<AnyEndian>::minimal_parse(content).ok()?;
    let (entries, (_, strings)) = (file.dynamic().ok()??, file.dynamic_symbol_table().ok()??);
    let names = |tag| {
        let tagged = entries.iter().filter(move |entry| entry.d_tag == tag);
        tagged.filter_map(|entry| strings.get(entry.d_val() as usize).ok())
    };
    let (soname, needed) = (names(DT_SONAME).next(), names(DT_NEEDED).collect());
    Some(SharedLibrary { path, machine: file.ehdr.e_machine, soname, needed })
}
