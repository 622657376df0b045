/* Times calls from C. The commands are described in run.py. */
#include <stdio.h>
#include <stdlib.h>
#include <tallyguard_sqlite.h>
#include <time.h>

static tg_volume *volume;
static tg_error error;
static sqlite3 *db;
static char value[1 << 20];

static void check(bool ok) {
    if (!ok) {
        fprintf(stderr, "%s; %s\n", error.message, sqlite3_errmsg(db));
        exit(1);
    }
}

static long long now_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000000LL + now.tv_nsec;
}

static void step(sqlite3_stmt *statement, long long number) {
    if (sqlite3_bind_parameter_count(statement)) sqlite3_bind_int64(statement, 1, number);
    if (sqlite3_bind_parameter_count(statement) > 1) sqlite3_bind_blob(statement, 2, value, 1 << 16, SQLITE_TRANSIENT);
    while (sqlite3_step(statement) == SQLITE_ROW) continue;
    check(sqlite3_reset(statement) == SQLITE_OK);
}

int main(void) {
    const char *vfs;
    check(!tg_open(&volume, &error));
    check(!tg_sqlite_register(volume, tg_linked_sqlite, false, &vfs, &error));
    memset(value, 'v', sizeof value);
    char command[16], rest[1024];
    long long count, number = 0;
    while (scanf("%15s %lld %1023[^\n]", command, &count, rest) == 3) {
        sqlite3_stmt *statement = NULL;
        bool is_load = !strcmp(command, "load"), is_put = !strcmp(command, "put");
        bool is_sealed = !strcmp(command, "sealed");
        if (is_sealed || !strcmp(command, "plain")) {
            sqlite3_close(db);
            int flags = SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE;
            check(sqlite3_open_v2(rest, &db, flags, is_sealed ? vfs : NULL) == SQLITE_OK);
        } else if (is_load) {
            long long start = now_ns();
            check(!sqlite3_exec(db, "BEGIN", NULL, NULL, NULL));
            check(!sqlite3_prepare_v2(db, rest, -1, &statement, NULL));
            while (count--) step(statement, ++number);
            check(!sqlite3_exec(db, "COMMIT", NULL, NULL, NULL));
            printf("%lld", now_ns() - start);
        } else if (!strcmp(command, "sql")) {
            check(!sqlite3_prepare_v2(db, rest, -1, &statement, NULL));
        }
        size_t size = strtoul(rest, NULL, 10);
        for (; count > 0; count--) {
            tg_bytes found = {0};
            long long start = now_ns();
            if (statement) step(statement, ++number);
            else if (is_put) check(!tg_put(volume, "key", 3, value, size, NULL, &error));
            else check(!tg_get(volume, "key", 3, &found, &error) && found.length == size);
            tg_bytes_free(&found);
            printf("%lld ", now_ns() - start);
        }
        sqlite3_finalize(statement);
        puts("");
        fflush(stdout);
    }
    return 0;
}
