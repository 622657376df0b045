//! How a pack is launched. Its first lines name its interpreter.

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

/// The flags keep Python from importing anything but the pack and its own standard library.
const AFTER_INTERPRETER: &str = " -IS\n# A Tallyguard pack\n";
const LONGEST_HEADER: u64 = 8192;

/// What a manifest names.
pub struct Invocation {
    pub image: PathBuf,
    pub files: Vec<PathBuf>,
    pub args: Vec<String>,
}

impl Invocation {
    /// A pack becomes the first file of its interpreter. Any other `program` is the image itself.
    pub fn of(program: &Path, files: &[PathBuf], args: &[String]) -> Self {
        let Some(image) = interpreter_of(program) else {
            return Self { image: program.into(), files: files.into(), args: args.into() };
        };
        let own_args = ["-I", "-S", &program.to_string_lossy()].map(String::from);
        Self { image, files: [&[program.into()], files].concat(), args: [&own_args, args].concat() }
    }
}

pub(crate) fn header(interpreter: &str) -> String {
    format!("#!{interpreter}{AFTER_INTERPRETER}")
}

/// None unless `path` is a pack that can be read.
pub(crate) fn interpreter_of(path: &Path) -> Option<PathBuf> {
    let (file, mut start) = (path.is_file().then(|| File::open(path))?.ok()?, Vec::new());
    file.take(LONGEST_HEADER).read_to_end(&mut start).ok()?;
    let text = start.utf8_chunks().next()?.valid();
    let (interpreter, _) = text.strip_prefix("#!")?.split_once(AFTER_INTERPRETER)?;
    (!interpreter.contains('\n')).then(|| interpreter.into())
}
