//! The bare API, one call at a time, in turn with the key-value volume's put.

use crate::show;
use crate::site::Site;
use anyhow::Result;
use std::io::Write;
use std::time::Instant;
use tallyguard_bench::waits::Waits;
use tallyguard_sdk::bare::Boot;

pub fn measure(site: &Site) -> Result<()> {
    let volume = site.open("beside-bare")?;
    let boot = Boot::in_enclave(site.enclave("bare")?)?;
    let (owner, ()) = boot.open(|head| Ok((head.verify_empty()?, ())))?;
    let key = owner.key("data")?;
    let mut first = owner.draft()?;
    let mut log = first.create("log")?;
    first.sync(b"")?.advance()?;

    for (bytes, rounds) in [(144, 1000), (1 << 20, 100)] {
        let [mut puts, mut appends, mut replacements, mut confirms] = Default::default();
        for round in 0..rounds {
            let value = vec![round as u8; bytes];
            time(&mut puts, || Ok(volume.put("key", &value)?))?;
            time(&mut appends, || {
                let mut draft = owner.draft()?;
                log.write_all(&key.seal(&value))?;
                draft.include(&log)?;
                Ok(draft.sync(&value)?.advance()?)
            })?;
            time(&mut replacements, || {
                let mut draft = owner.draft()?;
                draft.replace("whole")?.write_all(&key.seal(&value))?;
                Ok(draft.sync(&value)?.advance()?)
            })?;
            time(&mut confirms, || Ok(owner.confirm()?))?;
        }
        show(&format!("{bytes} bytes, put"), &puts);
        show(&format!("{bytes} bytes, appended to a log"), &appends);
        show(&format!("{bytes} bytes, in a new file"), &replacements);
        show("confirm", &confirms);
    }
    Ok(())
}

fn time(waits: &mut Waits, call: impl FnOnce() -> Result<u64>) -> Result<()> {
    let start = Instant::now();
    call().map(|_| waits.record(start.elapsed()))
}
