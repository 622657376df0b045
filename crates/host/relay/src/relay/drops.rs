//! Whether a node drops some requests while it answers others.
//!
//! Such a node is never ejected, and each host would have to learn for itself to avoid it. As the only
//! coordinator, it would use up the hedge budget before they had.

use super::ClientId;
use std::time::{Duration, Instant};

/// One host must not be enough, since it could then steer the others' requests.
const WITNESSES: usize = 3;
const COUNTS_FOR: Duration = Duration::from_secs(1);
const AVOIDED_FOR: Duration = Duration::from_secs(3);

#[derive(Debug, Default)]
pub(super) struct DroppedRequests {
    /// The clients that have lately lost a request there, and when.
    witnesses: Vec<(ClientId, Instant)>,
    avoided_until: Option<Instant>,
}

impl DroppedRequests {
    /// The node has passed over one of `client`'s requests, and another has answered it.
    pub fn note(&mut self, client: ClientId, now: Instant) {
        self.witnesses.retain(|&(other, at)| other != client && now < at + COUNTS_FOR);
        self.witnesses.push((client, now));
        if self.witnesses.len() == WITNESSES {
            self.witnesses.clear();
            self.avoided_until = Some(now + AVOIDED_FOR);
        }
    }

    pub fn are_common(&self, now: Instant) -> bool {
        Some(now) < self.avoided_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_several_clients_losses_close_together_count() {
        let after = |clients: &[ClientId], apart| {
            let (mut drops, mut now) = (DroppedRequests::default(), Instant::now());
            for &client in clients {
                now += apart;
                drops.note(client, now);
            }
            [now, now + AVOIDED_FOR].map(|at| drops.are_common(at))
        };
        assert_eq!(after(&[1, 2, 3], COUNTS_FOR / 4), [true, false]);
        assert_eq!(after(&[1, 2, 3, 4], COUNTS_FOR / 2), [false; 2]);
        assert_eq!(after(&[1, 2, 1, 1, 2], Duration::ZERO), [false; 2]);
    }
}
