//! The etcd nodes that are measured: five processes on loopback, or a cluster that is running.

use crate::rpc::Client;
use anyhow::{Context, Result, bail, ensure};
use std::net::TcpListener;
use std::path::PathBuf;
use std::process::{Child, Command};
use std::time::Duration;
use tempfile::TempDir;
use tokio::runtime::Handle;

const NODES: usize = 5;
/// Enough that no one HTTP/2 connection is the limit.
const CONNECTIONS: usize = 8;

#[derive(clap::Args)]
pub struct Placement {
    /// The etcd program, version 3.5 or later.
    #[arg(long, default_value = "etcd")]
    etcd: PathBuf,
    /// The cores that the five nodes share, as taskset takes them. Run the driver on others.
    #[arg(long, value_name = "LIST", required_unless_present = "endpoints")]
    cores: Option<String>,
    /// Start no nodes, and use the new, empty cluster at these client URLs. Its CPU is not counted.
    #[arg(long, value_name = "URLS", value_delimiter = ',', conflicts_with = "cores")]
    endpoints: Vec<String>,
    /// A directory on the disk to measure.
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    dir: PathBuf,
    /// Go's GOGC. More than its default of 100 trades memory for less garbage collection.
    #[arg(long, default_value_t = 400)]
    gogc: u32,
}

/// The nodes that it started end with it.
pub struct Cluster {
    nodes: Vec<Child>,
    client_urls: Vec<String>,
    data: TempDir,
}

fn free_urls(count: usize) -> Result<Vec<String>> {
    let held: Vec<_> = (0..count).map(|_| TcpListener::bind("127.0.0.1:0")).collect();
    held.into_iter().map(|port| Ok(format!("http://{}", port?.local_addr()?))).collect()
}

impl Cluster {
    pub fn start(placement: &Placement) -> Result<Self> {
        let data = TempDir::with_prefix_in("etcd-peer-", &placement.dir)?;
        let Some(cores) = &placement.cores else {
            return Ok(Self { nodes: Vec::new(), client_urls: placement.endpoints.clone(), data });
        };
        let mut client_urls = free_urls(2 * NODES)?;
        let peer_urls = client_urls.split_off(NODES);
        let members = Vec::from_iter((0..NODES).map(|at| format!("node{at}={}", peer_urls[at])));
        let mut cluster = Self { nodes: Vec::new(), client_urls, data };
        for (at, peer_url) in peer_urls.iter().enumerate() {
            let (name, client_url) = (format!("node{at}"), &cluster.client_urls[at]);
            // Both wrappers exec, so the child is etcd itself, and it dies if the driver is killed.
            let node = Command::new("setpriv")
                .args(["--pdeathsig", "KILL", "taskset", "-c", cores])
                .arg(&placement.etcd)
                .args(["--name", &name, "--initial-cluster", &members.join(",")])
                .args(["--listen-peer-urls", peer_url, "--initial-advertise-peer-urls", peer_url])
                .args(["--listen-client-urls", client_url, "--advertise-client-urls", client_url])
                .args(["--quota-backend-bytes", "8589934592", "--log-level", "fatal"])
                .args(["--logger", "zap"])
                .arg("--data-dir")
                .arg(cluster.data.path().join(&name))
                .env("GOGC", placement.gogc.to_string())
                .spawn();
            cluster.nodes.push(node.context("cannot run setpriv, from util-linux")?);
        }
        Ok(cluster)
    }

    /// Waits for a leader. Returns its version, and connections to it, which save etcd a hop.
    pub fn connect(&mut self, runtime: &Handle) -> Result<(String, Vec<Client>)> {
        for url in self.client_urls.iter().cycle().take(600) {
            std::thread::sleep(Duration::from_millis(50));
            if let Some(exit) = self.nodes.iter_mut().find_map(|node| node.try_wait().transpose()) {
                bail!("an etcd node ended at once ({}); check --etcd and --cores", exit?);
            }
            let status = runtime.block_on(async { Client::connect(url).await?.status().await });
            if let Some(status) = status.ok().filter(|status| status.leads()) {
                let version = Vec::from_iter(status.version.split('.').flat_map(str::parse::<u32>));
                ensure!(version >= vec![3, 5], "etcd {} is too old to be fair", status.version);
                let clients = (0..CONNECTIONS).map(|_| runtime.block_on(Client::connect(url)));
                return Ok((status.version, clients.collect::<Result<_>>()?));
            }
        }
        bail!("etcd elected no leader")
    }

    /// The CPU time of all five nodes so far.
    pub fn cpu(&self) -> Result<Duration> {
        let mut ticks = 0;
        for node in &self.nodes {
            let stat = procfs::process::Process::new(node.id().try_into()?)?.stat()?;
            ticks += stat.utime + stat.stime;
        }
        Ok(Duration::from_secs_f64(ticks as f64 / procfs::ticks_per_second() as f64))
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        for node in &mut self.nodes {
            let _ = node.kill().and_then(|()| node.wait());
        }
    }
}
