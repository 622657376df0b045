//! `order reconcile`.

use super::Setting;
use crate::args::SignerArg;
use crate::output::OutputMode;
use anyhow::{Result, anyhow};
use serde_json::json;
use tallyguard_daemon::logging::say;
use tallyguard_ops::Unavailable;
use tallyguard_ops::reconcile::Reconciliation;

pub(super) fn run(setting: &Setting, signer: &SignerArg, output: OutputMode) -> Result<()> {
    let (&Setting { ref mesh, timeout, .. }, signer) = (setting, signer.load(&setting.mesh)?);
    let mut plan = Reconciliation::plan(mesh, &signer, setting.named.flag(), timeout)?;
    for (command, cells) in &plan.elsewhere {
        say(format_args!(
            "note: only the cells {cells:?} report this, so give it yourself if it was meant for all: {command}"
        ));
    }
    if !plan.meanings.is_empty() {
        let meaning = format!(
            "These are pending in this directory, and can never be undone. If one was withdrawn, or \
             is a mistake, first delete the file that `tallyguard status` names.\n  {}",
            plan.meanings.join("\n  ")
        );
        setting.confirm.ask(&meaning, "raise")?;
    }
    let done = plan.carry_out(mesh, &signer, timeout);
    if !plan.obstacles.is_empty() {
        let reasons = String::from_iter(plan.obstacles.iter().map(|why| format!("\n  {why:#}")));
        let report =
            format!("a cell MAY STILL LACK a floor, after {} orders:{reasons}", done.len());
        return Err(match plan.obstacles.iter().all(|why| why.is::<Unavailable>()) {
            true => Unavailable(report).into(),
            false => anyhow!(report),
        });
    }
    let orders = done.iter().map(|order| json!({"cell": order.cell, "sequence": order.sequence}));
    let elsewhere = plan
        .elsewhere
        .iter()
        .map(|(command, cells)| json!({"command": command, "reported_by": cells}));
    let report = json!({"ok": true, "orders": Vec::from_iter(orders), "elsewhere": Vec::from_iter(elsewhere)});
    let text = format!(
        "each cell enforces all that this directory has for it, after {} orders",
        done.len()
    );
    Ok(output.print(&report, text)?)
}
