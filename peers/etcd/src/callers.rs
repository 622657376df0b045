//! Many callers on a running etcd, each making one plain put after another. `scripts/bench-rivals.py` runs it.

#[allow(dead_code)]
mod rpc;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use rand::{Rng, RngCore, SeedableRng, rngs::SmallRng};
use rpc::{Client, Put, TxnResponse};
use std::time::{Duration, Instant};

/// Enough that no one HTTP/2 connection is the limit.
const CONNECTIONS: usize = 16;

/// Prints the nanoseconds of each put, on one line.
#[derive(Parser)]
struct Args {
    callers: usize,
    milliseconds: u64,
    keys: u32,
    size: usize,
    /// The client URLs of all the nodes. Calls go to the leader.
    urls: Vec<String>,
}

async fn leader(urls: &[String]) -> Option<&String> {
    for url in urls.iter().cycle().take(600) {
        let status = async { Client::connect(url).await?.status().await };
        if status.await.is_ok_and(|status| status.leads()) {
            return Some(url);
        }
        std::thread::sleep(Duration::from_millis(50));
    }
    None
}

async fn call(client: Client, until: Instant, keys: u32, size: usize) -> Result<Vec<u128>> {
    let (mut rng, mut waits, mut revision) = (SmallRng::from_os_rng(), Vec::new(), 0);
    while let started = Instant::now()
        && started < until
    {
        let (key, mut value) = (rng.random_range(0..keys).to_string().into(), vec![0; size]);
        rng.fill_bytes(&mut value[..8]);
        // The answers to a put and to a transaction start alike.
        let done: TxnResponse =
            client.clone().call("/etcdserverpb.KV/Put", Put { key, value }).await?;
        ensure!(done.header.revision > revision, "a put made no new revision");
        revision = done.header.revision;
        waits.push(started.elapsed().as_nanos());
    }
    Ok(waits)
}

fn main() -> Result<()> {
    let Args { callers, milliseconds, keys, size, urls } = Args::parse();
    tokio::runtime::Builder::new_multi_thread().worker_threads(8).enable_all().build()?.block_on(
        async {
            let (url, mut clients) =
                (leader(&urls).await.context("etcd has no leader")?, Vec::new());
            for _ in 0..CONNECTIONS {
                clients.push(Client::connect(url).await?);
            }
            let until = Instant::now() + Duration::from_millis(milliseconds);
            let clients = clients.into_iter().cycle().take(callers);
            let mut waits = Vec::new();
            for caller in
                Vec::from_iter(clients.map(|it| tokio::spawn(call(it, until, keys, size))))
            {
                waits.extend(caller.await??.iter().map(u128::to_string));
            }
            println!("{}", waits.join(" "));
            Ok(())
        },
    )
}
