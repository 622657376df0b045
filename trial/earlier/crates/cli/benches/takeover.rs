//! For how long a takeover stops a busy volume: from the sending of the old `kv`'s last acked write to
//! its successor's first ack. A fenced program may be slow to print its last acks.
//!
//! `cargo bench -p tallyguard --bench takeover -- [MIB,WRITES_IN_FLIGHT,RUNS]...`. Each write is 1,000 bytes.
//! `TALLYGUARD` names another binary, which is then timed without standbys.

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use std::collections::VecDeque;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdin, ChildStdout, Command, Stdio};
use std::time::{Duration, Instant};
use tallyguard_platform::tied_command;

const VALUE_BYTES: usize = 990;
const WAYS: [Way; 4] = [Way::ColdBoot, Way::LaunchBeside, Way::PromoteStandby, Way::KillForStandby];

#[derive(Debug, Clone, Copy, PartialEq)]
enum Way {
    ColdBoot,
    LaunchBeside,
    PromoteStandby,
    KillForStandby,
}

struct Site<'a> {
    binary: &'a Path,
    folder: &'a Path,
    volume: String,
    keys: u64,
    in_flight: u64,
}

struct Kv {
    run: Child,
    input: BufWriter<ChildStdin>,
    output: BufReader<ChildStdout>,
}

fn main() -> Result<()> {
    let mut cases: Vec<String> = std::env::args().skip(1).filter(|it| it != "--bench").collect();
    if cases.is_empty() {
        cases = ["1,1,5", "1,16,5", "255,16,5", "255,1000,5"].map(String::from).into();
    }
    let other = std::env::var_os("TALLYGUARD").map(PathBuf::from);
    let ways = if other.is_some() { &WAYS[..2] } else { &WAYS };
    let binary = other.unwrap_or(env!("CARGO_BIN_EXE_tallyguard").into());
    let folder = tempfile::tempdir()?;
    let mut dev =
        Kv::spawn(tied_command(&binary).args(["dev", "--dir=mesh"]).current_dir(&folder))?;
    dev.output.read_line(&mut String::new())?;
    for (number, case) in cases.iter().enumerate() {
        let numbers = case.split(',').map(str::parse).collect::<Result<Vec<u64>, _>>()?;
        let [mib, in_flight, runs] = numbers[..] else { bail!("{case:?} is not three numbers") };
        let (volume, keys) = (format!("volume-{number}"), (mib << 20) / 1000);
        let site = Site { binary: &binary, folder: folder.path(), volume, keys, in_flight };
        println!("{mib} MiB, {in_flight} in flight: ms stopped (writes/s before)");
        site.measure(ways, runs)?;
        std::fs::remove_dir_all(folder.path().join(&site.volume))?;
    }
    Ok(())
}

