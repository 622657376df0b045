//! A holder's commands, given a bundle in place of one document.

use crate::args::Confirm;
use crate::failure::{self, Exit, Failure};
use crate::output::OutputMode;
use crate::table::table;
use anyhow::Result;
use serde_json::json;
use std::path::Path;
use tallyguard_ops::files::document::{create_dir, ensure_absent};
use tallyguard_ops::succession::holder::RootHolder;
use tallyguard_ops::succession::signing::bundle::{self, Bundled};
use tallyguard_ops::succession::signing::describe_bundle;
use tallyguard_protocol::keys::SigningKey;

/// A cell that is refused holds up no other, but the command then fails.
pub struct Ceremony {
    items: Vec<Bundled>,
    refused: Vec<(String, anyhow::Error)>,
}

impl Ceremony {
    pub fn load(path: &Path) -> Result<Self> {
        Ok(Self { items: bundle::load(path)?, refused: Vec::new() })
    }

    pub fn show(self, output: OutputMode) -> Result<()> {
        let meaning = describe_bundle(&self.items);
        self.finish(&meaning, output)
    }

    pub fn sign(
        mut self,
        holder: &RootHolder,
        key: &SigningKey,
        confirm: &Confirm,
        output: OutputMode,
    ) -> Result<()> {
        self.check_and_ask(holder, confirm)?;
        self.for_each(|item| {
            item.document.sign(holder, key)?;
            item.document.replace(&item.path)
        });
        self.finish("", output)
    }

    pub fn request(
        mut self,
        holder: Option<&RootHolder>,
        out: &Path,
        confirm: &Confirm,
        output: OutputMode,
    ) -> Result<()> {
        let holder = holder.ok_or_else(no_holder)?;
        ensure_absent(out)?;
        self.check_and_ask(holder, confirm)?;
        self.for_each(|item| {
            create_dir(out)?;
            item.document.write_message(Some(holder), &out.join(&item.cell)).map(drop)
        });
        let advice = format!(
            "{out:?} has a file for each of these cells. Sign each with Ed25519, into a file of the \
             same name in another directory, and give that to `tallyguard root attach`."
        );
        self.finish(&advice, output)
    }

    pub fn attach(
        mut self,
        holder: Option<&RootHolder>,
        signatures: &Path,
        output: OutputMode,
    ) -> Result<()> {
        let holder = holder.ok_or_else(no_holder)?;
        self.for_each(|item| {
            item.document.attach(&signatures.join(&item.cell), Some(holder))?;
            item.document.replace(&item.path)
        });
        self.finish("", output)
    }

    fn check_and_ask(&mut self, holder: &RootHolder, confirm: &Confirm) -> Result<()> {
        self.for_each(|item| item.document.check_for(holder, &item.path));
        if self.items.is_empty() {
            return Ok(());
        }
        let refused = self.refused.iter().map(|(cell, why)| format!("\nNOT {cell}: {why:#}"));
        let refused = String::from_iter(refused);
        confirm.ask(&format!("{}{refused}\n{}", self.rows(), describe_bundle(&self.items)), "sign")
    }

    fn for_each(&mut self, mut work: impl FnMut(&mut Bundled) -> Result<()>) {
        self.items.retain_mut(|item| {
            work(item).map_err(|why| self.refused.push((item.cell.clone(), why))).is_ok()
        });
    }

    fn rows(&self) -> String {
        let row = |item: &Bundled| {
            let (charter, document) = (item.charter(), &item.document);
            let plan = charter.body.recovery.as_ref().expect("a bundle holds only recoveries");
            let seats = plan.detail.iter().flat_map(|detail| &detail.operator.seats);
            [
                item.cell.clone(),
                format!(
                    "{}{}",
                    document.kind(),
                    if document.is_unusual() { ", UNUSUAL" } else { "" }
                ),
                format!("{:.16}", charter.body.rules.lineage()),
                format!("{:.16}", plan.from),
                format!("{:.16}", charter.id()),
                charter.generation().to_string(),
                plan.volumes.to_string(),
                Vec::from_iter(seats.map(|seat| seat.id.to_string())).join(","),
                format!("{} of {}", plan.found.len(), plan.found.len() + plan.missing.len()),
                format!("{} of {}", document.signatures(), document.signatures_needed()),
            ]
        };
        let heading = [
            "CELL",
            "DOCUMENT",
            "LINEAGE",
            "FROM",
            "TO",
            "GENERATION",
            "VOLUMES",
            "SEATS",
            "LOGS",
            "SIGNED",
        ];
        table(heading, self.items.iter().map(row))
    }

    fn finish(self, text: &str, output: OutputMode) -> Result<()> {
        let done = self.items.iter().map(|Bundled { cell, document, .. }| {
            json!({
                "cell": cell,
                "ok": true,
                "signatures": document.signatures(),
                "needed": document.signatures_needed(),
                "unusual": document.is_unusual(),
                "meaning": document.describe(),
            })
        });
        let refused = self.refused.iter().map(|(cell, why)| failure::of_cell(cell, why));
        let report = json!({"cells": Vec::from_iter(done.chain(refused))});
        output.print(&report, format!("{}\n{text}", self.rows()).trim_end())?;
        let exits = self.refused.into_iter().map(|(cell, why)| {
            failure::report(&why.context(format!("cell {cell}")), OutputMode { json: false })
        });
        exits.max().map_or(Ok(()), |exit| Err(Exit(exit).into()))
    }
}

fn no_holder() -> Failure {
    Failure::usage(
        "a recovery is signed only with the holder's record; name its public key with --key",
    )
}
