/* Many connections to one sealed database, as README.md describes. */
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <tallyguard_sqlite.h>
#include <time.h>
#include <unistd.h>

enum { CONNECTIONS = 64, MAX_TIMES = 1 << 22 };
enum { SPEND, MOVE, TOTAL, READ, WRITE, ADD, SUM, BEGIN, COMMIT, ROLLBACK, STATEMENTS };

static const char *const SQL[STATEMENTS] = {
    "INSERT INTO attempts SELECT NULL WHERE (SELECT last FROM spent) < ?1",
    "UPDATE accounts SET balance = balance + ?2 WHERE rowid = 1 + ?1 % 4",
    "SELECT sum(balance) FROM accounts",
    "SELECT n FROM items WHERE k = ?1",
    "UPDATE items SET n = ?2 WHERE k = ?1",
    "UPDATE items SET n = n + 1 WHERE k = ?1",
    "SELECT sum(n) FROM items",
    "BEGIN",
    "COMMIT",
    "ROLLBACK",
};

typedef struct {
    pthread_t thread;
    sqlite3 *db;
    sqlite3_stmt *statements[STATEMENTS];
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

/* Leaves the value of a query in `found`. */
static int run(caller *self, int which, long long first, long long second) {
    sqlite3_stmt **statement = &self->statements[which];
    int result = *statement ? SQLITE_OK : sqlite3_prepare_v2(self->db, SQL[which], -1, statement, NULL);
    if (result != SQLITE_OK) return result;
    for (int at = sqlite3_bind_parameter_count(*statement); at > 0; at--)
        sqlite3_bind_int64(*statement, at, at == 1 ? first : second);
    if (sqlite3_step(*statement) == SQLITE_ROW) self->found = sqlite3_column_int64(*statement, 0);
    return sqlite3_reset(*statement);
}

static int body(sqlite3 *db, void *context) {
    caller *self = context;
    long long key = self->random % keys_or_budget;
    int result;
    if (!is_guess && strcmp(style, "closure")) return run(self, ADD, key, 0);
    if (!is_guess) return (result = run(self, READ, key, 0)) ? result : run(self, WRITE, key, self->found + 1);
    if ((result = run(self, SPEND, keys_or_budget, 0))) return result;
    self->attempt = sqlite3_changes(db) ? sqlite3_last_insert_rowid(db) : 0;
    if (!sqlite3_get_autocommit(db) &&
        ((result = run(self, MOVE, self->random, -7)) || (result = run(self, MOVE, self->random / 4, 7))))
        return result;
    return run(self, TOTAL, 0, 0);
}

/* Gives SQLite's result, unless the volume has failed. */
static int call(caller *self, tg_error *error) {
    int result = SQLITE_OK;
    if (!strcmp(style, "closure")) {
        error->code = tg_sqlite_transact(self->db, body, self, &result, error);
        return result;
    }
    bool begins = !strcmp(style, "begin");
    if (begins) result = run(self, BEGIN, 0, 0);
    if (!result) result = body(self->db, self);
    if (!result && begins) result = run(self, COMMIT, 0, 0);
    error->code = tg_sqlite_cause(result, error);
    if (!sqlite3_get_autocommit(self->db)) run(self, ROLLBACK, 0, 0);
    return result;
}

static void *repeat(void *context) {
    caller *self = context;
    for (long long started; (started = now_ns()) < until;) {
        tg_error error = {0};
        self->random = self->random * 48271 % 0x7fffffff;
        int result = call(self, &error);
        if (error.code) puts(error.name);
        else if (result == SQLITE_BUSY) continue;
        else if (result) printf("sqlite-%d\n", result);
        else if (is_guess) printf("%lld %lld\n", self->attempt, self->found);
        else times[time_count++ % MAX_TIMES] = now_ns() - started;
        if (error.fatal) _exit(error.exit_code);
    }
    return NULL;
}

int main(int argc, char **argv) {
    static caller callers[CONNECTIONS];
    tg_volume *volume;
    char kind[8];
    int count;
    long long ms;
#ifndef UNDECLARED
    if (!tg_sqlite_declare_no_coroutines()) return 1;
#endif
    if (tg_open(&volume, NULL) || tg_sqlite_register(volume, tg_linked_sqlite, true, NULL, NULL)) return 1;
    for (int at = 0; at < CONNECTIONS; at++) {
        callers[at].random = (at + 1) * 7919;
        if (sqlite3_open("db", &callers[at].db) || sqlite3_busy_timeout(callers[at].db, 5000)) return 1;
    }
    if (sqlite3_exec(callers[0].db, argv[argc - 1], NULL, NULL, NULL)) return 1;
    setvbuf(stdout, NULL, _IOLBF, 0);
    printf("%d\n", (int)getpid());
    while (scanf("%15s %7s %d %lld %lld %*d", style, kind, &count, &ms, &keys_or_budget) == 5) {
        if (count > CONNECTIONS) return 1;
        is_guess = !strcmp(kind, "guess");
        time_count = 0;
        until = now_ns() + ms * 1000000;
        for (caller *it = callers; it < callers + count; it++) pthread_create(&it->thread, NULL, repeat, it);
        for (caller *it = callers; it < callers + count; it++) pthread_join(it->thread, NULL);
        if (run(callers, SUM, 0, 0)) return 1;
        printf("%lld", callers->found);
        for (size_t at = 0; at < time_count && at < MAX_TIMES; at++) printf(" %lld", times[at]);
        puts("");
    }
    return 0;
}
