use crate::arena::Arena;
use crate::args::seconds;
use crate::failure::Failure;
use crate::output::OutputMode;
use anyhow::Result;
use clap::builder::{PossibleValue, PossibleValuesParser};
use serde_json::json;
use std::path::{Path, PathBuf};
use std::time::Duration;
use tallyguard_adversary::attack::{
    AttackRun, BadScript, Finding, Script, TrialVolumes, Verdict, all_attacks,
};
use tallyguard_adversary::guest::Program;
use tallyguard_ops::files::config::ByteSize;
use tallyguard_ops::files::document::read_text;
use tallyguard_pack::Invocation;
use tallyguard_platform::OWN_IMAGE;

/// Play a hostile host against an enclave program, on a throwaway mesh, and report what held.
///
/// It exits 0 only if everything held, and leaves nothing running or on disk.
#[derive(clap::Args)]
pub struct Args {
    /// Your program's executable or pack, with --script. Without: kv, limiter, sql, vault, https-limiter,
    /// https-vault, or one that is wrong on purpose: careless-kv, hopeful-kv or sealed-limiter.
    program: PathBuf,
    /// A TOML file that says how to write to your program, and how to probe its state.
    #[arg(long, value_name = "FILE")]
    script: Option<PathBuf>,
    /// A further file that your program runs, such as a script. Name it among the arguments too.
    #[arg(long = "file", value_name = "FILE", requires = "script")]
    files: Vec<PathBuf>,
    /// How many copies each volume has. With 3, the mesh has six stores, and they are attacked too.
    #[arg(long, default_value = "1", value_parser = ["1", "3"])]
    copies: String,
    /// Write this much to each volume first, by the script's lines for ballast. A volume has segments from 32MiB on with copies, or else from 128MiB.
    #[arg(long, value_name = "SIZE")]
    ballast: Option<ByteSize>,
    /// Play only these attacks.
    #[arg(long, value_name = "ATTACK", value_delimiter = ',', value_parser = attack_names())]
    only: Vec<String>,
    /// How long the program must stay silent to count as stalled.
    #[arg(long, value_name = "SECONDS", default_value = "2", value_parser = seconds)]
    patience: Duration,
    /// Chooses the damage and the meddling.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Your program's arguments.
    #[arg(last = true, requires = "script")]
    args: Vec<String>,
}

fn attack_names() -> PossibleValuesParser {
    all_attacks().map(|attack| PossibleValue::new(attack.name).help(attack.about)).into()
}

pub fn run(args: Args, output: OutputMode) -> Result<()> {
    Arena::host(output, |arena| play(args, arena))
}

fn play(args: Args, arena: Arena) -> Result<()> {
    let (program, script) = args.subject()?;
    let (has_copies, ballast) = (args.copies != "1", args.ballast.map_or(0, |size| size.0));
    let volumes = TrialVolumes { has_copies, ballast, stores_bug: None };
    let mut attacks = script.attacks(&volumes);
    if let Some(name) = args.only.iter().find(|&name| attacks.iter().all(|it| it.name != name)) {
        let why = format!(
            "{name} does not apply: it needs another --copies, or a script with `https` or `[time]`"
        );
        return Err(Failure::usage(why).into());
    }
    attacks.retain(|attack| args.only.is_empty() || args.only.contains(&attack.name.into()));
    let mut attack_run =
        AttackRun::lay(&arena.mesh_dir(), Path::new(OWN_IMAGE), program, script, &volumes)
            .map_err(
                |error| {
                    if error.is::<BadScript>() { Failure::usage(error).into() } else { error }
                },
            )?;
    attack_run.timeout = args.patience;
    attack_run.seed = args.seed;

    let findings: Vec<Finding> = (attacks.into_iter())
        .map(|attack| attack_run.play(attack))
        .inspect(|finding| arena.narrate(&describe(finding)))
        .collect();
    drop(attack_run);
    let held = findings.iter().filter(|finding| finding.verdict == Verdict::Held).count();
    arena.narrate(&format!("\nThe program held against {held} of {} attacks.", findings.len()));
    let ok = held == findings.len();
    arena.conclude(&json!({"ok": ok, "findings": findings}), ok)
}

impl Args {
    fn subject(&self) -> Result<(Program, Script)> {
        if let Some(path) = &self.script {
            let script = Script::parse(&read_text(path)?);
            let script = script.map_err(|error| Failure::usage(format!("{path:?}: {error}")))?;
            let Invocation { image, files, args } =
                Invocation::of(&self.program, &self.files, &self.args);
            return Ok((Program::new(&image, args)?.with_files(files)?, script));
        }
        let name = self.program.to_string_lossy();
        let script = Script::built_in(&name).ok_or_else(|| {
            Failure::usage(format!("{name:?} has no built-in script; give one with --script"))
        })?;
        Ok((Program::built_in(Path::new(OWN_IMAGE), &name)?, script))
    }
}

/// One line, and a second with the evidence unless the program held.
fn describe(Finding { attack, about, verdict, detail }: &Finding) -> String {
    let line = |verdict| format!("{verdict:<8} {attack:<17} the host {about}");
    match verdict {
        Verdict::Held => line("held"),
        Verdict::Broken => format!("{}\n{:27}{detail}", line("BROKEN"), ""),
        Verdict::Inconclusive => format!("{}\n{:27}{detail}", line("UNKNOWN"), ""),
    }
}
