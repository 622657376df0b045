use crate::args::{CellArg, TimeoutArg};
use crate::failure::{self, Failure};
use crate::output::OutputMode;
use crate::table::{or_dash, table};
use serde::Serialize;
use std::fmt;
use std::time::{Duration, UNIX_EPOCH};
use tallyguard_ops::asking::attendance::Attendance;
use tallyguard_ops::asking::listing;
use tallyguard_ops::files::config::Name;
use tallyguard_ops::records::names::{self, Names};
use tallyguard_ops::records::register::Register;
use tallyguard_ops::{MeshDir, volumes};
use tallyguard_protocol::event::{DetailedEvent, RecordedEvent};
use tallyguard_protocol::ids::{MachineTag, OwnerId, VolumeId};

/// Show refused boots, fencings and claims, with the machine that each came from.
///
/// Each cell's events are listed in turn, the newest last. A cell keeps a bounded number, and makes
/// room at the cost of the machine that has the most. If a cell is down, it lists the others' and exits 3.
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
    /// Only events of the volume with this name or id.
    #[arg(long, value_name = "NAME")]
    volume: Option<String>,
    /// Only events from the machine with this name or id.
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
    time: Option<String>,
    kind: &'static str,
    reason: Option<&'static str>,
    volume: String,
    program: String,
    machine: String,
    taken_from: Option<String>,
    launch: OwnerId,
}

pub fn run(args: Args, output: OutputMode) -> anyhow::Result<()> {
    let mesh = args.cell.mesh.open()?;
    let (only, timeout) = (args.cell.flag(), args.timeout.timeout);
    let volume = args.filter.volume.as_ref().filter(|_| only.is_none() && mesh.cells().len() > 1);
    let visited = volume.map(|name| volumes::cells_visited(&mesh, name, timeout)).transpose()?;
    let cells = match visited.flatten() {
        Some(cells) => Attendance::of(cells, timeout)?,
        None => Attendance::of_mesh(&mesh, only, timeout)?,
    };
    let cells = cells.ask(|cell, review| listing::events(cell, &review, timeout))?;
    let (mut report, mut listed) = (EventsReport::default(), Vec::new());
    for (cell, of_cell) in &cells.present {
        report.dropped += of_cell.dropped;
        listed.extend(of_cell.events.iter().map(|&event| (&cell.name, event)));
    }
    let mut names = Names::read(&mesh)?;
    let all = Vec::from_iter(listed.iter().map(|&(_, event)| event));
    // A missing cell may be the one that knows the name.
    let wanted = args.filter.resolve(&mesh, &mut names, &all);
    let wanted = wanted.or_else(|unknown| cells.missing.check().and(Err(unknown)))?;
    listed.retain(|(_, event)| wanted.admits(event));
    names.look_up_volumes(listed.iter().map(|(_, it)| it.recorded.event.volume))?;
    let named = |(cell, DetailedEvent { recorded, taken_from, time }): (&Name, _)| {
        let RecordedEvent { number, event } = recorded;
        let time = time.map(|seconds| UNIX_EPOCH + Duration::from_secs(seconds.into()));
        NamedEvent {
            cell: cell.clone(),
            number,
            time: time.map(|time| humantime::format_rfc3339_seconds(time).to_string()),
            kind: event.kind.as_str(),
            reason: event.kind.reason(),
            volume: names.volume(event.volume),
            program: names.program(event.program),
            machine: names.machine(event.machine),
            taken_from: taken_from.map(|machine| names.machine(machine)),
            launch: event.launch,
        }
    };
    report.events = listed.into_iter().map(named).collect();
    failure::print_partial(serde_json::json!(report), &report, &cells.missing, output)
}

/// A filter, with ids in place of names.
struct Wanted {
    kinds: Vec<String>,
    volumes: Option<Vec<VolumeId>>,
    machine: Option<MachineTag>,
}

impl Filter {
    /// A name that nobody knows is an error, since an empty list would pass for a clean record.
    fn resolve(
        self,
        mesh: &MeshDir,
        names: &mut Names,
        events: &[DetailedEvent],
    ) -> anyhow::Result<Wanted> {
        let unknown = |what: &str, text: &str| {
            Failure::usage(format!(
                "neither the mesh directory nor any event has the {what} {text:?}"
            ))
        };
        let mut wanted = Wanted { kinds: self.kinds, volumes: None, machine: None };
        if let Some(text) = &self.volume {
            // The volume may have been signed for from another copy of the directory.
            let mut ids = Vec::from_iter(text.parse().ok());
            let registered = Register::read(&mesh.path)?.get(text)?.map(|it| it.home.born_in);
            let birthplaces = mesh.birthplaces()?.into_keys().chain(registered);
            ids.extend(birthplaces.map(|born_in| VolumeId::new(born_in, text)));
            let is_recorded = events.iter().any(|it| ids.contains(&it.recorded.event.volume));
            if !is_recorded && names.find_volume(text)?.is_none() {
                return Err(unknown("volume", text).into());
            }
            wanted.volumes = Some(ids);
        }
        if let Some(text) = &self.machine {
            let is_recorded = |&id: &_| events.iter().any(|it| it.recorded.event.machine == id);
            let id = names.find_machine(text).or(names::machine_id(text).filter(is_recorded));
            wanted.machine = Some(id.ok_or_else(|| unknown("machine", text))?);
        }
        Ok(wanted)
    }
}

impl Wanted {
    fn admits(&self, detailed: &DetailedEvent) -> bool {
        let event = detailed.recorded.event;
        (self.kinds.is_empty() || self.kinds.iter().any(|kind| kind == event.kind.as_str()))
            && self.volumes.as_ref().is_none_or(|volumes| volumes.contains(&event.volume))
            && self.machine.is_none_or(|machine| machine == event.machine)
    }
}

impl fmt::Display for EventsReport {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let heading = [
            "CELL",
            "NUMBER",
            "TIME",
            "KIND",
            "REASON",
            "VOLUME",
            "PROGRAM",
            "MACHINE",
            "TAKEN FROM",
            "LAUNCH",
        ];
        let row = |event: &NamedEvent| {
            [
                event.cell.to_string(),
                event.number.to_string(),
                or_dash(event.time.as_ref()),
                event.kind.into(),
                or_dash(event.reason),
                event.volume.clone(),
                event.program.clone(),
                event.machine.clone(),
                or_dash(event.taken_from.as_ref()),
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
