//! Settings for trials. Line N of a file, with words such as `gap=1000`, holds in slot N of the wall clock.
use std::io::Write;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, Once};

static KNOBS: Mutex<Vec<(&'static str, u64, &'static AtomicU64)>> = Mutex::new(Vec::new());
/// Zero while a slot's settings settle.
pub static SLOT: AtomicU64 = AtomicU64::new(0);
/// Hedges, ejections, requests, rounds and widenings.
pub static COUNTS: [AtomicU64; 5] = [const { AtomicU64::new(0) }; 5];
const SLOT_MS: u64 = 500;

fn millis() -> u64 {
    std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

pub fn count(which: usize, more: usize) {
    COUNTS[which].fetch_add(more as u64, Relaxed);
}

fn refresh() {
    let text = std::fs::read_to_string("/dev/shm/wire-trial").unwrap_or_default();
    let line = text.lines().nth((millis() / SLOT_MS) as usize % text.lines().count().max(1));
    for (name, default, value) in KNOBS.lock().unwrap().iter() {
        let set = line.unwrap_or("").rsplit(',').find_map(|it| it.strip_prefix(name)?.parse().ok());
        value.store(set.unwrap_or(*default), Relaxed);
    }
}

pub fn note(text: String) {
    if let Ok(mut file) = std::fs::File::options().append(true).open("/dev/shm/wire-trial.out") {
        file.write_all(text.as_bytes()).ok();
    }
}

fn packets() -> u64 {
    let read = |way| std::fs::read_to_string(format!("/sys/class/net/cluster0/statistics/{way}_packets"));
    ["rx", "tx"].iter().filter_map(|way| read(way).ok()?.trim().parse::<u64>().ok()).sum()
}

pub fn register(name: &'static str, default: u64, value: &'static AtomicU64) -> u64 {
    static READER: Once = Once::new();
    KNOBS.lock().unwrap().push((name, default, value));
    refresh();
    READER.call_once(|| {
        let sleep = |ms| std::thread::sleep(std::time::Duration::from_millis(ms));
        let read = move || loop {
            sleep(100);
            let (slot, before) = (millis() / SLOT_MS, packets());
            COUNTS.iter().for_each(|it| it.store(0, Relaxed));
            SLOT.store(slot, Relaxed);
            sleep(SLOT_MS - millis() % SLOT_MS);
            SLOT.store(0, Relaxed);
            refresh();
            let counts = COUNTS.each_ref().map(|it| it.load(Relaxed));
            note(format!("[\"counts\",{slot},{},{counts:?}]\n", packets() - before));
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

#[macro_export]
macro_rules! micros {
    ($name:literal, $default:expr) => {
        std::time::Duration::from_micros($crate::knob!($name, $default.as_micros() as u64))
    };
}
