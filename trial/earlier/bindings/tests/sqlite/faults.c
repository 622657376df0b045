/* Checks tg_sql through takeovers, outages and a full volume. */
#include <pthread.h>

#include "checking_sql.h"

static tg_sql_cell SEED = {.table = "keys", .column = "seed", .rowid = 1};

static void set_up(void) {
    OK(tg_sql_script(db,
                     "PRAGMA foreign_keys = ON; CREATE TABLE keys AS SELECT 'secret' AS seed;"
                     "CREATE TABLE names (name); CREATE INDEX by_name ON names (name);"
                     "CREATE TABLE a (k PRIMARY KEY); CREATE TABLE b (k REFERENCES a ON DELETE CASCADE);"
                     "INSERT INTO a VALUES (1), (2); INSERT INTO b VALUES (1), (2)",
                     &error));
}

static void take_over(void) {}

/* Each of these leaves a connection in a state in which SQLite could answer from its memory. */
static void idle(void) { OK(run(db, "SELECT * FROM keys")); }

static void has_read(void) { OK(tg_sql_script(db, "BEGIN; SELECT * FROM keys; PRAGMA user_version", &error)); }

static void has_written(void) {
    OK(run(db, "BEGIN"));
    OK(run(db, "UPDATE keys SET seed = seed RETURNING seed"));
    OK(tg_sql_write_blob(db, &SEED, 0, "S", 1, &error));
}

static void was_busy(void) {
    OK(tg_sql_set_busy_timeout(db, 0, &error));
    OK(run(other, "BEGIN IMMEDIATE"));
    FAILS(TG_SQL_BUSY, run(db, "DELETE FROM a"));
    OK(run(other, "ROLLBACK"));
    OK(run(db, "DELETE FROM a"));
    CHECK(number(db, "SELECT count(*) FROM b") == 0);
}

static void was_busy_inside(void) { OK(run(db, "BEGIN")); was_busy(); }

static void has_failed(void) {
    OK(run(db, "BEGIN"));
    FAILS(TG_SQL_CONSTRAINT, run(db, "INSERT OR ROLLBACK INTO a VALUES (1)"));
}

static void has_copied_to_temp(void) { OK(run(db, "CREATE TEMP TABLE keys AS SELECT * FROM keys")); }

static void has_no_pages(void) {
    OK(tg_sql_open(volume, "empty", &db, &error));
    OK(tg_sql_script(db, "BEGIN; PRAGMA user_version", &error));
}

static void has_one_page(void) {
    OK(tg_sql_open(volume, "small", &db, &error));
    OK(tg_sql_script(db, "PRAGMA user_version = 7; BEGIN; PRAGMA user_version", &error));
}

static const struct {
    const char *name;
    void (*enter)(void);
} STATES[] = {
#define STATE(name) {#name, name}
    STATE(idle),       STATE(has_read),          STATE(has_written),  STATE(was_busy),     STATE(was_busy_inside),
    STATE(has_failed), STATE(has_copied_to_temp), STATE(has_no_pages), STATE(has_one_page),
};

/* Makes one call, which is SQL unless it is one of these words. A failure must leave nothing behind. */
static tg_code ask(const char *call) {
    tg_sql_rows rows = {0};
    tg_bytes bytes = {0};
    tg_sql *tx;
    tg_code code;
    if (!strcmp(call, "blob")) code = tg_sql_read_blob(db, &SEED, 0, 1, &bytes, &error);
    else if (!strcmp(call, "no-row")) code = tg_sql_write_blob(db, &(tg_sql_cell){NULL, "keys", "seed", 99}, 0, "x", 1, &error);
    else if (!strcmp(call, "no-column")) code = tg_sql_read_blob(db, &(tg_sql_cell){NULL, "keys", "absent", 1}, 0, 1, &bytes, &error);
    else if (!strcmp(call, "main") || !strcmp(call, "temp")) code = tg_sql_serialize(db, call, &bytes, &error);
    else if (strcmp(call, "closure")) code = tg_sql_execute(db, call, NULL, 0, &rows, &error);
    else if (!(code = tg_sql_begin(other, &tx, &error))) code = tg_sql_end(tx, run(tx, "SELECT * FROM absent"), &error);
    CHECK(!code || (!bytes.data && !rows.values && !rows.changes));
    return code;
}

/* Its first line names a state. It answers the second, a call, with how that ended. */
static void one_call(void) {
    char state[32], call[100];
    CHECK(scanf("%31s", state) == 1);
    set_up();
    size_t at = 0;
    while (strcmp(STATES[at].name, state)) CHECK(++at < sizeof STATES / sizeof *STATES);
    STATES[at].enter();
    /* The state may keep the lock on its own database. */
    OK(tg_sql_open(volume, "unlocked", &other, &error));
    puts("waiting");
    CHECK(scanf(" %99[^\n]", call) == 1);
    tg_code code = ask(call);
    printf("%s%s\n", code ? error.name : "answered", code == TG_SQL_ERROR && error.rolled_back ? " rolled_back" : "");
}

