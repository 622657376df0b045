/* Backs a table up into a side database, runs each line as SQL, and answers with the table's rows. */
#include <stdio.h>
#include <tallyguard_sqlite.h>

static int print(void *unused, int count, char **values, char **names) {
    return puts(values[0]) < 0;
}

int main(void) {
    tg_volume *volume;
    sqlite3 *source;
    const char *fill = "CREATE TABLE copy AS SELECT 'a' AS v UNION SELECT 'b'";
    if (tg_open(&volume, NULL) || tg_sqlite_register(volume, tg_linked_sqlite, true, NULL, NULL) ||
        sqlite3_open("source", &source) || sqlite3_exec(source, fill, NULL, NULL, NULL))
        return 1;
    char name[8], sql[200];
    while (scanf("%7s %199[^\n]", name, sql) == 2) {
        sqlite3 *db;
        if (sqlite3_open("db", &db)) return 1;
        if (strcmp(name, "side") == 0 && sqlite3_exec(db, "ATTACH '' AS side", NULL, NULL, NULL))
            return 1;
        sqlite3_backup *backup = sqlite3_backup_init(db, name, source, "main");
        if (sqlite3_backup_step(backup, -1) != SQLITE_DONE || sqlite3_backup_finish(backup)) return 1;
        if (sqlite3_exec(db, sql, NULL, NULL, NULL) ||
            sqlite3_exec(db, "SELECT group_concat(v) FROM copy", print, NULL, NULL))
            puts(sqlite3_errmsg(db));
        fflush(stdout);
        sqlite3_close(db);
    }
    return 0;
}
