//! The steps from an empty or stopped directory to a healthy mesh.

use super::daemons::Daemons;
use super::hosts;
use super::lock::Lock;
use super::opening::open_cells;
use super::ports::Reserved;
use super::{LocalMesh, LocalNode, LocalOptions, STARTUP_TIMEOUT, Throwaway, node_home, seat};
use anyhow::{Context, Result};
use std::fs::File;
use std::os::fd::AsRawFd;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::sync::{Arc, Mutex};
use tallyguard_control::settings::Addresses;
use tallyguard_ops::cell::Cell;
use tallyguard_ops::files::config::{Address, CellConfig, Config, RelayConfig, SeatConfig};
use tallyguard_ops::files::document::{create_dir, replace_file};
use tallyguard_ops::files::image::ImageSource;
use tallyguard_ops::records::mesh_dir::CONFIG;
use tallyguard_ops::waiting::retry;
use tallyguard_ops::{Invalid, MeshDir, unavailable};
use tallyguard_platform::{host_command, tied_command};
use tallyguard_protocol::status::SeatState;
use tallyguard_supervisor::node::{NodeJob, Ports};
use tallyguard_supervisor::supervisor::Policy;

const HOST: &str = "host";

impl LocalMesh {
    pub(super) fn launch(
        mut options: LocalOptions,
        lock: Lock,
        platforms: Option<Arc<Daemons>>,
    ) -> Result<Self> {
        let node_image = hold_open(&mut options.node.path)?;
        let keys = Throwaway::open(&options.dir)?;
        let mut ports = Reserved::new(options.gateways)?;
        let dir = configure(&options, &mut ports)?;
        let machines = dir.config.cells.iter().flat_map(|cell| &cell.seats);
        let machines = machines.map(|seat| &*seat.machine).chain([HOST]);
        let machines = machines.chain(dir.config.hosts.iter().map(|host| &*host.machine));
        let commands = machines.map(|name| platform_command(&options, &dir, &keys, name));
        let commands = commands.collect::<Result<_>>()?;
        let platforms = match platforms {
            Some(shared) => shared,
            None => Arc::new(Daemons::start(commands, dir.path.join("platforms.log"))?),
        };
        let nodes = seat_nodes(&options, &dir)?;
        let charters = open_cells(&options, &dir, &keys, &nodes)?;
        let relays = relay_commands(&options, &dir, &ports)?;
        let relays = Daemons::start(relays, dir.path.join("relays.log"))?;
        let hosts = hosts::start(&options, &dir, &keys, &mut ports)?;
        let mesh = Self {
            nodes,
            hosts,
            relays,
            platforms,
            ports,
            _lock: lock,
            _node_image: node_image,
            dir,
            options,
            keys,
            charters,
        };
        // A cell that has lost a voter's machine to a revocation may never be healthy again.
        match mesh.nodes.iter().all(|node| node.supervisor().is_some()) {
            true => retry(STARTUP_TIMEOUT, || mesh.check_can_park())?,
            false => retry(STARTUP_TIMEOUT, || mesh.check_is_open())?,
        }
        Ok(mesh)
    }

    fn check_can_park(&self) -> Result<()> {
        let status = self.wait_healthy(STARTUP_TIMEOUT)?;
        match status.nodes.iter().find(|node| node.has_keeper == Some(false)) {
            Some(node) => Err(unavailable!("seat {} of {} has no keeper", node.seat, node.cell)),
            None => Ok(()),
        }
    }

    fn check_is_open(&self) -> Result<()> {
        let status = self.status()?;
        let is_joining = status.nodes.iter().any(|node| node.state == SeatState::Joining);
        match status.cells.iter().all(|cell| cell.open) && !is_joining {
            true => Ok(()),
            false => Err(unavailable!("the mesh has not opened; see `tallyguard status`")),
        }
    }
}

/// Makes `image` name the open file, so that nodes still restart after a rebuild has replaced it.
fn hold_open(image: &mut PathBuf) -> Result<File> {
    let file = File::open(&image).with_context(|| format!("cannot open the image {image:?}"))?;
    *image = format!("/proc/self/fd/{}", file.as_raw_fd()).into();
    Ok(file)
}

/// Writes the config: the seats that the directory's rules already fix, if any, on fresh ports.
fn configure(options: &LocalOptions, ports: &mut Reserved) -> Result<MeshDir> {
    let before = MeshDir::open(&options.dir)?;
    let defined = before.cells().iter().any(|cell| cell.rules_path().exists());
    let mut cells = if defined { before.config.cells } else { plan_cells(options, ports)? };
    for seat in cells.iter_mut().flat_map(|cell| &mut cell.seats) {
        seat.client = ports.another()?.into();
        seat.peer = ports.another()?.into();
        seat.metrics = Some(ports.another()?);
    }
    let config = Config {
        machine: Some(HOST.parse().map_err(Invalid)?),
        signing_key: Some(Throwaway::signer_path()),
        gateways: ports.gateways.iter().map(|&gateway| gateway.into()).collect(),
        agent: RelayConfig { listen: Some(ports.agent.into()), metrics: None },
        cells,
        hosts: hosts::configure(before.config.hosts, options.hosts, ports)?,
        ..Config::default()
    };
    replace_file(&options.dir.join(CONFIG), toml::to_string(&config)?.as_bytes(), false)?;
    MeshDir::open(&options.dir)
}

