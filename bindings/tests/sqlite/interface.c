/* Checks tg_sql on a healthy mesh. */
#define _POSIX_C_SOURCE 200809L
#include <pthread.h>
#include <sqlite3.h>
#include <stdatomic.h>
#include <time.h>

#include "checking_sql.h"

static void bad_arguments(void) {
    tg_sql *opened, *tx;
    tg_sql_rows rows;
    tg_bytes bytes;
    tg_sql_value one = tg_sql_integer(1);
    BAD(tg_sql_open(NULL, "db", &opened, &error));
    CHECK(opened == NULL);
    BAD(tg_sql_open(volume, NULL, &opened, &error));
    BAD(tg_sql_open(volume, "db", NULL, &error));
    BAD(tg_sql_open((tg_volume *)db, "db", &opened, &error));
    BAD(tg_sql_delete(volume, NULL, &error));
    BAD(tg_sql_delete(volume, "db", &error));
    BAD(run(NULL, "SELECT 1"));
    BAD(run((tg_sql *)volume, "SELECT 1"));
    BAD(run(db, NULL));
    BAD(run(db, "SELECT '\xff'"));
    BAD(tg_sql_execute(db, "SELECT ?", NULL, 1, &rows, &error));
    CHECK(rows.count == 0 && rows.values == NULL);
    BAD(tg_sql_execute(db, "SELECT ?", &one, (size_t)-1, NULL, &error));
    BAD(tg_sql_execute(db, "SELECT ?", TG_SQL_VALUES(tg_sql_text(NULL)), NULL, &error));
    BAD(tg_sql_execute(db, "SELECT ?", TG_SQL_VALUES(tg_sql_blob(NULL, 1)), NULL, &error));
    BAD(tg_sql_execute(db, "SELECT ?", TG_SQL_VALUES({.type = 9}), NULL, &error));
    BAD(tg_sql_execute(db, "SELECT ?, ?", &one, 1, NULL, &error));
    BAD(tg_sql_execute(db, "SELECT 1", &one, 1, NULL, &error));
    BAD(run(db, "SELECT 1; SELECT 2"));
    BAD(tg_sql_execute_many(db, "SELECT ?", NULL, 1, 1, NULL, &error));
    BAD(tg_sql_execute_many(db, "SELECT ?", &one, (size_t)1 << 32, (size_t)1 << 32, NULL, &error));
    BAD(tg_sql_script(db, NULL, &error));
    BAD(tg_sql_stage(db, "CREATE TABLE outside (v)", NULL, 0, &error));
    BAD(tg_sql_begin(db, NULL, &error));
    BAD(tg_sql_commit(db, &error));
    BAD(tg_sql_abort(db, &error));
    BAD(tg_sql_commit(NULL, &error));
    BAD(tg_sql_in_transaction(db, NULL, &error));
    BAD(tg_sql_read_blob(db, NULL, 0, 1, &bytes, &error));
    BAD(tg_sql_read_blob(db, &(tg_sql_cell){0}, 0, 1, &bytes, &error));
    BAD(tg_sql_write_blob(db, &(tg_sql_cell){.table = "t", .column = "v"}, 0, NULL, 1, &error));
    BAD(tg_sql_serialize(db, NULL, NULL, &error));
    BAD(tg_sql_restore(db, NULL, 1, &error));
    BAD(tg_sql_add_function(db, "f", 1, false, NULL, NULL, &error));
    BAD(tg_sql_add_aggregate(db, "f", 1, 8, NULL, NULL, NULL, &error));
    BAD(tg_sql_add_collation(db, "c", NULL, NULL, &error));
    BAD(tg_sql_return(NULL, one, &error));
    CHECK(tg_sql_at(NULL, 0, 0).type == TG_SQL_NULL);
    tg_sql_rows_free(NULL);
    /* None of that has left anything open. */
    OK(tg_sql_begin(other, &tx, &error));
    OK(tg_sql_abort(tx, &error));
    CHECK(number(db, "SELECT count(*) FROM sqlite_schema") == 0);
    OK(tg_sql_close(db, &error));
    BAD(run(db, "SELECT 1"));
    BAD(tg_sql_close(db, &error));
    OK(tg_close(volume, &error));
    CHECK(run(other, "SELECT 1") == TG_BAD_REQUEST && error.fatal);
}

