//! The Roughtime server of a `dev` mesh. It repeats this machine's clock, so it protects nothing.

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::path::Path;
use std::time::UNIX_EPOCH;
use tallyguard_ops::files::document::{Document, create_dir, exists, read_text, replace_file};
use tallyguard_protocol::keys::Secret;
use tallyguard_time::TimeSigner;

const ADDRESS: &str = "time/address";

/// Kept, because manifests that name its key outlive `dev --recover`.
#[derive(Serialize, Deserialize)]
struct TimeSeed(Secret);

impl Document for TimeSeed {
    const FORMAT: &'static str = "time seed";
    const SECRET: bool = true;
}

#[derive(Serialize)]
pub struct DevTimeServer {
    key: String,
    address: SocketAddr,
}

/// Serves on a free loopback port until the process ends.
pub fn start(mesh: &Path) -> Result<DevTimeServer> {
    let seed = mesh.join("time/seed.json");
    if !exists(&seed)? {
        create_dir(&mesh.join("time"))?;
        TimeSeed(Secret::random()).create(&seed)?;
    }
    let signer = TimeSigner::new(&TimeSeed::load(&seed)?.0);
    let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).context("cannot serve the time")?;
    let server = DevTimeServer { key: signer.key().to_string(), address: socket.local_addr()? };
    replace_file(&mesh.join("time/key"), format!("{}\n", server.key).as_bytes(), false)?;
    replace_file(&mesh.join(ADDRESS), format!("{}\n", server.address).as_bytes(), false)?;
    std::thread::spawn(move || {
        let mut request = [0; 2048];
        loop {
            if let Ok((length, client)) = socket.recv_from(&mut request)
                && let Ok(now) = UNIX_EPOCH.elapsed()
                && let Some(answer) = signer.answer(&request[..length], now.as_secs())
            {
                // A client that misses its answer asks again.
                let _ = socket.send_to(&answer, client);
            }
        }
    });
    Ok(server)
}

/// Tells a program where this mesh's server is, if it has one and the settings name no other.
pub fn add_setting(mesh: &Path, settings: &mut Vec<(String, String)>) -> Result<()> {
    let file = mesh.join(ADDRESS);
    if file.is_file() && settings.iter().all(|(name, _)| name != "time") {
        settings.push(("time".into(), read_text(&file)?.trim().into()));
    }
    Ok(())
}
