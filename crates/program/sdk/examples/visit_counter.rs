//! A server that counts its visits. It takes its address from its host, and frees it as soon as a
//! newer instance takes over, even if no visitor comes.
//!
//! ```sh
//! cargo build --release -p tallyguard-sdk --example visit_counter
//! tallyguard run target/release/examples/visit_counter --mesh mesh --volume visits --disk disk \
//!     --set listen=127.0.0.1:8080
//! ```

use std::io::Write;
use std::net::SocketAddr;
use std::process::ExitCode;
use tallyguard_sdk::{Error, SharedPort, blocking::Volume};

fn main() -> ExitCode {
    let error = start().map_or_else(|error| error, |volume| volume.ended());
    eprintln!("{}: {error}", error.code());
    error.code().exit_code().into()
}

fn start() -> Result<Volume, Error> {
    let enclave = tallyguard_sdk::enter()?;
    let address: SocketAddr = tallyguard_sdk::setting(&enclave, "listen")?
        .ok_or_else(|| Error::BadLaunch("give an address with --set listen=IP:PORT".into()))?;
    let port = SharedPort::bind(address)?;
    let volume = Volume::open_in(enclave)?;
    let listener = port.listen()?;
    println!("listening on {}", listener.local_addr()?);

    let counter = volume.clone();
    std::thread::spawn(move || {
        for mut visitor in listener.incoming().flatten() {
            // A visitor who has left needs no answer.
            let _ = match count_visit(&counter) {
                Ok(visits) => writeln!(visitor, "visit {visits}"),
                Err(error) => writeln!(visitor, "error: {error}"),
            };
        }
    });
    Ok(volume)
}

fn count_visit(volume: &Volume) -> Result<u64, Error> {
    let committed = volume.transact(|tx| {
        let before = tx.get("visits").and_then(<[u8]>::first_chunk).copied();
        let visits = before.map_or(0, u64::from_le_bytes) + 1;
        tx.put("visits", visits.to_le_bytes()).map(|()| visits)
    });
    Ok(committed?.value)
}
