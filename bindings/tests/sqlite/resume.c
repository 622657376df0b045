/* Steps a cascading delete again after it was busy. Then runs it once more for each line.
 * The first line is SQL that comes before it. If that has a semicolon, another write is tried too. */
#include <stdio.h>
#include <tallyguard_sqlite.h>

static int run(sqlite3 *db, const char *sql) { return sqlite3_exec(db, sql, NULL, NULL, NULL); }

int main(void) {
    tg_volume *volume;
    sqlite3 *db, *other;
    sqlite3_stmt *delete;
    char begin[20];
    const char *schema =
        "PRAGMA foreign_keys = ON; CREATE TABLE IF NOT EXISTS a (k PRIMARY KEY);"
        "CREATE TABLE IF NOT EXISTS b (k REFERENCES a ON DELETE CASCADE);"
        "REPLACE INTO a VALUES (1), (2); INSERT INTO b VALUES (1), (2)";
    if (tg_open(&volume, NULL) || tg_sqlite_register(volume, tg_linked_sqlite, true, NULL, NULL) ||
        sqlite3_open("db", &db) || sqlite3_open("db", &other) || run(db, schema) ||
        !fgets(begin, sizeof begin, stdin) || run(db, begin) || run(other, "BEGIN IMMEDIATE") ||
        sqlite3_prepare_v2(db, "DELETE FROM a", -1, &delete, NULL) ||
        sqlite3_step(delete) != SQLITE_BUSY || run(other, "ROLLBACK"))
        return 1;
    /* With this write's lock, the delete would go on with no call to the VFS. */
    if (strchr(begin, ';')) {
        puts(run(db, "INSERT INTO a VALUES (3)") == SQLITE_AUTH ? "refused" : "overtaken");
        fflush(stdout);
        getchar();
    }
    do {
        puts(sqlite3_step(delete) == SQLITE_DONE ? "done" : "refused");
        fflush(stdout);
    } while (getchar() == '\n');
    return 0;
}
