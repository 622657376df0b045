//! What `proxy` shares with the proxy of `run --mount`.

use tallyguard_channel::ChannelError;
use tallyguard_daemon::logging;

const THREADS: usize = 2;

pub fn runtime() -> std::io::Result<tokio::runtime::Runtime> {
    tokio::runtime::Builder::new_multi_thread().worker_threads(THREADS).enable_all().build()
}

pub fn warn(why: &ChannelError) {
    logging::say(format_args!("warning: a client's connection was dropped: {why}"));
}
