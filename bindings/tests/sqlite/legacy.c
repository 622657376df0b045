/* Fills virtual tables with statements that SQLite cannot prepare again, and counts their rows. */
#include <stdio.h>
#include <tallyguard_sqlite.h>

int main(void) {
    tg_volume *volume;
    sqlite3 *db;
    const char *schema =
        "BEGIN; CREATE VIRTUAL TABLE f USING fts5 (v); CREATE VIRTUAL TABLE r USING rtree (k, a, b)";
    const char *texts[] = {
        "INSERT INTO f VALUES ('word ' || random())",
        "INSERT INTO r VALUES (NULL, 1, 2)",
        "SELECT (SELECT count(*) FROM f ('word')) + (SELECT count(*) FROM r WHERE a > 0)",
    };
    sqlite3_stmt *statements[3];
    if (tg_open(&volume, NULL) || tg_sqlite_register(volume, tg_linked_sqlite, true, NULL, NULL) ||
        sqlite3_open("db", &db) || sqlite3_exec(db, schema, NULL, NULL, NULL))
        return 1;
    for (int i = 0; i < 3; i++)
        if (sqlite3_prepare(db, texts[i], -1, &statements[i], NULL)) return 1;
    int count = 0;
    for (int i = 0; i < 600; i++) {
        sqlite3_stmt *statement = statements[i % 3];
        if (sqlite3_step(statement) == SQLITE_ROW) count = sqlite3_column_int(statement, 0);
        if (sqlite3_reset(statement)) break;
        if (i == 300 && sqlite3_exec(db, "COMMIT; BEGIN", NULL, NULL, NULL)) break;
    }
    printf("%d\n", count);
    return 0;
}
