//! The rule of the gate: nothing that the program has said leaves before a later round.

use crate::tunnel::{LostRequests, PIECE};
use std::io;
use tallyguard_files::Acks;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::{mpsc, oneshot};

/// One connection's pieces share rounds, up to this many.
const MAX_HELD: usize = 16;

/// Something that the program has said. Only a round that began afterwards gives it back.
pub(crate) struct HeldPiece<T> {
    said: T,
    round: oneshot::Receiver<()>,
}

impl<T> HeldPiece<T> {
    pub fn new(said: T, acks: &Acks) -> Self {
        let (confirm, round) = oneshot::channel();
        acks.then(move || confirm.send(()).unwrap_or_default());
        Self { said, round }
    }

    /// It never returns once the file system has ended.
    pub async fn released(self) -> T {
        match self.round.await {
            Ok(()) => self.said,
            Err(_) => std::future::pending().await,
        }
    }
}

/// Passes on all that the program sends. Its close or reset is held like its bytes.
pub(crate) async fn relay_held(
    mut program: impl AsyncRead + Unpin,
    mut client: impl AsyncWrite + Unpin,
    lost: LostRequests,
    acks: &Acks,
) -> io::Result<()> {
    let (hold, mut held) = mpsc::channel(MAX_HELD);
    let take = async move {
        let mut buffer = vec![0; PIECE];
        while let Ok(place) = hold.reserve().await {
            let said = match program.read(&mut buffer).await {
                Ok(0) => lost.check().map(|()| Vec::new()),
                read => read.map(|length| buffer[..length].to_vec()),
            };
            let is_last = !said.as_ref().is_ok_and(|bytes| !bytes.is_empty());
            place.send(HeldPiece::new(said, acks));
            if is_last {
                break;
            }
        }
        Ok(lost)
    };
    let release = async {
        while let Some(piece) = held.recv().await {
            client.write_all(&piece.released().await?).await?;
            client.flush().await?;
        }
        client.shutdown().await
    };
    // A program that has closed its own direction may still reset the other.
    match tokio::try_join!(take, release)?.0.check_at_the_end().await {
        Ok(()) => Ok(()),
        Err(reset) => Err(HeldPiece::new(reset, acks).released().await),
    }
}
