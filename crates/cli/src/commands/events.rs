use crate::args::{CellArg, TimeoutArg};
use crate::output::OutputMode;
use crate::table::{or_dash, table};
use serde::Serialize;
use std::fmt;
use tallyguard_ops::config::Name;
use tallyguard_ops::listing;
use tallyguard_ops::names::Names;
use tallyguard_protocol::event::RecordedEvent;
use tallyguard_protocol::ids::OwnerId;

/// Show refused boots, fencings and claims, with the machine that each came from.
///
/// Each cell's events are listed in turn, the newest last. A cell keeps a bounded number, and makes
/// room at the cost of the machine that has the most.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cell: CellArg,
    #[command(flatten)]
    timeout: TimeoutArg,
    #[command(flatten)]
    filter: Filter,
}

#[derive(clap::Args)]
struct Filter {
    /// Only events of this kind. Repeat it for more.
    #[arg(long = "kind", value_name = "KIND", value_parser = ["refused", "fenced", "claimed", "interrupted"])]
    kinds: Vec<String>,
    /// Only events of this volume.
    #[arg(long, value_name = "NAME")]
    volume: Option<String>,
    /// Only events from this machine.
    #[arg(long, value_name = "NAME")]
    machine: Option<String>,
}

#[derive(Default, Serialize)]
struct EventsReport {
    events: Vec<NamedEvent>,
    dropped: u64,
}

#[derive(Serialize)]
struct NamedEvent {
    cell: Name,
    number: u64,
    kind: &'static str,
    reason: Option<&'static str>,
    volume: String,
    program: String,
    machine: String,
    launch: OwnerId,
}

pub fn run(args: Args, output: OutputMode) -> anyhow::Result<()> {
    let mesh = args.cell.mesh.open()?;
    let cells = mesh.founded_cells(args.cell.cell.as_deref())?;
    let (mut report, mut recorded) = (EventsReport::default(), Vec::new());
    for cell in &cells {
        let listed = listing::events(cell, args.timeout.timeout)?;
        report.dropped += listed.dropped;
        recorded.extend(listed.events.into_iter().map(|event| (&cell.name, event)));
    }
    let mut names = Names::read(&mesh)?;
    names.look_up_volumes(recorded.iter().map(|(_, recorded)| recorded.event.volume))?;
    let named = recorded.into_iter().map(|(cell, RecordedEvent { number, event })| NamedEvent {
        cell: cell.clone(),
        number,
        kind: event.kind.as_str(),
        reason: event.kind.reason(),
        volume: names.volume(event.volume),
        program: names.program(event.program),
        machine: names.machine(event.machine),
        launch: event.launch,
    });
    report.events = named.filter(|event| args.filter.admits(event)).collect();
    Ok(output.print(&report, &report)?)
}

impl Filter {
    fn admits(&self, event: &NamedEvent) -> bool {
        (self.kinds.is_empty() || self.kinds.iter().any(|kind| kind == event.kind))
            && self.volume.as_ref().is_none_or(|volume| *volume == event.volume)
            && self.machine.as_ref().is_none_or(|machine| *machine == event.machine)
    }
}

impl fmt::Display for EventsReport {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let heading =
            ["CELL", "NUMBER", "KIND", "REASON", "VOLUME", "PROGRAM", "MACHINE", "LAUNCH"];
        let row = |event: &NamedEvent| {
            [
                event.cell.to_string(),
                event.number.to_string(),
                event.kind.into(),
                or_dash(event.reason),
                event.volume.clone(),
                event.program.clone(),
                event.machine.clone(),
                format!("{:.16}", event.launch),
            ]
        };
        write!(f, "{}", table(heading, self.events.iter().map(row)))?;
        match self.dropped {
            0 => Ok(()),
            dropped => write!(f, "\n{dropped} more were dropped to make room; see the nodes' logs"),
        }
    }
}
