//! The loop that the samples share: boot, then one line out for each line in, in order.
//!
//! One thread makes each call as its request arrives, and another waits for the results. So
//! requests that wait together share a sync and a round trip.

use crate::requests::ArrivedLines;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use std::collections::VecDeque;
use std::io::{self, BufReader, BufWriter, Write};
use std::pin::Pin;
use std::process::ExitCode;
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex, Weak};
use std::task::{Context, Poll, Waker};
use tallyguard_sdk::{Code, Error, Stall, Volume};
use tallyguard_time::LimitError;

/// Reading pauses while unanswered requests hold this many bytes. It is well below the volume's
/// own backlog limit, so a long pipe is slowed down and not refused.
const BUDGET: usize = 16 << 20;
/// What even the smallest request counts for, which bounds their number.
const OVERHEAD: usize = 4 << 10;
const BUFFER: usize = 64 << 10;
/// For the thread that makes the calls. SQLite recurses, as once for each wildcard of a pattern.
const STACK: usize = 64 << 20;

/// How many requests have their keys read from the disk together.
const READ_AHEAD: usize = 64;

/// A request that looks a key up. The host sees which blocks are read, so that key must not depend on a secret.
pub trait KeyedRequest: DeserializeOwned {
    fn key(&self) -> Option<String>;
}

/// Those of a successful answer, or why there is none.
pub type Fields = Result<Value, LimitError>;

/// An answer, once the mesh has vouched for it.
pub struct PendingAnswer {
    pub fields: Pin<Box<dyn Future<Output = Fields> + Send>>,
    bytes: usize,
    /// It has calls to make yet, which it makes only as it is polled.
    has_steps: bool,
}

impl PendingAnswer {
    pub fn ready(fields: Result<Value, Error>) -> Self {
        Self::after(std::future::ready(fields), Ok)
    }

    pub fn after<T, E: Into<LimitError>>(
        call: impl Future<Output = Result<T, E>> + Send + 'static,
        fields: impl FnOnce(T) -> Result<Value, E> + Send + 'static,
    ) -> Self {
        let fields = Box::pin(async move { call.await.and_then(fields).map_err(E::into) });
        Self { fields, bytes: OVERHEAD, has_steps: false }
    }

    /// For an answer that takes several calls, one after another.
    pub fn in_steps(steps: impl Future<Output = Result<Value, Error>> + Send + 'static) -> Self {
        Self { has_steps: true, ..Self::after(steps, Ok) }
    }

    /// Takes any steps now, so that the next line's calls come after them.
    pub fn in_order(self) -> Self {
        if !self.has_steps {
            return self;
        }
        let fields = pollster::block_on(self.fields);
        let texts = fields.iter().filter_map(Value::as_object).flat_map(|it| it.values());
        let bytes = texts.filter_map(Value::as_str).map(str::len).sum();
        Self::after(std::future::ready(fields), Ok).holding(bytes)
    }

    /// Counts memory that stays in use until the answer is written.
    pub fn holding(self, bytes: usize) -> Self {
        Self { bytes: self.bytes + bytes, ..self }
    }
}

pub fn main<R: KeyedRequest>(
    program: impl FnMut(&Volume, R) -> PendingAnswer + Send + 'static,
) -> ExitCode {
    with_volume(|volume| lines(volume, program))
}

/// `program` is shown the requests that have arrived. It takes and answers one or more of the first.
pub fn main_of_batches<R: DeserializeOwned>(
    program: impl FnMut(&Volume, &mut VecDeque<R>) -> Vec<PendingAnswer> + Send + 'static,
) -> ExitCode {
    with_volume(|volume| batches(volume, program))
}

fn with_volume(run: impl FnOnce(Volume) -> ExitCode) -> ExitCode {
    pollster::block_on(tallyguard_sdk::open_in_enclave()).map_or_else(|it| refuse_boot(&it), run)
}

pub fn refuse_boot(error: &Error) -> ExitCode {
    exit_code(write_line(&mut io::stdout(), false, boot_failure(error)).and(Ok(Some(error.code()))))
}

pub fn greeting(volume: &Volume) -> Value {
    json!({"counter": volume.epoch(), "pid": std::process::id()})
}