static void statements(void) {
    tg_sql_rows rows;
    uint64_t changes;
    OK(tg_sql_script(db, "CREATE TABLE t (k INTEGER PRIMARY KEY, v); CREATE TABLE u (v UNIQUE)", &error));
    tg_sql_value given[] = {
        tg_sql_null(),  tg_sql_integer(INT64_MIN), tg_sql_real(0.5),     tg_sql_text("é"),
        tg_sql_text(""), tg_sql_blob("a\0b", 3),    tg_sql_blob(NULL, 0), {.type = TG_SQL_TEXT, .data = "\xff\0", .length = 2},
    };
    OK(tg_sql_execute_many(db, "INSERT INTO t (v) VALUES (?)", given, 1, 8, &changes, &error));
    CHECK(changes == 8);
    OK(tg_sql_execute(other, "SELECT k, v AS value FROM t", NULL, 0, &rows, &error));
    /* The rows are a copy. */
    OK(run(db, "DELETE FROM t WHERE k > 1"));
    OK(tg_sql_close(other, &error));
    CHECK(rows.count == 8 && rows.columns == 2 && !strcmp(rows.names[1], "value"));
    for (size_t at = 0; at < 8; at++) {
        tg_sql_value got = tg_sql_at(&rows, at, 1), was = given[at];
        CHECK(got.type == was.type && got.integer == was.integer && got.real == was.real);
        CHECK(got.length == was.length && (got.data != NULL) == (got.type >= TG_SQL_TEXT));
        CHECK(!got.data || (!got.data[got.length] && (!got.length || !memcmp(got.data, was.data, got.length))));
    }
    CHECK(tg_sql_at(&rows, 8, 0).type == TG_SQL_NULL && tg_sql_at(&rows, 0, 2).type == TG_SQL_NULL);
    rows.count = 1;
    tg_sql_rows_free(&rows);
    tg_sql_rows_free(&rows);

    OK(tg_sql_execute(db, "INSERT INTO t VALUES (:k, :v)", TG_SQL_VALUES(tg_sql_integer(70), given[2]), &rows, &error));
    CHECK(rows.count == 0 && rows.changes == 1 && rows.last_rowid == 70);
    tg_sql_rows_free(&rows);
    FAILS(TG_SQL_CONSTRAINT, run(db, "INSERT INTO t VALUES (70, 0)"));
    CHECK(error.sqlite_code == SQLITE_CONSTRAINT_PRIMARYKEY && strstr(error.message, "t.k"));
    CHECK(!error.in_doubt && !error.rolled_back && !error.fatal && error.exit_code == 1);
    FAILS(TG_SQL_ERROR, run(db, "SELEC"));

    /* SQLite's own rollback fails the transaction, so that no later write commits alone. */
    OK(run(db, "BEGIN"));
    OK(run(db, "INSERT INTO u VALUES (1)"));
    FAILS(TG_SQL_CONSTRAINT, run(db, "INSERT OR ROLLBACK INTO u VALUES (1)"));
    CHECK(error.rolled_back && is_open(db));
    CHECK(run(db, "INSERT INTO u VALUES (2)") && error.rolled_back);
    CHECK(run(db, "COMMIT") && error.rolled_back && !is_open(db));

    /* A staged write's error comes with the next call that waits for the mesh. */
    OK(run(db, "BEGIN"));
    for (int at = 0; at < 3; at++)
        OK(tg_sql_stage(db, "INSERT INTO u VALUES (?)", TG_SQL_VALUES(tg_sql_integer(at / 2)), &error));
    FAILS(TG_SQL_CONSTRAINT, run(db, "COMMIT"));
    CHECK(error.rolled_back && !is_open(db) && number(db, "SELECT count(*) FROM u") == 0);
    OK(run(db, "BEGIN"));
    OK(tg_sql_stage(db, "INSERT INTO u VALUES (5)", NULL, 0, &error));
    OK(run(db, "COMMIT"));
    CHECK(number(db, "SELECT v FROM u") == 5);

    OK(tg_sql_close(db, &error));
    OK(tg_sql_delete(volume, "db", &error));
    OK(tg_sql_open(volume, "db", &db, &error));
    CHECK(number(db, "SELECT count(*) FROM sqlite_schema") == 0);
}

