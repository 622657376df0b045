//! Compiles ahead, since an enclave has no safe place for a cache.

use crate::interpreter::Interpreter;
use crate::{Contents, Unpackable, parallel};
use anyhow::{Context, Result, bail, ensure};
use std::io::{BufWriter, Write};
use std::process::Stdio;

/// Bytecode can depend on what its process compiled before. So the batches must not depend on the
/// number of cores.
const FILES_PER_PROCESS: usize = 64;

/// A module's path and text.
pub type ModuleText<'a> = (&'a str, &'a [u8]);
/// A `.pyc` file, or why there is none.
type Compiled = Result<Vec<u8>, String>;

/// The `__pycache__` folders for `contents`.
pub fn caches(python: &Interpreter, contents: &Contents) -> Result<Contents> {
    let all = contents.iter().map(|(path, content)| (path.as_str(), content.as_slice()));
    let sources: Vec<ModuleText> = all.filter(|(path, _)| path.ends_with(".py")).collect();
    let batches: Vec<_> = sources.chunks(FILES_PER_PROCESS).collect();
    let compiled = parallel::map(&batches, |batch| compile(python, batch))?;
    let mut caches = Contents::new();
    for ((path, _), compiled) in sources.iter().zip(compiled.into_iter().flatten()) {
        let (folder, name) = path.rsplit_once('/').expect("each is under a top folder");
        let stem = &name[..name.len() - ".py".len()];
        match (compiled, path.strip_prefix("app/")) {
            (Ok(code), _) => {
                caches
                    .insert(format!("{folder}/__pycache__/{stem}.{}.pyc", python.cache_tag), code);
            }
            (Err(why), Some(own)) => bail!(Unpackable(format!("{own:?} does not compile: {why}"))),
            // Packages ship templates, and modules for other versions of Python.
            (Err(_), None) => {}
        }
    }
    Ok(caches)
}

/// `python/compile.py` describes the exchange.
pub fn compile(python: &Interpreter, sources: &[ModuleText]) -> Result<Vec<Compiled>> {
    let mut command = python.command(include_str!("../python/compile.py"));
    let mut compiler = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
    let mut input = BufWriter::new(compiler.stdin.take().expect("it is piped"));
    let mut fields = sources.iter().flat_map(|&(path, text)| [path.as_bytes(), text]);
    let sent = fields.try_for_each(|field| {
        input.write_all(&(field.len() as u32).to_le_bytes()).and_then(|()| input.write_all(field))
    });
    let sent = sent.and_then(|()| input.flush());
    drop(input);
    let output = compiler.wait_with_output()?;
    ensure!(output.status.success(), "Python's compiler failed ({})", output.status);
    sent?;
    let mut rest = output.stdout.as_slice();
    let answers: Option<_> = sources.iter().map(|_| take_answer(&mut rest)).collect();
    answers.context("Python's compiler gave too few answers")
}

fn take_answer(rest: &mut &[u8]) -> Option<Compiled> {
    let mut take_field = || {
        let length = u32::from_le_bytes(rest.split_off(..4)?.try_into().ok()?);
        rest.split_off(..length as usize)
    };
    Some(match (take_field()?, take_field()?) {
        ([], why) => Err(String::from_utf8_lossy(why).into()),
        (code, _) => Ok(code.into()),
    })
}
