/* A statement that SQLite cannot prepare again fills a virtual table. It is busy at first, and is
 * stepped again. This prints the results of that step and of two later runs. */
#include <stdio.h>
#include <tallyguard_sqlite.h>

static int run(sqlite3 *db, const char *sql) { return sqlite3_exec(db, sql, NULL, NULL, NULL); }

int main(void) {
    tg_volume *volume;
    sqlite3 *db, *other;
    sqlite3_stmt *insert;
    if (tg_open(&volume, NULL) || tg_sqlite_register(volume, tg_linked_sqlite, true, NULL, NULL) ||
        sqlite3_open("db", &db) || sqlite3_open("db", &other) ||
        run(db, "CREATE VIRTUAL TABLE f USING fts5 (v); INSERT INTO f VALUES ('first'); BEGIN") ||
        sqlite3_prepare(db, "INSERT INTO f VALUES ('word')", -1, &insert, NULL) ||
        run(other, "BEGIN IMMEDIATE") || sqlite3_step(insert) != SQLITE_BUSY ||
        run(other, "ROLLBACK"))
        return 1;
    for (int i = 0; i < 3; i++) {
        sqlite3_step(insert);
        printf("%d ", sqlite3_reset(insert));
    }
    puts("");
    return 0;
}
