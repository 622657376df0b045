use crate::args::Confirm;
use crate::output::OutputMode;
use serde_json::json;
use std::path::PathBuf;
use tallyguard_ops::document::Document;
use tallyguard_ops::keys::{self, RootKey};
use tallyguard_ops::signing::RootDocument;

/// Make and use the root keys. None of this needs a network or a mesh directory.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    verb: Verb,
}

#[derive(clap::Subcommand)]
enum Verb {
    /// Write a new root key to FILE, and its public half to FILE.pub.
    New { file: PathBuf },
    /// Check a delegation, a proposal or a halt order, and say what signing it would mean.
    Show { document: PathBuf },
    /// Show a delegation, a proposal or a halt order, then add one root's signature to it.
    Sign {
        document: PathBuf,
        /// The root key to sign with.
        #[arg(long, value_name = "FILE")]
        key: PathBuf,
        #[command(flatten)]
        confirm: Confirm,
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
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
        #[command(flatten)]
        confirm: Confirm,
    },
    /// Check an outside signer's signature, and add it to the document.
    Attach {
        document: PathBuf,
        /// The raw 64 bytes.
        #[arg(long, value_name = "FILE")]
        signature: PathBuf,
    },
}

pub fn run(args: Args, output: OutputMode) -> anyhow::Result<()> {
    match args.verb {
        Verb::New { file } => {
            let (key, public) = (keys::create_root(&file)?, keys::public_path(&file));
            let text = format!("root key {key}\nKeep {file:?} offline. Give {public:?} to `init`.");
            Ok(output.print(&json!({"key": key}), text)?)
        }
        Verb::Show { document } => {
            let document = RootDocument::load(&document)?;
            print_tally(&document, &(document.describe() + "\n"), output)
        }
        Verb::Sign { document: path, key, confirm } => {
            let mut document = RootDocument::load(&path)?;
            document.sign(&RootKey::load(&key)?.key())?;
            confirm.ask(&document.describe(), "sign")?;
            document.replace(&path)?;
            print_tally(&document, "", output)
        }
        Verb::Import { pem, out } => {
            let key = keys::import_root(&pem, &out)?;
            let text = format!("root key {key}\nGive {out:?} to `init`.");
            Ok(output.print(&json!({"key": key}), text)?)
        }
        Verb::Request { document, out, confirm } => {
            let document = RootDocument::load(&document)?;
            let message = document.message()?;
            confirm.ask(&document.describe(), "sign")?;
            document.write_message(&out)?;
            let text = format!(
                "{out:?} holds the bytes {message}\nSign them with Ed25519, and give the signature \
                 to `tallyguard root attach`."
            );
            Ok(output.print(&json!({"message": message}), text)?)
        }
        Verb::Attach { document: path, signature } => {
            let mut document = RootDocument::load(&path)?;
            let root = document.attach(&signature)?;
            document.replace(&path)?;
            print_tally(&document, &format!("The signature is by the root key {root}.\n"), output)
        }
    }
}

fn print_tally(document: &RootDocument, preface: &str, output: OutputMode) -> anyhow::Result<()> {
    let (found, needed) = (document.signatures(), document.authority().threshold);
    Ok(output.print(
        &json!({"signatures": found, "needed": needed, "meaning": document.describe()}),
        format_args!("{preface}It has {found} of the {needed} root signatures that it needs."),
    )?)
}