impl Site<'_> {
    fn command(&self, words: &[&str]) -> Command {
        let mut command = tied_command(self.binary);
        command.current_dir(self.folder).args(words).arg(&self.volume);
        command.args(["--mesh=mesh", "--timeout=60", "--disk", &self.volume]);
        command
    }

    fn launch(&self, flags: &[&str]) -> Result<Kv> {
        Kv::spawn(self.command(&["run", "kv", "--volume"]).args(flags))
    }

    /// The writes go over every key, in an order that has no pattern for the store.
    fn key(&self, write: u64) -> String {
        format!("{:010}", write * 1_000_003 % self.keys)
    }

    /// Writes until `end` or a failure. Returns the first write that has no ack, and when the one
    /// before it was free to go.
    fn write(&self, kv: &mut Kv, first: u64, end: u64) -> (u64, Instant) {
        let (Kv { input, output, .. }, (ack, acks)) = (kv, std::sync::mpsc::channel());
        let send = move |write| {
            if write >= first + self.in_flight && acks.try_recv().is_err() {
                input.flush()?;
                acks.recv()?;
            }
            let key = self.key(write);
            writeln!(input, r#"{{"op":"put","key":"{key}","value":"{write:0VALUE_BYTES$}"}}"#)?;
            if write + 1 == end {
                input.flush()?;
            }
            anyhow::Ok(())
        };
        std::thread::scope(move |scope| {
            scope.spawn(move || (first..end).try_for_each(send));
            let (mut acked, mut times) = (first, VecDeque::from([Instant::now()]));
            while acked < end && read_answer(output).is_ok() {
                acked += 1;
                times.push_back(Instant::now());
                times.drain(..times.len().saturating_sub(self.in_flight as usize + 1));
                // The sender may have sent its last.
                let _ = ack.send(());
            }
            (acked, times[0])
        })
    }

    fn measure(&self, ways: &[Way], runs: u64) -> Result<()> {
        let mut owner = self.launch(&[])?;
        let mut boot = owner.answer()?;
        let filler = Site { in_flight: 1000, volume: self.volume.clone(), ..*self };
        let (mut next, _) = filler.write(&mut owner, 0, self.keys * 3 / 2);
        let mut lines = Vec::from_iter(ways.iter().map(|way| format!("  {way:?}:")));
        for (at, &way) in (0..runs).flat_map(|_| ways.iter().enumerate()) {
            let began = Instant::now();
            let (successor, first_ack, (unacked, last_sent)) = std::thread::scope(|scope| {
                let writer = scope.spawn(|| self.write(&mut owner, next, u64::MAX));
                let replaced = self.replace(way, &mut boot).inspect_err(|_| _ = kill(&boot));
                anyhow::Ok((replaced?, Instant::now(), writer.join().expect("it does not panic")))
            })?;
            owner = successor;
            writeln!(owner.input, "{}", json!({"op": "get", "key": self.key(unacked - 1)}))?;
            let found =
                owner.answer()?["value"].as_str().context("a key is lost")?.parse::<u64>()?;
            ensure!(found == unacked - 1, "write {found} has replaced the last that was acked");
            let rate = (unacked - next) as f64 / (last_sent - began).as_secs_f64();
            lines[at] += &format!(" {} ({rate:.0})", (first_ack - last_sent).as_millis());
            next = unacked;
        }
        println!("{}", lines.join("\n"));
        Ok(())
    }

    /// Returns the successor once it has had a write acked, and leaves its first line in `boot`.
    fn replace(&self, way: Way, boot: &mut Value) -> Result<Kv> {
        let mut standby = None;
        if let Way::PromoteStandby | Way::KillForStandby = way {
            let errors = standby.insert(self.launch(&["--standby"])?).run.stderr.as_mut();
            BufReader::new(errors.context("it is piped")?).read_line(&mut String::new())?;
        }
        std::thread::sleep(Duration::from_millis(rand::random_range(500..2000)));
        let mut promotion = None;
        match way {
            Way::ColdBoot | Way::KillForStandby => kill(boot)?,
            Way::PromoteStandby => {
                promotion = Some(Kv::spawn(&mut self.command(&["volume", "promote"]))?)
            }
            Way::LaunchBeside => {}
        }
        let mut successor = standby.map_or_else(|| self.launch(&[]), Ok)?;
        writeln!(successor.input, "{}", json!({"op": "put", "key": "first", "value": ""}))?;
        *boot = successor.answer()?;
        successor.answer()?;
        std::thread::spawn(|| drop(promotion));
        Ok(successor)
    }
}

fn kill(boot: &Value) -> Result<()> {
    let pid = boot["pid"].as_i64().and_then(|pid| Pid::from_raw(pid as i32));
    Ok(kill_process(pid.context("the first line has no pid")?, Signal::KILL)?)
}

impl Kv {
    fn spawn(command: &mut Command) -> Result<Self> {
        let mut run =
            command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
        let (input, output) = run.stdin.take().zip(run.stdout.take()).context("they are piped")?;
        Ok(Self { run, input: BufWriter::new(input), output: BufReader::new(output) })
    }

    fn answer(&mut self) -> Result<Value> {
        self.input.flush()?;
        read_answer(&mut self.output)
    }
}

fn read_answer(output: &mut impl BufRead) -> Result<Value> {
    let mut line = String::new();
    output.read_line(&mut line)?;
    let answer: Value = serde_json::from_str(&line)?;
    ensure!(answer["ok"] == true, "{answer}");
    Ok(answer)
}

impl Drop for Kv {
    fn drop(&mut self) {
        let _ = self.run.kill().and_then(|()| self.run.wait());
    }
}
