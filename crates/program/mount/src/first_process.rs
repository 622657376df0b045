//! The enclosure's first process. When it exits, the kernel kills all the others.

use crate::exit_code::ExitCodePage;
use crate::orders::{EnclosureOrder, InnerSocket, ProgramRuns, ProgramStarted, WrittenBytes};
use crate::plan::MountPlan;
use crate::{filter, unpacking, write_call};
use rustix::fs::{MemfdFlags, Mode, OFlags, memfd_create, open};
use rustix::net::{AddressFamily, SocketFlags, SocketType, socket_with};
use rustix::process::{Pid, PidfdFlags, Signal, WaitOptions, kill_process, pidfd_open, wait};
use std::fs::File;
use std::io::{self, PipeWriter, Write, stdin};
use std::os::fd::AsFd;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{Command, ExitCode, ExitStatus, Stdio};
use std::sync::Arc;
use tallyguard_enclave::channel;
use tallyguard_enclave::enclosure::{Unpack, UnpackOutcome};

/// It returns when the file server has gone.
pub fn main() -> ExitCode {
    prepare()
        .and_then(|(plan, page)| obey(&plan, &page.into()))
        .map_or(ExitCode::FAILURE, |()| ExitCode::SUCCESS)
}

fn prepare() -> io::Result<(MountPlan, ExitCodePage)> {
    let (Unpack, [pack]) = channel::receive(stdin())?;
    let plan = filter::apply().map_err(io::Error::other).and_then(|()| unpacking::unpack(&pack));
    let plan = plan.and_then(|plan| Ok((plan, ExitCodePage::install()?)));
    let answer: UnpackOutcome = match &plan {
        Ok((plan, _)) => Ok(plan.directory.clone()),
        Err(why) => Err(format!("cannot unpack the program's files: {why}")),
    };
    channel::send(stdin(), &answer, &[]).and(plan)
}

fn obey(plan: &MountPlan, page: &Arc<ExitCodePage>) -> io::Result<()> {
    let mut program = None;
    loop {
        let signal = match channel::receive(stdin())? {
            (EnclosureOrder::Start, []) => {
                let (reader, output) = io::pipe()?;
                let flags = OFlags::PATH | OFlags::CLOEXEC;
                let directory = open(&plan.directory, flags, Mode::empty())?;
                channel::send(stdin(), &ProgramStarted, &[reader.as_fd(), directory.as_fd()])?;
                program = Some(start(plan, output, page.clone())?);
                continue;
            }
            (EnclosureOrder::LendSocket, []) => {
                let (family, kind) = (AddressFamily::INET, SocketType::STREAM);
                let socket = socket_with(family, kind, SocketFlags::CLOEXEC, None)?;
                channel::send(stdin(), &InnerSocket, &[socket.as_fd()])?;
                continue;
            }
            (EnclosureOrder::ReadWrite { offset }, []) => {
                tell_of_a_write(program, offset)?;
                continue;
            }
            (EnclosureOrder::Terminate, []) => Signal::TERM,
            (EnclosureOrder::Interrupt, []) => Signal::INT,
        };
        // If it has just ended, this process is about to.
        let _ = program.map(|program| kill_process(program, signal));
    }
}

fn tell_of_a_write(program: Option<Pid>, offset: u64) -> io::Result<()> {
    let mut file = File::from(memfd_create("write", MemfdFlags::CLOEXEC)?);
    let answer = match program.map_or(Ok(None), |it| write_call::bytes_of(it, offset)) {
        Ok(Some(bytes)) => file.write_all(&bytes).map(|()| WrittenBytes::Read)?,
        Ok(None) => WrittenBytes::LeftAlone,
        Err(why) if why.raw_os_error() == Some(libc::EFAULT) => WrittenBytes::Unreadable,
        Err(why) => return Err(why),
    };
    channel::send(stdin(), &answer, &[file.as_fd()])
}

fn start(plan: &MountPlan, mut output: PipeWriter, page: Arc<ExitCodePage>) -> io::Result<Pid> {
    let mut command = Command::new(&plan.program);
    command.args(&plan.args).env_clear().envs(&plan.environment).current_dir(&plan.directory);
    command.stdin(Stdio::null()).stdout(output.try_clone()?).stderr(output.try_clone()?);
    let program = command.process_group(0).spawn().inspect_err(|why| {
        let _ = writeln!(output, "tallyguard: cannot start {:?}: {why}", plan.program);
    })?;
    let program = Pid::from_child(&program);
    channel::send(stdin(), &ProgramRuns, &[pidfd_open(program, PidfdFlags::empty())?.as_fd()])?;
    std::thread::Builder::new().spawn(move || {
        // Every orphan of the namespace is this process's child.
        let ends =
            std::iter::from_fn(|| rustix::io::retry_on_intr(|| wait(WaitOptions::empty())).ok()?);
        if let Some((_, status)) = { ends }.find(|(pid, _)| *pid == program)
            && let Ok(status) = page.reveal(program, ExitStatus::from_raw(status.as_raw()))
        {
            let _ = writeln!(output, "tallyguard: the program has ended ({status})");
        }
        std::process::exit(0);
    })?;
    Ok(program)
}
