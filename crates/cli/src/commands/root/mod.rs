mod bundles;

use crate::args::{CellArg, Confirm, TimeoutArg};
use crate::output::OutputMode;
use anyhow::Context;
use bundles::Ceremony;
use serde_json::json;
use std::path::PathBuf;
use tallyguard_daemon::logging::say;
use tallyguard_ops::asking::gaps;
use tallyguard_ops::files::document::{Document, ensure_absent};
use tallyguard_ops::files::keys::{self, RootKey};
use tallyguard_ops::records::enrolment;
use tallyguard_ops::succession::holder::RootHolder;
use tallyguard_ops::succession::signing::bundle;
use tallyguard_ops::succession::signing::{NO_OTHER_FOUNDING, RootDocument};

/// Make and use the root keys. Only `enrol` needs a network.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    verb: Verb,
}

#[derive(clap::Args)]
struct RecordArg {
    /// The file of the holder's records [default: KEY.record, beside the key].
    #[arg(long = "record", value_name = "FILE", requires = "key")]
    path: Option<PathBuf>,
}

#[derive(clap::Args)]
struct HolderArgs {
    /// The root key, or its public half. No secret is used.
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    #[command(flatten)]
    record: RecordArg,
}

impl HolderArgs {
    fn open(self) -> anyhow::Result<RootHolder> {
        RootHolder::open(&self.key, self.record.path)
    }
}

#[derive(clap::Args)]
struct OutsideHolderArgs {
    /// The public key file of the root that signs. A founding or a recovery needs it, for the records.
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    #[command(flatten)]
    record: RecordArg,
}

impl OutsideHolderArgs {
    fn open(self) -> anyhow::Result<Option<RootHolder>> {
        self.key.map(|key| RootHolder::open(&key, self.record.path)).transpose()
    }
}

