use crate::args::{CellArg, seconds};
use crate::output::OutputMode;
use crate::store_status;
use crate::table::{or_dash, table};
use std::time::Duration;
use tallyguard_dev::{Throwaway, with_local_details};
use tallyguard_node_core::LEVEL;
use tallyguard_ops::asking::status::{self, CellStatus, CellVerdict, NodeReport, Placement};
use tallyguard_protocol::ids::MachineTag;
use tallyguard_protocol::leavers::leaver_in;
use tallyguard_protocol::parking::PARKING_LEVEL;
use tallyguard_protocol::status::{CellView, Condition, OLDEST_LEVEL, SeatState, SeatView};

/// Show every cell's nodes, how many more failures it can take, and which stores are up.
///
/// A cell counts as serving only once it has signed a fresh answer.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cell: CellArg,
    /// First wait until every cell is healthy, and exit 3 if one is not by --timeout.
    #[arg(long)]
    wait: bool,
    /// How long to wait for a cell's answer [default: 30, or 5 while no node claims a majority]
    #[arg(long, value_name = "SECONDS", env = "TALLYGUARD_TIMEOUT", value_parser = seconds)]
    timeout: Option<Duration>,
}

#[derive(serde::Serialize)]
struct WholeStatus {
    #[serde(flatten)]
    status: status::MeshStatus,
    stores: Vec<store_status::StoreReport>,
}

pub fn run(args: Args, output: OutputMode) -> anyhow::Result<()> {
    let mesh = args.cell.mesh.open()?;
    tallyguard_ops::records::floor_records::refresh_for_clients(&mesh.path);
    let (only, timeout) = (args.cell.flag(), args.timeout);
    let mut status = match args.wait {
        true => status::when_healthy(&mesh, only, timeout.unwrap_or(status::DEFAULT_TIMEOUT))?,
        false => status::of_mesh(&mesh, only, timeout)?,
    };
    if status.incomplete.is_none() {
        tallyguard_ops::policy::unfiled::catch_up(&mesh, &status.cells);
    }
    if Throwaway::is_in(&mesh.path) {
        status = with_local_details(&mesh, status);
    }
    let mut cells: Vec<String> = status.cells.iter().map(describe).collect();
    if cells.len() > 1 {
        let heading = ["CELL", "VERDICT", "CAN LOSE", "LIVE VOLUMES", "MOVING OUT", "PLACEMENT"];
        cells.push(table(heading, status.cells.iter().map(summary)));
    }
    cells.extend(status.incomplete.iter().map(|why| format!("WARNING: {why}")));
    let stores = store_status::of_mesh(&mesh, timeout.filter(|_| !args.wait));
    cells.extend(store_status::describe(&stores));
    let text = if cells.is_empty() { "the config has no cell".into() } else { cells.join("\n\n") };
    Ok(output.print(&WholeStatus { status, stores }, text)?)
}

fn summary(cell: &CellStatus) -> [String; 6] {
    [
        cell.name.to_string(),
        cell.headline().trim_start_matches("is ").replace("gave ", ""),
        cell.failures_tolerated.to_string(),
        or_dash(cell.live_volumes),
        or_dash(cell.view.as_ref().map(|view| view.moving)),
        or_dash(cell.placement.map(Placement::as_str)),
    ]
}

