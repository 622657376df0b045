//! What hyper has no settings for: a limit on slow readers, and its own refusals, which have no body.

use std::io::{self, ErrorKind, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Sleep, sleep};

/// A stream whose writes fail unless it is flushed within a limit of the first that had to wait.
pub struct OutgoingAnswers<S> {
    stream: S,
    limit: Duration,
    deadline: Option<Pin<Box<Sleep>>>,
    /// A refusal with no body that ends the connection. It has not been sent.
    held_back: Vec<u8>,
}

impl<S: Unpin> OutgoingAnswers<S> {
    pub fn new(stream: S, limit: Duration) -> Self {
        Self { stream, limit, deadline: None, held_back: Vec::new() }
    }

    pub fn into_parts(self) -> (S, Vec<u8>) {
        (self.stream, self.held_back)
    }

    fn in_time<T>(
        &mut self,
        context: &mut Context,
        write: impl FnOnce(Pin<&mut S>, &mut Context) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        let written = write(Pin::new(&mut self.stream), context);
        if written.is_ready() {
            return written;
        }
        let deadline = self.deadline.get_or_insert_with(|| Box::pin(sleep(self.limit)));
        deadline.as_mut().poll(context).map(|()| Err(ErrorKind::TimedOut.into()))
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for OutgoingAnswers<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        into: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, into)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for OutgoingAnswers<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.as_mut().poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        pieces: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        if let [head] = pieces
            && is_a_last_bare_refusal(head)
        {
            self.held_back = head.to_vec();
            return Poll::Ready(Ok(head.len()));
        }
        self.in_time(context, |stream, context| stream.poll_write_vectored(context, pieces))
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.in_time(context, S::poll_flush).map_ok(|()| self.deadline = None)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.in_time(context, S::poll_shutdown)
    }
}

/// In HTTP/1.0, an answer ends the connection unless it says otherwise.
fn is_a_last_bare_refusal(head: &[u8]) -> bool {
    let Some(end) = head.iter().position(|it| *it == b'\n') else { return false };
    let (status, headers) = head.split_at(end + 1);
    let rest = headers.strip_prefix(b"connection: close\r\n");
    let is_last =
        status.starts_with(b"HTTP/1.0 4") || status.starts_with(b"HTTP/1.1 4") && rest.is_some();
    is_last && rest.unwrap_or(headers) == b"content-length: 0\r\n\r\n"
}
