//! Reading a `--volumes` file. A line that could mean two things is refused, never guessed at.

use crate::files::document::read_text;
use crate::invalid;
use anyhow::Result;
use std::path::Path;

/// What spreadsheets put between columns.
const SEPARATORS: [char; 4] = [',', ';', '\t', '|'];
const QUOTES: [char; 7] = ['"', '\'', '`', '“', '”', '‘', '’'];
/// A byte order mark where two files were joined, and spaces that show as nothing.
const INVISIBLE: [char; 3] = ['\u{feff}', '\u{200b}', '\u{2060}'];

/// One name on each line, in quotes or not. Blank lines and those that start with `#` are skipped.
pub fn read(path: &Path) -> Result<Vec<String>> {
    parse(&read_text(path)?).map_err(|why| invalid!("{path:?}, {why}"))
}

/// `name`, in quotes if a list needs them.
pub fn line_for(name: &str) -> String {
    let mut spellings = ["", "\"", "'"].into_iter().map(|quote| format!("{quote}{name}{quote}"));
    spellings.find(|line| name_on(line) == Ok(Some(name))).unwrap_or_else(|| name.into())
}

fn parse(text: &str) -> Result<Vec<String>, String> {
    let lines = text.lines().flat_map(|line| line.split('\r'));
    let name = |(number, line): (usize, &str)| {
        let explain = |why| {
            let start: String = line.chars().take(60).collect();
            format!(
                "line {number}: {start:?} {why}. Put one name on each line, in double quotes if \
                 it really has that character"
            )
        };
        name_on(line).map(|name| name.map(String::from)).map_err(explain).transpose()
    };
    (1..).zip(lines).filter_map(name).collect()
}

fn name_on(line: &str) -> Result<Option<&str>, &'static str> {
    let is_blank = |it: char| it.is_whitespace() || INVISIBLE.contains(&it);
    let line = line.trim_end_matches(|it| is_blank(it) || SEPARATORS.contains(&it));
    let line = line.trim_start_matches(is_blank);
    let in_quotes = |quote| {
        line.strip_prefix(quote)?.strip_suffix(quote).filter(|name: &&str| !name.contains(quote))
    };
    if line.is_empty() || line.starts_with('#') {
        Ok(None)
    } else if line.contains(|it: char| (it.is_control() && it != '\t') || INVISIBLE.contains(&it)) {
        Err("has a character that does not show")
    } else if let Some(name) = in_quotes('"').or_else(|| in_quotes('\'')) {
        Ok(Some(name).filter(|name| !name.is_empty()))
    } else if line.contains(SEPARATORS) {
        Err("has several columns or names")
    } else if line.starts_with(QUOTES) || line.ends_with(QUOTES) || line.contains('"') {
        Err("has a stray quotation mark")
    } else if line.starts_with("//") || line.contains(" #") || line.contains(" //") {
        Err("seems to have a comment, which needs a line of its own that starts with #")
    } else if ["- ", "* ", "• "].iter().any(|bullet| line.starts_with(bullet)) {
        Err("starts with a bullet")
    } else if line.chars().all(|it| it.is_ascii_punctuation()) {
        Err("has only punctuation")
    } else {
        Ok(Some(line))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_as_people_save_it_gives_the_same_names() {
        for text in [
            "a-1\nb 2",
            "\u{feff}a-1\r\n\r\n\u{feff}  b 2\u{a0}\r\n",
            "a-1\rb 2\r",
            "# east, west\na-1\n  #b\nb 2\n",
            "\"a-1\"\n'b 2'\n\"\"\n",
            "a-1,,\n\"b 2\";\n,,\n",
        ] {
            assert_eq!(parse(text).unwrap(), ["a-1", "b 2"], "{text:?}");
        }
        assert_eq!(parse("\"#a, b\"\no'neil\nc#").unwrap(), ["#a, b", "o'neil", "c#"]);
    }

    #[test]
    fn a_line_that_may_not_be_one_name_is_refused_by_its_number() {
        let unclear = ["a,b", "a;b", "a\tb", "\"a\",\"b\"", "\"a", "“a”", "a # old", "// a", "- a"];
        for line in unclear.into_iter().chain(["---", "[", "a\0", "a\u{200b}b"]) {
            let refusal = parse(&format!("good\r\n{line}\r\n")).unwrap_err();
            assert!(refusal.starts_with("line 2: "), "{line:?}: {refusal}");
        }
    }
}
