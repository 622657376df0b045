//! What a statement's text says by itself. Nothing here depends on a schema or on data, so it may
//! decide what a call reports when the gate fails.

/// What a statement does, by its first words. A savepoint's name is in lower case.
#[derive(Debug, Clone, PartialEq, Eq)]
#[expect(missing_docs, reason = "the rest are SQL's own words")]
pub enum StatementKind {
    /// Only spaces, comments and semicolons.
    Empty,
    /// `SELECT` or `VALUES`, even after `WITH`.
    Query,
    /// `INSERT`, `REPLACE`, `UPDATE` or `DELETE`, even after `WITH`.
    Write,
    Begin,
    Commit,
    Rollback,
    Savepoint(String),
    Release(String),
    RollbackTo(String),
    /// `EXPLAIN` without `QUERY PLAN`.
    Explain,
    Other,
}

impl StatementKind {
    /// That of the first statement in `sql`.
    pub fn of(sql: &str) -> Self {
        let mut tokens = Tokens(sql).skip_while(|token| *token == ";");
        let Some(first) = tokens.next() else { return Self::Empty };
        let is_first = |word| is(first, word);
        if let Some(kind) = Self::of_verb(first) {
            return kind;
        }
        let mut rest = tokens.take_while(|token| *token != ";");
        // A name is the statement's last token, whatever optional words come before it.
        let name = |last: Option<&str>| unquoted(last.unwrap_or_default()).to_ascii_lowercase();
        match () {
            _ if is_first("BEGIN") => Self::Begin,
            _ if is_first("COMMIT") || is_first("END") => Self::Commit,
            _ if is_first("ROLLBACK") => match rest.any(|token| is(token, "TO")) {
                true => Self::RollbackTo(name(rest.last())),
                false if is_whole_rollback(sql) => Self::Rollback,
                false => Self::Other,
            },
            _ if is_first("SAVEPOINT") => Self::Savepoint(name(rest.last())),
            _ if is_first("RELEASE") => Self::Release(name(rest.last())),
            _ if is_first("WITH") => Self::after_with(rest),
            _ if is_first("EXPLAIN") && !rest.next().is_some_and(|it| is(it, "QUERY")) => {
                Self::Explain
            }
            _ => Self::Other,
        }
    }

    fn of_verb(word: &str) -> Option<Self> {
        let mut upper = [0; 7];
        upper.get_mut(..word.len())?.copy_from_slice(word.as_bytes());
        upper.make_ascii_uppercase();
        match &upper[..word.len()] {
            b"SELECT" | b"VALUES" => Some(Self::Query),
            b"INSERT" | b"UPDATE" | b"DELETE" | b"REPLACE" => Some(Self::Write),
            _ => None,
        }
    }

    /// The verb follows the bracket that closes the last table.
    fn after_with<'a>(tokens: impl Iterator<Item = &'a str>) -> Self {
        let (mut depth, mut before) = (0, "");
        for token in tokens {
            if let Some(kind) = Self::of_verb(token).filter(|_| depth == 0 && before == ")") {
                return kind;
            }
            depth += i32::from(token == "(") - i32::from(token == ")");
            before = token;
        }
        Self::Other
    }

    pub(crate) fn may_change(&self) -> bool {
        matches!(self, Self::Write | Self::Explain | Self::Other)
    }

    /// Whether it only begins, ends or marks a transaction.
    pub fn is_control(&self) -> bool {
        !matches!(self, Self::Empty | Self::Query | Self::Write | Self::Explain | Self::Other)
    }
}

/// The engine rolls back without asking SQLite, so it must leave every mistyped text to SQLite.
fn is_whole_rollback(sql: &str) -> bool {
    let is_name = |it: &str| it.starts_with(|c: char| c.is_alphabetic() || "_'\"`[".contains(c));
    let has_second_statement = statements(sql).nth(1).is_some();
    match Tokens(sql).filter(|token| *token != ";").skip(1).take(3).collect::<Vec<_>>()[..] {
        _ if has_second_statement => false,
        [] => true,
        [word] => is(word, "TRANSACTION"),
        [word, name] => is(word, "TRANSACTION") && is_name(name),
        _ => false,
    }
}

