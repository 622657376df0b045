use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
pub static S: [[AtomicU64; 2]; 8] = [const { [const { AtomicU64::new(0) }; 2] }; 8];
pub fn note(at: usize, since: std::time::Instant) { S[at][0].fetch_add(1, Relaxed); S[at][1].fetch_add(since.elapsed().as_micros() as u64, Relaxed); }
pub fn run() {
    let ms = crate::knob("stats", 0) as u64;
    while ms > 0 {
        std::thread::sleep(std::time::Duration::from_millis(ms));
        let mut line = String::from("S");
        for (name, s) in ["W", "C", "wr", "held", "rd", "room", "attr", "ci"].iter().zip(&S) {
            let (n, t) = (s[0].swap(0, Relaxed), s[1].swap(0, Relaxed));
            if n > 5 { line += &format!(" {name} {}/{}", n * 1000 / ms, t / n); }
        }
        if line.len() > 1 { eprintln!("{line}"); }
    }
}
