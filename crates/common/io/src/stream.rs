//! A TCP connection that carries envelopes, and needs almost no memory between them.

use crate::Socket;
use std::io;
use tallyguard_protocol::envelope::{Envelope, HEADER_LEN};
use tallyguard_protocol::wire::Malformed;

/// A trimmed buffer keeps no more than this, or than its last use needed.
const BYTES_KEPT: usize = 512;

#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    #[error(transparent)]
    Io(#[from] io::Error),
    /// Nothing says where the next envelope starts, so the connection is of no more use.
    #[error(transparent)]
    Malformed(#[from] Malformed),
}

/// Room for one read, which a thread's streams share.
pub struct ReadBuffer {
    /// Room for the start of an envelope that an earlier read left, and then for the read.
    bytes: Box<[u8]>,
    max_envelope: usize,
}

impl ReadBuffer {
    pub fn new(read_size: usize, max_body: usize) -> Self {
        let max_envelope = HEADER_LEN + max_body;
        Self { bytes: vec![0; max_envelope + read_size].into(), max_envelope }
    }
}

pub struct Stream {
    pub socket: Socket,
    /// The start of an envelope whose end has not arrived.
    partial: Vec<u8>,
}

impl Stream {
    pub fn new(socket: Socket) -> Self {
        Self { socket, partial: Vec::new() }
    }

    /// Reads once. Returns how many bytes came, and the envelopes that are now whole.
    pub fn read<'a>(
        &mut self,
        buffer: &'a mut ReadBuffer,
    ) -> Result<(usize, Envelopes<'a>), ReadError> {
        let limit = buffer.max_envelope;
        let (before, room) = buffer.bytes.split_at_mut(limit);
        let length = self.socket.read(room)?;
        // A long envelope gathers where it is, so one that trickles in is not copied at each read.
        let gathered = self.partial.len() + length;
        if Envelope::length(&self.partial).is_some_and(|whole| gathered < whole.min(limit)) {
            self.partial.extend_from_slice(&room[..length]);
            return Ok((length, Envelopes(&[])));
        }
        let start = limit - self.partial.len();
        before[start..].copy_from_slice(&self.partial);
        let bytes = &buffer.bytes[start..limit + length];
        let mut rest = bytes;
        while Envelope::read(&mut rest)?.is_some() {}
        if rest.len() > limit {
            return Err(Malformed::TooLarge { found: rest.len(), limit }.into());
        }
        self.partial.clear();
        self.partial.extend_from_slice(rest);
        Ok((length, Envelopes(&bytes[..bytes.len() - rest.len()])))
    }

    /// Queues an envelope for the socket's next flush.
    pub fn push(&mut self, envelope: Envelope) {
        envelope.write(&mut self.socket.unsent);
    }

    /// How many bytes wait to be sent.
    pub fn backlog(&self) -> usize {
        self.socket.unsent.len()
    }

    /// How much memory its buffers hold.
    pub fn footprint(&self) -> usize {
        self.partial.capacity() + self.socket.unsent.capacity()
    }

    /// Shrinks each empty buffer that is far larger than a flush of `written` bytes needs.
    pub fn trim(&mut self, written: usize) {
        for buffer in [&mut self.partial, &mut self.socket.unsent] {
            if buffer.is_empty() && buffer.capacity() > BYTES_KEPT.max(8 * written) {
                buffer.shrink_to(BYTES_KEPT);
            }
        }
    }

    pub fn shrink_to_fit(&mut self) {
        self.partial.shrink_to_fit();
        self.socket.unsent.shrink_to_fit();
    }
}

/// A run of envelopes. It ends at the first that is not whole.
#[derive(Clone)]
pub struct Envelopes<'a>(pub &'a [u8]);

impl<'a> Iterator for Envelopes<'a> {
    type Item = Envelope<'a>;

    fn next(&mut self) -> Option<Envelope<'a>> {
        Envelope::read(&mut self.0).ok().flatten()
    }
}
