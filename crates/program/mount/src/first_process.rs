//! The enclosure's first process. When it exits, the kernel kills all the others.

use crate::exit_codes::HiddenCodes;
use crate::orders::{EnclosureOrder, InnerSocket, ProgramStarted};
use crate::plan::MountPlan;
use crate::{filter, sys, unpacking};
use rustix::fs::{Mode, OFlags, open};
use rustix::net::{AddressFamily, SocketFlags, SocketType, socket_with};
use rustix::process::{Pid, Signal, WaitOptions, kill_process, wait};
use std::io::{self, PipeWriter, Write, stdin};
use std::os::fd::AsFd;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{Command, ExitCode, ExitStatus, Stdio};
use std::sync::mpsc;
use tallyguard_enclave::channel;
use tallyguard_enclave::enclosure::{Unpack, UnpackOutcome};
use tallyguard_files::WriteCall;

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
            (EnclosureOrder::FindWrite(thread), []) => {
                channel::send(stdin(), &WriteCall::of(thread)?, &[])?;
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
    let (tell, told) = mpsc::channel();
    let name = plan.program.clone();
    std::thread::Builder::new().spawn(move || {
        match HiddenCodes::begin().and_then(|it| Ok((it, command.process_group(0).spawn()?))) {
            Ok((codes, program)) => {
                let program = Pid::from_child(&program);
                let _ = tell.send(Ok(program));
                end_with(program, &codes, output)
            }
            Err(why) => {
                let _ = writeln!(output, "tallyguard: cannot start {name:?}: {why}");
                tell.send(Err(why))
            }
        }
    })?;
    told.recv().map_err(io::Error::other)?
}

fn end_with(program: Pid, codes: &HiddenCodes, mut output: PipeWriter) -> ! {
    // Every orphan of the namespace is this process's child.
    let mut ends =
        std::iter::from_fn(|| rustix::io::retry_on_intr(|| wait(WaitOptions::empty())).ok()?)
            .filter(|(_, status)| !status.stopped())
            .map(|(pid, status)| (pid, codes.reveal(pid, ExitStatus::from_raw(status.as_raw()))));
    if let Some((_, status)) = ends.find(|(pid, _)| *pid == program) {
        let _ = writeln!(output, "tallyguard: the program has ended ({status})");
    }
    // The others go first, since the file server may still ask about a write of theirs.
    sys::kill_all_others();
    ends.for_each(drop);
    std::process::exit(0)
}
