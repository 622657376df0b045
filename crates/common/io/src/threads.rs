//! Starting named threads, alone or as a pool.

use std::io;
use std::sync::{Arc, Mutex, mpsc};
use std::thread::JoinHandle;

/// It fails at a limit on threads or memory, which all of a cell's machines may reach together.
/// So once a node holds state, the caller must do without the thread, or try again later.
pub fn spawn<T: Send + 'static>(
    name: &str,
    work: impl FnOnce() -> T + Send + 'static,
) -> io::Result<JoinHandle<T>> {
    let thread = std::thread::Builder::new().name(name.into()).spawn(work);
    thread.map_err(|why| io::Error::new(why.kind(), format!("cannot start thread {name:?}: {why}")))
}

/// Starts `count` threads that share one queue of jobs, which ends when its last sender is dropped.
pub fn spawn_pool<J: Send + 'static>(
    name: &str,
    count: usize,
    serve: impl FnOnce(&mut dyn Iterator<Item = J>) + Clone + Send + 'static,
) -> io::Result<mpsc::Sender<J>> {
    let (jobs, queue) = mpsc::channel();
    let queue = Arc::new(Mutex::new(queue));
    for _ in 0..count {
        let (queue, serve) = (queue.clone(), serve.clone());
        spawn(name, move || serve(&mut std::iter::from_fn(|| queue.lock().ok()?.recv().ok())))?;
    }
    Ok(jobs)
}
