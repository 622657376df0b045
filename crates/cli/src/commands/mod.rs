//! One file for each command. Each has its `Args`, and a `run` that calls into a library.

mod completions;

use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum Command {
    Completions(completions::Args),
}

impl Command {
    pub fn run(self, output: Output) -> anyhow::Result<()> {
        match self {
            Self::Completions(args) => completions::run(args, output),
        }
    }
}