pub fn lines<R: KeyedRequest>(
    volume: Volume,
    mut program: impl FnMut(&Volume, R) -> PendingAnswer + Send + 'static,
) -> ExitCode {
    let mut read_ahead = 0;
    batches(volume, move |volume, requests: &mut VecDeque<R>| {
        if read_ahead == 0 {
            read_ahead = requests.len().min(READ_AHEAD);
            if read_ahead > 1 {
                volume.prefetch(requests.iter().take(read_ahead).filter_map(R::key)).wait();
            }
        }
        read_ahead -= 1;
        requests.pop_front().map(|request| program(volume, request)).into_iter().collect()
    })
}

fn batches<R: DeserializeOwned>(
    volume: Volume,
    program: impl FnMut(&Volume, &mut VecDeque<R>) -> Vec<PendingAnswer> + Send + 'static,
) -> ExitCode {
    let mut output = BufWriter::with_capacity(BUFFER, io::stdout());
    exit_code(serve(volume, program, &mut output).and_then(|ended| output.flush().map(|()| ended)))
}

fn exit_code(ended: io::Result<Option<Code>>) -> ExitCode {
    match ended {
        Ok(ended) => ended.map_or(0, Code::exit_code).into(),
        Err(error) => {
            eprintln!("error: cannot talk to the host: {error}");
            Code::Io.exit_code().into()
        }
    }
}

/// Returns the error that ended the instance, if one did.
fn serve<R: DeserializeOwned>(
    volume: Volume,
    mut program: impl FnMut(&Volume, &mut VecDeque<R>) -> Vec<PendingAnswer> + Send + 'static,
    output: &mut impl Write,
) -> io::Result<Option<Code>> {
    write_line(output, true, greeting(&volume))?;

    let ((made, answers), (release, released)) = (mpsc::channel(), mpsc::channel());
    let made = Arc::new(Mutex::new(made));
    report_ending(&volume, Arc::downgrade(&made));
    let handle = volume.clone();
    let reader = std::thread::Builder::new().stack_size(STACK).spawn(move || {
        make_calls(|requests| program(&volume, requests), &made, &released).map(|()| volume)
    })?;
    let ended = write_answers(&answers, &release, output)?;
    match ended {
        None => Ok(close(reader.join().expect("the reader does not panic")?)),
        // The instance may be healing, and then has the last sound copy.
        Some(Code::Io) => {
            let flushed = output.flush();
            _ = handle.close().wait();
            flushed.map(|()| ended)
        }
        ended => Ok(ended),
    }
}

/// Call it once every request has had its answer. It fails only if the next boot may not find those
/// answers' files: a successor has its own, and a full disk only stops a checkpoint.
pub(crate) fn close(volume: Volume) -> Option<Code> {
    let error = volume.close().wait().err()?;
    is_unchecked(&error).then(|| {
        eprintln!("error: the close has not found the volume's files sound: {error}");
        error.code()
    })
}

fn is_unchecked(error: &Error) -> bool {
    match (error, error.io_kind()) {
        (Error::InDoubt(cause), _) => is_unchecked(cause),
        (_, Some(io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)) => false,
        (Error::Unavailable(Stall::DiskStalled), _) | (_, Some(_)) => true,
        _ => false,
    }
}

/// Ends a program that is idle when its instance ends, with a last line that says why.
fn report_ending(volume: &Volume, made: Weak<Mutex<Sender<PendingAnswer>>>) {
    let ending = volume.ended().without_asking();
    std::thread::spawn(move || {
        let error = ending.wait();
        if let Some(made) = made.upgrade().filter(|_| error != Error::Closed) {
            // The writer may have ended already, on an answer with the same error.
            let _ = made.lock().map(|made| made.send(PendingAnswer::ready(Err(error))));
        }
    });
}

fn make_calls<R: DeserializeOwned>(
    mut call: impl FnMut(&mut VecDeque<R>) -> Vec<PendingAnswer>,
    made: &Mutex<Sender<PendingAnswer>>,
    released: &Receiver<usize>,
) -> io::Result<()> {
    let (mut input, mut held) = (BufReader::with_capacity(BUFFER, io::stdin()), 0);
    let mut arrived = ArrivedLines::new();
    while arrived.has_more(&mut input)? {
        // Held during the call, so that no other line can pass for this request's answer.
        let sender = made.lock().expect("no holder of the lock panics");
        let answers = match arrived.requests.is_empty() {
            true => {
                arrived.refusal.take().map(|it| PendingAnswer::ready(Err(it))).into_iter().collect()
            }
            false => call(&mut arrived.requests),
        };
        for answer in answers {
            let answer = answer.holding(arrived.sizes.pop_front().expect("each line has a size"));
            held += answer.bytes;
            sender.send(answer).map_err(|_| io::ErrorKind::BrokenPipe)?;
        }
        drop(sender);
        while held > BUDGET {
            held -= released.recv().map_err(|_| io::ErrorKind::BrokenPipe)?;
        }
    }
    Ok(())
}

