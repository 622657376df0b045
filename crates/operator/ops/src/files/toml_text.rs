//! The TOML files that people type: the config, and workloads.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

/// Far more than the largest mesh needs. A larger file is some other file.
const MAX_BYTES: u64 = 16 << 20;

pub fn read(path: &Path) -> io::Result<String> {
    let bad = |why: &str| io::Error::new(io::ErrorKind::InvalidData, why);
    let mut bytes = Vec::new();
    File::open(path)?.take(MAX_BYTES + 1).read_to_end(&mut bytes)?;
    if bytes.len() as u64 > MAX_BYTES {
        return Err(bad(&format!("it is larger than {} MiB", MAX_BYTES >> 20)));
    }
    String::from_utf8(bytes).map_err(|_| bad("it is not UTF-8 text; save it as UTF-8"))
}

/// Names a character at `error` that a web page or a word processor put in place of a plain one.
/// The parser's own words would make no sense, since the line looks right.
pub fn look_alike(text: &str, error: &toml::de::Error) -> Option<String> {
    let plain = |found: char| match found {
        '“' | '”' | '„' | '‘' | '’' => Some((found, "quotation mark")),
        '–' | '−' => Some((found, "minus sign")),
        '\u{200b}' => Some((found, "space")),
        _ => (found.is_whitespace() && !found.is_ascii()).then_some((found, "space")),
    };
    let start = error.span()?.start;
    let line_start = text.get(..start)?.rfind('\n').map_or(0, |end| end + 1);
    let code = text[line_start..].split(['\n', '#']).next()?;
    // Inside a string, such a character is the user's own text.
    let mut unquoted = code.split(['"', '\'']).step_by(2).flat_map(str::chars);
    let (found, wanted) = unquoted.find_map(plain)?;
    Some(format!("the line has the character U+{:04X}; type a plain {wanted}", u32::from(found)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_look_alike_is_named_only_where_it_is_the_cause() {
        for (line, expected) in [
            ("a =\u{a0}1", Some("U+00A0; type a plain space")),
            ("\u{2003}a = 1", Some("U+2003; type a plain space")),
            ("a = “b”", Some("U+201C; type a plain quotation mark")),
            ("a = \"b\u{a0}c\" d # “e”", None),
        ] {
            let text = format!("first = 0\n{line}\nlast = '\u{a0}'");
            let found = look_alike(&text, &toml::from_str::<toml::Table>(&text).unwrap_err());
            assert_eq!(found, expected.map(|it| format!("the line has the character {it}")));
        }
    }

    #[test]
    fn an_endless_file_is_refused() {
        assert!(read(Path::new("/dev/zero")).unwrap_err().to_string().contains("larger than"));
    }
}
