use crate::args::MeshArg;
use crate::failure::Failure;
use crate::output::OutputMode;
use anyhow::Result;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use std::fmt;
use std::path::{Path, PathBuf};
use tallyguard_ops::files::document::{Document, exists, read_text};
use tallyguard_ops::manifests;
use tallyguard_ops::records::floor_records;
use tallyguard_protocol::authority::Authority;
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::ids::{Hash, Lineage, MachineTag, PublicKey};
use tallyguard_protocol::manifest::MeasuredFile;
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
    /// Any program of the fleet can attest any text, so name the program and the volume that you mean.
    /// A name is only the signer's word. To pin the code, give --release, or --image as it was signed.
    /// It refuses a machine, a signing key or a release that any cell of the mesh directory shuts out.
    Check(Check),
}

#[derive(clap::Args)]
struct Check {
    /// A quote or a proof as JSON, or a program's output that has one, such as the vault's.
    file: PathBuf,
    /// The fleet's root keys. The default is authority.json in the mesh directory.
    #[arg(long, value_name = "FILE")]
    authority: Option<PathBuf>,
    #[command(flatten)]
    mesh: MeshArg,
    /// The program's name.
    #[arg(long, value_name = "NAME")]
    program: Option<String>,
    /// The volume's name.
    #[arg(long, value_name = "NAME")]
    volume: Option<String>,
    /// The digest of the image, files and arguments that must have run, as `manifest program` printed it.
    #[arg(long, value_name = "HEX", conflicts_with = "image")]
    release: Option<Hash>,
    /// The executable that must have run, with exactly these further files and arguments.
    #[arg(long, value_name = "FILE")]
    image: Option<PathBuf>,
    /// With --image: a further file, such as a script. Name it among the arguments too.
    #[arg(long = "file", value_name = "FILE", requires = "image")]
    files: Vec<PathBuf>,
    /// The lineage that the volume was born in, as `cell define` printed it.
    #[arg(long, value_name = "HEX")]
    lineage: Option<Lineage>,
    /// The whole text that was attested.
    #[arg(long, value_name = "TEXT")]
    challenge: Option<String>,
    /// It must prove that the key of this name was deleted.
    #[arg(long, value_name = "NAME")]
    deleted_key: Option<String>,
    /// It must be a deletion proof that was made for this nonce.
    #[arg(long, value_name = "TEXT")]
    nonce: Option<String>,
    /// It must carry a counter that is at least this.
    #[arg(long, value_name = "COUNTER")]
    min_counter: Option<u64>,
    /// Refuse a release below this security version.
    #[arg(long, value_name = "VERSION", default_value_t = 0)]
    min_security_version: u32,
    /// Refuse a manifest that a key with a lower serial signed.
    #[arg(long, value_name = "SERIAL", default_value_t = 0)]
    min_signer_serial: u32,
    /// Refuse a proof from the machine with this public key. It may be repeated.
    #[arg(long = "revoked-machine", value_name = "FILE")]
    revoked_machines: Vec<PathBuf>,
    /// With --image: the program's arguments.
    #[arg(last = true, requires = "image")]
    args: Vec<String>,
}

impl Check {
    /// The digest that the flags pin, if they do.
    fn release(&self) -> Result<Option<Hash>> {
        let Some(image) = &self.image else { return Ok(self.release) };
        let files = manifests::measure_files(&self.files, &self.args)?;
        Ok(Some(manifests::digest(manifests::measure(image)?, &files, &self.args)))
    }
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
    program: String,
    volume: String,
    lineage: Lineage,
    /// Of the next three together.
    release: Hash,
    image: Hash,
    files: Vec<MeasuredFile>,
    args: Vec<String>,
    security_version: u32,
    signer_serial: u32,
    machine: PublicKey,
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
}

pub fn run(Args { verb: Verb::Check(check) }: Args, output: OutputMode) -> Result<()> {
    let authority = check.authority.clone().unwrap_or(check.mesh.mesh.join("authority.json"));
    let (authority, saved) = (Authority::load(&authority)?, read(&check.file)?);
    let mut floors = floors_in(&check.mesh.mesh)?;
    for key in &check.revoked_machines {
        floors.revoked.insert(MachineTag::new(PublicKey::load(key)?));
    }
    let release = check.release()?;
    let finding = verify(&check, release, &authority, &floors, saved).map_err(|why| {
        Failure::new(Code::BadRequest, format_args!("{:?} proves nothing: {why}", check.file))
    })?;
    Ok(output.print(&finding, &finding)?)
}

