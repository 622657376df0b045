//! What a host gives a running program for the blocks of its segments.

use crate::Target;
use crate::volume::{launch_with, run};
use std::collections::BTreeMap;
use std::sync::LazyLock;
use tallyguard_protocol::testbed::Testbed;
use tallyguard_protocol::wire::Format;
use tallyguard_sdk::instance::Instance;
use tallyguard_sdk::testbed::{Files, MemoryCell};
use tallyguard_sdk::{Code, FileName, Options, SpillLimits};

const SEGMENTS: Format = Format::new("segments", 1);
const KEYS: u8 = 40;

/// A cell, and the files of a volume in whose older runs most keys have another value.
static SPILLED: LazyLock<(MemoryCell, Files)> = LazyLock::new(|| {
    let (mut cell, mut files) = (MemoryCell::new(&Testbed::new(1)), Files::default());
    let mut instance = boot(&mut cell, &mut files, 1);
    for (round, key) in (0..3).flat_map(|round| (0..KEYS).map(move |key| (round, key))) {
        let value = value_of(key).filter(|_| round == 2).or((round < 2).then_some([round; 20]));
        let written = instance.transact(|tx| match value {
            Some(value) => tx.put([key], value),
            None => tx.delete([key]),
        });
        written.unwrap().0.unwrap();
        run(&mut instance, &mut cell, &mut files);
    }
    assert!(files.0.keys().filter(|file| file.is_segment()).count() > 1);
    (cell, files)
});

fn value_of(key: u8) -> Option<[u8; 20]> {
    (!key.is_multiple_of(3)).then_some([key + 2; 20])
}

fn boot(cell: &mut MemoryCell, files: &mut Files, number: u8) -> Instance {
    let options = Options { spills: SpillLimits::scaled_to(600), ..Options::default() };
    let mut instance = launch_with(cell, number, options);
    run(&mut instance, cell, files);
    instance
}

/// The volume boots on its true files, and then reads these.
pub const SEGMENT_FILES: Target = Target {
    name: "segment_files",
    samples: || {
        let segments = SPILLED.1.0.iter().filter(|(file, _)| file.is_segment());
        vec![SEGMENTS.encode(&BTreeMap::from_iter(segments))]
    },
    feed: |bytes| {
        let Ok(given) = SEGMENTS.decode::<BTreeMap<FileName, Vec<u8>>>(bytes).map(Files) else {
            return false;
        };
        let (mut cell, mut files) = SPILLED.clone();
        let mut instance = boot(&mut cell, &mut files, 2);
        let mut is_read = |is_right: &dyn Fn(&tallyguard_sdk::View) -> bool| {
            let (outcome, _) = instance.read_through(&given, is_right).unwrap();
            assert!(outcome.clone().unwrap_or_else(|it| it.code() == Code::Corrupt), "{outcome:?}");
            outcome.is_ok()
        };
        let gets = (0..KEYS).filter(|&key| {
            is_read(&|view| view.get([key]) == value_of(key).as_ref().map(|it| &it[..]))
        });
        let live = || (0..KEYS).filter_map(|key| Some((key, value_of(key)?.to_vec())));
        (gets.count() == usize::from(KEYS))
            & is_read(&|view| view.scan("").map(|it| (it.0[0], it.1.to_vec())).eq(live()))
    },
};
