//! What a manifest signs for a mounted directory: a pack, and the keys of the callers.
//!
//! The pack is a tar file. Its first entry is the [`MountPlan`] as JSON, and the rest are the files
//! of the program's root.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use tallyguard_channel::KeyPin;
use tallyguard_enclave::enclosure::ARGUMENT;

/// Its name has the format's version.
pub const PLAN_ENTRY: &str = ".tallyguard-plan-1.json";

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MountPlan {
    pub program: PathBuf,
    pub args: Vec<String>,
    /// All that the program gets.
    pub environment: BTreeMap<String, String>,
    /// Where the volume is mounted, which is also the working directory.
    pub directory: PathBuf,
    pub ports: Vec<u16>,
}

impl MountPlan {
    /// Fails unless `pack` is such a pack.
    pub fn read(pack: &Path) -> io::Result<Self> {
        Self::first_of(&mut tar::Archive::new(std::fs::File::open(pack)?).entries()?)
    }

    pub(crate) fn first_of(entries: &mut tar::Entries<impl Read>) -> io::Result<Self> {
        match entries.next().transpose()? {
            Some(entry) if *entry.path_bytes() == *PLAN_ENTRY.as_bytes() => {
                Ok(serde_json::from_reader(io::BufReader::new(entry))?)
            }
            _ => Err(io::Error::other("the file is not a pack with a mounted directory")),
        }
    }
}

/// The file server's signed arguments.
pub struct MountArgs {
    pub pack: PathBuf,
    pub callers: Vec<KeyPin>,
}

impl MountArgs {
    /// What comes before the callers.
    pub fn prefix(pack: &Path) -> [String; 4] {
        ["enclave", "mount", ARGUMENT, &pack.to_string_lossy()].map(String::from)
    }

    /// The error is a sentence.
    pub fn parse(args: &[String]) -> Result<Self, String> {
        let usage =
            || "a pack with a mounted directory takes only `--caller PIN`, once for each client";
        let ([.., pack], rest) = args.split_first_chunk::<4>().ok_or_else(usage)?;
        let caller = |pair: &[String]| match pair {
            [flag, pin] if flag == "--caller" => pin.parse(),
            _ => Err(usage()),
        };
        let callers = rest.chunks(2).map(caller).collect::<Result<Vec<_>, _>>()?;
        if callers.is_empty() {
            return Err("nobody could reach the program; sign it with `-- --caller PIN`".into());
        }
        Ok(Self { pack: pack.into(), callers })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_plan_of_release_0_7_is_read() {
        let text = r#"{"program": "/bin/p", "args": ["a"], "environment": {"K": "v"},
            "directory": "/data", "ports": [6379]}"#;
        let (mut pack, mut header) = (tar::Builder::new(Vec::new()), tar::Header::new_gnu());
        header.set_size(text.len() as u64);
        pack.append_data(&mut header, ".tallyguard-plan-1.json", text.as_bytes()).unwrap();
        let pack = pack.into_inner().unwrap();
        let plan =
            MountPlan::first_of(&mut tar::Archive::new(&pack[..]).entries().unwrap()).unwrap();
        assert_eq!((plan.program, plan.directory), ("/bin/p".into(), "/data".into()));
    }
}
