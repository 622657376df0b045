//! Files as recorders and people really save them.

use tallyguard_check::{BadHistory, Call, Checker, Ending, Report};

const BOOT: &str = r#"{"op":"boot","counter":1,"content":{},"volume":"v","instance":"a","start_ns":0,"end_ns":1,"outcome":"ok"}"#;
const DELETE: &str = r#"{"op":"write","seq":1,"key":"k","value":null,"volume":"v","instance":"a","start_ns":2,"end_ns":null,"outcome":"unknown"}"#;

fn check(text: impl AsRef<[u8]>) -> Result<Report, BadHistory> {
    let mut checker = Checker::default();
    checker.read(text.as_ref())?;
    Ok(checker.finish(Ending::Any))
}

#[test]
fn a_line_is_written_as_it_is_read() {
    for line in [BOOT, DELETE] {
        let mut written = Vec::new();
        serde_json::from_str::<Call>(line).unwrap().write_line(&mut written).unwrap();
        assert_eq!(String::from_utf8(written).unwrap(), format!("{line}\n"));
    }
}

#[test]
fn byte_order_marks_crlf_blank_lines_and_extra_fields_change_nothing() {
    let plain = check(format!("{BOOT}\n{DELETE}\n")).unwrap();
    assert!(plain.is_clean() && plain.calls == 2);
    let extra = DELETE.replace('}', r#","host":7,"error":null,"counter":null}"#);
    assert_eq!(check(format!("\u{feff}{BOOT}\r\n\r\n{extra}")).unwrap(), plain);
}

#[test]
fn a_bad_line_is_refused_with_its_number() {
    let bad = [
        (BOOT[..40].to_owned(), "EOF"),
        ("7".into(), "an object that describes one call"),
        (BOOT.replace("boot", "reboot"), "unknown variant `reboot`"),
        (BOOT.replace(r#""volume":"v","#, ""), "missing field `volume`"),
        (BOOT.replace(r#""content":{},"#, ""), "needs `content`"),
        (BOOT.replace(r#""end_ns":1"#, r#""end_ns":null"#), "needs `end_ns`"),
        (BOOT.replace(r#""start_ns":0"#, r#""start_ns":5"#), "before `start_ns`"),
        (DELETE.replace(r#""seq":1,"#, ""), "needs `seq`"),
    ];
    for (line, reason) in bad {
        let message = check(format!("{BOOT}\n\n{line}\n")).unwrap_err().to_string();
        assert!(message.starts_with("line 3: ") && message.contains(reason), "{message}");
    }
    assert!(matches!(check(b"\xff\xfe{\0"), Err(BadHistory::Line { line: 1, .. })));
}

#[test]
fn a_violation_names_its_lines() {
    let write = r#"{"op":"write","seq":1,"key":"k","value":"1","counter":2,"volume":"v","instance":"a","start_ns":2,"end_ns":3,"outcome":"ok"}"#;
    let boot = r#"{"op":"boot","counter":9,"content":{},"volume":"v","instance":"b","start_ns":4,"end_ns":5,"outcome":"ok"}"#;
    let report = check([BOOT, "", write, boot].join("\n")).unwrap();
    let expected = r#"lost_write: line 4, volume "v": key "k" lacks the write acked on line 3"#;
    assert_eq!(report.listed[0].to_string(), expected);
}
