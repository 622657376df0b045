use crate::failure::Failure;
use crate::output::OutputMode;
use crate::trust::{LaunchFacts, TrustArgs};
use anyhow::{Result, anyhow};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use std::fmt;
use std::path::{Path, PathBuf};
use tallyguard_channel::Trust;
use tallyguard_ops::files::document::read_text;
use tallyguard_protocol::ids::PublicKey;
use tallyguard_protocol::signed::Signed;
use tallyguard_protocol::token::EnclaveSigned;
use tallyguard_sdk::{Attestation, Code, Expected, Position, Proof};

/// Check a saved quote or deletion proof. This needs no network.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    verb: Verb,
}

#[derive(clap::Subcommand)]
enum Verb {
    /// Check a proof's signatures, and print what it proves. Exits 1 if it fails or differs from a flag.
    ///
    /// Any program of the fleet can attest any text, so it needs --manifest, or --program and --volume.
    /// A name is only the signer's word. To pin the code, give --manifest, --release, or --image as it was signed.
    /// It refuses a machine, a signing key or a release that the floors shut out.
    Check(Check),
}

#[derive(clap::Args)]
struct Check {
    /// A quote or a proof as JSON, or a program's output that has one, such as the vault's.
    file: PathBuf,
    #[command(flatten)]
    trust: TrustArgs,
    /// The whole text that was attested.
    #[arg(long, value_name = "TEXT")]
    challenge: Option<String>,
    /// It must prove that the key of this name was deleted.
    #[arg(long, value_name = "NAME")]
    deleted_key: Option<String>,
    /// It must prove that the key with this public key was deleted.
    #[arg(long, value_name = "HEX")]
    public_key: Option<PublicKey>,
    /// It must be a deletion proof that was made for this nonce.
    #[arg(long, value_name = "TEXT")]
    nonce: Option<String>,
    /// It must carry a counter that is at least this.
    #[arg(long, value_name = "COUNTER")]
    min_counter: Option<u64>,
}

/// What a file holds. `record` and `counter` are unsigned copies, for people to read.
#[derive(Deserialize)]
struct Saved {
    quote: EnclaveSigned<Attestation>,
    position: Option<Signed<Position>>,
    record: Option<String>,
    counter: Option<u64>,
}

#[derive(Serialize)]
struct Finding {
    ok: bool,
    #[serde(flatten)]
    launch: LaunchFacts,
    /// A bare quote has none.
    counter: Option<u64>,
    /// None if it is not UTF-8.
    challenge: Option<String>,
    deleted: Option<Deletion>,
}

#[derive(Serialize)]
struct Deletion {
    key: String,
    public_key: PublicKey,
    nonce: String,
    /// It came from outside, where copies may remain.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    imported: bool,
}

pub fn run(Args { verb: Verb::Check(check) }: Args, output: OutputMode) -> Result<()> {
    let (trust, saved) = (check.trust.load()?, read(&check.file)?);
    let finding = verify(&check, &trust, saved).map_err(|why| {
        Failure::new(Code::BadRequest, format_args!("{:?} proves nothing: {why}", check.file))
    })?;
    // A proof that fails whatever it is about is told so first.
    check.trust.require_names()?;
    Ok(output.print(&finding, &finding)?)
}

fn read(path: &Path) -> Result<Saved> {
    let text = read_text(path)?;
    let unusable = |why: &dyn fmt::Display| Failure::usage(format!("{path:?} {why}"));
    let mut found = Vec::new();
    for value in serde_json::Deserializer::from_str(&text).into_iter::<Value>() {
        let value = value.map_err(|why| unusable(&format_args!("is not JSON: {why}")))?;
        if value.get("quote").is_some() {
            found.push(value);
        } else if value.get("token").is_some() {
            found.push(serde_json::json!({"quote": value}));
        }
    }
    let [saved] = &found[..] else {
        return Err(
            unusable(&format_args!("holds {} quotes, and must hold one", found.len())).into()
        );
    };
    Ok(Saved::deserialize(saved).map_err(|why| unusable(&format_args!("is damaged: {why}")))?)
}

fn verify(check: &Check, trust: &Trust, saved: Saved) -> Result<Finding> {
    let Saved { quote, position, record, counter: shown_counter } = saved;
    let Attestation { challenge } = trust.verify(&quote).map_err(|why| anyhow!(why))?;
    let launch = LaunchFacts::of(&quote.token)?;
    let expected = Expected {
        authority: &trust.authority,
        floors: &trust.floors,
        cell: launch.lineage,
        program: &launch.program,
        volume: &launch.volume,
        min_security_version: trust.min_security_version,
        min_signer_serial: trust.min_signer_serial,
    };
    let wanted = check.challenge.as_ref().map_or(&challenge[..], String::as_bytes);
    expected.verify(&quote, wanted)?;
    let proof = position.map(|position| Proof { quote: quote.clone(), position });
    let counter = proof.map(|proof| expected.verify_proof(&proof, wanted)).transpose()?;

    let deleted = Deletion::parse(challenge);
    let is_as_asked = |flag: &Option<String>, field: fn(&Deletion) -> &String| {
        flag.is_none() || flag.as_ref() == deleted.as_ref().map(field)
    };
    for (holds, complaint) in [
        (record.is_none_or(|it| it.as_bytes() == challenge), "its record is not the signed one"),
        (shown_counter.is_none() || shown_counter == counter, "its counter is not the signed one"),
        (check.min_counter <= counter, "it has no counter as high as --min-counter"),
        (is_as_asked(&check.deleted_key, |it| &it.key), "it shows no deletion of that key"),
        (
            check
                .public_key
                .is_none_or(|key| deleted.as_ref().is_some_and(|it| it.public_key == key)),
            "it shows no deletion of that public key",
        ),
        (is_as_asked(&check.nonce, |it| &it.nonce), "it is no deletion proof for that nonce"),
    ] {
        anyhow::ensure!(holds, complaint);
    }
    Ok(Finding {
        ok: true,
        launch,
        counter,
        challenge: String::from_utf8(challenge.clone()).ok(),
        deleted,
    })
}

impl Deletion {
    /// Reads the vault's record.
    fn parse(challenge: &[u8]) -> Option<Self> {
        let (kind, key, public_key, nonce): (String, _, _, _) =
            serde_json::from_slice(challenge).ok()?;
        let imported = kind == "deleted import";
        (imported || kind == "deleted").then_some(Self { key, public_key, nonce, imported })
    }
}

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(
            f,
            "The program {:?}, as the owner of the volume {:?}, ",
            self.launch.program, self.launch.volume
        )?;
        match (&self.deleted, &self.challenge) {
            (Some(Deletion { key, public_key, nonce, .. }), _) => writeln!(
                f,
                "attested that the key {key:?} was deleted.\n  public key        {public_key}\n  \
                 nonce             {nonce:?}"
            )?,
            (None, Some(text)) => writeln!(f, "attested {text:?}.")?,
            (None, None) => writeln!(f, "attested a challenge that is not text.")?,
        }
        if self.deleted.as_ref().is_some_and(|it| it.imported) {
            writeln!(f, "  imported          yes, so copies may remain outside the vault")?;
        }
        let counter = self.counter.map_or("none; it is a bare quote".into(), |it| it.to_string());
        write!(f, "  counter           {counter}\n{}", self.launch)
    }
}
