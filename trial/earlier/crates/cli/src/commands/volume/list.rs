use crate::failure::{self, Exit, Failure};
use crate::output::OutputMode;
use crate::table::{or_dash, printable};
use serde::Serialize;
use serde_json::json;
use std::io::{self, BufWriter, StdoutLock, Write};
use std::num::NonZeroUsize;
use std::time::Duration;
use tallyguard_ops::MeshDir;
use tallyguard_ops::asking::attendance::{Attendance, Missing};
use tallyguard_ops::asking::listing::VolumePages;
use tallyguard_ops::files::config::Name;
use tallyguard_ops::records::names::Names;
use tallyguard_protocol::admin::{ListedState, ListedVolume};
use tallyguard_protocol::ids::VolumeId;

/// Finding names takes a pass over the register, so this many volumes share one.
const BATCH: usize = 1 << 20;

/// List the volumes that each cell has a record of, in an order that their ids fix.
///
/// If a cell is down, it lists the others' and exits 3.
#[derive(clap::Args)]
pub struct Args {
    /// Only this cell's.
    #[arg(long, value_name = "NAME")]
    cell: Option<String>,
    /// Stop after this many, and print a cursor if there are more.
    #[arg(long, value_name = "NUMBER")]
    limit: Option<NonZeroUsize>,
    /// Go on from the cursor that an earlier list printed.
    #[arg(long, value_name = "CURSOR", value_parser = cursor)]
    after: Option<(Name, VolumeId)>,
}

fn cursor(text: &str) -> Result<(Name, VolumeId), &'static str> {
    let parse = |(cell, id): (&str, &str)| Some((cell.parse().ok()?, id.parse().ok()?));
    text.trim()
        .rsplit_once(':')
        .and_then(parse)
        .ok_or("expected CELL:ID, as `volume list` prints it")
}

pub fn run(
    mesh: &MeshDir,
    args: Args,
    timeout: Duration,
    output: OutputMode,
) -> anyhow::Result<()> {
    let mut cells = mesh.founded_cells(args.cell.as_deref())?;
    let Attendance { present, mut missing } = match &args.after {
        None => Attendance::of_mesh(mesh, args.cell.as_deref(), timeout)?,
        Some((name, _)) => {
            let unknown =
                || Failure::usage(format!("the cursor is for cell {name}, which is not listed"));
            cells.drain(..cells.iter().position(|cell| cell.name == *name).ok_or_else(unknown)?);
            Attendance::of(cells, timeout)?
        }
    };
    let cells = present.iter().map(|(cell, review)| {
        let after = args.after.as_ref().filter(|(name, _)| *name == cell.name).map(|&(_, id)| id);
        Ok((&cell.name, VolumePages::after(cell, review, timeout)?.skipping_to(after)))
    });
    let cells = cells.collect::<anyhow::Result<Vec<_>>>()?;
    let limit = args.limit.map_or(usize::MAX, usize::from);
    let (mut names, mut printer) = (Names::read(mesh)?, Printer::start(output)?);
    let listed = list(cells, limit, &mut missing, &mut names, &mut printer);
    let next = listed.as_ref().ok().cloned().flatten();
    let listed = listed.and(missing.check());
    let printed = printer.finish(next, &missing, listed.as_ref().err());
    match (listed, printed) {
        // A reader such as `head` has had all that it wants.
        (_, Err(error)) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        (Err(error), _) => Err(Exit(failure::report(&error, OutputMode::new(false))).into()),
        (Ok(_), printed) => Ok(printed?),
    }
}

