/* A closure writes a key, and a full volume then refuses its commit. Prints if that is in doubt. */
#include <stdio.h>
#include <tallyguard_sqlite.h>

static int work(sqlite3 *db, void *volume) {
    if (volume && tg_put(volume, "charged", 7, "1", 1, NULL, NULL)) return SQLITE_ERROR;
    return sqlite3_exec(db, "INSERT INTO t VALUES (randomblob(1500000))", NULL, NULL, NULL);
}

int main(void) {
    static char filler[1 << 20];
    tg_volume *volume;
    sqlite3 *db;
    tg_error with_key, without;
    int result;
#ifndef UNDECLARED
    if (!tg_sqlite_declare_no_coroutines()) return 1;
#endif
    if (tg_open(&volume, NULL) || tg_sqlite_register(volume, tg_linked_sqlite, true, NULL, NULL) ||
        sqlite3_open("db", &db) || sqlite3_exec(db, "CREATE TABLE t (v)", NULL, NULL, NULL))
        return 1;
    for (int n = 0; n < 255; n++)
        if (tg_put(volume, &n, sizeof n, filler, sizeof filler, NULL, NULL)) return 1;
    if (tg_sqlite_transact(db, work, volume, &result, &with_key) != TG_TOO_LARGE ||
        tg_sqlite_transact(db, work, NULL, &result, &without) != TG_TOO_LARGE)
        return 1;
    printf("%d %d\n", with_key.in_doubt, without.in_doubt);
    return 0;
}
