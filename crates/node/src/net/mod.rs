//! TCP plumbing that client links and peer links share.

mod socket;

pub use socket::Socket;
