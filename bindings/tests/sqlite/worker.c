/* Makes each call that it is sent. The calls and the answers are described in test_steps.py. */
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <tallyguard_sqlite.h>

static sqlite3 *db, *other;
static sqlite3_stmt *cursor;
static sqlite3_blob *blob;
static sqlite3_str *shown;
static tg_error error;
static int spied;

static void spy(sqlite3_context *context, int count, sqlite3_value **values) {
    spied += count;
    sqlite3_result_value(context, values[0]);
}

static int step(sqlite3_stmt *statement) {
    int result = sqlite3_step(statement);
    for (int column = 0; result == SQLITE_ROW && column < sqlite3_column_count(statement); column++)
        sqlite3_str_appendf(shown, " %s", sqlite3_column_text(statement, column));
    return result == SQLITE_DONE ? SQLITE_OK : result;
}

/* Statements are kept, so that SQLite has to prepare them again when the schema changes. */
static int run(sqlite3 *on, void *sql) {
    sqlite3_stmt *statement = NULL;
    while ((statement = sqlite3_next_stmt(on, statement)))
        if (sqlite3_sql(statement) && statement != cursor && !strcmp(sqlite3_sql(statement), sql)) break;
    int result = statement ? SQLITE_OK : sqlite3_prepare_v2(on, sql, -1, &statement, NULL);
    if (result != SQLITE_OK) return result;
    while ((result = step(statement)) == SQLITE_ROW) continue;
    if (strchr("IUD", *(char *)sql)) sqlite3_str_appendf(shown, " %d", sqlite3_changes(on));
    sqlite3_reset(statement);
    return result;
}

static int copy(sqlite3 *from, const char *name, sqlite3 *to) {
    sqlite3_backup *backup = sqlite3_backup_init(to, "main", from, name);
    if (!backup) return sqlite3_errcode(to);
    sqlite3_backup_step(backup, -1);
    return sqlite3_backup_finish(backup);
}

static int serialize(sqlite3 *from, const char *name) {
    sqlite3_int64 size;
    unsigned char *image = sqlite3_serialize(from, name, &size, 0);
    if (!image) return sqlite3_errcode(from) ? sqlite3_errcode(from) : SQLITE_ERROR;
    sqlite3_str_appendf(shown, " %d", memmem(image, size, "two", 3) != NULL);
    sqlite3_free(image);
    return SQLITE_OK;
}

static int call(const char *name, char *rest, sqlite3 *memory) {
#define IS(text) (strcmp(name, text) == 0)
    int result = SQLITE_OK;
    if (IS("sql")) return run(db, rest);
    if (IS("other")) return run(other, rest);
    if (IS("transact")) return tg_sqlite_transact(db, run, rest, &result, &error) ? -1 : result;
    if (IS("open") || IS("close")) sqlite3_finalize(cursor), cursor = NULL;
    if (IS("open")) result = sqlite3_prepare_v2(db, rest, -1, &cursor, NULL);
    if (IS("open") || IS("next")) return result ? result : step(cursor);
    if (IS("reopen") && blob) {
        if ((result = sqlite3_blob_reopen(blob, atoi(rest)))) sqlite3_blob_close(blob), blob = NULL;
        return result;
    }
    if (IS("blob") || IS("write-blob") || IS("reopen") || IS("shut")) sqlite3_blob_close(blob), blob = NULL;
    if (IS("blob") || IS("write-blob") || IS("reopen"))
        return sqlite3_blob_open(db, "main", "keys", "seed", atoi(rest), IS("write-blob"), &blob);
    if (IS("write")) return sqlite3_blob_write(blob, "new", 3, 0);
    if (IS("read")) {
        char bytes[4] = "";
        result = sqlite3_blob_read(blob, bytes, 3, 0);
        sqlite3_str_appendf(shown, " %s", bytes);
    }
    if (IS("backup")) {
        char query[64], *database = strtok(rest, " ");
        snprintf(query, sizeof query, "SELECT * FROM %s", strtok(NULL, " "));
        return (result = copy(db, database, memory)) ? result : run(memory, query);
    }
    if (IS("restore")) return run(memory, "CREATE TABLE restored AS SELECT 1"), copy(memory, "main", db);
    if (IS("serialize")) return serialize(db, rest);
    if (IS("replace") && strstr(rest, "trace")) sqlite3_trace_v2(db, 0, NULL, NULL);
    if (IS("replace") && strstr(rest, "progress")) sqlite3_progress_handler(db, 0, NULL, NULL);
    return result;
}

int main(void) {
    tg_volume *volume;
    tg_bytes sealed;
    char line[1024];
#ifndef UNDECLARED
    if (!tg_sqlite_declare_no_coroutines()) return 1;
#endif
    if (tg_open(&volume, &error) || tg_sqlite_register(volume, tg_linked_sqlite, false, NULL, &error) ||
        tg_sqlite_uri(volume, "db", &sealed, &error) || !fgets(line, sizeof line, stdin))
        return 1;
    const char *uri = strcmp(line, "sealed\n") ? "file:/db?vfs=memdb" : (char *)sealed.data;
    int flags = SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE | SQLITE_OPEN_URI;
    if (sqlite3_open_v2(uri, &db, flags, NULL) || sqlite3_open_v2(uri, &other, flags, NULL)) return 1;
    sqlite3_create_function(db, "spy", 1, SQLITE_UTF8, NULL, spy, NULL, NULL);
    for (puts("ready"); !fflush(stdout) && fgets(line, sizeof line, stdin);) {
        char *name = strtok(line, " \n"), *rest = strtok(NULL, "\n");
        sqlite3 *memory;
        sqlite3_open(":memory:", &memory);
        shown = sqlite3_str_new(NULL), spied = 0;
        int result = call(name, rest, memory);
        char *text = sqlite3_str_finish(shown);
        if (result == SQLITE_OK || result == SQLITE_ROW) {
            printf("%d ok%s\n", spied, text ? text : "");
        } else if (result < 0 || tg_sqlite_cause(result, &error)) {
            const char *effect = error.rolled_back ? "rolled_back" : "untouched";
            printf("%d %s %s\n", spied, error.name, error.in_doubt ? "in_doubt" : effect);
        } else {
            printf("%d error %s\n", spied, sqlite3_errstr(result));
        }
        sqlite3_free(text);
        sqlite3_close_v2(memory);
    }
    return 0;
}
