//! One file for each command. Each has its `Args`, and a `run` that calls into a library.

mod check;
mod completions;
mod demo;
mod dev;
mod platform;
mod relay;
mod run;
mod status;

use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum Command {
    Demo(demo::Args),
    Check(check::Args),
    Platform(platform::Args),
    /// Run a host's agent, which takes its programs' requests to the mesh.
    Agent(relay::Args),
    /// Run a gateway, which packs the requests of many agents. It uses one core; run several.
    Gateway(relay::Args),
    Dev(dev::Args),
    Run(run::Args),
    Status(status::Args),
    Completions(completions::Args),
}

impl Command {
    pub fn run(self, output: Output) -> anyhow::Result<()> {
        match self {
            Self::Demo(args) => demo::run(args, output),
            Self::Check(args) => check::run(args, output),
            Self::Platform(args) => platform::run(args, output),
            Self::Agent(args) | Self::Gateway(args) => relay::run(args, output),
            Self::Dev(args) => dev::run(args, output),
            Self::Run(args) => run::run(args, output),
            Self::Status(args) => status::run(args, output),
            Self::Completions(args) => completions::run(args, output),
        }
    }
}
