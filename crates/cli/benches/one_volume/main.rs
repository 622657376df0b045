//! One volume on a real directory, against five real nodes and their agent.
//!
//! `cargo bench -p tallyguard --bench one_volume -- [blocking] [bare] [hot] [large-256] [large-65536]
//! [spilled-1000] [spilled-1000-4096]`. The last two give a volume's MB, and the length of its values.
//! With `scale-10`, volumes have a tenth of their usual tables, segments and cache, and so stand for ten times their data.
//! Everything is kept under `TMPDIR`, which must be on the disk that is to be measured.

mod bare;
mod site;
mod spilled;
mod traffic;

use anyhow::Result;
use site::Site;
use std::time::{Duration, Instant};
use tallyguard_bench::baseline::{self, Far};
use tallyguard_bench::waits::Waits;
use tallyguard_sdk::SpillLimits;
use traffic::AckedWrites;

/// Just under what spills.
const IN_MEMORY_BYTES: usize = SpillLimits::DEFAULT.first_bytes * 15 / 16;

fn main() -> Result<()> {
    let mut parts: Vec<String> = std::env::args().skip(1).filter(|it| it != "--bench").collect();
    let scale = parts.extract_if(.., |it| it.starts_with("scale-")).last();
    let scale = scale.map(|it| it["scale-".len()..].parse()).transpose()?;
    if parts.is_empty() {
        parts = ["blocking", "bare", "hot", "large-256", "large-65536"].map(String::from).into();
    }
    let site = Site::start(scale)?;
    show("floor", &baseline::measure(site.folder(), 5, Far::Echo(Duration::ZERO))?.waits);
    parts.iter().try_for_each(|part| match (part.as_str(), part.strip_prefix("large-")) {
        ("blocking", _) => blocking(&site),
        ("bare", _) => bare::measure(&site),
        ("hot", _) => hot(&site),
        (_, None) if let Some(size) = part.strip_prefix("spilled-") => {
            spilled::run(&site, part, size)
        }
        (_, Some(value_bytes)) => large(&site, part, value_bytes.parse()?),
        _ => anyhow::bail!("there is no part called {part:?}"),
    })
}

fn show(what: &str, waits: &Waits) {
    let [p50, p99, p999] = [0.5, 0.99, 0.999].map(|quantile| waits.quantile_ms(quantile));
    let (count, longest) = (waits.count(), waits.longest_ms());
    println!(
        "{what}: {count} calls, p50 {p50} ms, p99 {p99} ms, p99.9 {p999} ms, max {longest} ms"
    );
}

/// One call at a time, from one thread.
fn blocking(site: &Site) -> Result<()> {
    let volume = site.open("blocking")?;
    let (mut puts, mut gets) = (Waits::default(), Waits::default());
    for number in 0..2000_u64 {
        let (key, value) = ((number % 64).to_be_bytes(), number.to_le_bytes().repeat(18));
        let start = Instant::now();
        volume.put(key, &value)?;
        let between = Instant::now();
        assert_eq!(volume.get(key)?, Some(value));
        puts.record(between - start);
        gets.record(between.elapsed());
    }
    show("blocking put", &puts);
    show("blocking get", &gets);
    Ok(())
}

fn hot(site: &Site) -> Result<()> {
    let mut acked_writes = AckedWrites::new(64, 144);
    for per_second in [50_000, 200_000, 500_000] {
        let volume = site.open("hot")?;
        acked_writes.check(&volume)?;
        show(&format!("hot, {per_second} writes/s"), &acked_writes.offer(&volume, per_second, 4)?);
    }
    acked_writes.check(&site.open("hot")?)
}

/// Fills a volume's memory, writes through a checkpoint, and boots with a short and a long log.
fn large(site: &Site, name: &str, value_bytes: usize) -> Result<()> {
    let keys = IN_MEMORY_BYTES / (size_of::<u64>() + value_bytes);
    let per_second = (keys / 20).min(50_000);
    let mut acked_writes = AckedWrites::new(keys, value_bytes);
    let volume = site.open(name)?;
    acked_writes.fill(&volume)?;
    while site.log_bytes(name)? < IN_MEMORY_BYTES * 85 / 100 {
        acked_writes.rush(&volume, keys / 50)?;
    }
    volume.close()?;
    let volume = boot(site, name, &acked_writes)?;

    let (before, mut waits) = (site.oldest_file(name)?, Waits::default());
    while site.oldest_file(name)? == before {
        waits.merge(&acked_writes.offer(&volume, per_second, 1)?);
    }
    show(&format!("{name}, {per_second} writes/s through a checkpoint"), &waits);
    volume.close()?;
    Ok(boot(site, name, &acked_writes)?.destroy()?)
}

fn boot(
    site: &Site,
    name: &str,
    acked_writes: &AckedWrites,
) -> Result<tallyguard_sdk::blocking::Volume> {
    let log_mib = site.log_bytes(name)? >> 20;
    let mut booted = None;
    for (cache, evict) in [("cold", true), ("warm", false)] {
        drop(booted.take());
        let baseline = site.read_and_decrypt(name, evict)?.as_secs_f64();
        if evict {
            site.evict(name)?;
        }
        let start = Instant::now();
        booted = Some(site.open(name)?);
        let boot = start.elapsed().as_secs_f64();
        println!(
            "{name}, {log_mib} MiB of log, {cache} cache: boot {boot:.3} s, \
             read and decrypt {baseline:.3} s, ratio {:.2}",
            boot / baseline
        );
    }
    let volume = booted.expect("it booted twice");
    acked_writes.check(&volume)?;
    Ok(volume)
}
