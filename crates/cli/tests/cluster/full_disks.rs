//! Volumes on disks that they fill, or nearly.

use crate::support::{Dev, Program, SmallDisk};
use serde_json::{Value, json};

fn sql(statement: impl ToString) -> Value {
    json!({"op": "execute", "sql": statement.to_string()})
}

/// Adds items, until another file takes the rest of the disk. No checkpoint fits then. Launch after launch is refused
/// more, and then three are deleted. Returns the first refusal of those, or else the answer to `read`.
fn delete_from_a_full_disk(
    program: &str,
    add: impl Fn(u32) -> Value,
    delete: impl Fn(u32) -> Vec<Value>,
    read: Value,
) -> Option<Value> {
    let mesh = Dev::start(&["--nodes=3"]);
    let small = SmallDisk::mount(&mesh.scratch("small"), 12)?;
    let mut command = mesh.run_command(program, "full", &small.path.join("disk"));
    command.args(["--timeout", "60"]);
    let weight = |part| match program {
        "kv" => {
            json!({"op": "put", "key": format!("weight {part}"), "value": "x".repeat(1_000_000)})
        }
        _ => sql(format_args!("create table weight_{part} as select randomblob(1000000)")),
    };
    let mut launch = Program::start(&mut command).booted();
    for request in (0..3).map(weight).chain((0..20).map(&add)) {
        assert_eq!(launch.call(request)["ok"], true);
    }
    launch.finish();
    small.fill();
    for item in 20..40 {
        let mut launch = Program::start(&mut command).booted();
        assert_eq!(launch.call(add(item))["error"], "too_large");
        launch.finish();
    }
    for item in 1..=3 {
        let mut launch = Program::start(&mut command).booted();
        let mut answers = delete(item).into_iter().map(|request| launch.call(request));
        if let Some(refusal) = answers.find(|it| it["ok"] != true) {
            return Some(refusal);
        }
        launch.finish();
    }
    Some(Program::start(&mut command).booted().call(read))
}

#[test]
fn a_volume_on_a_full_disk_still_deletes_keys() {
    let add = |key: u32| json!({"op": "put", "key": key.to_string(), "value": "x".repeat(2000)});
    let delete = |key: u32| vec![json!({"op": "delete", "key": key.to_string()})];
    let read = json!({"op": "get", "key": "3"});
    let Some(answer) = delete_from_a_full_disk("kv", add, delete, read) else { return };
    assert_eq!((&answer["ok"], &answer["value"]), (&json!(true), &Value::Null));
}

#[test]
fn a_database_on_a_full_disk_still_deletes_rows() {
    let add = |key| match key {
        0 => sql("create table t (k integer primary key, v)"),
        _ => sql(format_args!("insert into t values ({key}, randomblob(32))")),
    };
    let delete = |key| vec![sql(format_args!("delete from t where k = {key}"))];
    let read = sql("select min(k) from t");
    let Some(answer) = delete_from_a_full_disk("sql", add, delete, read) else { return };
    assert_eq!(answer["rows"], json!([[4]]));
}

/// Each deletion has the statements `beside` in its transaction.
fn delete_narrow_rows_after_updates(beside: &[&str]) -> Option<Value> {
    let change = |step| match step {
        0 => sql("create table t (k integer primary key)"),
        1 => sql("insert into t values (1), (2), (3), (4), (5)"),
        2 => sql("create table token as select randomblob(3000) as v"),
        _ => sql("update token set v = randomblob(3000)"),
    };
    let delete = |key| {
        let delete = format!("delete from t where k = {key}");
        [&["begin"], beside, &[&delete, "commit"]].concat().iter().map(sql).collect()
    };
    let read = sql("select min(k) from t");
    delete_from_a_full_disk("sql", change, delete, read)
}

#[test]
fn so_does_one_whose_rows_are_narrow() {
    let Some(answer) = delete_narrow_rows_after_updates(&["select 1"]) else { return };
    assert_eq!(answer["rows"], json!([[4]]));
}

#[test]
fn so_it_does_beside_an_update_that_adds_nothing() {
    let update = "update token set v = randomblob(3000)";
    let Some(answer) = delete_narrow_rows_after_updates(&[update]) else { return };
    assert_eq!(answer["rows"], json!([[4]]));
}

#[test]
fn a_transaction_that_adds_more_than_it_deletes_does_not_get_that_room() {
    let undone = ["savepoint s", "delete from token", "rollback to s"];
    let beside = [&undone[..], &["update token set v = randomblob(3010)"]].concat();
    let Some(answer) = delete_narrow_rows_after_updates(&beside) else { return };
    assert_eq!(answer["error"], "too_large");
}

