//! Messages over a [`EncryptedChannel`], in order. Big ones are coded on another thread, and pass
//! in slices, so a snapshot in transit does not hold up the core.

use super::channel::EncryptedChannel;
use crate::threads::spawn_background;
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, channel};
use std::time::Instant;
use tallyguard_node_core::{APPEND_WINDOW, SNAPSHOT_WINDOW};
use tallyguard_protocol::wire::{self, Malformed};

const LENGTH_LEN: usize = size_of::<u32>();
/// Enough for a tip of every volume, which a recovery may have to send.
const MAX_MESSAGE: usize = 1 << 30;
/// The most bytes that one flush encrypts, and that the core's thread decodes as one message.
const SLICE: usize = 256 << 10;
/// A peer that lets more than this pile up loses its link, and catches up later.
const MAX_BACKLOG: usize = 4 * APPEND_WINDOW;
/// A snapshot that was given up may still be queued ahead of the next.
const MAX_BULKY_BACKLOG: usize = 2 * SNAPSHOT_WINDOW;

/// The most messages that are decoded at once, each on a thread.
const MAX_DECODING: usize = 4;

/// Called when another thread has finished coding a message.
pub type Wake = Arc<dyn Fn() + Send + Sync>;

pub trait Recipient<M> {
    /// A longer message is passed over as it arrives, and is neither kept nor decoded.
    fn longest(&self) -> usize;

    fn take(&mut self, message: M);
}

enum Outgoing {
    Small(Vec<u8>),
    Encoding(Receiver<Vec<u8>>),
    Bulky(Vec<u8>),
}

/// A big message, and the small ones that came after it.
struct Decoding<M> {
    decoded: Receiver<Result<M, Malformed>>,
    followers: Vec<M>,
}

pub struct MessageLink<M> {
    pub channel: EncryptedChannel,
    wake_core: Wake,
    outgoing: VecDeque<Outgoing>,
    /// How much of the first of `outgoing` has been encrypted.
    taken: usize,
    /// The emptied buffer of the last small messages, for the next.
    spare: Vec<u8>,
    incoming: Vec<u8>,
    /// What is still to come of a message that is being passed over.
    unwanted: usize,
    decoding: VecDeque<Decoding<M>>,
}

