use crate::args::TimeoutArg;
use crate::failure::Failure;
use crate::output::OutputMode;
use crate::trust::{LaunchFacts, TrustArgs};
use anyhow::Result;
use serde::Serialize;
use std::fmt;
use std::path::PathBuf;
use tallyguard_channel::{ChannelError, attest};
use tallyguard_ops::files::document::replace_file;

/// Check who answers at a program's URL, and give the certificate and the pin to call it with.
///
/// Both hold until the program is launched again. A host can lead the URL to any program of the fleet,
/// so it needs --manifest, or --program and --volume. It exits 1 if the server is not to be trusted, and
/// 3 if it gave no quote in time.
#[derive(clap::Args)]
pub struct Args {
    /// Such as `https://localhost:8443`.
    url: String,
    /// Write the certificate here, for curl's --cacert.
    #[arg(long, value_name = "FILE")]
    certificate: Option<PathBuf>,
    /// Write the pin here, for curl's --pinnedpubkey "$(cat FILE)".
    #[arg(long, value_name = "FILE")]
    pin: Option<PathBuf>,
    #[command(flatten)]
    timeout: TimeoutArg,
    #[command(flatten)]
    trust: TrustArgs,
}

#[derive(Serialize)]
struct AttestReport {
    ok: bool,
    pin: String,
    certificate: String,
    #[serde(flatten)]
    launch: LaunchFacts,
}

pub fn run(args: Args, output: OutputMode) -> Result<()> {
    args.trust.require_names()?;
    let trust = args.trust.load()?;
    let server = attest(&args.url, &trust, args.timeout.timeout).map_err(explain)?;
    let (pin, certificate) = (server.pin.to_string(), server.certificate_pem());
    for (path, text) in [(&args.certificate, &certificate), (&args.pin, &format!("{pin}\n"))] {
        path.iter().try_for_each(|path| replace_file(path, text.as_bytes(), false))?;
    }
    let report =
        AttestReport { ok: true, pin, certificate, launch: LaunchFacts::of(&server.quote.token)? };
    Ok(output.print(&report, &report)?)
}

pub fn explain(why: ChannelError) -> anyhow::Error {
    match why {
        ChannelError::BadArgument(_) => Failure::usage(why).into(),
        ChannelError::NoQuote(_) => Failure::new(why.code(), why).into(),
        _ => anyhow::Error::new(why),
    }
}

impl fmt::Display for AttestReport {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let LaunchFacts { program, volume, .. } = &self.launch;
        writeln!(
            f,
            "The program {program:?} answers there, as the owner of the volume {volume:?}."
        )?;
        writeln!(f, "{}\n  pin               {}", self.launch, self.pin)?;
        f.write_str(self.certificate.trim_end())
    }
}