/// Flushes only when it is about to wait, so that a burst of answers is one write.
fn write_answers(
    answers: &Receiver<PendingAnswer>,
    release: &Sender<usize>,
    output: &mut impl Write,
) -> io::Result<Option<Code>> {
    loop {
        let next = match answers.try_recv() {
            Ok(answer) => Some(answer),
            Err(_) => output.flush().map(|()| answers.recv().ok())?,
        };
        let Some(PendingAnswer { mut fields, bytes, .. }) = next else { return Ok(None) };
        let result = match fields.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(result) => result,
            Poll::Pending => output.flush().map(|()| pollster::block_on(fields))?,
        };
        let ended = match &result {
            Err(LimitError::Volume(error)) if error.is_fatal() => Some(error.code()),
            _ => None,
        };
        write_answer(output, result)?;
        if ended.is_some() {
            return Ok(ended);
        }
        // The reader stops listening at the end of the input.
        let _ = release.send(bytes);
    }
}

pub fn write_answer(output: &mut impl Write, fields: Fields) -> io::Result<()> {
    match fields {
        Ok(fields) => write_line(output, true, fields),
        Err(LimitError::Volume(error)) => write_line(output, false, failure(&error)),
        Err(limited @ LimitError::Limited { retry_after }) => {
            let (seconds, message) = (retry_after.as_secs(), limited.to_string());
            let fields = json!({
                "error": "limited", "in_doubt": false, "message": message, "retry_after_s": seconds
            });
            write_line(output, false, fields)
        }
    }
}

pub fn boot_failure(error: &Error) -> Value {
    json!({"error": error.code(), "message": error.to_string()})
}

fn failure(error: &Error) -> Value {
    let mut fields =
        json!({"error": error.code(), "in_doubt": error.in_doubt(), "message": error.to_string()});
    if error.rolled_back() {
        fields["rolled_back"] = true.into();
    }
    fields
}

pub fn write_line(output: &mut impl Write, ok: bool, fields: Value) -> io::Result<()> {
    #[derive(Serialize)]
    struct Line {
        ok: bool,
        #[serde(flatten)]
        fields: Value,
    }
    serde_json::to_writer(&mut *output, &Line { ok, fields })?;
    output.write_all(b"\n")
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;
    use tallyguard_sdk::protocol::Hash;
    use tallyguard_sdk::testbed::{MemoryDisk, MemoryMesh};
    use tallyguard_sdk::{Completion, Disk, DiskOp, FileName, Options, blocking};

    /// It never ends the reading of the files that a close asks for.
    struct StallsAtTheClose(MemoryDisk);

    impl Disk for StallsAtTheClose {
        fn submit(&self, op: DiskOp, done: Completion) {
            match op {
                DiskOp::Check { is_thorough: true } => std::mem::forget(done),
                op => self.0.submit(op, done),
            }
        }

        fn read_block(
            &self,
            file: FileName,
            at: u32,
            length: u32,
            hash: Hash,
        ) -> io::Result<Vec<u8>> {
            self.0.read_block(file, at, length, hash)
        }
    }

    #[test]
    fn a_close_that_could_not_read_the_files_fails_the_program() {
        let (mesh, disk) = (MemoryMesh::new(0), StallsAtTheClose(MemoryDisk::default()));
        let options = Options { timeout: Duration::from_secs(3), ..Options::default() };
        let volume = blocking::Volume::open(mesh.launch("v"), disk, mesh.link(), options).unwrap();
        assert_eq!(close(volume.pipelined().clone()), Some(Code::Unavailable));
    }

    #[test]
    fn an_instance_that_finds_itself_fenced_ends_the_program_with_no_request() {
        let (mesh, disk) = (MemoryMesh::new(0), MemoryDisk::default());
        let (idle, (made, answers)) = (mesh.open("v", &disk).unwrap(), mpsc::channel());
        let made = Arc::new(Mutex::new(made));
        report_ending(idle.pipelined(), Arc::downgrade(&made));
        let _successor = mesh.open("v", &disk).unwrap();
        // It asks the mesh once, as it does on hearing of another cell's recovery.
        drop(idle.pipelined().usage());
        let last = answers.recv_timeout(Duration::from_secs(60)).unwrap();
        assert_eq!(pollster::block_on(last.fields), Err(Error::Fenced.into()));
    }
}
