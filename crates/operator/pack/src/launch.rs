//! How a pack is launched. A Python pack's first lines name its interpreter.

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};
use tallyguard_mount::{MountArgs, MountPlan};
use tallyguard_platform::OWN_IMAGE;

/// The flags keep Python from importing anything but the pack and its own standard library.
const AFTER_INTERPRETER: &str = " -IS\n# A Tallyguard pack\n";
/// A measured file has only its descriptor's path. Node.js would follow that link, and find nothing.
const NODE_KEEPS_THE_PATH: &str = "--preserve-symlinks-main";
const LONGEST_HEADER: u64 = 8192;

/// What a manifest names.
pub struct Invocation {
    pub image: PathBuf,
    pub files: Vec<PathBuf>,
    pub args: Vec<String>,
}

impl Invocation {
    /// A pack becomes the first file of its interpreter, or of this binary's file server if it has a
    /// mounted directory. Any other `program` is the image itself.
    pub fn of(program: &Path, files: &[PathBuf], args: &[String]) -> Self {
        let (image, own_args) = if let Some(interpreter) = interpreter_of(program) {
            (interpreter, ["-I", "-S", &program.to_string_lossy()].map(String::from).to_vec())
        } else if program.is_file() && MountPlan::read(program).is_ok() {
            (OWN_IMAGE.into(), MountArgs::prefix(program).to_vec())
        } else {
            let is_node = program.file_name().is_some_and(|it| it == "node" || it == "nodejs");
            let flag = (is_node && !files.is_empty()).then(|| NODE_KEEPS_THE_PATH.to_string());
            let args = flag.into_iter().chain(args.iter().cloned()).collect();
            return Self { image: program.into(), files: files.into(), args };
        };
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