/// Returns the cursor to go on from, if there are more than `limit`.
fn list(
    cells: Vec<(&Name, VolumePages)>,
    limit: usize,
    missing: &mut Missing,
    names: &mut Names,
    printer: &mut Printer,
) -> anyhow::Result<Option<String>> {
    let mut batch: Vec<(&Name, ListedVolume)> = Vec::new();
    let mut print = |batch: &mut Vec<(&Name, ListedVolume)>| {
        names.look_up_volumes(batch.iter().map(|(_, listed)| listed.volume))?;
        batch
            .drain(..)
            .try_for_each(|(cell, listed)| printer.print(&ListLine::new(cell, listed, names)))
    };
    let mut room = limit;
    for (cell, mut pages) in cells {
        while let Some(page) = missing.note(cell, pages.next_page())?.flatten() {
            for listed in page {
                if room == 0 {
                    let next = batch.last().map(|(cell, last)| format!("{cell}:{}", last.volume));
                    return print(&mut batch).map(|()| next);
                }
                if batch.len() == BATCH {
                    print(&mut batch)?;
                }
                batch.push((cell, listed));
                room -= 1;
            }
        }
    }
    print(&mut batch).map(|()| None)
}

#[derive(Serialize)]
struct ListLine<'a> {
    volume: String,
    id: VolumeId,
    cell: &'a Name,
    state: &'static str,
    program: Option<String>,
    security_version: Option<u32>,
    machine: Option<String>,
}

impl<'a> ListLine<'a> {
    fn new(cell: &'a Name, listed: ListedVolume, names: &Names) -> Self {
        let (state, security_version) = match listed.state {
            ListedState::Live { security_version } => ("live", Some(security_version)),
            ListedState::Destroyed => ("destroyed", None),
            ListedState::Moved => ("moved", None),
        };
        Self {
            volume: names.volume(listed.volume),
            id: listed.volume,
            cell,
            state,
            program: listed.program.map(|id| names.program(id)),
            security_version,
            machine: listed.machine.map(|id| names.machine(id)),
        }
    }
}

/// Prints lines as they come, since there may be millions. With `--json` they form one object.
struct Printer {
    out: BufWriter<StdoutLock<'static>>,
    json: bool,
    is_first: bool,
}

impl Printer {
    fn start(output: OutputMode) -> io::Result<Self> {
        let out = BufWriter::with_capacity(64 << 10, io::stdout().lock());
        let mut printer = Self { out, json: output.json, is_first: true };
        match printer.json {
            true => printer.out.write_all(br#"{"volumes":["#)?,
            false => printer.columns(["ID", "CELL", "STATE", "PROGRAM", "MACHINE", "VOLUME"])?,
        }
        Ok(printer)
    }

    fn columns(
        &mut self,
        [id, cell, state, program, machine, volume]: [&str; 6],
    ) -> io::Result<()> {
        let (program, machine, volume) =
            (printable(program), printable(machine), printable(volume));
        writeln!(self.out, "{id:32}  {cell:8}  {state:9}  {program:12}  {machine:16}  {volume}")
    }

    fn print(&mut self, line: &ListLine) -> anyhow::Result<()> {
        if !self.json {
            let (program, machine) =
                (or_dash(line.program.as_ref()), or_dash(line.machine.as_ref()));
            let id = line.id.to_string();
            return Ok(self.columns([
                &id,
                line.cell,
                line.state,
                &program,
                &machine,
                &line.volume,
            ])?);
        }
        if !std::mem::take(&mut self.is_first) {
            self.out.write_all(b",")?;
        }
        Ok(serde_json::to_writer(&mut self.out, line).map_err(io::Error::from)?)
    }

    /// With an `error`, the object ends with the fields of a failure too.
    fn finish(
        &mut self,
        next: Option<String>,
        missing: &Missing,
        error: Option<&anyhow::Error>,
    ) -> io::Result<()> {
        if self.json {
            let mut rest = error.map_or(json!({}), failure::to_json);
            (rest["next"], rest["missing"]) = (json!(next), json!(missing.names()));
            writeln!(self.out, "],{}", &rest.to_string()[1..])?;
        } else if let Some(next) = next {
            writeln!(self.out, "there are more; go on with --after {next}")?;
        }
        self.out.flush()
    }
}
