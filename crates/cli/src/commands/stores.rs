use crate::args::{MeshArg, TimeoutArg};
use crate::output::OutputMode;
use crate::table::table;
use anyhow::Result;
use serde_json::json;
use std::time::Duration;
use tallyguard_daemon::logging::say;
use tallyguard_ops::files::config::{ByteSize, Name};
use tallyguard_ops::records::register::Register;
use tallyguard_ops::stores::counting::CopyCount;
use tallyguard_ops::stores::hosts::StoreHosts;
use tallyguard_ops::stores::plan::StorePlan;
use tallyguard_ops::stores::planner::{self, Replanning};
use tallyguard_ops::stores::signing::{GroupLoads, capacity_of};
use tallyguard_ops::stores::survey::StoreSurvey;
use tallyguard_ops::stores::{outdated, stopping};
use tallyguard_ops::waiting::retry;
use tallyguard_ops::{MeshDir, invalid, unavailable};
use tallyguard_protocol::group::StoreGroup;

/// Plan which hosts keep volumes' copies, and check whether a host may be stopped.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    mesh: MeshArg,
    #[command(subcommand)]
    verb: Verb,
}

#[derive(clap::Subcommand)]
enum Verb {
    /// Put new hosts in groups, and replace the hosts that are gone, draining or revoked.
    ///
    /// It moves no volume. A volume goes to its new group once it has been signed and launched again. A
    /// group can change again only once all its volumes have done so.
    Plan {
        #[command(flatten)]
        timeout: TimeoutArg,
    },
    /// List the volumes that have yet to leave a group which has been replaced, one on each line.
    Outdated {
        #[command(flatten)]
        timeout: TimeoutArg,
    },
    /// Exit 0 if every volume that these hosts keep could go on without them, and 3 if not.
    ///
    /// It reserves nothing, so stop the hosts of only one zone at a time.
    SafeToStop {
        #[arg(required = true, value_name = "MACHINE")]
        hosts: Vec<Name>,
        /// Ask again until it is safe, or until --timeout.
        #[arg(long)]
        wait: bool,
        #[command(flatten)]
        timeout: TimeoutArg,
    },
}

pub fn run(args: Args, output: OutputMode) -> Result<()> {
    let mesh = args.mesh.open()?;
    match args.verb {
        Verb::Plan { timeout } => plan(&mesh, timeout.timeout, output),
        Verb::Outdated { timeout } => list_outdated(&mesh, timeout.timeout, output),
        Verb::SafeToStop { hosts, wait, timeout: TimeoutArg { timeout } } => {
            let patience = if wait { timeout } else { Duration::ZERO };
            retry(patience, || safe_to_stop(&mesh, &hosts, timeout, output))
        }
    }
}

fn plan(mesh: &MeshDir, timeout: Duration, output: OutputMode) -> Result<()> {
    let Replanning { plan, added, replaced, stuck, free, unconfirmed } =
        planner::replan(mesh, timeout)?;
    if plan.current().next().is_none() {
        return Err(invalid!(
            "a group needs a [[host]] in each of three zones, and the config lacks them"
        ));
    }
    let (hosts, loads) =
        (StoreHosts::of(mesh)?, GroupLoads::read(&Register::read(&mesh.path)?, &plan)?);
    let members =
        |group: &StoreGroup| Vec::from_iter(group.machines().map(|(_, it)| hosts.name_of(it)));
    let row = |group: &StoreGroup| {
        let load = loads.of(group.number);
        [
            group.number.to_string(),
            members(group).join(" "),
            load.volumes.to_string(),
            ByteSize(load.reserved).to_string(),
            ByteSize(capacity_of(group, &hosts)).to_string(),
        ]
    };
    let heading = ["GROUP", "HOSTS", "VOLUMES", "RESERVED", "CAPACITY"];
    let mut lines = vec![table(heading, plan.current().map(row))];
    lines.extend(replaced.iter().map(|(old, new)| format!("group {new} replaces group {old}")));
    let free = Vec::from_iter(free.into_iter().map(|it| hosts.name_of(it)));
    lines.extend((!free.is_empty()).then(|| format!("in no group: {}", free.join(" "))));
    let outdated: usize = plan.current().map(|group| loads.of(group.number).outdated).sum();
    lines.extend((outdated > 0).then(|| {
        format!(
            "{outdated} volumes must be signed and launched again; see `tallyguard stores outdated`"
        )
    }));
    for (group, why) in &stuck {
        say(format_args!("warning: group {group} still has a host that should leave: {why}"));
    }
    let group = |group: &StoreGroup| {
        let load = loads.of(group.number);
        json!({
            "number": group.number,
            "hosts": members(group),
            "volumes": load.volumes,
            "reserved": load.reserved,
            "capacity": capacity_of(group, &hosts),
            "stuck": stuck.iter().find(|(number, _)| *number == group.number).map(|(_, why)| why),
        })
    };
    let groups = Vec::from_iter(plan.current().map(group));
    let report = json!({"groups": groups, "added": added, "replaced": replaced, "free": free, "outdated": outdated});
    output.print(&report, lines.join("\n"))?;
    match &unconfirmed[..] {
        [] => Ok(()),
        [first, ..] => Err(unavailable!(
            "a group was left as it is, since the cell or the stores of two zones did not confirm which \
             group keeps {} of its volumes, such as {first:?}; plan again once they answer",
            unconfirmed.len()
        )),
    }
}

fn list_outdated(mesh: &MeshDir, timeout: Duration, output: OutputMode) -> Result<()> {
    let plan = &StorePlan::read(&mesh.path)?;
    let outdated = outdated::of_groups(StoreSurvey { mesh, plan, timeout }, |_| true)?;
    outdated
        .iter()
        .filter_map(CopyCount::problem)
        .for_each(|why| say(format_args!("warning: {why}")));
    let names = Vec::from_iter(outdated.into_iter().map(|count| count.volume.name));
    Ok(output.print(&json!({"volumes": names}), names.join("\n"))?)
}

fn safe_to_stop(
    mesh: &MeshDir,
    names: &[Name],
    timeout: Duration,
    output: OutputMode,
) -> Result<()> {
    let machines = names.iter().map(|name| mesh.machine(name)).collect::<Result<Vec<_>>>()?;
    let plan = &StorePlan::read(&mesh.path)?;
    let counts = stopping::check_is_safe(StoreSurvey { mesh, plan, timeout }, &machines)?;
    let serves = |count: &&CopyCount| count.owner().is_some_and(|it| machines.contains(&it));
    let serving = Vec::from_iter(counts.iter().filter(serves).map(|count| &count.volume.name));
    let mut text = format!("it is safe: {} volumes have copies in two other zones", counts.len());
    if !serving.is_empty() {
        text += &format!(
            "\nthe programs of {} of them run there; see that each has a standby, which was not checked",
            serving.len()
        );
    }
    Ok(output.print(&json!({"safe": true, "volumes": counts.len(), "serving": serving}), text)?)
}
