//! An ordered, encrypted stream of bytes to an attested peer. It never blocks.
//!
//! On the wire it is a run of Noise messages, each after its length. An empty one shows life.

use snow::TransportState;
use std::io;
use std::time::{Duration, Instant};
use tallyguard_io::Socket;

const LENGTH_LEN: usize = size_of::<u16>();
const TAG_LEN: usize = 16;
/// The most plain bytes in one Noise message.
const MAX_CHUNK: usize = u16::MAX as usize - TAG_LEN;
const RECEIVE_BUFFER: usize = 256 << 10;
const KEEPALIVE: Duration = Duration::from_millis(100);
/// After this, TCP's retries have backed off so far that a new link is quicker.
const MAX_SILENCE: Duration = Duration::from_secs(1);

pub struct EncryptedChannel {
    pub socket: Socket,
    noise: TransportState,
    received: Box<[u8]>,
    received_len: usize,
    last_heard: Instant,
    last_sent: Instant,
}

impl EncryptedChannel {
    pub fn new(socket: Socket, noise: TransportState, now: Instant) -> Self {
        let received = vec![0; RECEIVE_BUFFER].into();
        Self { socket, noise, received, received_len: 0, last_heard: now, last_sent: now }
    }

    /// Encrypts `plain` for the next flush.
    pub fn write(&mut self, plain: &[u8], now: Instant) {
        plain.chunks(MAX_CHUNK).for_each(|chunk| self.write_chunk(chunk, now));
    }

    fn write_chunk(&mut self, chunk: &[u8], now: Instant) {
        let (out, length) = (&mut self.socket.unsent, chunk.len() + TAG_LEN);
        out.extend_from_slice(&(length as u16).to_le_bytes());
        let start = out.len();
        out.resize(start + length, 0);
        self.noise.write_message(chunk, &mut out[start..]).expect("the chunk fits a Noise message");
        self.last_sent = now;
    }

    pub fn flush(&mut self, now: Instant) -> io::Result<()> {
        if self.socket.unsent.is_empty() && now - self.last_sent > KEEPALIVE {
            self.write_chunk(&[], now);
        }
        self.socket.flush().map(drop)
    }

    /// Does not count `time` as the peer's silence.
    pub fn excuse(&mut self, time: Duration, now: Instant) {
        self.last_heard = now.min(self.last_heard + time);
    }

    /// Reads once, and appends what that decrypts to `plain`. Long silence is an error.
    pub fn read(&mut self, plain: &mut Vec<u8>, now: Instant) -> io::Result<()> {
        if !self.socket.is_readable() {
            let silent = now - self.last_heard > MAX_SILENCE;
            return if silent { Err(io::Error::other("the peer has gone silent")) } else { Ok(()) };
        }
        self.received_len += self.socket.read(&mut self.received[self.received_len..])?;
        let mut unread = &self.received[..self.received_len];
        while let Some((length, rest)) = unread.split_first_chunk::<LENGTH_LEN>()
            && let Some((message, rest)) = rest.split_at_checked(u16::from_le_bytes(*length).into())
        {
            let start = plain.len();
            plain.resize(start + message.len(), 0);
            let length = self.noise.read_message(message, &mut plain[start..]);
            let length =
                length.map_err(|_| io::Error::other("a message was altered or replayed"))?;
            plain.truncate(start + length);
            unread = rest;
            self.last_heard = now;
        }
        let consumed = self.received_len - unread.len();
        self.received.copy_within(consumed..self.received_len, 0);
        self.received_len -= consumed;
        Ok(())
    }
}