/// With --authority no mesh directory is needed, but one that is named must be there.
fn floors_in(mesh: &Path) -> Result<FloorLevels> {
    let has = |name| exists(&mesh.join(name));
    if mesh != Path::new(".") && !has("authority.json")? && !has("cells")? {
        let why = format!("{mesh:?} is not a mesh directory, so its revocations cannot be read");
        return Err(Failure::usage(why).into());
    }
    floor_records::highest_in_any_cell(mesh)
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

fn verify(
    check: &Check,
    pinned: Option<Hash>,
    authority: &Authority,
    floors: &FloorLevels,
    saved: Saved,
) -> Result<Finding> {
    let Saved { quote, position, record, counter: shown_counter } = saved;
    let (identity, Attestation { challenge }) = quote.verify(authority)?;
    let (manifest, program) = (identity.manifest, identity.manifest.program()?);
    let expected = Expected {
        authority,
        cell: check.lineage.unwrap_or(manifest.origin.lineage()),
        program: check.program.as_ref().unwrap_or(&program.name),
        volume: check.volume.as_ref().unwrap_or(&program.volume),
        min_security_version: check.min_security_version,
        min_signer_serial: check.min_signer_serial,
    };
    let wanted = check.challenge.as_ref().map_or(&challenge[..], String::as_bytes);
    expected.verify(&quote, wanted)?;
    let proof = position.map(|position| Proof { quote: quote.clone(), position });
    let counter = proof.map(|proof| expected.verify_proof(&proof, wanted)).transpose()?;

    let release = manifests::digest(manifest.image, manifest.files(), &manifest.args);
    let deleted = Deletion::parse(challenge);
    let is_as_asked = |flag: &Option<String>, field: fn(&Deletion) -> &String| {
        flag.is_none() || flag.as_ref() == deleted.as_ref().map(field)
    };
    for (holds, complaint) in [
        (
            !floors.revoked.contains(&MachineTag::new(identity.machine)),
            "its machine has been revoked",
        ),
        (identity.signer_serial >= floors.signer, "the key that signed its manifest is retired"),
        (
            floors.programs.get(&program.name) <= Some(&manifest.security_version),
            "its release is below the program's floor",
        ),
        (pinned.is_none_or(|it| it == release), "it ran another image, file or argument"),
        (record.is_none_or(|it| it.as_bytes() == challenge), "its record is not the signed one"),
        (shown_counter.is_none() || shown_counter == counter, "its counter is not the signed one"),
        (check.min_counter <= counter, "it has no counter as high as --min-counter"),
        (is_as_asked(&check.deleted_key, |it| &it.key), "it shows no deletion of that key"),
        (is_as_asked(&check.nonce, |it| &it.nonce), "it is no deletion proof for that nonce"),
    ] {
        anyhow::ensure!(holds, complaint);
    }
    Ok(Finding {
        ok: true,
        program: program.name.clone(),
        volume: program.volume.clone(),
        lineage: manifest.origin.lineage(),
        release,
        image: manifest.image,
        files: manifest.files().to_vec(),
        args: manifest.args.clone(),
        security_version: manifest.security_version,
        signer_serial: identity.signer_serial,
        machine: identity.machine,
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
        (kind == "deleted").then_some(Self { key, public_key, nonce })
    }
}

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(
            f,
            "The program {:?}, as the owner of the volume {:?}, ",
            self.program, self.volume
        )?;
        match (&self.deleted, &self.challenge) {
            (Some(Deletion { key, public_key, nonce }), _) => writeln!(
                f,
                "attested that the key {key:?} was deleted.\n  public key        {public_key}\n  \
                 nonce             {nonce:?}"
            )?,
            (None, Some(text)) => writeln!(f, "attested {text:?}.")?,
            (None, None) => writeln!(f, "attested a challenge that is not text.")?,
        }
        let counter = self.counter.map_or("none; it is a bare quote".into(), |it| it.to_string());
        writeln!(f, "  counter           {counter}")?;
        writeln!(f, "  lineage           {}", self.lineage)?;
        writeln!(f, "  release           {}", self.release)?;
        writeln!(f, "  image             {}", self.image)?;
        for MeasuredFile { name, hash } in &self.files {
            writeln!(f, "  file              {hash} {name:?}")?;
        }
        writeln!(f, "  arguments         {:?}", self.args)?;
        writeln!(f, "  security version  {}", self.security_version)?;
        writeln!(f, "  signer serial     {}", self.signer_serial)?;
        write!(f, "  machine           {}", self.machine)
    }
}
