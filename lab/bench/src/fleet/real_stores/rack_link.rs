//! A shard's link to a [rack](super::rack), which is in this process or on another machine.

use super::rack::{Rack, RackReply, RackTask, read_message, write_each, write_message};
use std::io::{self, BufReader, Read, Write};
use std::net::{IpAddr, Ipv4Addr, TcpStream};
use std::path::Path;
use std::sync::mpsc;
use std::thread::JoinHandle;
use std::time::Duration;

const DIAL_TIMEOUT: Duration = Duration::from_secs(30);
/// Copying or hashing a large volume is the longest task.
const REPLY_TIMEOUT: Duration = Duration::from_secs(600);

type Sequel = Box<dyn FnOnce(RackReply) + Send>;

/// No call but `await_reply` waits. If a task fails, its sequel is dropped and the shard is told.
#[derive(Clone)]
pub struct RackLink {
    tasks: mpsc::Sender<(RackTask, Sequel)>,
    /// Where the rack's stores can reach this process.
    pub own_ip: IpAddr,
}

/// Dropping this waits until every clone of its link has gone, and the rack's stores have ended.
pub struct RackThreads(Vec<JoinHandle<()>>);

impl RackLink {
    pub fn here(
        image: &Path,
        folder: &Path,
        failures: &mpsc::Sender<io::Error>,
    ) -> io::Result<(Self, RackThreads)> {
        let (ip, (asked, ask), (replies, mut reply)) =
            (Ipv4Addr::LOCALHOST.into(), io::pipe()?, io::pipe()?);
        let (rack, failed) = (Rack::new(image, folder, ip), failures.clone());
        let serve = move || _ = rack.serve(asked, &mut reply).map_err(|it| failed.send(it));
        let (link, mut threads) = Self::over(replies, ask, ip, "this machine", failures)?;
        threads.0.push(tallyguard_io::spawn("fleet-rack", serve)?);
        Ok((link, threads))
    }

    pub fn dial(
        machine: &str,
        failures: &mpsc::Sender<io::Error>,
    ) -> io::Result<(Self, RackThreads)> {
        let link = tallyguard_daemon::resolve(machine)
            .and_then(|address| TcpStream::connect_timeout(&address, DIAL_TIMEOUT))
            .map_err(|error| failure_on(machine, error))?;
        link.set_nodelay(true)?;
        link.set_read_timeout(Some(REPLY_TIMEOUT))?;
        Self::over(link.try_clone()?, link.try_clone()?, link.local_addr()?.ip(), machine, failures)
    }

    fn over(
        from: impl Read + Send + 'static,
        mut to: impl Write + Send + 'static,
        own_ip: IpAddr,
        machine: &str,
        failures: &mpsc::Sender<io::Error>,
    ) -> io::Result<(Self, RackThreads)> {
        let ((tasks, asked), (sent, sequels)) = (mpsc::channel(), mpsc::channel::<Sequel>());
        // If a write fails, so does the read of its reply.
        let write = move || {
            let note_sequel = |(task, sequel): (RackTask, Sequel)| {
                _ = sent.send(sequel);
                Some(task)
            };
            _ = write_each(&asked, &mut to, note_sequel);
            _ = write_message(&mut to, &None::<RackTask>);
        };
        let (machine, failures) = (machine.to_owned(), failures.clone());
        let read = move || {
            let mut from = BufReader::new(from);
            let fail = |error: String| _ = failures.send(failure_on(&machine, error));
            for sequel in sequels {
                match read_message(&mut from) {
                    Ok(RackReply::Failed(error)) => fail(error),
                    Ok(reply) => sequel(reply),
                    Err(error) => return fail(error.to_string()),
                }
            }
            // The rack hangs up once its stores have ended.
            _ = io::copy(&mut from, &mut io::sink());
        };
        let threads = vec![
            tallyguard_io::spawn("fleet-tasks", write)?,
            tallyguard_io::spawn("fleet-replies", read)?,
        ];
        Ok((Self { tasks, own_ip }, RackThreads(threads)))
    }

    pub fn ask(&self, task: RackTask, sequel: impl FnOnce(RackReply) + Send + 'static) {
        _ = self.tasks.send((task, Box::new(sequel)));
    }

    pub fn await_reply(&self, task: RackTask) -> Option<RackReply> {
        let (replied, reply) = mpsc::channel();
        self.ask(task, move |it| _ = replied.send(it));
        reply.recv().ok()
    }
}

fn failure_on(machine: &str, error: impl std::fmt::Display) -> io::Error {
    io::Error::other(format!("cannot run the stores on {machine}: {error}"))
}

impl Drop for RackThreads {
    fn drop(&mut self) {
        self.0.drain(..).for_each(|thread| _ = thread.join());
    }
}
