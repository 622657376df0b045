//! An orderly stop, which lets each caller's connection finish the request that it has begun.

use tokio::sync::watch;

#[derive(Default)]
pub struct ServerDrain(watch::Sender<bool>);

/// A stop waits until this is dropped.
pub struct DrainHold(watch::Receiver<bool>);

impl ServerDrain {
    pub fn hold(&self) -> DrainHold {
        DrainHold(self.0.subscribe())
    }

    pub async fn finish(&self) {
        self.0.send_replace(true);
        self.0.closed().await;
    }
}

impl DrainHold {
    pub async fn stop_has_begun(&mut self) {
        // It fails only once the server has gone.
        let _ = self.0.wait_for(|has_begun| *has_begun).await;
    }
}
