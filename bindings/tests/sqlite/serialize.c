/* Serializes a database, and waits for a line after that is confirmed and before a page is copied. */
#include <stdio.h>
#include <tallyguard_sqlite.h>

enum { LARGE = 1 << 20 };
static tg_volume *volume;
static sqlite3_mem_methods usual;
static bool is_serializing;

static void *allocate(int size) {
    if (is_serializing && size > LARGE) {
        tg_bytes found = {0};
        puts("copying");
        fflush(stdout);
        getchar();
        /* An instance that has been replaced learns so here, and erases its pages. */
        if (tg_get(volume, "key", 3, &found, NULL) == TG_OK) tg_bytes_free(&found);
    }
    return usual.xMalloc(size);
}

int main(void) {
    sqlite3_config(SQLITE_CONFIG_GETMALLOC, &usual);
    sqlite3_mem_methods pausing = usual;
    pausing.xMalloc = allocate;
    sqlite3_config(SQLITE_CONFIG_MALLOC, &pausing);

    sqlite3 *db;
    const char *fill = "CREATE TABLE IF NOT EXISTS t AS SELECT printf('%.*c', 3000000, 'x')";
    if (tg_open(&volume, NULL) || tg_sqlite_register(volume, tg_linked_sqlite, true, NULL, NULL) ||
        sqlite3_open("db", &db) || sqlite3_exec(db, fill, NULL, NULL, NULL))
        return 1;
    is_serializing = true;
    sqlite3_int64 size = 0, letters = 0;
    unsigned char *image = sqlite3_serialize(db, "main", &size, 0);
    while (image && size--) letters += image[size] == 'x';
    puts(!image ? "failed" : letters >= 3000000 ? "whole" : "damaged");
    return 0;
}
