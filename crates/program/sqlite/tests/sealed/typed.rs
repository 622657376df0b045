//! Rust's types, as parameters and as columns.

use crate::*;
use tallyguard_sqlite::{OptionalExtension, Value, named_params, params, params_from_iter};

#[test]
fn values_come_back_as_they_were_given() {
    let db = Launch::new().db;
    let given =
        params![7_u8, i64::MIN, 0.5, true, "é\0", "", b"\0\xff", Vec::<u8>::new(), None::<i64>];
    let row = db.query_one("SELECT ?, ?, ?, ?, ?, ?, ?, ?, ? AS Last", given, |row| {
        assert_eq!(row.get("last"), Ok(None::<String>));
        (0..8).map(|at| row.get(at)).collect::<Result<Vec<Value>, _>>()
    });
    use Value::*;
    let texts = [Text("é\0".into()), Text(String::new()), Blob(vec![0, 255]), Blob(vec![])];
    assert_eq!(
        row.unwrap(),
        [[Integer(7), Integer(i64::MIN), Real(0.5), Integer(1)], texts].concat()
    );
    let sum = "SELECT :a + 10 * @b + 100 * :a";
    assert_eq!(db.query_one(sum, named_params! { "@b": 2, ":a": 1 }, |row| row.get(0)), Ok(121));
    assert_eq!(db.query_one(sum, (1, "2"), |row| row.get(0)), Ok(121));
    assert_eq!(db.query_one(sum, params_from_iter(1..3), |row| row.get(0)), Ok(121));
}

#[test]
fn what_does_not_fit_is_an_error_of_its_own_kind_and_changes_nothing() {
    use SqlErrorKind::*;
    let db = Launch::new().db;
    let (insert, byte) =
        ("INSERT INTO t VALUES (:v)", |sql| db.query_one(sql, [], |row| row.get::<_, u8>(0)));
    for (error, kind) in [
        (db.execute(insert, []).err(), Parameters),
        (db.execute(insert, [2, 3]).err(), Parameters),
        (db.execute(insert, named_params! { ":w": 2 }).err(), Parameters),
        (db.execute(insert, named_params! {}).err(), Parameters),
        (db.execute(insert, [u64::MAX]).err(), Conversion),
        (db.execute("DELETE FROM t; SELECT 1", []).err(), Text),
        (db.execute("DELETE FROM t\0 WHERE 0", []).err(), Text),
        (db.execute_batch("DELETE FROM t;\0").err(), Text),
        (byte("SELECT 256").err(), Conversion),
        (byte("SELECT NULL").err(), Conversion),
        (byte("VALUES (1), (2)").err(), ManyRows),
        (byte("SELECT 1 WHERE 0").err(), NoRows),
    ] {
        assert_eq!(error.and_then(|it| it.sql_kind()), Some(kind));
    }
    assert_eq!(byte("SELECT 1 WHERE 0").optional(), Ok(None));
    assert_eq!(byte("SELECT sum(v) FROM t; -- and no more").optional(), Ok(Some(1)));
}

#[test]
fn a_kept_statement_follows_the_schema_and_a_dropped_transaction_rolls_back() {
    let mut launch = Launch::new();
    let width =
        |db: &Connection| db.query_row("SELECT * FROM t", [], |row| Ok(row.columns().len()));
    assert_eq!(width(&launch.db), Ok(1));
    launch.connect().execute("ALTER TABLE t ADD w", []).unwrap();
    assert_eq!(width(&launch.db), Ok(2));
    let transaction = launch.db.transaction().unwrap();
    assert_eq!(transaction.prepare("INSERT INTO t VALUES (?, 0)").unwrap().insert([2]), Ok(2));
    drop(transaction);
    assert_eq!(one::<i64>(&launch.db, "SELECT count(*) FROM t"), 1);
}
