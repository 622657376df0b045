//! The program's output. It may quote data, so it is kept in the volume and leaves through the gate.

use crate::holding::HeldPiece;
use std::io;
use std::sync::Arc;
use tallyguard_files::FileSystem;
use tallyguard_sdk::Error;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::sync::watch;

const RECORD: &str = "output";
const UNREADABLE: &str = "[the earlier output cannot be read]\n";
const KEPT_BYTES: usize = 32 << 10;

/// The end of what this launch and earlier ones have printed.
pub struct ProgramOutput {
    files: Arc<FileSystem>,
    tail: watch::Sender<OutputTail>,
    readers: watch::Sender<usize>,
}

#[derive(Default)]
struct OutputTail {
    kept: Vec<u8>,
    /// How many bytes of this launch's have been dropped before those.
    dropped: usize,
    is_complete: bool,
}

impl ProgramOutput {
    pub fn open(files: Arc<FileSystem>) -> Self {
        let kept = files.record(RECORD).unwrap_or_else(|| UNREADABLE.into());
        let tail = OutputTail { kept, ..OutputTail::default() };
        Self { files, tail: watch::Sender::new(tail), readers: watch::Sender::new(0) }
    }

    /// It may block as a write to a file does, so call it from one thread that is not the gate's.
    pub fn append(&self, bytes: &[u8]) -> Result<(), Error> {
        self.tail.send_modify(|tail| {
            tail.kept.extend(bytes);
            tail.dropped += tail.kept.drain(..tail.kept.len().saturating_sub(KEPT_BYTES)).count();
        });
        let kept = self.tail.borrow().kept.clone();
        self.files.set_record(RECORD, kept)
    }

    /// Ends each reader's stream, once that has had the rest.
    pub fn complete(&self) {
        self.tail.send_modify(|tail| tail.is_complete = true);
    }

    /// Returns once a client has asked for the output.
    pub async fn has_a_reader(&self) {
        let _ = self.readers.subscribe().wait_for(|&count| count > 0).await;
    }

    /// A reader that has left would else keep its place until the program prints again.
    pub(crate) async fn relay_held(&self, client: impl AsyncRead + AsyncWrite) -> io::Result<()> {
        let ((mut from, to), mut unheard) = (tokio::io::split(client), tokio::io::sink());
        tokio::select! {
            biased;
            sent = self.send_held(to) => sent,
            Err(why) = tokio::io::copy(&mut from, &mut unheard) => Err(why),
        }
    }

    async fn send_held(&self, mut client: impl AsyncWrite + Unpin) -> io::Result<()> {
        self.readers.send_modify(|count| *count += 1);
        let (mut tail, mut sent) = (self.tail.subscribe(), 0);
        loop {
            let (news, is_complete) = {
                let has_news =
                    |it: &OutputTail| it.is_complete || it.dropped + it.kept.len() > sent;
                let tail = tail.wait_for(has_news).await.expect("the sender is in `self`");
                let note = if sent < tail.dropped { "\n[some output is left out]\n" } else { "" };
                let news = [note.as_bytes(), &tail.kept[sent.saturating_sub(tail.dropped)..]];
                sent = tail.dropped + tail.kept.len();
                (news.concat(), tail.is_complete)
            };
            client.write_all(&HeldPiece::new(news, &self.files.acks()).released().await).await?;
            client.flush().await?;
            if is_complete {
                return client.shutdown().await;
            }
        }
    }
}