static void closures(void) {
    tg_sql *tx, *inner;
    OK(tg_sql_script(db,
                     "PRAGMA foreign_keys = ON; CREATE TABLE t (v PRIMARY KEY);"
                     "CREATE TABLE late (v REFERENCES t DEFERRABLE INITIALLY DEFERRED)",
                     &error));
    OK(tg_sql_set_busy_timeout(db, 0, &error));
    OK(tg_sql_set_busy_timeout(other, 0, &error));
    OK(tg_sql_begin(db, &tx, &error));
    OK(run(tx, "INSERT INTO t VALUES (1)"));
    OK(tg_sql_execute_many(tx, "INSERT INTO t VALUES (?)", (tg_sql_value[]){tg_sql_integer(2)}, 1, 1, NULL, &error));
    OK(tg_sql_script(tx, "INSERT INTO t VALUES (4); SELECT 1", &error));
    CHECK(number(tx, "SELECT sum(v) FROM t") == 7 && is_open(tx));
    CHECK(run(db, "SELECT * FROM t") != TG_OK);
    FAILS(TG_SQL_BUSY, run(other, "INSERT INTO t VALUES (8)"));
    BAD(tg_sql_begin(tx, &inner, &error));
    OK(tg_sql_commit(tx, &error));
    BAD(run(tx, "INSERT INTO t VALUES (8)"));
    BAD(tg_sql_abort(tx, &error));

    OK(tg_sql_begin(db, &tx, &error));
    OK(run(tx, "DELETE FROM t"));
    OK(tg_sql_abort(tx, &error));

    OK(tg_sql_begin(db, &tx, &error));
    OK(run(tx, "DELETE FROM t"));
    BAD(tg_sql_close(tx, &error));
    CHECK(tg_sql_commit(tx, &error) != TG_OK && error.rolled_back);
    CHECK(number(db, "SELECT sum(v) FROM t") == 7);

    OK(tg_sql_begin(db, &tx, &error));
    OK(run(tx, "DELETE FROM t WHERE v = 1"));
    FAILS(TG_SQL_CONSTRAINT, tg_sql_end(tx, run(tx, "INSERT INTO t VALUES (2)"), &error));
    CHECK(strstr(error.message, "t.v") && !error.in_doubt);

    /* The work may have written elsewhere before the volume refused it. */
    OK(tg_sql_begin(db, &tx, &error));
    FAILS(TG_BAD_REQUEST, tg_sql_end(tx, run(tx, "ATTACH 'file' AS refused"), &error));
    CHECK(error.in_doubt);

    /* A commit that fails ends the closure too. */
    OK(tg_sql_begin(db, &tx, &error));
    FAILS(TG_SQL_CONSTRAINT, tg_sql_end(tx, run(tx, "INSERT INTO late VALUES (99)"), &error));
    CHECK(!is_open(db) && number(other, "SELECT count(*) FROM late") == 0);

    const char *endings[] = {"COMMIT", "END", "ROLLBACK", "SELECT 1; /**/ commit"};
    for (int at = 0; at < 4; at++) {
        OK(tg_sql_begin(db, &tx, &error));
        OK(run(tx, "DELETE FROM t"));
        BAD(tg_sql_end(tx, tg_sql_script(tx, endings[at], &error), &error));
    }

    /* After SQLite's own rollback, a closure that ignores errors saves no half of itself. */
    OK(tg_sql_begin(db, &tx, &error));
    CHECK(run(tx, "INSERT OR ROLLBACK INTO t VALUES (1)") && run(tx, "DELETE FROM t"));
    CHECK(tg_sql_commit(tx, &error) && error.rolled_back);

    OK(run(db, "BEGIN"));
    BAD(tg_sql_begin(db, &tx, &error));
    OK(run(db, "ROLLBACK"));

    /* Closing its connection ends a closure whose handle has been lost. */
    OK(tg_sql_begin(db, &tx, &error));
    OK(run(tx, "DELETE FROM t"));
    OK(tg_sql_close(db, &error));
    BAD(tg_sql_commit(tx, &error));
    OK(run(other, "INSERT INTO t VALUES (8)"));
    CHECK(number(other, "SELECT sum(v) FROM t") == 15);
}

