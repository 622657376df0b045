//! Settings for trials, from words such as `gap=1000` in a file that is read again and again.
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, Once};

static KNOBS: Mutex<Vec<(&'static str, u64, &'static AtomicU64)>> = Mutex::new(Vec::new());

fn refresh() {
    let text = std::fs::read_to_string("/dev/shm/speed-trial").unwrap_or_default();
    for (name, default, value) in KNOBS.lock().unwrap().iter() {
        let set = text.rsplit(',').find_map(|it| it.strip_prefix(name)?.parse().ok());
        value.store(set.unwrap_or(*default), Relaxed);
    }
}

pub fn register(name: &'static str, default: u64, value: &'static AtomicU64) -> u64 {
    static READER: Once = Once::new();
    KNOBS.lock().unwrap().push((name, default, value));
    refresh();
    READER.call_once(|| {
        let read = || loop {
            std::thread::sleep(std::time::Duration::from_millis(40));
            refresh();
        };
        std::thread::Builder::new().name("knobs".into()).spawn(read).unwrap();
    });
    value.load(Relaxed)
}

#[macro_export]
macro_rules! knob {
    ($name:literal, $default:expr) => {{
        static VALUE: std::sync::atomic::AtomicU64 = std::sync::atomic::AtomicU64::new(u64::MAX);
        match VALUE.load(std::sync::atomic::Ordering::Relaxed) {
            u64::MAX => $crate::trial::register(concat!($name, "="), $default, &VALUE),
            value => value,
        }
    }};
}
