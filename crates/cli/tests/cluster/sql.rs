//! The `sql` sample on real processes: its lines, takeovers and power cuts.

use crate::support::{
    Dev, Mesh, Program, Signal, Slot, copy_files, freeze, run, signal, tallyguard,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};

fn launch(mesh: &Mesh, disk: &Path) -> Program {
    Program::start(mesh.run_command("sql", "db", disk).args(["--timeout", "60"]))
}

fn request(sql: &str) -> Value {
    json!({"op": "execute", "sql": sql})
}

#[track_caller]
fn rows(program: &mut Program, sql: &str) -> Value {
    let answer = program.call(request(sql));
    assert_eq!(answer["ok"], true, "{sql}: {answer}");
    answer["rows"].clone()
}

#[test]
fn the_longest_pattern_that_sqlite_takes_is_answered() {
    let mesh = Dev::start(&["--nodes", "3"]);
    let mut sql = launch(&mesh, &mesh.scratch("disk")).booted();
    for (operator, part) in [("like", "%a"), ("glob", "*a")] {
        let (text, pattern) = ("a".repeat(25_000), part.repeat(25_000));
        let answer = sql.call(request(&format!("select '{text}' {operator} '{pattern}'")));
        assert_eq!(answer["rows"], json!([[1]]), "{operator}");
    }
}

#[test]
fn values_keep_their_types_and_a_bad_request_changes_nothing() {
    let mesh = Dev::start(&["--nodes", "3"]);
    let mut sql = launch(&mesh, &mesh.scratch("disk")).booted();
    let values = json!([null, i64::MIN, 0.5, "'); drop table t; --\u{0}é", {"hex": "00ff"}]);
    let echo = json!({"op": "execute", "sql": "select ?, ?, ?, ?, ?", "params": values});
    assert_eq!(sql.call(echo), json!({"ok": true, "rows": [values]}));
    assert_eq!(
        rows(&mut sql, "select 9e999, cast(x'ff' as text)"),
        json!([["Inf", {"hex": "ff"}]])
    );

    rows(&mut sql, "create table t (v unique)");
    assert_eq!(rows(&mut sql, "insert into t values (1), (2) returning v;"), json!([[1], [2]]));
    let with =
        |params| json!({"op": "execute", "sql": "insert into t values (?)", "params": params});
    for (bad, error) in [
        (request("selec 1"), "bad_request"),
        (request(""), "bad_request"),
        (request("delete from t; delete from t"), "bad_request"),
        (request("delete from t\0 where v = 9"), "bad_request"),
        (request("insert into t values (3), (1)"), "bad_request"),
        (request("insert into t values (3), (1) returning v"), "bad_request"),
        (request("/* */ insert or fail into t values (3), (1)"), "bad_request"),
        (request("insert or rollback into t values (3), (1)"), "bad_request"),
        (request("explain select * from json_each('1')"), "bad_request"),
        (request("pragma locking_mode = exclusive"), "bad_request"),
        (
            request(&format!("vacuum into 'file:{}?vfs=unix'", mesh.scratch("leak").display())),
            "bad_request",
        ),
        (request("select load_extension('libm.so.6')"), "bad_request"),
        (request("delete from t returning zeroblob(9000000)"), "too_large"),
        (
            request("with recursive n as (select 1 union all select 1 from n) select * from n"),
            "too_large",
        ),
        (with(json!([])), "bad_request"),
        (with(json!([u64::MAX])), "bad_request"),
        (with(json!([[3]])), "bad_request"),
    ] {
        let answer = sql.call(bad.clone());
        assert_eq!(
            (&answer["error"], &answer["in_doubt"]),
            (&error.into(), &false.into()),
            "{bad}"
        );
    }
    // The end of the input rolls an open transaction back.
    rows(&mut sql, "begin");
    rows(&mut sql, "delete from t");
    assert_eq!(sql.finish(), Some(0));
    let mut sql = launch(&mesh, &mesh.scratch("disk")).booted();
    assert_eq!(rows(&mut sql, "select v from t"), json!([[1], [2]]));
}