static tg_sql_call *kept;

static void twice(tg_sql_call *call, const tg_sql_value *arguments, size_t count, void *calls) {
    char text[32];
    ++*(int *)calls, kept = call;
    CHECK(count == 1);
    if (arguments->type == TG_SQL_NULL) return;
    if (arguments->type != TG_SQL_TEXT) {
        OK(tg_sql_fail(call, "twice() takes text", &error));
        return;
    }
    snprintf(text, sizeof text, "%s%s", arguments->data, arguments->data);
    OK(tg_sql_return(call, tg_sql_text(text), &error));
    memset(text, 0, sizeof text);
}

static void bad_result(tg_sql_call *call, const tg_sql_value *arguments, size_t count, void *unused) {
    (void)arguments, (void)count, (void)unused;
    BAD(tg_sql_return(call, tg_sql_text(NULL), &error));
}

static void reenter(tg_sql_call *call, const tg_sql_value *arguments, size_t count, void *on) {
    (void)call, (void)arguments, (void)count;
    tg_sql *own = *(tg_sql **)on;
    BAD(run(own, "SELECT 1"));
    BAD(tg_sql_commit(own, &error));
    BAD(tg_sql_close(db, &error));
}

static void add_square(tg_sql_call *call, void *sum, const tg_sql_value *arguments, size_t count, void *unused) {
    (void)count, (void)unused;
    if (arguments->integer < 0) OK(tg_sql_fail(call, "negative", &error));
    *(int64_t *)sum += arguments->integer * arguments->integer;
}

static void give_sum(tg_sql_call *call, void *sum, void *unused) {
    (void)unused;
    OK(tg_sql_return(call, tg_sql_integer(*(int64_t *)sum), &error));
}

static int by_length(const char *left, size_t left_length, const char *right, size_t right_length, void *unused) {
    (void)left, (void)right, (void)unused;
    return (int)left_length - (int)right_length;
}

static void functions(void) {
    int calls = 0;
    tg_sql *own = db;
    OK(tg_sql_add_function(db, "twice", 1, true, twice, &calls, &error));
    OK(tg_sql_add_function(db, "bad_result", 0, false, bad_result, NULL, &error));
    OK(tg_sql_add_function(db, "reenter", -1, false, reenter, &own, &error));
    OK(tg_sql_add_aggregate(db, "squares", 1, sizeof(int64_t), add_square, give_sum, NULL, &error));
    OK(tg_sql_add_collation(db, "length", by_length, NULL, &error));
    CHECK(number(db, "SELECT twice('ab') = 'abab' AND twice(NULL) IS NULL") == 1 && calls == 2);
    BAD(tg_sql_return(kept, tg_sql_null(), &error));
    FAILS(TG_SQL_ERROR, run(db, "CREATE TABLE never AS SELECT twice(1)"));
    CHECK(strstr(error.message, "twice() takes text"));
    FAILS(TG_SQL_ERROR, run(db, "SELECT bad_result()"));
    FAILS(TG_SQL_ERROR, run(other, "SELECT twice('')"));
    OK(run(db, "SELECT reenter()"));
    OK(tg_sql_begin(db, &own, &error));
    OK(run(own, "CREATE TABLE t AS SELECT column1 AS v, reenter() FROM (VALUES (1), (2), (3))"));
    OK(tg_sql_commit(own, &error));
    CHECK(number(db, "SELECT squares(v) FROM t") == 14 && number(db, "SELECT squares(v) FROM t WHERE 0") == 0);
    CHECK(number(db, "SELECT min(it) FROM (SELECT squares(v) AS it FROM t GROUP BY v % 2)") == 4);
    FAILS(TG_SQL_ERROR, run(db, "SELECT squares(-v) FROM t"));
    CHECK(number(db, "SELECT 'b' < 'aa' COLLATE length") == 1);
    CHECK(number(db, "SELECT count(*) FROM sqlite_schema") == 1);
}