/// Whether the statement is a `DROP` or a `DELETE`, even after `WITH`.
pub(crate) fn deletes(sql: &str) -> bool {
    let mut tokens = Tokens(sql).filter(|token| *token != ";");
    tokens.next().is_some_and(|first| match is(first, "WITH") {
        true => tokens.any(|token| is(token, "DELETE")),
        false => is(first, "DELETE") || is(first, "DROP"),
    })
}

/// Whether the statement uses no index's entries: a pragma other than a check, or `DROP INDEX`.
pub(crate) fn needs_no_index(sql: &str) -> bool {
    let mut tokens = Tokens(sql).filter(|token| *token != ";");
    let is_check = |token: &str| unquoted(token).to_ascii_lowercase().ends_with("_check");
    match tokens.next() {
        Some(first) if is(first, "PRAGMA") => !tokens.any(is_check),
        Some(first) if is(first, "DROP") => tokens.next().is_some_and(|it| is(it, "INDEX")),
        _ => false,
    }
}

/// The statements of a script, without the empty ones.
pub(crate) fn statements(script: &str) -> impl Iterator<Item = &str> {
    let mut tokens = Tokens(script);
    std::iter::from_fn(move || {
        let first = tokens.find(|token| *token != ";")?;
        let start = script.len() - tokens.0.len() - first.len();
        // Semicolons also end the steps of a trigger, whose own end is `; END ;`.
        let is_trigger = creates_trigger(&script[start..]);
        let mut last = ["", first];
        for token in tokens.by_ref() {
            if token == ";" && (!is_trigger || last[0] == ";" && is(last[1], "END")) {
                break;
            }
            last = [last[1], token];
        }
        Some(&script[start..script.len() - tokens.0.len()])
    })
}

fn creates_trigger(sql: &str) -> bool {
    let is_optional = |it: &&str| {
        ["EXPLAIN", "QUERY", "PLAN", "TEMP", "TEMPORARY"].iter().any(|word| is(it, word))
    };
    let mut words = Tokens(sql).filter(|token| !is_optional(token));
    ["CREATE", "TRIGGER"].iter().all(|word| words.next().is_some_and(|it| is(it, word)))
}

/// The name of each parameter of `sql`, in SQLite's order and with its mark: `:a`, `@a`, `$a` or
/// `?2`. A plain `?` has none.
pub fn parameter_names(sql: &str) -> Vec<Option<&str>> {
    /// SQLite refuses a higher number.
    const MAX_NUMBER: usize = 250_000;
    let (mut names, mut seen) = (Vec::new(), foldhash::HashSet::default());
    for token in Tokens(sql).filter(|token| token.starts_with(['?', ':', '@', '$'])) {
        match token.strip_prefix('?').map(str::parse) {
            Some(Ok(number @ 1..=MAX_NUMBER)) => {
                names.resize(names.len().max(number), None);
                names[number - 1].get_or_insert(token);
            }
            Some(_) => names.push(None),
            None => names.extend(seen.insert(token).then_some(Some(token))),
        }
    }
    names
}

pub(crate) fn is(token: &str, word: &str) -> bool {
    token.eq_ignore_ascii_case(word)
}

pub(crate) fn unquoted(token: &str) -> String {
    let inside = || token.get(1..token.len() - 1).unwrap_or_default();
    match token.get(..1) {
        Some("[") => inside().into(),
        Some(quote @ ("'" | "\"" | "`")) => inside().replace(&quote.repeat(2), quote),
        _ => token.into(),
    }
}

/// The tokens that remain of a text, cut as SQLite cuts words, quotes, comments and parameters.
pub(crate) struct Tokens<'a>(pub &'a str);

