//! One file for each command. Each has its `Args`, and a `run` that calls into a library.

mod attack;
mod attest;
mod bench;
mod cell;
mod check;
mod completions;
mod config;
mod demo;
mod dev;
mod events;
mod init;
mod keeper;
mod machine;
mod manifest;
mod node;
mod order;
mod pack;
mod placement;
mod proof;
mod proxy;
mod recover;
mod relay;
mod rollout;
mod root;
mod run;
mod run_addresses;
mod run_copies;
mod signer;
mod sim;
mod status;
mod store;
mod stores;
mod volume;

use crate::output::OutputMode;
use crate::service::platform;
use crate::signals;

#[derive(clap::Subcommand)]
pub enum CliCommand {
    Demo(demo::Args),
    Attack(attack::Args),
    Dev(dev::Args),
    Pack(pack::Args),
    Run(run::Args),
    Status(status::Args),
    Events(events::Args),
    Volume(volume::Args),
    Attest(attest::Args),
    Proxy(proxy::Args),
    Proof(proof::Args),
    Root(root::Args),
    Machine(machine::Args),
    Init(init::Args),
    Signer(signer::Args),
    Config(config::Args),
    Cell(cell::Args),
    Stores(stores::Args),
    Manifest(manifest::Args),
    Platform(platform::Args),
    Node(node::Args),
    Keeper(keeper::Args),
    Store(store::Args),
    /// Run a host's agent, which takes its programs' requests to the mesh.
    Agent(relay::Args),
    /// Run a gateway, which packs the requests of many agents. It uses one core; run several.
    Gateway(relay::Args),
    Order(order::Args),
    Rollout(rollout::Args),
    Recover(recover::Args),
    Bench(Box<bench::Args>),
    Check(check::Args),
    Sim(sim::Args),
    Completions(completions::Args),
}

impl CliCommand {
    pub fn run(self, output: OutputMode) -> anyhow::Result<()> {
        match self {
            Self::Node(_) | Self::Keeper(_) | Self::Store(_) => signals::survive_strays()?,
            Self::Agent(_) | Self::Gateway(_) => signals::stop_only_when_told()?,
            Self::Dev(_) | Self::Run(_) => signals::survive_strays_but_hang_up()?,
            _ => {}
        }
        match self {
            Self::Demo(args) => demo::run(args, output),
            Self::Attack(args) => attack::run(args, output),
            Self::Dev(args) => dev::run(args, output),
            Self::Pack(args) => pack::run(args, output),
            Self::Run(args) => run::run(args, output),
            Self::Status(args) => status::run(args, output),
            Self::Events(args) => events::run(args, output),
            Self::Volume(args) => volume::run(args, output),
            Self::Attest(args) => attest::run(args, output),
            Self::Proxy(args) => proxy::run(args, output),
            Self::Proof(args) => proof::run(args, output),
            Self::Root(args) => root::run(args, output),
            Self::Machine(args) => machine::run(args, output),
            Self::Init(args) => init::run(args, output),
            Self::Signer(args) => signer::run(args, output),
            Self::Config(args) => config::run(args, output),
            Self::Cell(args) => cell::run(args, output),
            Self::Stores(args) => stores::run(args, output),
            Self::Manifest(args) => manifest::run(args, output),
            Self::Platform(args) => platform::run(args, output),
            Self::Node(args) => node::run(args, output),
            Self::Keeper(args) => keeper::run(args, output),
            Self::Store(args) => store::run(args, output),
            Self::Agent(args) => relay::run(relay::RelayKind::Agent, args, output),
            Self::Gateway(args) => relay::run(relay::RelayKind::Gateway, args, output),
            Self::Order(args) => order::run(args, output),
            Self::Rollout(args) => rollout::run(args, output),
            Self::Recover(args) => recover::run(args, output),
            Self::Bench(args) => bench::run(*args, output),
            Self::Check(args) => check::run(args, output),
            Self::Sim(args) => sim::run(args, output),
            Self::Completions(args) => completions::run(args, output),
        }
    }
}
