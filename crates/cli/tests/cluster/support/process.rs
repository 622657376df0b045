//! Child processes that talk in lines.

use super::{BINARY, TIMEOUT, eventually};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use std::io::{BufRead, BufReader, Read, Write};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::{fs, thread};

/// The binary under test. The child dies with the thread that spawns it.
pub fn tallyguard() -> Command {
    tallyguard_platform::tied_command(BINARY)
}

#[derive(Debug)]
pub struct Outcome {
    /// None after a signal.
    pub code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

/// Runs a command to its end, with no input.
pub fn run(command: &mut Command) -> Outcome {
    let output = command.stdin(Stdio::null()).output().unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    Outcome { code: output.status.code(), stdout: text(output.stdout), stderr: text(output.stderr) }
}

impl Outcome {
    #[track_caller]
    pub fn ok(self) -> Self {
        assert_eq!(self.code, Some(0), "{self:#?}");
        self
    }

    /// Asserts the exit code, and that the error says `words`.
    #[track_caller]
    pub fn fails(self, code: i32, words: &str) -> Self {
        let logged =
            self.stderr.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
        let messages =
            String::from_iter(logged.filter_map(|it| it["message"].as_str().map(String::from)));
        let says_them = self.stderr.contains(words) || messages.contains(words);
        assert!(self.code == Some(code) && says_them, "{self:#?}");
        self
    }

    #[track_caller]
    pub fn json(&self) -> Value {
        serde_json::from_str(&self.stdout).unwrap_or_else(|error| panic!("{error}: {self:#?}"))
    }
}

/// A running child. Its standard error is shown if the test fails.
pub struct Process {
    child: Child,
    lines: Receiver<String>,
    error_lines: Receiver<String>,
}

impl Process {
    pub fn spawn(command: &mut Command) -> Self {
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut child = command.spawn().unwrap();
        let (sender, lines) = mpsc::channel();
        for_each_line(child.stdout.take().unwrap(), move |line| drop(sender.send(line)));
        let (pid, (sender, error_lines)) = (child.id(), mpsc::channel());
        for_each_line(child.stderr.take().unwrap(), move |line| {
            eprintln!("[{pid}] {line}");
            drop(sender.send(line));
        });
        Self { child, lines, error_lines }
    }

    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    /// False if the child has closed its input.
    pub fn write_line(&mut self, line: &str) -> bool {
        self.child.stdin.as_mut().unwrap().write_all(format!("{line}\n").as_bytes()).is_ok()
    }

    /// None at the end of its output.
    #[track_caller]
    pub fn read_line(&mut self) -> Option<String> {
        match self.lines.recv_timeout(TIMEOUT) {
            Err(RecvTimeoutError::Timeout) => panic!("process {} is silent", self.pid()),
            line => line.ok(),
        }
    }

    #[track_caller]
    pub fn await_error_line(&mut self, words: &str) -> String {
        let mut lines = std::iter::from_fn(|| self.error_lines.recv_timeout(TIMEOUT).ok());
        let found = lines.find(|line| line.contains(words));
        found.unwrap_or_else(|| panic!("it never said {words:?}"))
    }

    /// What it has yet to say on standard error, up to the end.
    pub fn rest_of_errors(&mut self) -> String {
        let lines = std::iter::from_fn(|| self.error_lines.recv_timeout(TIMEOUT).ok());
        Vec::from_iter(lines).join("\n")
    }

    pub fn end_input(&mut self) {
        self.child.stdin.take();
    }

    #[track_caller]
    pub fn expect_ready(mut self) -> Self {
        let line = std::iter::from_fn(|| self.read_line()).find(|it| !it.starts_with("waiting:"));
        assert!(line.as_ref().is_some_and(|line| line.starts_with("ready")), "{line:?}");
        self
    }

    /// Closes its input and waits. The exit code is None after a signal.
    pub fn finish(&mut self) -> Option<i32> {
        self.end_input();
        eventually("the process exits", || self.child.try_wait().unwrap()).code()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

fn for_each_line(from: impl Read + Send + 'static, each: impl FnMut(String) + Send + 'static) {
    thread::spawn(move || BufReader::new(from).lines().map_while(Result::ok).for_each(each));
}

#[track_caller]
pub fn signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}

/// The state and the parent, from `/proc`.
fn stat(pid: u32) -> Option<(char, u32)> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let mut fields = stat.rsplit_once(") ")?.1.split(' ');
    Some((fields.next()?.parse().ok()?, fields.next()?.parse().ok()?))
}

/// A zombie is not alive.
pub fn is_alive(pid: u32) -> bool {
    stat(pid).is_some_and(|(state, _)| !"ZX".contains(state))
}

/// Returns once every thread of the process has stopped, which the signal alone does not wait for.
pub fn freeze(pid: u32) {
    signal(pid, Signal::STOP);
    for thread in fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten() {
        let thread = thread.file_name().to_str().unwrap().parse().unwrap();
        while stat(thread).is_some_and(|(state, _)| state != 'T') {
            std::thread::yield_now();
        }
    }
}

pub fn descendants(of: u32) -> Vec<u32> {
    let pids = fs::read_dir("/proc").unwrap().flatten();
    let pids = pids.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
    fn below(of: u32, parents: &[(u32, u32)]) -> Vec<u32> {
        let children = parents.iter().filter(|it| it.1 == of).map(|it| it.0);
        children.flat_map(|child| below(child, parents).into_iter().chain([child])).collect()
    }
    below(of, &Vec::from_iter(pids.filter_map(|pid| Some((pid, stat(pid)?.1)))))
}