#[test]
fn nor_does_one_that_only_shortens_a_value() {
    let add = |step| match step {
        0 => sql("create table jobs as select 'pending' as state, randomblob(2000) as v"),
        _ => sql("insert into jobs values ('pending', randomblob(2000))"),
    };
    let finish = |job| {
        let update = format!("update jobs set state = 'done', v = null where rowid = {job}");
        ["begin", "delete from jobs where 0", &update, "commit"].map(sql).into()
    };
    let Some(answer) = delete_from_a_full_disk("sql", add, finish, sql("select 1")) else { return };
    assert_eq!(answer["error"], "too_large");
}

/// Each transaction shortens a value, and deletes from a view whose trigger runs `body`.
fn delete_through_a_view(body: &str) -> Option<Value> {
    let change = |step| match step {
        0 => {
            sql("create table t as select column1 as k, 'pending' as v from (values (1), (2), (3))")
        }
        1 => sql("create view shown as select k from t"),
        2 => sql(format_args!("create trigger hide instead of delete on shown begin {body}; end")),
        3 => sql("create table token as select randomblob(3000) as v"),
        _ => sql("update token set v = randomblob(3000)"),
    };
    let delete = |key| {
        let delete = format!("delete from shown where k = {key}");
        ["begin", "update token set v = randomblob(length(v) - 1)", &delete, "commit"]
            .map(sql)
            .into()
    };
    delete_from_a_full_disk("sql", change, delete, sql("select count(*) from t"))
}

#[test]
fn a_row_that_a_trigger_deletes_gets_that_room() {
    let Some(answer) = delete_through_a_view("delete from t where k = old.k") else { return };
    assert_eq!(answer["rows"], json!([[0]]), "{answer}");
}

#[test]
fn a_row_that_a_trigger_only_marks_does_not() {
    let Some(answer) = delete_through_a_view("update t set v = 0 where k = old.k") else { return };
    assert_eq!(answer["error"], "too_large");
}

#[test]
fn a_launch_that_deletes_row_after_row_leaves_room_to_drop_the_table() {
    let mesh = Dev::start(&["--nodes=3"]);
    let Some(small) = SmallDisk::mount(&mesh.scratch("small"), 12) else { return };
    let mut command = mesh.run_command("sql", "purged", &small.path.join("disk"));
    let mut launch = Program::start(command.args(["--timeout", "60"])).booted();
    let keys = "with n (k) as (select 1 union all select k + 1 from n limit 3000)";
    let table = sql(format_args!("create table t as {keys} select k, randomblob(1000) from n"));
    assert_eq!(launch.call(table)["ok"], true);
    launch.finish();
    small.fill();
    let mut launch = Program::start(&mut command).booted();
    let mut answers =
        (1..3000).map(|k| launch.call(sql(format_args!("delete from t where k = {k}"))));
    assert_eq!(answers.find(|it| it["ok"] == false).unwrap()["error"], "io");
    launch.finish();
    let mut launch = Program::start(&mut command).booted();
    assert_eq!(launch.call(sql("drop table t"))["ok"], true);
}

#[test]
fn every_row_can_be_updated_again_and_again_on_a_disk_of_three_times_the_data() {
    let mesh = Dev::start(&["--nodes=3"]);
    let Some(small) = SmallDisk::mount(&mesh.scratch("small"), 91) else { return };
    let mut command = mesh.run_command("sql", "large", &small.path.join("disk"));
    let mut launch = Program::start(command.args(["--timeout", "60"])).booted();
    let inserts = ["insert into t values (0, randomblob(1 << 20))"; 30];
    let updates = ["update t set n = n + 1, v = randomblob(1 << 20)"; 3];
    for statement in [&["create table t (n, v)"], &inserts[..], &updates].concat() {
        let answer = launch.call(sql(statement));
        assert_eq!(answer["ok"], true, "{statement}: {answer}");
    }
    drop(launch);
    let answer = Program::start(&mut command).booted().call(sql("select sum(n) from t"));
    assert_eq!(answer["rows"], json!([[90]]));
}

#[test]
fn root_may_use_the_blocks_that_ext4_keeps_for_it() {
    let mesh = Dev::start(&["--nodes=3"]);
    let Some(small) = SmallDisk::with_a_cache(&mesh.scratch("small")) else { return };
    let room = || rustix::fs::statvfs(&small.path).unwrap();
    let for_others = (room().f_bavail * room().f_frsize) as usize;
    std::fs::write(small.path.join("filler"), vec![1; for_others]).unwrap();
    assert_eq!(room().f_bavail, 0);
    mesh.kv("notes", &small.path.join("disk")).booted().put("key", "acked");
}
