//! The signed arguments of `limiter` and `vault`.

use clap::Parser;
use std::time::Duration;
use tallyguard_channel::KeyPin;
use tallyguard_time::TimeKey;

#[derive(clap::Args)]
pub struct ServiceArgs {
    /// Serve HTTPS, and nothing else, to the caller whose key has this pin. It may be repeated.
    #[arg(long = "caller", value_name = "sha256//BASE64")]
    pub callers: Vec<KeyPin>,
    // `TimeServers::of` reads the next two from the manifest.
    /// The public key of a Roughtime server. It may be repeated.
    #[arg(long, value_name = "KEY", requires = "timed")]
    time_key: Vec<TimeKey>,
    /// How many time servers must agree. The default is a majority.
    #[arg(long, value_name = "K", requires = "time_key")]
    time_quorum: Option<usize>,
}

/// Keeps a secret behind a PIN, with a budget of attempts.
#[derive(Parser)]
pub struct LimiterArgs {
    /// How long an account stays locked, such as `15m`. The default is for ever.
    #[arg(long, value_name = "DURATION", value_parser = duration, requires = "time_key", group = "timed")]
    pub lockout: Option<Duration>,
    #[command(flatten)]
    pub service: ServiceArgs,
}

/// Keeps Ed25519 keys, and signs with them.
#[derive(Parser)]
pub struct VaultArgs {
    /// How many signatures each key may make in any 24 hours.
    #[arg(long, value_name = "COUNT", requires = "time_key", group = "timed")]
    #[arg(value_parser = clap::value_parser!(u64).range(1..))]
    pub daily_limit: Option<u64>,
    /// Another length for the limit's day.
    #[arg(long, value_name = "DURATION", value_parser = duration, default_value = "24h")]
    #[arg(requires = "daily_limit")]
    pub window: Duration,
    #[command(flatten)]
    pub service: ServiceArgs,
}

fn duration(text: &str) -> Result<Duration, &'static str> {
    let parsed = humantime::parse_duration(text).ok().filter(|it| !it.is_zero());
    parsed.ok_or("expected a duration above zero, such as 30s, 15m or 24h")
}

/// Whether `sample` would start with these arguments. The error says why not.
pub fn check_args(sample: &str, args: &[String]) -> Result<(), clap::Error> {
    let words = std::iter::once(sample).chain(args.iter().map(String::as_str));
    match sample {
        "limiter" => LimiterArgs::try_parse_from(words).map(drop),
        "vault" => VaultArgs::try_parse_from(words).map(drop),
        _ if args.is_empty() => Ok(()),
        _ => {
            let why = format!("{sample} takes no arguments\n");
            Err(clap::Error::raw(clap::error::ErrorKind::UnknownArgument, why))
        }
    }
}

/// This launch's, which follow `enclave SAMPLE`.
pub fn own<A: Parser>() -> Result<A, tallyguard_sdk::Error> {
    let parsed = A::try_parse_from(std::env::args_os().skip(2));
    parsed.map_err(|why| {
        tallyguard_sdk::Error::BadLaunch(format!("in the manifest's arguments: {why}"))
    })
}