impl<M: Serialize + DeserializeOwned + Send + 'static> MessageLink<M> {
    pub fn new(channel: EncryptedChannel, wake_core: Wake) -> Self {
        let (outgoing, spare, incoming) = Default::default();
        let decoding = VecDeque::new();
        Self { channel, wake_core, outgoing, taken: 0, spare, incoming, unwanted: 0, decoding }
    }

    pub fn send(&mut self, message: &M) {
        match self.outgoing.back_mut() {
            Some(Outgoing::Small(bytes)) if bytes.len() < SLICE => encode(message, bytes),
            _ => {
                encode(message, &mut self.spare);
                self.outgoing.push_back(Outgoing::Small(std::mem::take(&mut self.spare)));
            }
        }
    }

    /// With no thread to be had the message is lost, as any may be.
    pub fn send_bulky(&mut self, message: M) {
        match self.in_background(move || encoded(&message)) {
            Ok(encoding) => self.outgoing.push_back(Outgoing::Encoding(encoding)),
            Err(why) => tracing::warn!(%why, "cannot send the state to a peer yet"),
        }
    }

    pub fn flush(&mut self, now: Instant) -> io::Result<()> {
        self.channel.socket.flush()?;
        while self.channel.socket.unsent.len() < SLICE
            && let Some(first) = self.outgoing.front_mut()
        {
            match first {
                Outgoing::Encoding(encoding) => match encoding.try_recv() {
                    Ok(bytes) => *first = Outgoing::Bulky(bytes),
                    Err(_) => break,
                },
                Outgoing::Small(bytes) | Outgoing::Bulky(bytes) => {
                    let end = bytes.len().min(self.taken + SLICE);
                    self.channel.write(&bytes[self.taken..end], now);
                    self.taken = end;
                    if end == bytes.len() {
                        if let Some(Outgoing::Small(spent)) = self.outgoing.pop_front() {
                            self.spare = spent;
                            self.spare.clear();
                            self.spare.shrink_to(SLICE);
                        }
                        self.taken = 0;
                    }
                }
            }
        }
        self.channel.flush(now)?;
        self.check_backlog()
    }

    fn check_backlog(&self) -> io::Result<()> {
        let (mut small, mut bulky) = (0, 0);
        for outgoing in &self.outgoing {
            match outgoing {
                Outgoing::Small(bytes) => small += bytes.len(),
                Outgoing::Encoding(_) | Outgoing::Bulky(_) => bulky += 1,
            }
        }
        if small > MAX_BACKLOG || bulky > MAX_BULKY_BACKLOG {
            return Err(io::Error::other("the peer is not reading fast enough"));
        }
        Ok(())
    }

    /// Reads once, and delivers each message that is then complete.
    pub fn receive(&mut self, now: Instant, to: &mut impl Recipient<M>) -> io::Result<()> {
        while let Some(Ok(decoded)) = self.decoding.front().map(|first| first.decoded.try_recv()) {
            to.take(decoded.map_err(io::Error::other)?);
            self.decoding
                .pop_front()
                .into_iter()
                .flat_map(|it| it.followers)
                .for_each(|message| to.take(message));
        }
        if self.may_read() {
            self.channel.read(&mut self.incoming, now)?;
            self.deliver_complete(to)?;
        }
        Ok(())
    }

    fn may_read(&self) -> bool {
        self.decoding.len() < MAX_DECODING
    }

    fn deliver_complete(&mut self, to: &mut impl Recipient<M>) -> io::Result<()> {
        let mut consumed = self.unwanted.min(self.incoming.len());
        self.unwanted -= consumed;
        while let Some((length, rest)) = self.incoming[consumed..].split_first_chunk() {
            let length = u32::from_le_bytes(*length) as usize;
            if length > MAX_MESSAGE {
                let too_large = Malformed::TooLarge { found: length, limit: MAX_MESSAGE };
                return Err(io::Error::other(too_large));
            }
            if length > to.longest() {
                let arrived = length.min(rest.len());
                (consumed, self.unwanted) = (consumed + LENGTH_LEN + arrived, length - arrived);
                continue;
            }
            let Some(body) = rest.get(..length) else { break };
            let start = consumed + LENGTH_LEN;
            if length > SLICE {
                let rest = self.incoming.split_off(start + length);
                let bytes = std::mem::replace(&mut self.incoming, rest);
                let decoded =
                    self.in_background(move || wire::PEER_LINK.decode(&bytes[start..]))?;
                self.decoding.push_back(Decoding { decoded, followers: Vec::new() });
                consumed = 0;
                continue;
            }
            let message = wire::PEER_LINK.decode(body).map_err(io::Error::other)?;
            match self.decoding.back_mut() {
                Some(last) => last.followers.push(message),
                None => to.take(message),
            }
            consumed = start + length;
        }
        self.incoming.drain(..consumed);
        Ok(())
    }

    /// Whether another turn would make progress with no further event.
    pub fn has_work(&self) -> bool {
        let socket = &self.channel.socket;
        let can_send =
            matches!(self.outgoing.front(), Some(Outgoing::Small(_) | Outgoing::Bulky(_)));
        (socket.is_readable() && self.may_read()) || (can_send && socket.unsent.is_empty())
    }

    fn in_background<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> io::Result<Receiver<T>> {
        let ((finish, result), wake_core) = (channel(), self.wake_core.clone());
        spawn_background("peer coder", move || {
            finish.send(work()).ok();
            wake_core();
        })?;
        Ok(result)
    }
}

fn encode(message: &impl Serialize, out: &mut Vec<u8>) {
    let start = out.len();
    out.extend_from_slice(&[0; LENGTH_LEN]);
    wire::PEER_LINK.encode_into(message, out);
    let length = u32::try_from(out.len() - start - LENGTH_LEN).unwrap_or(u32::MAX);
    out[start..start + LENGTH_LEN].copy_from_slice(&length.to_le_bytes());
}

fn encoded(message: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    encode(message, &mut bytes);
    bytes
}
