//! Gives a running node whichever directory its data path leads to, since a restart would cost it
//! its memory.
//!
//! The node acks until it hears of a change. So this has a thread of its own, and tells the node
//! before it does anything that can fail or wait.

use crate::data_dir::sync_path;
use crate::node_input::NodeInput;
use std::convert::Infallible;
use std::io::{self, ErrorKind};
use std::path::{Component, Path, PathBuf};
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::time::Duration;
use tallyguard_control::settings::Instruction;
use tallyguard_enclave::Dir;

const PERIOD: Duration = Duration::from_millis(250);

/// Dropping it ends the thread.
#[derive(Debug)]
pub(crate) struct PathWatch {
    _running: Sender<Infallible>,
}

pub(crate) struct PathFollower {
    pub path: PathBuf,
    /// What the node was last given, until the path leads elsewhere. While it is open, no other
    /// directory can get its id.
    pub given: Option<Dir>,
    pub node: NodeInput,
    /// As in [`tallyguard_control::settings::Listening`].
    pub heeds_path: bool,
}

impl PathFollower {
    pub fn start(self) -> io::Result<PathWatch> {
        let ((running, stopped), span) = (channel(), tracing::Span::current());
        std::thread::Builder::new().spawn(move || span.in_scope(|| self.run(&stopped)))?;
        Ok(PathWatch { _running: running })
    }

    fn run(mut self, stopped: &Receiver<Infallible>) {
        let mut last_problem = None;
        while stopped.recv_timeout(PERIOD) == Err(RecvTimeoutError::Timeout) {
            let problem = self.follow().err().map(|why| why.to_string());
            if let Some(why) = problem.as_ref().filter(|_| problem != last_problem) {
                tracing::error!(path = ?self.path, why, "cannot follow the data path; still trying");
            }
            last_problem = problem;
        }
    }

    fn follow(&mut self) -> io::Result<()> {
        let path = without_dead_ends(&self.path);
        let found = Dir::at(&path);
        let is_found = |given: &mut Dir| found.as_ref().is_ok_and(|it| it.is_named_as(given));
        if self.given.take_if(|given| !is_found(given)).is_some() && self.heeds_path {
            self.node.send(Instruction::PathLeadsElsewhere)?;
        }
        if self.given.is_none() {
            let dir = found?;
            sync_path(&path)?;
            self.node.hand_over(Instruction::ChangeDirectory, &dir)?;
            self.given = Some(dir);
        }
        Ok(())
    }
}

/// Leaves out each missing directory that the path would only enter and leave. A config's `../data`
/// passes through the mesh directory, which a running node does not need.
fn without_dead_ends(path: &Path) -> PathBuf {
    let is_missing =
        |path: &Path| path.symlink_metadata().is_err_and(|why| why.kind() == ErrorKind::NotFound);
    path.components().fold(PathBuf::new(), |mut walked, step| {
        match step {
            Component::ParentDir if walked.file_name().is_some() && is_missing(&walked) => {
                walked.pop();
            }
            step => walked.push(step),
        }
        walked
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_missing_directory_is_left_out_and_never_a_link() {
        let scratch = tempfile::tempdir().unwrap();
        let at = |path| scratch.path().join(path);
        std::os::unix::fs::symlink("elsewhere/mesh", at("link")).unwrap();
        assert_eq!(without_dead_ends(&at("missing/too/../../data")), at("data"));
        for path in [at("link/../data"), at("missing/data"), "../../data".into()] {
            assert_eq!(without_dead_ends(&path), path);
        }
    }
}
