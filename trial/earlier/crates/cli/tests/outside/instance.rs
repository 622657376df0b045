//! One `tallyguard run`, and the record of all that passes through it.

use crate::model::Request;
use crate::process::{Owned, TIMEOUT, Target, until};
use crate::record::{Answer, Call, Disk, Launch};
use std::io::{BufRead, BufReader, Write};
use std::process::{ChildStdout, Command, Stdio};
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::time::Instant;

pub struct Instance {
    run: Owned,
    lines: Receiver<Answer>,
    /// Known once it has booted.
    pub enclave: Option<Target>,
    answered: usize,
    launch: Launch,
}

impl Instance {
    pub fn start(command: &mut Command, disk: Disk) -> Self {
        let started = Instant::now();
        let mut run = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let (output, (sender, lines)) = (run.stdout.take().unwrap(), channel());
        std::thread::spawn(move || stamp_lines(output, &sender));
        let launch = Launch {
            disk,
            started,
            boot: None,
            calls: vec![],
            last_words: None,
            ended: started,
            exit_code: None,
        };
        Self { run: Owned(run), lines, enclave: None, answered: 0, launch }
    }

    pub fn boots(&mut self) -> bool {
        self.hear();
        self.enclave = self.launch.boot.as_ref().and_then(|boot| Target::named_in(&boot.json));
        self.launch.epoch().is_some()
    }

    pub fn send(&mut self, requests: impl IntoIterator<Item = Request>) {
        for request in requests {
            let line = format!("{}\n", request.json());
            self.launch.calls.push(Call { sent: Instant::now(), request, answer: None });
            // A program that has exited leaves the call unanswered, which the record shows.
            let _ = self.run.0.stdin.as_ref().unwrap().write_all(line.as_bytes());
        }
    }

    /// Waits for every answer, and gives the last. Gives nothing if the program ends first.
    pub fn settle(&mut self) -> Option<&Answer> {
        while self.answered < self.launch.calls.len() && self.hear() {}
        self.launch.calls.last()?.answer.as_ref()
    }

    /// Ends its input, and waits until it exits.
    pub fn close(mut self) -> Launch {
        drop(self.run.0.stdin.take());
        while self.hear() {}
        let status = until("a program exits", || self.run.0.try_wait().unwrap());
        Launch { ended: Instant::now(), exit_code: status.code(), ..self.launch }
    }

    pub fn kill(mut self) -> Launch {
        match &self.enclave {
            Some(enclave) => enclave.kill(),
            None => self.run.0.kill().unwrap(),
        }
        Launch { exit_code: None, ..self.close() }
    }

    fn hear(&mut self) -> bool {
        let answer = match self.lines.recv_timeout(TIMEOUT) {
            Ok(answer) => Some(answer),
            Err(RecvTimeoutError::Disconnected) => return false,
            Err(RecvTimeoutError::Timeout) => panic!("a program ignores its timeout"),
        };
        if self.launch.boot.is_none() {
            self.launch.boot = answer;
        } else if let Some(call) = self.launch.calls.get_mut(self.answered) {
            call.answer = answer;
            self.answered += 1;
        } else {
            let is_allowed = answer.as_ref().is_some_and(Answer::tells_of_a_recovery);
            assert!(is_allowed && self.launch.last_words.is_none(), "nobody asked for {answer:?}");
            self.launch.last_words = answer;
        }
        true
    }
}

/// A line that a kill has cut short is no answer.
fn stamp_lines(output: ChildStdout, sender: &Sender<Answer>) {
    let (mut output, mut line) = (BufReader::new(output), String::new());
    while output.read_line(&mut line).is_ok() && line.ends_with('\n') {
        let json = serde_json::from_str(&line).unwrap_or_else(|_| line.clone().into());
        let _ = sender.send(Answer { at: Instant::now(), json });
        line.clear();
    }
}
