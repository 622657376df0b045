/* Interrupts a closure beside an open query. Then another connection writes, and sums the rows. */
#include <stdio.h>
#include <tallyguard_sqlite.h>

static int run(sqlite3 *db, const char *sql) { return sqlite3_exec(db, sql, NULL, NULL, NULL); }

static int work(sqlite3 *db, void *unused) {
    if (run(db, "INSERT INTO t VALUES (2)")) return SQLITE_ERROR;
    sqlite3_interrupt(db);
    return SQLITE_OK;
}

int main(void) {
    tg_volume *volume;
    sqlite3 *db, *other;
    sqlite3_stmt *query;
    int result;
#ifndef UNDECLARED
    if (!tg_sqlite_declare_no_coroutines()) return 1;
#endif
    if (tg_open(&volume, NULL) || tg_sqlite_register(volume, tg_linked_sqlite, true, NULL, NULL) ||
        sqlite3_open("db", &db) || sqlite3_open("db", &other) ||
        run(db, "CREATE TABLE t AS SELECT 1 AS v") ||
        sqlite3_prepare_v2(db, "SELECT sum(v) FROM t", -1, &query, NULL) ||
        sqlite3_step(query) != SQLITE_ROW || tg_sqlite_transact(db, work, NULL, &result, NULL) ||
        result != SQLITE_INTERRUPT || run(other, "INSERT INTO t VALUES (4)") ||
        sqlite3_reset(query) || sqlite3_step(query) != SQLITE_ROW)
        return 1;
    printf("%d\n", sqlite3_column_int(query, 0));
    return 0;
}
