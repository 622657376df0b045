//! From a file's text to a workload, or to the name and line of the key that is wrong.

use super::Workload;
use super::limits::{self, Impossible, Place};
use serde::Deserialize;
use std::ops::Range;
use std::path::Path;
use tallyguard_ops::files::toml_text;
use toml::Spanned;
use toml::de::{DeTable, DeValue, Deserializer};

#[derive(Debug, thiserror::Error)]
pub enum BadWorkload {
    #[error("cannot read the workload: {0}")]
    Unreadable(#[from] std::io::Error),
    #[error("line {line}: `{key}`: {problem}")]
    Key { line: usize, key: String, problem: String },
    #[error("line {line}: {problem}")]
    Line { line: usize, problem: String },
    #[error("the scale must be a number above 0, not {0}")]
    Scale(f64),
}

impl Workload {
    pub fn load(path: &Path, scale: f64) -> Result<Self, BadWorkload> {
        Self::parse(&toml_text::read(path)?, scale)
    }

    pub fn parse(text: &str, scale: f64) -> Result<Self, BadWorkload> {
        if !(scale > 0.0 && scale.is_finite()) {
            return Err(BadWorkload::Scale(scale));
        }
        let mut source = Source { text, root: DeTable::new() };
        let mut document = DeTable::parse(text).map_err(|error| source.blame(&error))?;
        flatten_expectations(document.get_mut());
        source.root = document.get_ref().clone();
        nest_faults(document.get_mut());
        let mut workload = Self::deserialize(Deserializer::from(document))
            .map_err(|error| source.blame(&error))?;
        limits::check(&workload).map_err(|found| source.locate(found))?;
        if scale != 1.0 {
            workload.scale(scale);
            limits::check(&workload).map_err(|found| {
                let problem = format!("at a scale of {scale}, {}", found.problem);
                source.locate(Impossible { problem, ..found })
            })?;
        }
        workload.drop_idle_hosts();
        Ok(workload)
    }
}

/// TOML reads `writes.failed = 0` as a table, where the quoted form is one key. Both mean the same.
fn flatten_expectations(root: &mut DeTable) {
    let Some(DeValue::Table(expect)) = root.get_mut("expect").map(Spanned::get_mut) else { return };
    for (group, value) in std::mem::take(expect) {
        let DeValue::Table(fields) = value.get_ref() else {
            expect.insert(group, value);
            continue;
        };
        for (field, bound) in fields {
            let name = format!("{}.{}", group.get_ref(), field.get_ref());
            expect.insert(Spanned::new(field.span(), name.into()), bound.clone());
        }
    }
}

/// Moves each fault's own keys under its kind: `kind = { node-kill = { .. } }`.
/// Serde could read the flat form, but would forget where in the file each key was.
fn nest_faults(root: &mut DeTable) {
    let Some(DeValue::Array(faults)) = root.get_mut("fault").map(Spanned::get_mut) else { return };
    for fault in faults.iter_mut() {
        let span = fault.span();
        let DeValue::Table(table) = fault.get_mut() else { continue };
        let mut own = std::mem::take(table);
        table.extend(["at_s", "cell"].into_iter().filter_map(|key| own.remove_entry(key)));
        let Some((key, mut kind)) = own.remove_entry("kind") else { continue };
        if let DeValue::String(name) = kind.get_ref() {
            let name = Spanned::new(kind.span(), name.clone());
            let nested = DeTable::from_iter([(name, Spanned::new(span, DeValue::Table(own)))]);
            *kind.get_mut() = DeValue::Table(nested);
        }
        table.insert(key, kind);
    }
}

struct Source<'a> {
    text: &'a str,
    root: DeTable<'a>,
}

impl Source<'_> {
    fn line(&self, offset: usize) -> usize {
        1 + self.text.bytes().take(offset).filter(|&byte| byte == b'\n').count()
    }

    fn blame(&self, error: &toml::de::Error) -> BadWorkload {
        let span = error.span().unwrap_or_default();
        let (line, problem) = (self.line(span.start), toml_text::look_alike(self.text, error));
        let problem = problem.unwrap_or_else(|| error.message().replace("field", "key"));
        match key_at(&self.root, &span).or_else(|| self.key_on(line)) {
            Some(key) => BadWorkload::Key { line, key: key.into(), problem },
            None => BadWorkload::Line { line, problem },
        }
    }

    /// What a line that is not valid TOML seems to set.
    fn key_on(&self, line: usize) -> Option<&str> {
        let (key, _) = self.text.lines().nth(line - 1)?.split_once('=')?;
        self.root.is_empty().then_some(key.trim())
    }

    fn locate(&self, Impossible { place, key, problem }: Impossible) -> BadWorkload {
        let holder = match place {
            Place::Top => None,
            Place::Table(name) => self.root.get(name),
            Place::Item(name, index) => {
                self.root.get(name).and_then(|all| all.get_ref().get(index))
            }
        };
        let value = holder.map_or(self.root.get(&*key), |holder| holder.get_ref().get(&*key));
        let line = self.line(value.or(holder).map_or(0, |found| found.span().start));
        BadWorkload::Key { line, key, problem }
    }
}

/// The innermost key whose name or value holds `span`.
fn key_at<'a>(table: &'a DeTable, span: &Range<usize>) -> Option<&'a str> {
    let holds = |range: Range<usize>| !span.is_empty() && range.contains(&span.start);
    let within = |value: &'a Spanned<DeValue>| key_at(value.get_ref().as_table()?, span);
    let inner = table.values().find_map(|value| match value.get_ref() {
        DeValue::Array(items) => items.iter().find_map(within),
        _ => within(value),
    });
    let own = table.iter().find(|(key, value)| holds(key.span()) || holds(value.span()));
    inner.or(own.map(|(key, _)| key.get_ref().as_ref()))
}
