/* Steps a cascading delete again after it was busy, inside BEGIN. Each line then names a call that
 * reads the database with no trace of a statement. */
#include <stdio.h>
#include <tallyguard_sqlite.h>

static int run(sqlite3 *db, const char *sql) { return sqlite3_exec(db, sql, NULL, NULL, NULL); }

static int open_blob(sqlite3 *db) {
    sqlite3_blob *blob;
    return sqlite3_blob_open(db, "main", "keys", "k", 1, 0, &blob) || sqlite3_blob_close(blob);
}

static int miss_row(sqlite3 *db) {
    sqlite3_blob *blob;
    return sqlite3_blob_open(db, "main", "keys", "k", 99, 1, &blob) != SQLITE_ERROR;
}

static int step_unhooked(sqlite3 *db, sqlite3_stmt *write) {
    sqlite3_trace_v2(db, 0, NULL, NULL);
    sqlite3_progress_handler(db, 0, NULL, NULL);
    return sqlite3_step(write) != SQLITE_DONE;
}

static int serialize(sqlite3 *db) {
    unsigned char *pages = sqlite3_serialize(db, "main", NULL, 0);
    sqlite3_free(pages);
    return !pages;
}

int main(void) {
    tg_volume *volume;
    sqlite3 *db, *other;
    sqlite3_stmt *delete;
    char call[20];
    const char *schema =
        "PRAGMA foreign_keys = ON; CREATE TABLE IF NOT EXISTS a (k PRIMARY KEY);"
        "CREATE TABLE IF NOT EXISTS b (k REFERENCES a ON DELETE CASCADE);"
        "CREATE TABLE IF NOT EXISTS keys (k); INSERT INTO keys VALUES ('key');"
        "REPLACE INTO a VALUES (1); INSERT INTO b VALUES (1); BEGIN";
    if (tg_open(&volume, NULL) || tg_sqlite_register(volume, tg_linked_sqlite, true, NULL, NULL) ||
        sqlite3_open("db", &db) || sqlite3_open("db", &other) || run(db, schema) ||
        run(other, "BEGIN IMMEDIATE") ||
        sqlite3_prepare_v2(db, "DELETE FROM a", -1, &delete, NULL) ||
        sqlite3_step(delete) != SQLITE_BUSY || run(other, "ROLLBACK") ||
        sqlite3_step(delete) != SQLITE_DONE || sqlite3_reset(delete))
        return 1;
    while (fgets(call, sizeof call, stdin)) {
        int failed = *call == 'b'   ? open_blob(db)
                     : *call == 'm' ? miss_row(db)
                     : *call == 's' ? serialize(db)
                     : *call == 'u' ? step_unhooked(db, delete)
                                    : 0;
        puts(failed ? "refused" : "done");
        fflush(stdout);
    }
    return 0;
}