#[test]
fn an_error_of_sqlites_own_says_if_it_has_ended_the_transaction() {
    let mesh = Dev::start(&["--nodes", "3"]);
    let mut sql = launch(&mesh, &mesh.scratch("disk")).booted();
    for statement in ["create table t (v unique)", "pragma max_page_count = 10"] {
        rows(&mut sql, statement);
    }
    for (failing, ends) in [
        ("insert or fail into t values (2), (1)", false),
        ("insert or rollback into t values (1)", true),
        ("insert into t values (zeroblob(100000))", true),
    ] {
        for statement in ["delete from t", "begin", "insert into t values (1)"] {
            rows(&mut sql, statement);
        }
        let answer = sql.call(request(failing));
        assert_eq!(json!([answer["ok"], answer["rolled_back"] == true]), json!([false, ends]));
        for later in ["insert into t values (3)", "commit"] {
            assert_eq!(sql.call(request(later))["rolled_back"] == true, ends, "{failing}");
        }
        let kept = if ends { json!([]) } else { json!([[1], [3]]) };
        assert_eq!(rows(&mut sql, "select v from t"), kept, "{failing}");
    }
}

#[test]
fn changes_counts_the_clients_last_write_even_if_that_reaches_an_fts_table() {
    let mesh = Dev::start(&["--nodes", "3"]);
    let mut sql = launch(&mesh, &mesh.scratch("disk")).booted();
    for (version, begin) in [(4, "select 1"), (5, "select 1"), (4, "begin"), (5, "select 1")] {
        for statement in [
            begin,
            "create table docs (line)",
            "create table counts (n)",
            &format!("create virtual table f using fts{version} (line)"),
            "create trigger feed after insert on docs begin insert into f values (new.line); end",
            "create trigger twice after delete on docs begin
                insert into counts values (0), (0); insert into counts values (changes()); end",
        ] {
            rows(&mut sql, statement);
        }
        for (write, count) in [
            ("insert into docs values ('a'), ('b'), ('c')", 3),
            ("insert into counts values (changes())", 1),
            ("delete from f", 3),
            ("delete from docs where line = 'a'", 1),
            ("delete from docs where 0", 0),
        ] {
            rows(&mut sql, write);
            assert_eq!(rows(&mut sql, "select changes()"), json!([[count]]), "{write}");
        }
        assert_eq!(rows(&mut sql, "select n from counts"), json!([[3], [0], [0], [2]]));
        for table in ["docs", "counts", "f"] {
            rows(&mut sql, &format!("drop table {table}"));
        }
    }
}

/// What `docs` holds after `statements`. Its triggers feed an FTS table, and one runs `extra` too.
fn beside_fts(version: u8, extra: &str, statements: &[&str]) -> Value {
    let mesh = Dev::start(&["--nodes", "3"]);
    let mut sql = launch(&mesh, &mesh.scratch("disk")).booted();
    let schema = [
        "create table docs (line)",
        &format!("create virtual table f using fts{version} (line)"),
        "create trigger feed after insert on docs begin insert into f values (new.line); end",
        &format!(
            "create trigger renew after update on docs begin
                update f set line = new.line where rowid = new.rowid; {extra} end"
        ),
    ];
    for statement in schema.iter().chain(statements) {
        rows(&mut sql, statement);
    }
    rows(&mut sql, "select line from docs")
}

#[test]
fn the_last_rowid_survives_a_write_that_reaches_an_fts_table() {
    let child = "insert into docs values (last_insert_rowid())";
    let statements = ["begin", "insert into docs values ('a')", child, child, "commit"];
    for version in [3, 4, 5] {
        assert_eq!(beside_fts(version, "", &statements), json!([["a"], [1], [2]]));
    }
}

const COUNTING: [&str; 2] =
    ["insert into docs values ('a'), ('b'), ('c')", "update docs set line = changes()"];

#[test]
fn changes_stays_the_same_while_its_statement_fires_triggers() {
    for (version, extra) in [(4, ""), (5, "select 1 as changes;")] {
        assert_eq!(beside_fts(version, extra, &COUNTING), json!([[3], [3], [3]]));
    }
}

#[test]
fn changes_stays_the_same_even_if_a_trigger_calls_it_too() {
    assert_eq!(beside_fts(5, "select changes();", &COUNTING), json!([[3], [3], [3]]));
}