static void blobs(void) {
    tg_bytes bytes;
    tg_sql *tx;
    tg_sql_cell cell = {.table = "t", .column = "v", .rowid = 1};
    OK(run(db, "CREATE TABLE t AS SELECT CAST('abcdef' AS BLOB) AS v"));
    OK(tg_sql_write_blob(db, &cell, 2, "XY", 2, &error));
    OK(tg_sql_begin(db, &tx, &error));
    OK(tg_sql_write_blob(tx, &cell, 0, "dropp", 5, &error));
    OK(tg_sql_read_blob(tx, &cell, 0, 2, &bytes, &error));
    CHECK(!strcmp((char *)bytes.data, "dr"));
    OK(tg_sql_abort(tx, &error));
    OK(tg_sql_read_blob(other, &cell, 1, 4, &bytes, &error));
    CHECK(bytes.length == 4 && !strcmp((char *)bytes.data, "bXYe"));
    CHECK(tg_sql_write_blob(db, &cell, 5, "XY", 2, &error) && !error.fatal);
    CHECK(tg_sql_write_blob(db, &cell, ((size_t)1 << 32), "XY", 2, &error) && !error.fatal);
    cell.rowid = 2;
    FAILS(TG_SQL_ERROR, tg_sql_read_blob(db, &cell, 0, 1, &bytes, &error));
    CHECK(bytes.data == NULL && number(db, "SELECT CAST(v AS TEXT) = 'abXYef' FROM t") == 1);
}

static void as_it_is(sqlite3_context *call, int count, sqlite3_value **arguments) {
    sqlite3_result_value(call, arguments[count - 1]);
}

/* The program's own SQLite computes upper() differently, and so keeps two rows apart that now clash. */
static void foreign_indexes(void) {
    sqlite3 *own;
    sqlite3_int64 size;
    tg_bytes image;
    CHECK(!sqlite3_open(":memory:", &own));
    CHECK(!sqlite3_create_function(own, "upper", 1, SQLITE_UTF8 | SQLITE_DETERMINISTIC, NULL, as_it_is, NULL, NULL));
    CHECK(!sqlite3_exec(own,
                        "CREATE TABLE t (v); CREATE INDEX i ON t (upper(v)); INSERT INTO t VALUES ('a'), ('A');"
                        "CREATE TABLE u (v); CREATE UNIQUE INDEX j ON u (upper(v)); INSERT INTO u SELECT v FROM t",
                        NULL, NULL, NULL));
    unsigned char *plain = sqlite3_serialize(own, "main", &size, 0);
    OK(tg_sql_restore(db, plain, size, &error));
    for (int is_backup = 0; is_backup < 2; is_backup++) {
        CHECK(number(other, "SELECT count(*) FROM t INDEXED BY i WHERE upper(v) = 'A'") == 2);
        CHECK(number(other, "SELECT count(*) FROM u WHERE upper(v) = 'A'") == 2);
        FAILS(TG_SQL_ERROR, run(db, "INSERT INTO u VALUES ('b')"));
        CHECK(strstr(error.message, "index j") && !error.fatal);
        OK(tg_sql_serialize(db, NULL, &image, &error));
        OK(tg_sql_restore(db, image.data, image.length, &error));
    }
    OK(tg_sql_script(db, "BEGIN; DROP INDEX j; DELETE FROM u WHERE v = 'a'; CREATE UNIQUE INDEX j ON u (upper(v)); COMMIT", &error));
    OK(run(other, "INSERT INTO u VALUES ('b')"));
    CHECK(number(other, "SELECT integrity_check = 'ok' FROM pragma_integrity_check"));
}

