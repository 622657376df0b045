//! A sample program, talked to as its users do.

use super::Process;
use serde_json::{Value, json};
use std::process::Command;

pub struct Program {
    pub process: Process,
    /// Its first line.
    pub boot: Value,
}

impl Program {
    /// Returns once the program has booted or refused to.
    #[track_caller]
    pub fn start(command: &mut Command) -> Self {
        Self::of(Process::spawn(command))
    }

    #[track_caller]
    pub fn of(process: Process) -> Self {
        let mut program = Self { process, boot: Value::Null };
        program.boot = program.receive().expect("the program prints the result of its boot");
        program
    }

    #[track_caller]
    pub fn booted(self) -> Self {
        assert_eq!(self.boot["ok"], true, "{}", self.boot);
        self
    }

    /// Asserts that the boot failed with this `error` and exit code.
    #[track_caller]
    pub fn refused(mut self, error: &str, code: i32) {
        assert_eq!(self.boot["error"], error, "{}", self.boot);
        assert_eq!(self.finish(), Some(code));
    }

    /// The enclave's process.
    pub fn pid(&self) -> u32 {
        self.boot["pid"].as_u64().unwrap() as u32
    }

    /// False if the program has gone.
    pub fn send(&mut self, request: &Value) -> bool {
        self.process.write_line(&request.to_string())
    }

    /// None if the program has gone.
    #[track_caller]
    pub fn receive(&mut self) -> Option<Value> {
        self.process.read_line().map(|line| serde_json::from_str(&line).unwrap())
    }

    #[track_caller]
    pub fn call(&mut self, request: Value) -> Value {
        self.send(&request);
        self.receive().unwrap_or_else(|| panic!("no answer to {request}"))
    }

    /// Asserts that `kv` acks the write, and returns its counter.
    #[track_caller]
    pub fn put(&mut self, key: &str, value: &str) -> u64 {
        let answer = self.call(json!({"op": "put", "key": key, "value": value}));
        answer["counter"].as_u64().unwrap_or_else(|| panic!("the write failed: {answer}"))
    }

    /// Asserts that `kv` confirms the read.
    #[track_caller]
    pub fn get(&mut self, key: &str) -> Option<String> {
        let answer = self.call(json!({"op": "get", "key": key}));
        assert_eq!(answer["ok"], true, "{answer}");
        answer["value"].as_str().map(str::to_owned)
    }

    /// Ends its input, and returns its exit code.
    pub fn finish(&mut self) -> Option<i32> {
        self.process.finish()
    }
}
