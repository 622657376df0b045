/* Times a large volume from C. The commands are described in large.py. */
#include <math.h>
#include <pthread.h>
#include <sqlite3.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tallyguard.h>
#include <time.h>
#include <unistd.h>

enum { DIGITS = 10, BATCH_BYTES = 1 << 20, THREADS = 8, IN_FLIGHT = 32, SQL_THREADS = 32 };
static const unsigned long long STRIDE = 2654435761;
static const char PUT[] = "INSERT INTO t VALUES (?, ?, ?)", GET[] = "SELECT v FROM t WHERE k = ?",
                  SCAN[] = "SELECT v FROM t WHERE k >= ? AND k < ?";

/* With neither database, it is of the volume's keys. */
typedef struct {
    tg_sql *sealed;
    sqlite3 *plain;
    sqlite3_stmt *statement;
    pthread_t thread;
    long long random, done, at_once;
} session;

static tg_volume *volume;
static _Thread_local tg_error error;
static char place[4096];
static long long count, length, until;

static void check(bool ok) {
    if (!ok) {
        fprintf(stderr, "a wrong answer, or a failure: %s\n", error.message);
        exit(1);
    }
}

static long long now_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000000LL + now.tv_nsec;
}

static char *name(char *into, long long key) {
    for (int at = DIGITS; at--; key /= 10) into[at] = '0' + key % 10;
    return into;
}

static void check_value(long long key, const void *data, size_t size) {
    char digits[DIGITS];
    const char *value = data, *rest = value + DIGITS;
    check((long long)size == length && !memcmp(value, name(digits, key), DIGITS));
    check(*rest == 'a' + key % 26 && !memcmp(rest, rest + 1, length - DIGITS - 1));
}

static void check_column(session *self, long long key) {
    const void *value = sqlite3_column_text(self->statement, 0);
    check_value(key, value, sqlite3_column_bytes(self->statement, 0));
}

static session connect_for(const char *sql, int shares) {
    session self = {.at_once = 1};
    char pragmas[80];
    if (!strcmp(place, "keys")) return self;
    if (!strcmp(place, "sealed")) return check(!tg_sql_open(volume, "main.db", &self.sealed, &error)), self;
    sprintf(pragmas, "PRAGMA synchronous = FULL; PRAGMA cache_size = -%d", (128 << 10) / shares);
    check(!sqlite3_open(place, &self.plain) && !sqlite3_exec(self.plain, pragmas, NULL, NULL, NULL));
    check(!sqlite3_prepare_v2(self.plain, sql, -1, &self.statement, NULL));
    return self;
}

static long long finish(session *self) {
    sqlite3_finalize(self->statement);
    check(!sqlite3_close(self->plain) && !(self->sealed && tg_sql_close(self->sealed, &error)));
    return self->done;
}

static long long load(long long first) {
    session self = connect_for(PUT, 1);
    long long batch = BATCH_BYTES / length ? BATCH_BYTES / length : 1;
    char *values = malloc(batch * length);
    tg_step *steps = malloc(batch * sizeof *steps);
    tg_sql_value *cells = malloc(3 * batch * sizeof *cells);
    for (; self.done < count && now_ns() < until; self.done += batch) {
        check(!self.plain || !sqlite3_exec(self.plain, "BEGIN", NULL, NULL, NULL));
        for (long long at = 0; at < batch; at++) {
            long long key = first + self.done + at, other = key * STRIDE % count;
            char *value = name(memset(values + at * length, 'a' + key % 26, length), key);
            steps[at] = (tg_step){TG_PUT, value, DIGITS, value, length};
            cells[3 * at] = tg_sql_integer(key), cells[3 * at + 1] = tg_sql_integer(other);
            cells[3 * at + 2] = tg_sql_text("");
            cells[3 * at + 2].data = value, cells[3 * at + 2].length = length;
            if (!self.plain) continue;
            sqlite3_bind_int64(self.statement, 1, key), sqlite3_bind_int64(self.statement, 2, other);
            sqlite3_bind_text(self.statement, 3, value, length, SQLITE_STATIC);
            check(sqlite3_step(self.statement) == SQLITE_DONE && !sqlite3_reset(self.statement));
        }
        if (self.plain) check(!sqlite3_exec(self.plain, "COMMIT", NULL, NULL, NULL));
        else if (!self.sealed) check(!tg_batch(volume, steps, batch, NULL, NULL, &error));
        else check(!tg_sql_execute_many(self.sealed, PUT, cells, 3, batch, NULL, &error));
    }
    free(values), free(steps), free(cells);
    return finish(&self);
}

static long long uneven(session *self) {
    self->random = self->random * 48271 % 0x7fffffff;
    return (unsigned long long)pow(count, self->random / (double)0x7fffffff) * STRIDE % count;
}

