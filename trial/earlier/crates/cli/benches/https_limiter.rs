//! The limiter over HTTPS, against the same server with its accounts in plain memory.
//!
//! `cargo bench --bench https_limiter [-- SECONDS]`. Each connection sends its next guess as soon as
//! it has an answer. Every answer is checked.

use anyhow::{Result, ensure};
use rand::Rng;
use serde_json::{Value, json};
use std::collections::HashMap;
use std::path::Path;
use std::sync::Mutex;
use std::time::{Duration, Instant};
use tallyguard_adversary::disk::Snapshot;
use tallyguard_adversary::guest::{Guest, Program};
use tallyguard_adversary::net::{HttpsClient, TimeRelay};
use tallyguard_dev::{LocalMesh, LocalOptions};
use tallyguard_https::{HttpsPort, http::StatusCode, json_response};
use tallyguard_ops::in_parallel;
use tallyguard_protocol::ids::Hash;

const BINARY: &str = env!("CARGO_BIN_EXE_tallyguard");
const CONNECTIONS: usize = 64;
const ACCOUNTS: usize = 20_000;
const ATTEMPTS: u64 = 1 << 30;

/// A name, the share of guesses that are right, and the power that bunches them on the first accounts.
const TRAFFIC: [(&str, f64, i32); 4] = [
    ("wrong, even", 0.0, 1),
    ("wrong, uneven", 0.0, 3),
    ("wrong, one account", 0.0, i32::MAX),
    ("90% right, even", 0.9, 1),
];

fn main() -> Result<()> {
    let args: Vec<String> = std::env::args().collect();
    if let Some(pin) = args.iter().find_map(|arg| arg.strip_prefix("--caller=")) {
        return serve_from_memory(pin);
    }
    let length = Duration::from_secs(args.iter().find_map(|arg| arg.parse().ok()).unwrap_or(5));
    let (dir, relay) = (tempfile::tempdir()?, TimeRelay::open()?);
    let mesh = LocalMesh::found(LocalOptions::new(dir.path().join("mesh"), BINARY))?;
    let limiter = Program::built_in(Path::new(BINARY), "https-limiter")?.timed_by(&relay);
    let in_memory = Program::new(&std::env::current_exe()?, Vec::new())?;
    for (number, traffic) in TRAFFIC.into_iter().enumerate() {
        let [without, with] =
            [("memory", &in_memory), ("sealed", &limiter)].map(|(name, program)| {
                let guest = Guest::new(
                    &mesh,
                    &program.clone().serving_https()?,
                    &format!("{name}-{number}"),
                )?;
                measure(&guest, traffic, length)
            });
        let (without, with) = (without?, with?);
        let describe = |waits: &[Duration]| {
            let [p50, p99] = [50, 99].map(|it| waits[waits.len() * it / 100].as_secs_f64() * 1e3);
            format!("{}/s p50 {p50:.2} p99 {p99:.2} ms", waits.len() as u64 / length.as_secs())
        };
        let ratio = with.len() as f64 / without.len() as f64;
        println!(
            "{}: no volume {}; limiter {}; ratio {ratio:.2}",
            traffic.0,
            describe(&without),
            describe(&with)
        );
    }
    Ok(())
}

/// Returns every guess's wait, in rising order.
fn measure(
    guest: &Guest,
    (_, right, power): (&str, f64, i32),
    length: Duration,
) -> Result<Vec<Duration>> {
    let (instance, caller) =
        (guest.launch(&Snapshot::default())?.booted()?, guest.caller().unwrap());
    let address = instance.address()?;
    let server = caller.attest(address)?;
    let clients = in_parallel(0..CONNECTIONS, |first| {
        let mut client = HttpsClient::connect(address, &server, Some(&caller.identity))?;
        for account in (first..ACCOUNTS).step_by(CONNECTIONS).map(|it| it.to_string()) {
            let secret = format!("{account:0>64}");
            let enrol = json!({
                "op": "enrol", "account": account, "pin": "right", "secret": secret, "attempts": ATTEMPTS
            });
            ensure!(client.post(&enrol.to_string())?.0 == 200);
        }
        Ok(client)
    });
    let end = Instant::now() + length;
    let records = in_parallel(clients, |client| {
        let (mut client, mut rng, mut record) = (client?, rand::rng(), Vec::new());
        while let sent = Instant::now()
            && sent < end
        {
            let account = (rng.random::<f64>().powi(power) * ACCOUNTS as f64) as usize;
            let pin = if rng.random_bool(right) { "right" } else { "wrong" };
            let (_, body) =
                client.post(&format!(r#"{{"op":"guess","account":"{account}","pin":"{pin}"}}"#))?;
            let (wait, answer) = (sent.elapsed(), serde_json::from_str::<Value>(&body)?);
            let secret = (pin == "right").then(|| format!("{account:0>64}"));
            ensure!(answer["verdict"] == pin && answer["secret"] == json!(secret), body);
            record.push((
                account,
                ATTEMPTS - answer["remaining"].as_u64().unwrap_or_default(),
                wait,
            ));
        }
        Ok(record)
    });
    let mut record = records.into_iter().collect::<Result<Vec<_>>>()?.concat();
    record.sort();
    for guesses in record.chunk_by(|a, b| a.0 == b.0).filter(|_| right == 0.0) {
        ensure!(
            guesses.iter().map(|it| it.1).eq(1..=guesses.len() as u64),
            "an attempt came twice"
        );
    }
    let mut waits = Vec::from_iter(record.into_iter().map(|it| it.2));
    waits.sort();
    Ok(waits)
}

/// It opens a volume only for its quote.
fn serve_from_memory(caller: &str) -> Result<()> {
    #[derive(serde::Deserialize)]
    #[serde(tag = "op", rename_all = "snake_case")]
    enum Request {
        Enrol { account: String, pin: String, secret: String },
        Guess { account: String, pin: String },
    }
    let enclave = tallyguard_sdk::enter()?;
    let port = HttpsPort::of(&enclave)?;
    let volume = tallyguard_sdk::blocking::Volume::open_in(enclave)?;
    let server =
        port.listen(volume.pipelined(), vec![caller.parse().map_err(anyhow::Error::msg)?])?;
    println!("{}", json!({"ok": true, "url": format!("https://{}", server.address())}));
    let accounts = Mutex::new(HashMap::new());
    let ended = server.serve(move |request| {
        let mut accounts = accounts.lock().unwrap();
        let answer = match serde_json::from_slice(request.body()).unwrap() {
            Request::Enrol { account, pin, secret } => {
                json!({"ok": accounts.insert(account, (Hash::of("pin", &pin), secret, ATTEMPTS)).is_none()})
            }
            Request::Guess { account, pin } => match accounts.get_mut(&account).unwrap() {
                (hash, secret, remaining) if *hash == Hash::of("pin", &pin) => {
                    *remaining = ATTEMPTS;
                    json!({"ok": true, "verdict": "right", "remaining": remaining, "secret": secret})
                }
                (.., remaining) => {
                    *remaining -= 1;
                    json!({"ok": true, "verdict": "wrong", "remaining": remaining})
                }
            },
        };
        std::future::ready(json_response(StatusCode::OK, answer.to_string()))
    });
    Ok(ended?)
}
