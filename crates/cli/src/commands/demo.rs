use crate::arena::Arena;
use crate::output::OutputMode;
use std::path::Path;
use tallyguard_platform::OWN_IMAGE;

/// Start a mesh, attack it as a hostile host would, and show each attack fail.
///
/// It exits 0 only if every scene ends as it should, and leaves nothing running or on disk.
#[derive(clap::Args)]
pub struct Args {}

pub fn run(Args {}: Args, output: OutputMode) -> anyhow::Result<()> {
    Arena::host(output, play)
}

fn play(arena: Arena) -> anyhow::Result<()> {
    let (dir, image) = (arena.mesh_dir(), Path::new(OWN_IMAGE));
    let story = tallyguard_adversary::demo::play(&dir, image, &mut |line| arena.narrate(line))?;
    arena.conclude(&story, story.ok)
}
