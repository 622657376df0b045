//! A node's reply, which its host can forge unless it is signed.
//!
//! What one host says may go into a message, or make a command try again. A command's outcome rests
//! on a signature, or on the word of a majority.

use std::net::SocketAddr;
use std::time::Duration;
use tallyguard_control::admin_client::{self, AdminError};
use tallyguard_protocol::admin::{AdminReply, AdminRequest};

/// What came back from one seat, if anything did.
pub struct Hearsay(Result<AdminReply, AdminError>);

impl Hearsay {
    pub fn ask(address: &str, request: &AdminRequest, timeout: Duration) -> Self {
        Self(admin_client::ask(address, request, timeout))
    }

    pub fn ask_at(addresses: &[SocketAddr], request: &AdminRequest, timeout: Duration) -> Self {
        Self(admin_client::ask_at(addresses, request, timeout))
    }

    /// For a seat that was not waited for.
    pub fn late() -> Self {
        Self(Err(AdminError::TimedOut))
    }

    pub fn unreachable(why: std::io::Error) -> Self {
        Self(Err(AdminError::Unreachable(why)))
    }

    /// The reply, if it is of a kind that bears a signature. The caller must verify that.
    pub fn signed(&self) -> Option<&AdminReply> {
        use AdminReply::*;
        self.0.as_ref().ok().filter(|reply| match reply {
            Offer(_) | LoggedFloors(_) | Inspection(_) | Receipt(_) | Review(_) | Events(_)
            | Naming(_) | Volumes(_) | Orders(_) | Moves(_) | DetailedEvents(_) | LogReport(_)
            | LogPart(_) | Census(_) | ClosedFloors(_) | Whereabouts(_) | MovesById(_) => true,
            Status(_) | Parking(_) | Done | NotLeader | Refused(_) | HaltedInMemory(_)
            | HaltChallenge(_) | AwaitingLogs(_) | Keeper(_) => false,
        })
    }

    /// Why the reply is not the one that was hoped for, as text for a message.
    pub fn note(&self) -> String {
        match &self.0 {
            Ok(AdminReply::Refused(reason)) => reason.escape_debug().to_string(),
            Ok(AdminReply::NotLeader) => "it is not the leader".into(),
            Ok(_) => "it answered another question".into(),
            Err(error) => error.to_string(),
        }
    }

    /// Whether more than half of `seats` gave a reply that passes `test`. Each of `replies` must
    /// come from another seat.
    pub fn majority<'a>(
        replies: impl IntoIterator<Item = &'a Self>,
        seats: usize,
        test: impl Fn(&AdminReply) -> bool,
    ) -> bool {
        2 * replies.into_iter().filter(|reply| reply.0.as_ref().is_ok_and(&test)).count() > seats
    }

    /// Whether nothing came that could be read.
    pub fn is_missing(&self) -> bool {
        self.0.is_err()
    }

    pub fn timed_out(&self) -> bool {
        match &self.0 {
            Err(AdminError::Unreachable(why)) => why.kind() == std::io::ErrorKind::TimedOut,
            reply => matches!(reply, Err(AdminError::TimedOut)),
        }
    }

    /// Takes one host's word. The caller says why a lie does no harm there.
    pub fn believe_because(&self, _reason: &'static str) -> Result<&AdminReply, &AdminError> {
        self.0.as_ref()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::ErrorKind;

    #[test]
    fn a_connection_that_is_not_made_in_time_is_late_and_a_refused_one_is_not() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        // Once its backlog is full, the kernel answers no further attempt.
        rustix::net::listen(&listener, 0).unwrap();
        let address = [listener.local_addr().unwrap()];
        let ask = |_| Hearsay::ask_at(&address, &AdminRequest::Status, Duration::from_millis(50));
        let unconnected =
            (0..100).map(ask).find(|it| matches!(it.0, Err(AdminError::Unreachable(_))));
        assert!(unconnected.unwrap().timed_out());
        assert!(!Hearsay::unreachable(ErrorKind::ConnectionRefused.into()).timed_out());
    }
}