impl<'a> Iterator for Tokens<'a> {
    type Item = &'a str;

    fn next(&mut self) -> Option<&'a str> {
        loop {
            let text = self.0;
            let past = |from: usize, end: &str| {
                text[from..].find(end).map_or(text.len(), |at| from + at + end.len())
            };
            let run = |from: usize, goes_on: fn(&u8) -> bool| {
                from + text.as_bytes()[from..].iter().take_while(|byte| goes_on(byte)).count()
            };
            let (length, is_blank) = match *text.as_bytes() {
                [] => return None,
                [b' ' | b'\t' | b'\n' | b'\x0c' | b'\r', ..] => {
                    (run(1, |byte| matches!(byte, b' ' | b'\t'..=b'\r')), true)
                }
                [0xef, 0xbb, 0xbf, ..] => (3, true),
                [b'-', b'-', ..] => (text.find('\n').unwrap_or(text.len()), true),
                [b'/', b'*', _, ..] => (past(2, "*/"), true),
                [b'[', ..] => (past(1, "]"), false),
                [b'\'' | b'"' | b'`', ..] => {
                    let mut end = past(1, &text[..1]);
                    while text[end..].starts_with(&text[..1]) {
                        end = past(end + 1, &text[..1]);
                    }
                    (end, false)
                }
                [b'?', ..] => (run(1, u8::is_ascii_digit), false),
                [b':' | b'@' | b'$' | b'#', ..] => {
                    // These may go on as Tcl's variables do.
                    let mut end = run(1, is_in_word);
                    while text[end..].starts_with("::") {
                        end = run(end + 2, is_in_word);
                    }
                    let has_index = end > 1 && text[end..].starts_with('(');
                    (if has_index { past(end, ")") } else { end }, false)
                }
                _ => (run(0, is_in_word).max(1), false),
            };
            self.0 = &text[length..];
            if !is_blank {
                return Some(&text[..length]);
            }
        }
    }
}

fn is_in_word(byte: &u8) -> bool {
    byte.is_ascii_alphanumeric() || matches!(byte, b'_' | b'$' | 0x80..)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_kind_is_told_past_comments_and_in_any_case() {
        for (sql, kind) in [
            (" ; -- SELECT", StatementKind::Empty),
            ("\u{feff}/* DELETE */ -- INSERT\n select 1", StatementKind::Query),
            ("WITH replace (a) AS (VALUES (1)) SELECT * FROM replace", StatementKind::Query),
            ("with a as (select 1), b as (select ')') delete from t", StatementKind::Write),
            ("Begin Immediate", StatementKind::Begin),
            (";END", StatementKind::Commit),
            ("; ROLLBACK TRANSACTION 'to' ;; -- TO", StatementKind::Rollback),
            ("ROLLBACK; SELECT 1 AS TO", StatementKind::Other),
            ("rollback transaction to savepoint 'A''b'", StatementKind::RollbackTo("a'b".into())),
            ("EXPLAIN COMMIT", StatementKind::Explain),
            ("EXPLAIN QUERY PLAN COMMIT", StatementKind::Other),
            ("SELECTED", StatementKind::Other),
        ] {
            assert_eq!(StatementKind::of(sql), kind, "{sql}");
        }
    }

    #[test]
    fn parameters_are_numbered_as_sqlite_numbers_them() {
        let plain = rusqlite::Connection::open_in_memory().unwrap();
        for sql in [
            "SELECT ?, :a, ':b', @a, :a, ?7, ?, ?2 -- $c",
            "SELECT ?2, ?1, $a::b(x), :é, 1 AS a$b, \"?\"",
        ] {
            let statement = plain.prepare(sql).unwrap();
            let names = (1..=statement.parameter_count()).map(|at| statement.parameter_name(at));
            assert_eq!(parameter_names(sql), names.collect::<Vec<_>>(), "{sql}");
        }
    }
}