fn plan_cells(options: &LocalOptions, ports: &Reserved) -> Result<Vec<CellConfig>> {
    let unassigned = Address::from(ports.agent);
    let mut cells = Vec::new();
    for (number, plan) in options.cells.iter().enumerate() {
        let name = if number == 0 { "main".to_owned() } else { format!("cell{number}") };
        let seat = |(id, zone): (_, &String)| {
            Ok(SeatConfig {
                id,
                machine: format!("{name}-{id}").parse().map_err(Invalid)?,
                zone: zone.clone(),
                client: unassigned.clone(),
                peer: unassigned.clone(),
                metrics: None,
            })
        };
        let seats = (0..).zip(&plan.zones).map(seat).collect::<Result<_>>()?;
        cells.push(CellConfig { name: name.parse().map_err(Invalid)?, seats });
    }
    Ok(cells)
}

fn platform_command(
    options: &LocalOptions,
    dir: &MeshDir,
    keys: &Throwaway,
    machine: &str,
) -> Result<Command> {
    let mut command = tied_command(&options.image);
    command
        .process_group(0)
        .args(["platform", "--kill-enclaves-on-exit", "--secrets"])
        .arg(keys.machine(dir, machine)?);
    Ok(command)
}

/// The gateways, then the agent. They run in the host's role, so they cannot read the config.
fn relay_commands(options: &LocalOptions, dir: &MeshDir, ports: &Reserved) -> Result<Vec<Command>> {
    let cells = dir.cells().into_iter().map(|cell| cell.client_addresses().join(","));
    let to_nodes: Vec<String> = cells.map(|nodes| format!("--cell={nodes}")).collect();
    let to_gateways: Vec<String> =
        ports.gateways.iter().map(|at| format!("--gateway={at}")).collect();
    let relay = |role, listen, upstreams: &[String]| {
        let mut command = host_command(&options.image, None)?;
        command.env_clear().arg(role).arg(format!("--listen={listen}")).args(upstreams);
        Ok(command)
    };
    let agent =
        relay("agent", ports.agent, if to_gateways.is_empty() { &to_nodes } else { &to_gateways });
    ports.gateways.iter().map(|&at| relay("gateway", at, &to_nodes)).chain([agent]).collect()
}

fn seat_nodes(options: &LocalOptions, dir: &MeshDir) -> Result<Vec<LocalNode>> {
    let mut nodes = Vec::new();
    for (number, cell) in dir.cells().iter().enumerate() {
        for seat in &cell.seats {
            nodes.push(seat_node(options, dir, (number, cell), seat)?);
        }
    }
    let Some(detour) = &options.detour else { return Ok(nodes) };
    let seats: Vec<_> =
        nodes.iter().map(|node| (node.cell, node.seat, node.addresses.peer)).collect();
    for (from, node) in nodes.iter_mut().enumerate() {
        for (to, &(cell, seat, peer)) in seats.iter().enumerate() {
            if cell == node.cell && to != from {
                node.job.detours.insert(seat, detour(from, to, peer));
            }
        }
    }
    Ok(nodes)
}

fn seat_node(
    options: &LocalOptions,
    dir: &MeshDir,
    (number, cell): (usize, &Cell),
    seat: &SeatConfig,
) -> Result<LocalNode> {
    let home = node_home(&dir.path, &cell.name, seat.id);
    create_dir(&home)?;
    let (data_dir, log) = (home.join(seat::DATA), home.join(seat::LOG));
    let job = NodeJob {
        mesh: dir.path.clone(),
        cell: cell.name.clone(),
        seat: seat.id,
        image: ImageSource::Either {
            node: options.node.path.clone(),
            tallyguard: options.image.clone(),
        },
        manifest: cell.node_manifest_path(),
        data_dir: data_dir.clone(),
        ports: Ports::Configured(None),
        detours: Default::default(),
        log: Some(log.clone()),
    };
    let metrics = seat.metrics.context("every local seat has a metrics port")?;
    Ok(LocalNode {
        cell: number,
        seat: seat.id,
        zone: seat.zone.clone(),
        addresses: Addresses { client: seat.client.parse()?, peer: seat.peer.parse()?, metrics },
        data_dir,
        log,
        job,
        policy: Policy { restart: options.restart, pid_file: Some(home.join(seat::PID)) },
        supervisor: Mutex::new(None),
        keeper: Mutex::new(None),
    })
}
