/* Many connections to one sealed database, as README.md describes. */
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tallyguard.h>
#include <time.h>
#include <unistd.h>

enum { CONNECTIONS = 64, MAX_TIMES = 1 << 22 };

static const char SPEND[] = "INSERT INTO attempts SELECT NULL WHERE (SELECT last FROM spent) < ?1";
static const char MOVE[] = "UPDATE accounts SET balance = balance + ?2 WHERE rowid = 1 + ?1 % 4";
static const char ADD[] = "UPDATE items SET n = n + 1 WHERE k = ?1";

typedef struct {
    pthread_t thread;
    tg_sql *db;
    tg_error error;
    long long random, attempt, found;
} caller;

static char style[16];
static bool is_guess;
static long long until, keys_or_budget, times[MAX_TIMES];
static _Atomic size_t time_count;

static long long now_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000000LL + now.tv_nsec;
}

static bool is_style(const char *name) { return strcmp(style, name) == 0; }

/* Leaves the value of a query in `found`, or the row that an insert has made. */
static tg_code run(caller *self, tg_sql *db, const char *sql, const tg_sql_value *values, size_t count) {
    tg_sql_rows rows;
    tg_code code = tg_sql_execute(db, sql, values, count, &rows, &self->error);
    self->found = rows.count ? tg_sql_at(&rows, 0, 0).integer : rows.changes ? rows.last_rowid : 0;
    tg_sql_rows_free(&rows);
    return code;
}

/* A write whose result is not needed. */
static tg_code change(caller *self, tg_sql *db, const char *sql, const tg_sql_value *values, size_t count) {
    if (is_style("stage")) return tg_sql_stage(db, sql, values, count, &self->error);
    return tg_sql_execute(db, sql, values, count, NULL, &self->error);
}

static tg_code count(caller *self, tg_sql *db) {
    tg_sql_value key = tg_sql_integer(self->random % keys_or_budget);
    if (!is_style("closure")) return change(self, db, ADD, &key, 1);
    tg_code code = run(self, db, "SELECT n FROM items WHERE k = ?1", &key, 1);
    if (code) return code;
    return change(self, db, "UPDATE items SET n = ?2 WHERE k = ?1",
                  TG_SQL_VALUES(key, tg_sql_integer(self->found + 1)));
}

static tg_code guess(caller *self, tg_sql *db) {
    tg_code code = run(self, db, SPEND, TG_SQL_VALUES(tg_sql_integer(keys_or_budget)));
    self->attempt = self->found;
    for (int part = 0; part < 2 && !code && !is_style("statement"); part++) {
        tg_sql_value account = tg_sql_integer(part ? self->random / 4 : self->random);
        code = change(self, db, MOVE, TG_SQL_VALUES(account, tg_sql_integer(part ? 7 : -7)));
    }
    return code ? code : run(self, db, "SELECT sum(balance) FROM accounts", NULL, 0);
}

static tg_code call(caller *self) {
    tg_code (*body)(caller *, tg_sql *) = is_guess ? guess : count;
    tg_sql *tx, *db = self->db;
    tg_code code;
    if (is_style("statement")) return body(self, db);
    if (is_style("closure"))
        return (code = tg_sql_begin(db, &tx, &self->error)) ? code : tg_sql_end(tx, body(self, tx), &self->error);
    if ((code = tg_sql_execute(db, "BEGIN", NULL, 0, NULL, &self->error))) return code;
    if (!(code = body(self, db))) code = tg_sql_execute(db, "COMMIT", NULL, 0, NULL, &self->error);
    bool is_open;
    if (code && !tg_sql_in_transaction(db, &is_open, NULL) && is_open &&
        tg_sql_execute(db, "ROLLBACK", NULL, 0, NULL, NULL) && !self->error.fatal)
        puts("no-rollback");
    return code;
}

static void *repeat(void *context) {
    caller *self = context;
    for (long long started; (started = now_ns()) < until;) {
        self->random = self->random * 48271 % 0x7fffffff;
        tg_code code = call(self);
        if (code == TG_SQL_BUSY) continue;
        if (code) puts(self->error.name);
        else if (is_guess) printf("%lld %lld\n", self->attempt, self->found);
        else times[time_count++ % MAX_TIMES] = now_ns() - started;
        if (code && self->error.fatal) _exit(self->error.exit_code);
    }
    return NULL;
}

int main(int argc, char **argv) {
    static caller callers[CONNECTIONS];
    tg_volume *volume;
    char kind[8];
    int used;
    long long ms;
    if (tg_open(&volume, NULL)) return 1;
    for (int at = 0; at < CONNECTIONS; at++) {
        callers[at].random = (at + 1) * 7919;
        if (tg_sql_open(volume, "db", &callers[at].db, NULL)) return 1;
    }
    if (tg_sql_script(callers[0].db, argv[argc - 1], NULL)) return 1;
    setvbuf(stdout, NULL, _IOLBF, 0);
    printf("%d\n", (int)getpid());
    while (scanf("%15s %7s %d %lld %lld %*d", style, kind, &used, &ms, &keys_or_budget) == 5) {
        if (used > CONNECTIONS) return 1;
        is_guess = !strcmp(kind, "guess");
        time_count = 0;
        until = now_ns() + ms * 1000000;
        for (caller *it = callers; it < callers + used; it++) pthread_create(&it->thread, NULL, repeat, it);
        for (caller *it = callers; it < callers + used; it++) pthread_join(it->thread, NULL);
        if (run(callers, callers->db, "SELECT sum(n) FROM items", NULL, 0)) return 1;
        printf("%lld", callers->found);
        for (size_t at = 0; at < time_count && at < MAX_TIMES; at++) printf(" %lld", times[at]);
        puts("");
    }
    return 0;
}