/* An instance erases its pages once it learns of a takeover, which this lets it do during a copy. */
static void *read_until_fenced(void *unused) {
    tg_bytes none;
    while (tg_get(volume, "absent", 6, &none, NULL) == TG_OK) {}
    return unused;
}

/* The test takes the volume over at some point, which could spoil only the last image. */
static void serializing(void) {
    tg_bytes last, image;
    pthread_t reader;
    size_t letters = 0;
    OK(run(db, "CREATE TABLE t AS SELECT printf('%.*c', 30000000, 'x')"));
    OK(tg_sql_serialize(db, NULL, &last, &error));
    CHECK(!pthread_create(&reader, NULL, read_until_fenced, NULL));
    puts("waiting");
    while (tg_sql_serialize(db, NULL, &image, &error) == TG_OK) tg_bytes_free(&last), last = image;
    CHECK(error.code == TG_FENCED && image.data == NULL && !pthread_join(reader, NULL));
    for (size_t at = 0; at < last.length; at++) letters += last.data[at] == 'x';
    CHECK(letters >= 30000000);
}

/* The mesh is frozen from the first wait to the second. */
static void outage(void) {
    tg_sql_rows before;
    tg_sql *third, *tx;
    set_up();
    OK(tg_sql_open(volume, "third", &third, &error));
    OK(tg_sql_execute(db, "SELECT k FROM a", NULL, 0, &before, &error));
    OK(tg_sql_script(third, "CREATE TABLE t (v); BEGIN; INSERT INTO t VALUES (1)", &error));
    wait_for_test();
    FAILS(TG_UNAVAILABLE, run(db, "DELETE FROM a WHERE k = 99"));
    CHECK(error.in_doubt && !error.rolled_back && !error.fatal);
    FAILS(TG_UNAVAILABLE, run(db, "SELECT * FROM a"));
    CHECK(!error.in_doubt && !error.rolled_back);
    /* A closure's own error is not confirmed either. */
    OK(tg_sql_begin(other, &tx, &error));
    FAILS(TG_UNAVAILABLE, tg_sql_end(tx, run(tx, "INSERT INTO a VALUES (1)"), &error));
    CHECK(error.in_doubt && !strstr(error.message, "a.k"));
    wait_for_test();
    /* The rows of an earlier query, the connection, and another one's transaction are unharmed. */
    CHECK(before.count == 2 && tg_sql_at(&before, 1, 0).integer == 2);
    OK(run(db, "DELETE FROM a WHERE k = 99"));
    OK(run(third, "COMMIT"));
    CHECK(number(third, "SELECT count(*) FROM t") == 1);
}

static void full_volume(void) {
    static char filler[1 << 20];
    const char *large = "INSERT INTO t VALUES (randomblob(1500000))";
    tg_sql *tx;
    tg_sql_rows before;
    tg_bytes bytes;
    set_up();
    OK(run(db, "CREATE TABLE t (v)"));
    for (int n = 0; n < 255; n++) OK(tg_put(volume, &n, sizeof n, filler, sizeof filler, NULL, &error));

    /* The closure's key stays, so its error must not say that nothing was done. */
    OK(tg_sql_begin(db, &tx, &error));
    OK(tg_put(volume, "charged", 7, "1", 1, NULL, &error));
    FAILS(TG_TOO_LARGE, tg_sql_end(tx, run(tx, large), &error));
    CHECK(error.in_doubt);
    FAILS(TG_TOO_LARGE, run(db, large));
    CHECK(!error.in_doubt && !error.fatal);

    /* This transaction passes the limit on its size in the middle of a statement. */
    OK(tg_sql_script(db, "PRAGMA cache_size = 2; BEGIN; DELETE FROM b", &error));
    OK(tg_sql_execute(db, "SELECT k FROM a", NULL, 0, &before, &error));
    FAILS(TG_TOO_LARGE, run(db, "INSERT INTO t SELECT randomblob(9000000) FROM a, a, a"));
    CHECK(error.rolled_back && tg_sql_at(&before, 1, 0).integer == 2);
    FAILS(TG_TOO_LARGE, tg_sql_read_blob(db, &SEED, 0, 1, &bytes, &error));
    CHECK(error.rolled_back);
    FAILS(TG_TOO_LARGE, run(db, "COMMIT"));
    CHECK(error.rolled_back && number(db, "SELECT count(*) FROM b") == 2 && number(db, "SELECT count(*) FROM t") == 0);
}

int main(int argc, char **argv) {
    setvbuf(stdout, NULL, _IOLBF, 0);
    open_both();
    RUN_IF_NAMED(take_over);
    RUN_IF_NAMED(one_call);
    RUN_IF_NAMED(serializing);
    RUN_IF_NAMED(outage);
    RUN_IF_NAMED(full_volume);
    return 1;
}