#[derive(clap::Subcommand)]
enum Verb {
    /// Write a new root key to FILE, its public half to FILE.pub, and its records to FILE.record.
    New { file: PathBuf },
    /// Check a delegation, a proposal, a confirmation, a bundle or a halt order, and say what signing it would mean.
    Show { document: PathBuf },
    /// Show a document or a bundle, then add one root's signature to it, if the holder's records allow that.
    Sign {
        document: PathBuf,
        /// The root key to sign with.
        #[arg(long, value_name = "FILE")]
        key: PathBuf,
        #[command(flatten)]
        record: RecordArg,
        #[command(flatten)]
        confirm: Confirm,
    },
    /// Start or renew a holder's record of each cell that serves, so that it can sign recoveries.
    ///
    /// A new cell gets no volume until a quorum of the holders has enrolled with it.
    Enrol {
        #[command(flatten)]
        holder: HolderArgs,
        #[command(flatten)]
        cell: CellArg,
        #[command(flatten)]
        timeout: TimeoutArg,
    },
    /// Tell an old mesh directory which identity of a cell this holder confirmed last.
    Report {
        #[command(flatten)]
        holder: HolderArgs,
        #[command(flatten)]
        cell: CellArg,
    },
    /// Write the public half of a root key that an outside signer holds, such as an HSM, for `init`.
    Import {
        /// An Ed25519 public key in PEM, as `openssl pkey -pubout` writes it.
        pem: PathBuf,
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Show a document, then write the 32 bytes that an outside signer must sign with Ed25519.
    Request {
        document: PathBuf,
        #[command(flatten)]
        holder: OutsideHolderArgs,
        /// For a bundle, a new directory, which gets a file for each cell.
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
        #[command(flatten)]
        confirm: Confirm,
    },
    /// Check an outside signer's signature, and add it to the document.
    Attach {
        document: PathBuf,
        /// The raw 64 bytes. For a bundle, a directory with such a file for each cell.
        #[arg(long, value_name = "FILE")]
        signature: PathBuf,
        #[command(flatten)]
        holder: OutsideHolderArgs,
    },
}

pub fn run(args: Args, output: OutputMode) -> anyhow::Result<()> {
    match args.verb {
        Verb::New { file } => {
            let (key, public) = (keys::create_root(&file)?, keys::public_path(&file));
            let records = keys::records_path(&file);
            let text = format!(
                "root key {key}\nKeep {file:?} offline. Keep {records:?} with it, and never copy \
                 or restore that. Give {public:?} to `init`."
            );
            Ok(output.print(&json!({"key": key}), text)?)
        }
        Verb::Show { document } if bundle::is_one(&document)? => {
            Ceremony::load(&document)?.show(output)
        }
        Verb::Show { document } => {
            let document = RootDocument::load(&document)?;
            print_tally(&document, &(document.describe() + "\n"), output)
        }
        Verb::Sign { document: path, key, record, confirm } => {
            let secret = RootKey::load(&key)?.key();
            let holder = RootHolder::of_secret(secret.public(), &key, record.path);
            if bundle::is_one(&path)? {
                return Ceremony::load(&path)?.sign(&holder, &secret, &confirm, output);
            }
            let mut document = RootDocument::load(&path)?;
            document.check_for(&holder, &path)?;
            confirm.ask(&document.describe_for(Some(&holder))?, "sign")?;
            document.sign(&holder, &secret)?;
            document.save_signed_by(Some(&holder), &path)?;
            print_tally(&document, advice(&document, Some(&holder))?, output)
        }
        Verb::Enrol { holder, cell, timeout } => {
            let (mesh, holder) = (cell.mesh.open()?, holder.open()?);
            let (mut lines, mut started) = (Vec::new(), Vec::new());
            let cells = gaps::every_cell(&mesh, cell.flag(), timeout.timeout);
            for cell in cells.context("a record starts only from a cell that serves and is known here, so none was started")? {
                if enrolment::lacking(&mesh.path, &cell)? > 0 {
                    say(format_args!("By enrolling with cell {}, a holder vouches for this:\n  - {NO_OTHER_FOUNDING}", cell.name));
                }
                let charter = holder.start_record(&mesh, &cell, timeout.timeout)?;
                let (id, generation) = (charter.id(), charter.generation());
                lines.push(format!("The record of cell {} now starts from {id}.", cell.name));
                if let lacking @ 1.. = enrolment::lacking(&mesh.path, &cell)? {
                    lines.push(format!("In this directory, {}.", enrolment::describe_wait(&cell, lacking)));
                }
                started.push(json!({"cell": cell.name, "id": id, "generation": generation}));
            }
            lines.push("A key must have only one record. Delete any other that it has.".into());
            Ok(output.print(&json!({"key": holder.key(), "cells": started}), lines.join("\n"))?)
        }
        Verb::Report { holder, cell } => {
            let confirmed = holder.open()?.report(&cell.open()?.1)?;
            let text = match &confirmed {
                Some(charter) => format!(
                    "This holder last confirmed {}, of generation {}. Once a majority of the \
                     holders has reported, run `tallyguard recover`.",
                    charter.id(),
                    charter.generation()
                ),
                None => "This holder has confirmed no successor.".into(),
            };
            Ok(output.print(&json!({"confirmed": confirmed.map(|it| it.id())}), text)?)
        }
        Verb::Import { pem, out } => {
            let key = keys::import_root(&pem, &out)?;
            let text = format!("root key {key}\nGive {out:?} to `init`.");
            Ok(output.print(&json!({"key": key}), text)?)
        }
        Verb::Request { document, holder, out, confirm } if bundle::is_one(&document)? => {
            Ceremony::load(&document)?.request(holder.open()?.as_ref(), &out, &confirm, output)
        }
        Verb::Request { document: path, holder, out, confirm } => {
            let document = RootDocument::load(&path)?;
            let holder = holder.open()?;
            match &holder {
                Some(holder) => document.check_for(holder, &path)?,
                None => document.check_needs_no_record()?,
            }
            ensure_absent(&out)?;
            confirm.ask(&document.describe_for(holder.as_ref())?, "sign")?;
            let message = document.write_message(holder.as_ref(), &out)?;
            let text = format!(
                "{}{out:?} holds the bytes {message}\nSign them with Ed25519, and give the signature \
                 to `tallyguard root attach`.",
                advice(&document, holder.as_ref())?
            );
            Ok(output.print(&json!({"message": message}), text)?)
        }
        Verb::Attach { document, signature, holder } if bundle::is_one(&document)? => {
            Ceremony::load(&document)?.attach(holder.open()?.as_ref(), &signature, output)
        }
        Verb::Attach { document: path, signature, holder } => {
            let mut document = RootDocument::load(&path)?;
            let holder = holder.open()?;
            let root = document.attach(&signature, holder.as_ref())?;
            document.save_signed_by(holder.as_ref(), &path)?;
            print_tally(&document, &format!("The signature is by the root key {root}.\n"), output)
        }
    }
}

/// Tells the signer of a founding that has started no record.
fn advice(document: &RootDocument, holder: Option<&RootHolder>) -> anyhow::Result<&'static str> {
    let Some(founding) = document.charter().filter(|it| it.body.recovery.is_none()) else {
        return Ok("");
    };
    Ok(match holder.map(RootHolder::records).transpose()?.is_some_and(|it| it.cover(founding)) {
        true => "",
        false => {
            "This key has no record of the cell. Once it serves, run `tallyguard root enrol`.\n"
        }
    })
}

fn print_tally(document: &RootDocument, preface: &str, output: OutputMode) -> anyhow::Result<()> {
    let (found, needed) = (document.signatures(), document.signatures_needed());
    Ok(output.print(
        &json!({"signatures": found, "needed": needed, "meaning": document.describe()}),
        format_args!("{preface}It has {found} of the {needed} root signatures that it needs."),
    )?)
}
