//! Keeps each name's last addresses on file, so that a relay, a node, a store or a program can start while DNS is down.
//!
//! It is only a cache. Whoever answers at an address is attested, and a file that is lost, damaged or
//! cannot be written costs nothing while DNS works.

use anyhow::Result;
use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io, thread};
use tallyguard_ops::files::document::{create_dir, replace_file};

/// It has a file for each name, so processes can share it.
const DIR: &str = "known-addresses";
const BETWEEN_SAVES: Duration = Duration::from_millis(250);

/// Uses the cache directory that systemd names, or else the `mesh` directory.
pub fn keep(mesh: Option<&Path>) -> io::Result<()> {
    let home = std::env::var_os("CACHE_DIRECTORY").map(PathBuf::from);
    let Some(dir) = home.as_deref().or(mesh).map(|home| home.join(DIR)) else { return Ok(()) };
    tallyguard_daemon::recall_names(load(&dir));
    thread::Builder::new().name("addresses".into()).spawn(move || save_changes(&dir)).map(drop)
}

fn load(dir: &Path) -> BTreeMap<String, Vec<SocketAddr>> {
    let read = |file: fs::DirEntry| {
        let text = fs::read_to_string(file.path()).ok()?;
        let found = text.lines().map(|line| Some((line.parse::<IpAddr>().ok()?, 0).into()));
        Some((file.file_name().into_string().ok()?, found.collect::<Option<_>>()?))
    };
    fs::read_dir(dir).into_iter().flatten().flatten().filter_map(read).collect()
}

fn save_changes(dir: &Path) {
    let mut dealt_with = BTreeMap::new();
    loop {
        thread::sleep(BETWEEN_SAVES);
        for (name, found) in tallyguard_daemon::known_names() {
            // A name server may give them in another order each time.
            let mut sorted = found.clone();
            sorted.sort();
            if dealt_with.insert(name.clone(), sorted.clone()) != Some(sorted)
                && let Err(why) = save(dir, &name, &found)
            {
                tracing::warn!(name, "a start during an outage of DNS may not find it: {why:#}");
            }
        }
    }
}

fn save(dir: &Path, name: &str, found: &[SocketAddr]) -> Result<()> {
    let text = String::from_iter(found.iter().map(|address| format!("{}\n", address.ip())));
    create_dir(dir).and_then(|()| replace_file(&dir.join(name), text.as_bytes(), false))
}
