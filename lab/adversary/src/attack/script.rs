//! How to talk to a program that the adversary knows nothing about.

use super::ballast::BallastScript;
use serde::Deserialize;
use std::num::{NonZeroU32, NonZeroUsize};

/// Why a script cannot be used with its program.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct BadScript(pub(super) String);

/// The program must answer each line with one line.
#[derive(Debug, Clone, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Script {
    /// It prints one line when it has booted, or refused to.
    #[serde(default)]
    pub(super) greets: bool,
    /// Text that every successful answer holds, and no other.
    pub(super) success: String,
    /// Sent once to each new volume.
    #[serde(default)]
    pub(super) setup: Vec<String>,
    /// Sent in turn, with `{n}` counting up. Each must lead to a state not seen before.
    pub(super) writes: Vec<String>,
    /// Changes nothing. Its answer depends on the state alone, and tells the states apart.
    pub(super) probe: String,
    /// Each line is the body of a POST to the URL in the greeting.
    #[serde(default)]
    pub(super) https: bool,
    pub(super) time: Option<TimeScript>,
    pub(super) ballast: Option<BallastScript>,
}

/// A lockout or a sliding limit of the program's.
#[derive(Debug, Clone, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct TimeScript {
    /// Uses up one of `allowed`, and does not change the probe's answer.
    pub spend: String,
    /// Text in the answer to each spend that was not refused, and in no other.
    pub granted: String,
    pub allowed: NonZeroUsize,
    pub seconds: NonZeroU32,
}

impl Script {
    pub fn parse(toml: &str) -> Result<Self, BadScript> {
        let script: Self = toml::from_str(toml).map_err(|error| BadScript(error.to_string()))?;
        let spend = script.time.iter().map(|time| &time.spend);
        let ballast = script.ballast.iter().flat_map(|it| [&it.write, &it.read]);
        let lines = script.setup.iter().chain(&script.writes).chain([&script.probe]);
        let is_no_line = |line: &&String| line.trim().is_empty() || line.contains('\n');
        if let Some(line) = lines.chain(spend).chain(ballast).find(is_no_line) {
            return Err(BadScript(format!("each request must be exactly one line, not {line:?}")));
        }
        if script.writes.is_empty() || script.success.is_empty() {
            return Err(BadScript("`writes` and `success` must not be empty".into()));
        }
        if script.ballast.as_ref().is_some_and(|it| !it.write.contains("{filler}")) {
            return Err(BadScript("the `write` of `[ballast]` must contain {filler}".into()));
        }
        if script.https && !script.greets {
            return Err(BadScript("with `https`, the program must greet with its URL".into()));
        }
        Ok(script)
    }

    /// The script for a sample or a control that has one.
    pub fn built_in(program: &str) -> Option<Self> {
        let text = match program {
            "kv" | crate::controls::CARELESS_KV | crate::controls::HOPEFUL_KV => {
                include_str!("../../scripts/kv.toml")
            }
            "limiter" | crate::controls::SEALED_LIMITER => {
                include_str!("../../scripts/limiter.toml")
            }
            "vault" => include_str!("../../scripts/vault.toml"),
            "https-limiter" => include_str!("../../scripts/https-limiter.toml"),
            "https-vault" => include_str!("../../scripts/https-vault.toml"),
            "sql" => include_str!("../../scripts/sql.toml"),
            _ => return None,
        };
        Some(Self::parse(text).expect("the built-in scripts are valid"))
    }

    pub(super) fn write(&self, number: usize) -> String {
        self.writes[number % self.writes.len()].replace("{n}", &number.to_string())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PLAIN: &str = "success = 'OK'\nwrites = ['set {n}', 'add {n}']\nprobe = 'get'\n";

    #[test]
    fn a_script_from_any_editor_reads_the_same() {
        let saved = format!("\u{feff}{}", PLAIN.replace('\n', "\r\n"));
        let script = Script::parse(&saved).unwrap();
        assert_eq!(script, Script::parse(PLAIN).unwrap());
        assert_eq!([0, 1, 2].map(|number| script.write(number)), ["set 0", "add 1", "set 2"]);
    }

    #[test]
    fn a_bad_script_is_refused_with_its_cause() {
        let refusal = |from, to| Script::parse(&PLAIN.replace(from, to)).unwrap_err().to_string();
        assert!(refusal("probe", "prob").contains("line 3"));
        assert!(refusal("'get'", "\"get\\nget\"").contains("exactly one line"));
        assert!(refusal("'OK'", "''").contains("must not be empty"));
    }
}