#[test]
fn each_caller_of_changes_beside_fts_gets_its_own_count() {
    let mesh = Dev::start(&["--nodes", "3"]);
    let mut sql = launch(&mesh, &mesh.scratch("disk")).booted();
    for (version, begin, end) in [(4, "begin", "commit"), (5, "begin", "commit"), (5, "", "")] {
        let create = format!("create virtual table f using fts{version} (line)");
        let statements = [
            "create table docs (line)",
            "create table log (n default (changes()), m)",
            &create,
            "create trigger feed after insert on docs begin insert into f values (new.line); end",
            "create trigger note after update on docs begin
                insert into log (n) values (changes()); insert into log (m) values (0);
                delete from log where 0; insert into log (n) values (changes()); end",
            begin,
            COUNTING[0],
            "update docs set line = changes() || '/' || last_insert_rowid() where rowid < 3",
            "insert into docs values ('d'), ('e')",
            "update docs set line = 'z' where rowid > 3",
            end,
        ];
        for statement in statements.iter().filter(|it| !it.is_empty()) {
            rows(&mut sql, statement);
        }
        let all = "select (select group_concat(line) from docs), (select group_concat(n) from log),
            (select count(*) from f where f match 'a OR e')";
        assert_eq!(rows(&mut sql, all), json!([["3/3,3/3,c,z,z", "3,1,0,3,1,0,2,1,0,2,1,0", 2]]));
        assert_eq!(rows(&mut sql, "pragma integrity_check"), json!([["ok"]]));
        for table in ["docs", "log", "f"] {
            rows(&mut sql, &format!("drop table {table}"));
        }
        assert_eq!(rows(&mut sql, "select name from sqlite_schema"), json!([]));
    }
}

