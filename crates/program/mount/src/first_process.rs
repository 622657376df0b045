//! The enclosure's first process. When it exits, the kernel kills all the others.

use crate::orders::{EnclosureOrder, InnerSocket, ProgramStarted};
use crate::plan::MountPlan;
use crate::{filter, unpacking};
use rustix::fs::{Mode, OFlags, open};
use rustix::net::{AddressFamily, SocketFlags, SocketType, socket_with};
use rustix::process::{Pid, Signal, WaitOptions, kill_process, wait};
use std::io::{self, PipeWriter, Write, stdin};
use std::os::fd::AsFd;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{Command, ExitCode, ExitStatus, Stdio};
use tallyguard_enclave::channel;
use tallyguard_enclave::enclosure::{Unpack, UnpackOutcome};

/// It returns when the file server has gone.
pub fn main() -> ExitCode {
    prepare().and_then(|plan| obey(&plan)).map_or(ExitCode::FAILURE, |()| ExitCode::SUCCESS)
}

fn prepare() -> io::Result<MountPlan> {
    let (Unpack, [pack]) = channel::receive(stdin())?;
    let plan = filter::apply().map_err(io::Error::other).and_then(|()| unpacking::unpack(&pack));
    let answer: UnpackOutcome = match &plan {
        Ok(plan) => Ok(plan.directory.clone()),
        Err(why) => Err(format!("cannot unpack the program's files: {why}")),
    };
    channel::send(stdin(), &answer, &[]).and(plan)
}

fn obey(plan: &MountPlan) -> io::Result<()> {
    let mut program = None;
    loop {
        let signal = match channel::receive(stdin())? {
            (EnclosureOrder::Start, []) => {
                let (reader, output) = io::pipe()?;
                let flags = OFlags::PATH | OFlags::CLOEXEC;
                let directory = open(&plan.directory, flags, Mode::empty())?;
                channel::send(stdin(), &ProgramStarted, &[reader.as_fd(), directory.as_fd()])?;
                program = Some(start(plan, output)?);
                continue;
            }
            (EnclosureOrder::LendSocket, []) => {
                let (family, kind) = (AddressFamily::INET, SocketType::STREAM);
                let socket = socket_with(family, kind, SocketFlags::CLOEXEC, None)?;
                channel::send(stdin(), &InnerSocket, &[socket.as_fd()])?;
                continue;
            }
            (EnclosureOrder::Terminate, []) => Signal::TERM,
            (EnclosureOrder::Interrupt, []) => Signal::INT,
        };
        // If it has just ended, this process is about to.
        let _ = program.map(|program| kill_process(program, signal));
    }
}

fn start(plan: &MountPlan, mut output: PipeWriter) -> io::Result<Pid> {
    let mut command = Command::new(&plan.program);
    command.args(&plan.args).env_clear().envs(&plan.environment).current_dir(&plan.directory);
    command.stdin(Stdio::null()).stdout(output.try_clone()?).stderr(output.try_clone()?);
    let program = command.process_group(0).spawn().inspect_err(|why| {
        let _ = writeln!(output, "tallyguard: cannot start {:?}: {why}", plan.program);
    })?;
    let program = Pid::from_child(&program);
    std::thread::Builder::new().spawn(move || {
        // Every orphan of the namespace is this process's child.
        let ends =
            std::iter::from_fn(|| rustix::io::retry_on_intr(|| wait(WaitOptions::empty())).ok()?);
        if let Some((_, status)) = { ends }.find(|(pid, _)| *pid == program) {
            let status = ExitStatus::from_raw(status.as_raw());
            let _ = writeln!(output, "tallyguard: the program has ended ({status})");
        }
        std::process::exit(0);
    })?;
    Ok(program)
}
