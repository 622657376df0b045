//! A job that creates volumes with the command line, with its own key and copy of the mesh directory.

use crate::BINARY;
use anyhow::{Result, ensure};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};
use tallyguard_dev::LocalMesh;

pub struct Job {
    name: String,
    dir: PathBuf,
    /// The full names of its volumes.
    pub created: Vec<String>,
}

impl Job {
    /// Its key is limited to the names that start with its own. `original` is the directory to copy.
    pub fn new(mesh: &LocalMesh, original: &Path, folder: &Path, name: &str) -> Result<Self> {
        let job = Self { name: name.into(), dir: folder.join(name), created: Vec::new() };
        fs::create_dir_all(job.mesh())?;
        // Without the throwaway keys, for which the tools would skip some checks.
        for part in
            ["tallyguard.toml", "authority.json", "machines", "cells", "volumes.json", "volumes"]
        {
            let (mut copy, part) = (Command::new("cp"), original.join(part));
            ensure!(!part.exists() || copy.arg("-r").arg(part).arg(job.mesh()).status()?.success());
        }
        job.run(&format!(
            "signer new job.key --serial 1 --volume-prefix {name}- --order set-program"
        ))?;
        mesh.keys().sign_file(&job.dir.join("job.key.delegation"))?;
        Ok(job)
    }

    pub fn mesh(&self) -> PathBuf {
        self.dir.join("mesh")
    }

    fn run(&self, words: &str) -> Result<String> {
        let mut command = Command::new(BINARY);
        command.args(words.split(' ').map(|word| if word == "IMAGE" { BINARY } else { word }));
        command.envs([("TALLYGUARD_MESH", "mesh"), ("TALLYGUARD_SIGNING_KEY", "job.key")]);
        let output = command.current_dir(&self.dir).stdin(Stdio::null()).output()?;
        ensure!(output.status.success(), "{words}: {}", String::from_utf8_lossy(&output.stderr));
        Ok(String::from_utf8(output.stdout)?)
    }

    fn sign(&self, volumes: &str) -> Result<()> {
        let release = "--name kv --image IMAGE --security-version 1";
        self.run(&format!(
            "manifest program --new {volumes} {release} --out manifests -- enclave kv"
        ))
        .map(drop)
    }

    pub fn create_one(&mut self) -> Result<Duration> {
        let started = Instant::now();
        let name = self.run(&format!("volume name {}-{}", self.name, self.created.len()))?;
        self.sign(&format!("--volume {}", name.trim()))?;
        self.created.push(name.trim().into());
        Ok(started.elapsed())
    }

    pub fn create_many(&mut self, count: usize) -> Result<Duration> {
        let stems = (self.created.len()..).take(count).map(|it| format!("{}-{it}\n", self.name));
        fs::write(self.dir.join("stems"), String::from_iter(stems))?;
        let started = Instant::now();
        let names = self.run("volume name --stems stems")?;
        fs::write(self.dir.join("names"), &names)?;
        self.sign("--volumes names")?;
        self.created.extend(names.lines().map(String::from));
        Ok(started.elapsed())
    }

    /// Boots a few of its volumes, from first to last.
    pub fn check(&self) -> Result<()> {
        let boot = |name: &String| {
            self.run(&format!("run kv --manifest manifests/{name}.manifest --disk {name}"))
                .map(drop)
        };
        self.created.iter().step_by(self.created.len().div_ceil(10)).try_for_each(boot)
    }
}