/* An image goes from the program's own SQLite to a sealed database, and back. */
static void images(void) {
    sqlite3 *own;
    sqlite3_stmt *query;
    sqlite3_int64 size;
    tg_bytes image;
    CHECK(!sqlite3_open(":memory:", &own));
    CHECK(!sqlite3_exec(own, "CREATE TABLE copy AS SELECT 'a' AS v UNION SELECT 'b'", NULL, NULL, NULL));
    unsigned char *plain = sqlite3_serialize(own, "main", &size, 0);
    OK(run(db, "CREATE TABLE replaced (v)"));
    CHECK(tg_sql_restore(db, "not a database", 14, &error) && !error.fatal);
    CHECK(number(other, "SELECT count(*) FROM replaced") == 0);
    OK(tg_sql_restore(db, plain, size, &error));
    FAILS(TG_SQL_ERROR, run(other, "SELECT * FROM replaced"));
    OK(run(other, "INSERT INTO copy VALUES ('c')"));
    OK(tg_sql_serialize(db, NULL, &image, &error));
    CHECK(!sqlite3_deserialize(own, "main", image.data, image.length, image.length, 0));
    CHECK(!sqlite3_prepare_v2(own, "SELECT group_concat(v) FROM copy", -1, &query, NULL));
    CHECK(sqlite3_step(query) == SQLITE_ROW && !strcmp((char *)sqlite3_column_text(query, 0), "a,b,c"));

    /* What is copied into a side database stays there. */
    OK(run(db, "ALTER TABLE copy RENAME TO source"));
    const char *scripts[] = {
        "SELECT 1",
        "BEGIN IMMEDIATE; COMMIT",
        "BEGIN; DELETE FROM copy; ROLLBACK",
        "PRAGMA journal_mode = MEMORY",
        "PRAGMA %s.cache_size = 900; UPDATE copy SET v = 'b' WHERE v = 'b'; CREATE TABLE %s.u (v); PRAGMA %s.cache_size = 2",
    };
    for (int at = 0; at < 10; at++) {
        const char *name = at < 5 ? "temp" : "side";
        char script[200];
        OK(tg_sql_open(volume, "db", &db, &error));
        if (at >= 5) OK(run(db, "ATTACH '' AS side"));
        snprintf(script, sizeof script, "CREATE TABLE %s.copy AS SELECT * FROM source LIMIT 2", name);
        OK(run(db, script));
        snprintf(script, sizeof script, scripts[at % 5], name, name, name);
        OK(tg_sql_script(db, script, &error));
        OK(run(db, "DELETE FROM copy WHERE 0"));
        CHECK(number(db, "SELECT group_concat(v) = 'a,b' FROM copy") == 1);
        OK(tg_sql_close(db, &error));
    }
}

static atomic_bool is_done;

static void *keep_interrupting(void *on) {
    while (!is_done) {
        CHECK(tg_sql_interrupt(on, NULL) == TG_OK);
        nanosleep(&(struct timespec){.tv_nsec = 1000000}, NULL);
    }
    return NULL;
}

static tg_code run_interrupted(tg_sql *on, const char *sql) {
    pthread_t thread;
    is_done = false;
    CHECK(!pthread_create(&thread, NULL, keep_interrupting, on));
    tg_code code = run(on, sql);
    is_done = true;
    CHECK(!pthread_join(thread, NULL));
    return code;
}

#define ENDLESS "WITH RECURSIVE r (v) AS (SELECT 1 UNION ALL SELECT v FROM r) SELECT count(*) FROM r"

