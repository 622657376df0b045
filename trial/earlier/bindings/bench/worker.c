/* Times calls from C. The commands are described in workers.py. */
#include <sqlite3.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tallyguard.h>
#include <time.h>

static tg_volume *volume;
static tg_error error;
static tg_sql *sealed;
static sqlite3 *plain;
static sqlite3_stmt *statement;
static char command[16], rest[8192], value[1 << 20];
static long long number;

#define IS(text) (strcmp(command, text) == 0)

static void check(bool ok) {
    if (!ok) {
        fprintf(stderr, "%s; %s\n", error.message, sqlite3_errmsg(plain));
        exit(1);
    }
}

static long long now_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000000LL + now.tv_nsec;
}

static void run_plain(long long runs) {
    check(IS("sql") || !sqlite3_exec(plain, "BEGIN", NULL, NULL, NULL));
    check(statement || !sqlite3_prepare_v2(plain, rest, -1, &statement, NULL));
    while (runs--) {
        int count = sqlite3_bind_parameter_count(statement);
        if (count > 0) sqlite3_bind_int64(statement, 1, ++number);
        if (count > 1) sqlite3_bind_blob(statement, 2, value, 1 << 16, SQLITE_TRANSIENT);
        while (sqlite3_step(statement) == SQLITE_ROW) continue;
        check(sqlite3_reset(statement) == SQLITE_OK);
    }
    check(IS("sql") || !sqlite3_exec(plain, "COMMIT", NULL, NULL, NULL));
}

static void run_sealed(long long runs) {
    size_t count = !!strstr(rest, "?1") + !!strstr(rest, "?2");
    tg_sql_value *values = malloc((runs * count + 1) * sizeof *values);
    for (size_t at = 0; at < runs * count; at++)
        values[at] = at % count ? tg_sql_blob(value, 1 << 16) : tg_sql_integer(++number);
    tg_sql *on = sealed;
    bool stages = IS("stage"), begins = stages || IS("each"), is_many = IS("load");
    if (begins) check(!tg_sql_script(on, "BEGIN", &error));
    if (IS("closure")) check(!tg_sql_begin(sealed, &on, &error));
    if (is_many) check(!tg_sql_execute_many(on, rest, values, count, runs, NULL, &error));
    for (long long run = 0; run < runs && !is_many; run++) {
        tg_sql_rows rows = {0};
        check(!(stages ? tg_sql_stage(on, rest, values + run * count, count, &error)
                       : tg_sql_execute(on, rest, values + run * count, count, &rows, &error)));
        tg_sql_rows_free(&rows);
    }
    if (on != sealed) check(!tg_sql_commit(on, &error));
    if (begins) check(!tg_sql_script(on, "COMMIT", &error));
    free(values);
}

int main(void) {
    check(!tg_open(&volume, &error));
    memset(value, 'v', sizeof value);
    long long count;
    while (scanf("%15s %lld %8191[^\n]", command, &count, rest) == 3) {
        if (IS("sealed") || IS("plain")) {
            check(!sqlite3_close(plain) && !(sealed && tg_sql_close(sealed, &error)));
            plain = NULL, sealed = NULL;
            check(IS("plain") ? !sqlite3_open(rest, &plain) : !tg_sql_open(volume, rest, &sealed, &error));
        }
        bool is_put = IS("put"), is_get = IS("get"), is_load = !is_put && !is_get && !IS("sql");
        size_t size = strtoul(rest, NULL, 10);
        for (long long runs = is_load ? count : 1; count > 0; count -= runs) {
            tg_bytes found = {0};
            long long start = now_ns();
            if (is_put) check(!tg_put(volume, "key", 3, value, size, NULL, &error));
            else if (is_get) check(!tg_get(volume, "key", 3, &found, &error) && found.length == size);
            else (sealed ? run_sealed : run_plain)(runs);
            tg_bytes_free(&found);
            printf("%lld ", now_ns() - start);
        }
        sqlite3_finalize(statement);
        statement = NULL;
        puts("");
        fflush(stdout);
    }
    return 0;
}