static void get_one(session *self, long long key) {
    char digits[DIGITS];
    if (self->plain) {
        sqlite3_bind_int64(self->statement, 1, key);
        check(sqlite3_step(self->statement) == SQLITE_ROW);
        check_column(self, key);
        sqlite3_reset(self->statement);
    } else if (self->sealed) {
        tg_sql_rows rows;
        check(!tg_sql_execute(self->sealed, GET, TG_SQL_VALUES(tg_sql_integer(key)), &rows, &error));
        check_value(key, tg_sql_at(&rows, 0, 0).data, tg_sql_at(&rows, 0, 0).length);
        tg_sql_rows_free(&rows);
    } else {
        tg_bytes found;
        check(!tg_get(volume, name(digits, key), DIGITS, &found, &error));
        check_value(key, found.data, found.length);
        tg_bytes_free(&found);
    }
}

static void get_several(session *self, tg_queue *queue) {
    char digits[DIGITS];
    for (int at = 0; at < self->at_once; at++) {
        long long key = uneven(self);
        check(!tg_start_get(queue, name(digits, key), DIGITS, (void *)key, &error));
    }
    for (int at = 0; at < self->at_once; at++) {
        tg_completion call;
        check(!tg_queue_wait(queue, &call, &error) && !call.error.code);
        check_value((long long)call.context, call.value.data, call.value.length);
        tg_bytes_free(&call.value);
    }
}

static void *get(void *argument) {
    session *self = argument;
    tg_queue *queue;
    check(!tg_queue_new(volume, &queue, &error));
    for (; now_ns() < until; self->done += self->at_once)
        self->at_once > 1 ? get_several(self, queue) : get_one(self, uneven(self));
    tg_queue_free(queue);
    return NULL;
}

/* A sealed database has no queue, so it gets more threads. */
static long long get_on_threads(long long seed, bool is_alone) {
    session all[SQL_THREADS];
    long long done = 0, fit = 4 * BATCH_BYTES / length;
    int threads = is_alone ? 1 : strcmp(place, "sealed") ? THREADS : SQL_THREADS;
    for (int at = 0; at < threads; at++) {
        all[at] = connect_for(GET, threads);
        all[at].random = seed + at * 7919;
        if (!is_alone && !strcmp(place, "keys")) all[at].at_once = fit < IN_FLIGHT ? fit : IN_FLIGHT;
        check(!pthread_create(&all[at].thread, NULL, get, &all[at]));
    }
    for (int at = 0; at < threads; at++) {
        pthread_join(all[at].thread, NULL);
        done += finish(&all[at]);
    }
    return done;
}

static long long scan(long long first) {
    session self = connect_for(SCAN, 1);
    tg_sql_cursor *cursor = NULL;
    char start[DIGITS], end[DIGITS];
    if (self.plain) sqlite3_bind_int64(self.statement, 1, first), sqlite3_bind_int64(self.statement, 2, count);
    if (self.sealed)
        check(!tg_sql_query(self.sealed, SCAN, TG_SQL_VALUES(tg_sql_integer(first), tg_sql_integer(count)), &cursor, &error));
    while (first + self.done < count && now_ns() < until) {
        tg_sql_rows rows = {0};
        tg_pairs pairs = {0};
        tg_bytes next = {0};
        tg_range range = {NULL, 0, name(start, first + self.done), DIGITS, name(end, count), DIGITS};
        for (int at = 0; self.plain && at <= BATCH_BYTES / length && first + self.done < count; at++) {
            check(sqlite3_step(self.statement) == SQLITE_ROW);
            check_column(&self, first + self.done++);
        }
        if (self.sealed) check(!tg_sql_fetch(cursor, &rows, &error) && rows.count);
        else if (!self.plain) check(!tg_scan_page(volume, &range, BATCH_BYTES, &pairs, &next, &error) && pairs.count);
        for (size_t at = 0; at < rows.count; at++)
            check_value(first + self.done++, rows.values[at].data, rows.values[at].length);
        for (size_t at = 0; at < pairs.count; at++)
            check_value(first + self.done++, pairs.items[at].value.data, pairs.items[at].value.length);
        tg_sql_rows_free(&rows), tg_pairs_free(&pairs), tg_bytes_free(&next);
    }
    tg_sql_cursor_free(cursor);
    return finish(&self);
}

int main(void) {
    char command[16];
    long long ms, number;
    check(!tg_open(&volume, &error));
    setvbuf(stdout, NULL, _IOLBF, 0);
    printf("%d\n", (int)getpid());
    while (scanf("%15s %4095s %lld %lld %lld %lld", command, place, &count, &length, &ms, &number) == 6) {
        long long start = now_ns();
        until = start + ms * 1000000;
        long long records = !strcmp(command, "load")   ? load(number)
                            : !strcmp(command, "scan") ? scan(number)
                                                       : get_on_threads(number, !strcmp(command, "get"));
        printf("%lld %lld\n", records, now_ns() - start);
    }
    return 0;
}