fn describe(cell: &CellStatus) -> String {
    let id = match (cell.id, &cell.verdict) {
        (Some(id), _) => format!("{id:.16}"),
        (None, CellVerdict::Superseded) => "another identity".into(),
        (None, _) => "not founded".into(),
    };
    let margin = match cell.failures_tolerated {
        0 => "it cannot take another failure".into(),
        1 => "it can take 1 more failure".into(),
        many => format!("it can take {many} more failures"),
    };
    let detail = match cell.verdict {
        CellVerdict::Healthy => format!("; {margin}"),
        CellVerdict::Degraded => format!(": {}; {margin}", cell.trouble()),
        _ => format!(": {}", cell.reason),
    };
    let mut lines = vec![format!("cell {} ({id}) {}{detail}", cell.name, cell.headline())];
    lines.extend(cell.zone_advice.iter().cloned());
    let stuck = cell.seats(|node| node.restart_obstacle.is_some());
    if !stuck.is_empty() {
        lines.push(format!("WARNING: seats {stuck:?} would not come back after a crash"));
    }
    let unkept =
        cell.seats(|node| node.has_keeper == Some(false) && node.state == SeatState::Voter);
    if !unkept.is_empty() && cell.view.as_ref().is_some_and(|view| view.level >= PARKING_LEVEL) {
        lines.push(format!(
            "WARNING: seats {unkept:?} have no keeper, and could not resume if most nodes stopped \
             together; start `tallyguard keeper` there, or restart it if a floor has risen"
        ));
    }
    if !cell.unanswered_orders.is_empty() {
        lines.push(format!(
            "WARNING: orders {:?} got no receipt; `tallyguard order list` says what became of them",
            cell.unanswered_orders
        ));
    }
    lines.extend(cell.lacks.iter().map(|what| format!("WARNING: {what}")));
    lines.extend(cell.view.iter().flat_map(warnings));
    lines.extend(cell.view.iter().map(|view| facts(cell, view)));
    let heading = ["SEAT", "ZONE", "STATE", "MEMBER", "VERSION", "ADDRESS", "PID", "NOTE"];
    lines.push(table(heading, cell.nodes.iter().map(|node| row(node, cell.view.as_ref()))));
    lines.join("\n")
}

fn warnings(view: &CellView) -> Vec<String> {
    let seats = |test: &dyn Fn(&SeatView) -> bool| {
        let is_kept = |seen: &&SeatView| {
            !seen.retired && !view.revoked_machines.contains(&MachineTag::new(seen.seat.machine))
        };
        let seats = view.seats.iter().filter(is_kept).filter(|seen| test(seen));
        Some(Vec::from_iter(seats.map(|seen| seen.seat.id))).filter(|seats| !seats.is_empty())
    };
    let is_below = |level: Option<u32>, floor| level.is_some_and(|level| level < floor);
    let below_a_floor = seats(&|seen| {
        seen.state != SeatState::Down
            && (is_below(seen.security_version, view.node_floor)
                || is_below(seen.signer_serial, view.signer_floor))
    });
    let below_a_floor = below_a_floor.map(|seats| {
        format!(
            "WARNING: seats {seats:?} run below the cell's floors; upgrade them, or remove them"
        )
    });
    let empty = seats(&|seen| seen.member.is_none()).filter(|_| view.level < LEVEL).map(|seats| {
        format!(
            "WARNING: the cell is not fully upgraded: seats {seats:?} have no node, and hold it at \
             level {}; start their nodes, or remove them",
            view.level
        )
    });
    let too_old =
        (view.level < OLDEST_LEVEL).then(|| format!("WARNING: {}", Condition::CellTooOld));
    below_a_floor.into_iter().chain(empty).chain(too_old).collect()
}

fn facts(cell: &CellStatus, view: &CellView) -> String {
    let mut facts = vec![
        format!("volumes {}", view.volumes),
        format!("generation {}", view.generation),
        format!("next order {}", view.next_order),
        format!("node floor {}", view.node_floor),
        format!("signer floor {}", view.signer_floor),
    ];
    let floor = |(program, floor): &(String, u32)| format!("floor of {program:?} {floor}");
    let is_a_floor = |(entry, floor): &&(String, u32)| *floor > 0 && leaver_in(entry).is_none();
    facts.extend(view.program_floors.iter().filter(is_a_floor).map(floor));
    facts.extend(cell.live_volumes.map(|live| format!("live {live}")));
    facts.extend(cell.placement.filter(|&it| it != Placement::Open).map(|it| it.as_str().into()));
    let revoked = view.revoked_machines.len();
    facts.extend((revoked > 0).then(|| format!("revoked machines {revoked}")));
    facts.extend((view.moving > 0).then(|| format!("moving out {}", view.moving)));
    facts.join(", ")
}

fn row(node: &NodeReport, view: Option<&CellView>) -> [String; 8] {
    let state = match node.state {
        SeatState::Voter if node.leader => "leader",
        state => state.as_str(),
    };
    let permitted = view.is_some_and(|view| view.permit == Some(node.seat));
    [
        node.seat.to_string(),
        node.zone.clone(),
        state.into(),
        or_dash(node.member),
        or_dash(node.security_version),
        node.address.clone(),
        or_dash(node.pid),
        node.note
            .as_deref()
            .or(permitted.then_some("has the permit to stop"))
            .or((node.resumes > 0).then_some("has resumed"))
            .unwrap_or_default()
            .into(),
    ]
}