#[test]
fn a_number_is_stored_as_it_was_sent_or_is_refused() {
    let mesh = Dev::start(&["--nodes", "3"]);
    let mut sql = launch(&mesh, &mesh.scratch("disk")).booted();
    // As text, since the test's own parser would round them too.
    let mut echo = |number: &str| {
        let line = format!(r#"{{"op": "execute", "sql": "select ?", "params": [ {number} ]}}"#);
        sql.process.write_line(&line);
        sql.process.read_line().unwrap()
    };
    let mut dice = SmallRng::seed_from_u64(1);
    let reals = (0..500).map(|_| dice.random::<f64>() * 1000.0);
    for real in reals.chain([939_167_018_948.586_5, f64::MAX, 5e-324, 1e20]) {
        let number = json!(real).to_string();
        assert_eq!(echo(&number).trim(), format!(r#"{{"ok":true,"rows":[[{number}]]}}"#));
    }
    for number in ["18446744073709551617", "100000000000000000001", "-9223372036854775809", "1e999"]
    {
        assert!(echo(number).contains("bad_request"), "{number}");
    }
}

#[test]
fn a_replaced_instance_answers_nothing_even_inside_a_transaction_and_an_old_disk_is_refused() {
    let (mesh, disk) = (Dev::start(&["--nodes", "3"]), |mesh: &Dev| mesh.scratch("disk"));
    let mut first = launch(&mesh, &disk(&mesh)).booted();
    rows(&mut first, "create table keys as select 'secret' as v");
    rows(&mut first, "begin");
    assert_eq!(rows(&mut first, "select v from keys"), json!([["secret"]]));

    let mut clone = launch(&mesh, &copy_files(&disk(&mesh), &mesh.scratch("copy"))).booted();
    rows(&mut clone, "delete from keys");
    assert_eq!(first.call(request("select v from keys"))["error"], "fenced");
    assert_eq!(first.finish(), Some(4));
    launch(&mesh, &disk(&mesh)).refused("stale", 5);
}

#[test]
fn without_a_majority_it_says_what_became_of_the_transaction_and_then_goes_on() {
    let mesh = Dev::start(&["--nodes", "3"]);
    let mut command = mesh.run_command("sql", "db", &mesh.scratch("disk"));
    let mut sql = Program::start(command.args(["--timeout", "3"])).booted();
    for statement in ["create table t as select 100 as v", "begin", "update t set v = v - 90"] {
        rows(&mut sql, statement);
    }
    let fate = |answer: Value| json!([answer["error"], answer["in_doubt"], answer["rolled_back"]]);
    let (majority, credit) = ([mesh.node_pid(0), mesh.node_pid(1)], "update t set v = v + 90");
    majority.iter().for_each(|&node| signal(node, Signal::STOP));
    assert!(sql.send(&request("select v from t")) && sql.send(&request(credit)));
    let answers = [(); 2].map(|()| fate(sql.receive().unwrap()));
    majority.iter().for_each(|&node| signal(node, Signal::CONT));
    let rolled_back = json!(["unavailable", false, true]);
    assert_eq!(answers, [rolled_back.clone(), rolled_back.clone()]);

    mesh.healthy();
    for statement in [credit, "commit"] {
        assert_eq!(fate(sql.call(request(statement))), rolled_back, "{statement}");
    }
    assert_eq!(rows(&mut sql, "select v from t"), json!([[100]]));
}

#[test]
fn without_a_majority_not_even_a_begin_or_a_rollback_is_answered() {
    let mesh = Dev::start(&["--nodes", "3"]);
    let mut command = mesh.run_command("sql", "db", &mesh.scratch("disk"));
    let mut sql = Program::start(command.args(["--timeout", "3"])).booted();
    let majority = [mesh.node_pid(0), mesh.node_pid(1)];
    majority.into_iter().for_each(freeze);
    let answers =
        ["begin", "rollback", "savepoint a", "commit", "commit"].map(|it| sql.call(request(it)));
    majority.iter().for_each(|&node| signal(node, Signal::CONT));
    for answer in answers {
        assert_eq!(json!([answer["error"], answer["in_doubt"]]), json!(["unavailable", false]));
    }
}

const TRANSFER: [&str; 2] = ["update t set v = v - 90", "update t set v = v + 90"];

#[test]
fn an_outage_at_its_first_requests_saves_no_half_of_a_transaction() {
    let mesh = Dev::start(&["--nodes", "3"]);
    let disk = mesh.scratch("disk");
    let mut first = launch(&mesh, &disk).booted();
    rows(&mut first, "create table t as select 100 as v");
    assert_eq!(first.finish(), Some(0));
    let mut command = mesh.run_command("sql", "db", &disk);
    let mut sql = Program::start(command.args(["--timeout", "3"])).booted();
    let majority = [mesh.node_pid(0), mesh.node_pid(1)];
    majority.into_iter().for_each(freeze);
    assert!(sql.send(&request("begin")) && sql.send(&request(TRANSFER[0])));
    let answers = [(); 2].map(|()| sql.receive().unwrap());
    majority.iter().for_each(|&node| signal(node, Signal::CONT));
    mesh.healthy();
    for statement in [TRANSFER[1], "commit"] {
        assert_eq!(sql.call(request(statement))["rolled_back"], true, "after {answers:?}");
    }
    assert_eq!(rows(&mut sql, "select v from t"), json!([[100]]));
}

#[test]
fn nor_does_running_out_of_memory() {
    let mesh = Dev::start(&["--nodes", "3"]);
    let mut sql = launch(&mesh, &mesh.scratch("disk")).booted();
    rows(&mut sql, "create table t as select 100 as v");
    rows(&mut sql, "pragma hard_heap_limit = 3000000");
    for large in ["insert into t values (randomblob(9000000))", "select randomblob(9000000) from t"]
    {
        rows(&mut sql, "begin");
        rows(&mut sql, TRANSFER[0]);
        for statement in [large, TRANSFER[1], "commit"] {
            let answer = sql.call(request(statement));
            assert_eq!(answer["rolled_back"], true, "{statement}: {answer}");
        }
        assert_eq!(rows(&mut sql, "select v from t"), json!([[100]]));
    }
}

fn open_accounts(sql: &mut Program) {
    for statement in [
        "create table accounts as with recursive n (i) as
             (select 1 union all select i + 1 from n where i < 200) select 0 as balance from n",
        "create index by_balance on accounts (balance)",
        "create table log (number integer primary key, note)",
    ] {
        rows(sql, statement);
    }
}

/// Checks that the database holds whole transfers, with none missing, and returns how many.
#[track_caller]
fn audit(sql: &mut Program) -> u64 {
    assert_eq!(rows(sql, "pragma integrity_check"), json!([["ok"]]));
    assert_eq!(rows(sql, "select sum(balance) from accounts"), json!([[0]]));
    let log = rows(sql, "select count(*), max(number) from log");
    assert_eq!(log[0][0], log[0][1]);
    log[0][0].as_u64().unwrap()
}

/// Each transfer is a transaction of several statements, which moves money and logs itself.
fn transfer(number: u64, rng: &mut SmallRng) -> [Value; 5] {
    let [from, to] = [(); 2].map(|()| rng.random_range(1..=200));
    [
        "begin".into(),
        format!("update accounts set balance = balance - {number} where rowid = {from}"),
        format!("insert into log values ({number}, randomblob({}))", 1 << rng.random_range(0..16)),
        format!("update accounts set balance = balance + {number} where rowid = {to}"),
        "commit".into(),
    ]
    .map(|sql: String| request(&sql))
}

#[test]
fn the_database_is_intact_with_every_acked_commit_after_power_cuts_and_takeovers() {
    const IN_FLIGHT: u64 = 40;
    let (mut mesh, mut rng) = (Dev::start(&["--nodes", "3"]), SmallRng::seed_from_u64(1));
    let disk = mesh.scratch("disk");
    let mut sql = launch(&mesh, &disk).booted();
    open_accounts(&mut sql);
    let mut settled = 0;
    for round in 0..9 {
        let requests = (1..=IN_FLIGHT).flat_map(|number| transfer(settled + number, &mut rng));
        requests.for_each(|request| assert!(sql.send(&request)));
        let mut answers: Vec<_> =
            (0..rng.random_range(5..50)).flat_map(|_| sql.receive()).collect();
        match round % 3 {
            0 => signal(sql.pid(), Signal::KILL),
            1 => {
                mesh.stop();
                mesh.recover();
            }
            // The next launch takes over from a live instance, in its directory.
            _ => {}
        }
        let mut next = launch(&mesh, &disk).booted();
        sql.finish();
        answers.extend(std::iter::from_fn(|| sql.receive()));
        let acked = answers.iter().take_while(|answer| answer["ok"] == true).count() as u64 / 5;

        let kept = audit(&mut next);
        assert!(kept >= settled + acked, "{kept} of {settled} + {acked}");
        sql = next;
        settled = kept;
    }
}

#[test]
fn busy_databases_lose_nothing_and_see_no_failure_while_each_node_is_killed_in_turn() {
    let dev = Dev::start(&["--nodes", "3"]);
    let (mesh, done): (&Mesh, _) = (&dev, AtomicBool::new(false));
    let work = |volume: &str| {
        let mut command = mesh.run_command("sql", volume, &mesh.scratch(volume));
        let mut sql = Program::start(command.args(["--timeout", "60"])).booted();
        open_accounts(&mut sql);
        let (mut rng, mut acked) = (SmallRng::seed_from_u64(2), 0);
        while acked == 0 || !done.load(Ordering::Relaxed) && acked < 20_000 {
            let requests = (1..=20).flat_map(|number| transfer(acked + number, &mut rng));
            for _ in 0..requests.map(|request| assert!(sql.send(&request))).count() {
                assert_eq!(sql.receive(), Some(json!({"ok": true, "rows": []})));
            }
            acked += 20;
        }
        signal(sql.pid(), Signal::KILL);
        assert_eq!(audit(&mut Program::start(&mut command).booted()), acked);
    };
    std::thread::scope(|scope| {
        let _workers = ["a", "b", "c"].map(|volume| scope.spawn(|| work(volume)));
        for seat in 0..3 {
            let member = mesh.healthy()["nodes"][seat]["member"].clone();
            signal(mesh.node_pid(seat), Signal::KILL);
            mesh.status_when("the node is back", |status| {
                status["healthy"] == true && status["nodes"][seat]["member"] != member
            });
        }
        done.store(true, Ordering::Relaxed);
    });
}

#[test]
fn it_holds_against_every_attack() {
    let _slot = Slot::take();
    assert_eq!(run(tallyguard().args(["attack", "sql", "--json"])).ok().json()["ok"], true);
}

#[test]
fn a_database_that_has_outgrown_memory_is_thinned_vacuumed_and_launched_again() {
    let mesh = Dev::start(&["--nodes", "3"]);
    let mut sql = launch(&mesh, &mesh.scratch("disk")).booted();
    rows(&mut sql, "create table t (k integer primary key, v)");
    let numbers = "with recursive n (k) as (select 1 union all select k + 1 from n limit 150000)";
    rows(&mut sql, &format!("{numbers} insert into t select k, printf('%01000d', k) from n"));
    // This overwrites two pages in five, and the next all of them.
    rows(&mut sql, "delete from t where k % 10 = 0");
    rows(&mut sql, "vacuum");
    assert_eq!(sql.finish(), Some(0));

    let mut sql = launch(&mesh, &mesh.scratch("disk")).booted();
    assert_eq!(rows(&mut sql, "select count(*) from t where v + 0 = k"), json!([[135_000]]));
}
