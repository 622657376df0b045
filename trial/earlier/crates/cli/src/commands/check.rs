use crate::failure::{Exit, Failure};
use crate::output::OutputMode;
use std::fs::File;
use std::io::BufReader;
use std::path::{Path, PathBuf};
use tallyguard_check::{BadHistory, Checker, Ending};

/// Check a history of calls against the promises. Exits 1 if it breaks one.
#[derive(clap::Args)]
pub struct Args {
    /// JSON lines, one for each call. Several files are read as one.
    #[arg(required = true)]
    history: Vec<PathBuf>,
    // Gains the checks of progress; nothing to measure. Off, since a history does not show whether
    // faults remained. Turn it on if none did. See journal/independent-check.md.
    /// The run ended with every fault undone, so each volume's last boot must have succeeded.
    #[arg(long)]
    healed: bool,
}

pub fn run(args: Args, output: OutputMode) -> anyhow::Result<()> {
    let mut checker = Checker::default();
    for path in &args.history {
        read(&mut checker, path)
            .map_err(|error| Failure::usage(format!("{}: {error}", path.display())))?;
    }
    let report = checker.finish(if args.healed { Ending::Healed } else { Ending::Any });
    output.print(&report, &report)?;
    if report.is_clean() { Ok(()) } else { Err(Exit(1).into()) }
}

fn read(checker: &mut Checker, path: &Path) -> Result<(), BadHistory> {
    checker.read(BufReader::new(File::open(path)?))
}