static void interrupts(void) {
    tg_sql *tx;
    tg_sql_rows query;
    OK(run(db, "CREATE TABLE t AS SELECT 1 AS v"));
    FAILS(TG_SQL_INTERRUPTED, run_interrupted(db, ENDLESS));
    OK(tg_sql_execute(db, "SELECT sum(v) FROM t", NULL, 0, &query, &error));
    OK(tg_sql_begin(db, &tx, &error));
    OK(run(tx, "INSERT INTO t VALUES (2)"));
    OK(tg_sql_set_busy_timeout(other, 1000000000, &error));
    FAILS(TG_SQL_INTERRUPTED, run_interrupted(other, "INSERT INTO t VALUES (8)"));
    FAILS(TG_SQL_INTERRUPTED, tg_sql_end(tx, run_interrupted(tx, "INSERT INTO t " ENDLESS), &error));
    OK(run(other, "INSERT INTO t VALUES (4)"));
    CHECK(number(db, "SELECT sum(v) FROM t") == 5 && query.values->integer == 1);
}

/* Kept statements go on working beside queries, writes that return rows, blobs and a busy lock. */
static void kept_statements(void) {
    const char *word = "INSERT INTO f VALUES ('word ' || random())";
    const char *count = "SELECT (SELECT count(*) FROM f ('word')) + (SELECT count(*) FROM r WHERE a > 0)";
    OK(tg_sql_script(db,
                     "CREATE VIRTUAL TABLE f USING fts5 (v); CREATE VIRTUAL TABLE r USING rtree (k, a, b);"
                     "CREATE TABLE t AS SELECT zeroblob(1) AS v; BEGIN",
                     &error));
    OK(tg_sql_set_busy_timeout(db, 0, &error));
    OK(run(other, "BEGIN IMMEDIATE"));
    FAILS(TG_SQL_BUSY, run(db, word));
    OK(run(other, "ROLLBACK"));
    for (int at = 1; at <= 200; at++) {
        OK(run(db, word));
        OK(run(db, "INSERT INTO r VALUES (NULL, 1, 2)"));
        CHECK(number(db, count) == 2 * at && number(db, "UPDATE t SET v = v RETURNING rowid") == 1);
        OK(tg_sql_write_blob(db, &(tg_sql_cell){.table = "t", .column = "v", .rowid = 1}, 0, "x", 1, &error));
        if (at == 100) OK(tg_sql_script(db, "COMMIT; BEGIN", &error));
    }
}

/* An endless query gives its rows a batch at a time, and a short one ends. */
static void cursors(void) {
    const char *query = "WITH RECURSIVE r (v) AS (SELECT 1 UNION ALL SELECT v + 1 FROM r LIMIT ?) SELECT v FROM r";
    for (long long limit = -1; limit <= 100000; limit += 100001) {
        tg_sql_cursor *cursor;
        tg_sql_rows rows;
        long long seen = 0;
        size_t count;
        OK(tg_sql_query(db, query, TG_SQL_VALUES(tg_sql_integer(limit)), &cursor, &error));
        do {
            OK(tg_sql_fetch(cursor, &rows, &error));
            CHECK(rows.count < 100000 && !strcmp(rows.names[0], "v"));
            for (size_t row = 0; row < rows.count; row++) CHECK(tg_sql_at(&rows, row, 0).integer == ++seen);
            count = rows.count;
            tg_sql_rows_free(&rows);
        } while (count && seen < 200000);
        CHECK(limit < 0 ? seen >= 200000 : seen == limit);
        tg_sql_cursor_free(cursor);
        BAD(tg_sql_fetch(cursor, &rows, &error));
    }
}

int main(int argc, char **argv) {
    open_both();
    RUN_IF_NAMED(bad_arguments);
    RUN_IF_NAMED(statements);
    RUN_IF_NAMED(closures);
    RUN_IF_NAMED(functions);
    RUN_IF_NAMED(blobs);
    RUN_IF_NAMED(images);
    RUN_IF_NAMED(foreign_indexes);
    RUN_IF_NAMED(interrupts);
    RUN_IF_NAMED(cursors);
    RUN_IF_NAMED(kept_statements);
    return 1;
}
