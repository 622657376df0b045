use crate::args::MeshArg;
use crate::output::OutputMode;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use serde_json::json;
use std::path::PathBuf;
use tallyguard_ops::files::keys;
use tallyguard_ops::records::register::Register;
use tallyguard_protocol::limits::{Limits, OrderKind};

/// Make a signing key, which signs manifests and orders on the roots' behalf.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    mesh: MeshArg,
    #[command(subcommand)]
    verb: Verb,
}

#[derive(clap::Subcommand)]
enum Verb {
    /// Write a new key to FILE, and FILE.delegation for the roots to sign. Keep the two together.
    ///
    /// With --volume-prefix, --program or --order, the key may sign only what those allow.
    New {
        file: PathBuf,
        /// 1 for the first key, and higher for each that replaces one.
        #[arg(long, value_name = "NUMBER")]
        serial: u32,
        /// Reach the volumes whose names start with this. It may be repeated.
        #[arg(long = "volume-prefix", value_name = "TEXT")]
        volume_prefixes: Vec<String>,
        /// Sign only programs of this name. It may be repeated.
        #[arg(long = "program", value_name = "NAME")]
        programs: Vec<String>,
        /// Give orders of these kinds.
        #[arg(long = "order", value_name = "KIND", value_delimiter = ',', value_parser = kinds())]
        orders: Vec<OrderKind>,
    },
}

fn kinds() -> impl TypedValueParser<Value = OrderKind> {
    PossibleValuesParser::new(OrderKind::ALL.map(OrderKind::as_str)).map(|name| {
        OrderKind::ALL.into_iter().find(|kind| kind.as_str() == name).expect("it is one of them")
    })
}

pub fn run(args: Args, output: OutputMode) -> anyhow::Result<()> {
    let Verb::New { file, serial, volume_prefixes, programs, orders } = args.verb;
    let mesh = args.mesh.open()?;
    if !volume_prefixes.is_empty() || !programs.is_empty() {
        let register = Register::read(&mesh.path)?;
        volume_prefixes.iter().try_for_each(|prefix| register.check_spelling_of_prefix(prefix))?;
        programs.iter().try_for_each(|program| register.check_spelling_of_program(program))?;
    }
    let limits = Limits {
        volume_prefixes: volume_prefixes.into_iter().collect(),
        programs: programs.into_iter().collect(),
        orders: orders.into_iter().collect(),
    };
    let limits = (limits != Limits::default()).then_some(limits);
    let authority = mesh.authority;
    let key = keys::create_signer(
        &authority,
        serial,
        limits.clone(),
        (&file, keys::KeyPurpose::Operator),
    )?;
    let (delegation, mesh) = (keys::delegation_path(&file), authority.fingerprint());
    Ok(output.print(
        &json!({"key": key, "serial": serial, "limits": limits, "mesh": mesh}),
        format_args!(
            "signing key {key}\nfor the mesh {mesh}\nNext, have the roots sign {delegation:?}."
        ),
    )?)
}
