//! Writes each decoder's samples under `.fuzz/corpus`, so that the fuzzer starts from real inputs.

use std::path::Path;

fn main() -> std::io::Result<()> {
    let corpus = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../.fuzz/corpus");
    for target in tallyguard_decoders::TARGETS {
        let directory = corpus.join(target.name);
        std::fs::create_dir_all(&directory)?;
        for (number, sample) in (target.samples)().iter().enumerate() {
            std::fs::write(directory.join(format!("sample-{number}")), sample)?;
        }
    }
    Ok(())
}
