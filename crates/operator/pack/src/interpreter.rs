//! The Python that a pack is made for.

use crate::Unpackable;
use anyhow::{Result, ensure};
use serde::Deserialize;
use std::path::Path;
use std::process::Command;

const DESCRIBE: &str = "import json, os, sys
print(json.dumps(dict(
    path=os.path.realpath(sys.executable),
    version=sys.version_info[:2],
    cache_tag=sys.implementation.cache_tag,
)))";

#[derive(Deserialize)]
pub struct Interpreter {
    /// The executable itself, behind any link, wrapper or virtual environment.
    pub path: String,
    version: (u32, u32),
    /// Such as `cpython-311`.
    pub cache_tag: String,
}

impl Interpreter {
    pub fn ask(python: &Path) -> Result<Self> {
        let refusal = |why: &str| {
            Unpackable(format!("{python:?} {why}; name Python 3.11 or later with --python"))
        };
        let answer = Command::new(python).args(["-I", "-S", "-c", DESCRIBE]).output();
        let answer = answer.map_err(|why| refusal(&format!("does not run: {why}")))?;
        let found: Self =
            serde_json::from_slice(&answer.stdout).map_err(|_| refusal("is not Python 3"))?;
        ensure!(found.version >= (3, 11), refusal("is too old"));
        Ok(found)
    }

    /// Runs `script` alike for every user, and each time.
    pub fn command(&self, script: &str) -> Command {
        let mut command = Command::new(&self.path);
        command.env_clear().env("PYTHONHASHSEED", "0").args(["-sSP", "-Wignore", "-c", script]);
        command
    }
}
