/* SQLite's own speedtest1, unchanged, with its calls on a database turned into tg_sql's.
 * Each of its transactions is a closure. It still formats its SQL with the system's SQLite. */
#include <sqlite3.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tallyguard.h>

static tg_volume *volume;
static tg_sql *db, *tx;
static tg_error error;

static int check(tg_code code) {
    if (code == TG_OK) return SQLITE_OK;
    fprintf(stderr, "%s: %s\n", error.name, error.message);
    exit(error.exit_code);
}

struct sqlite3_stmt {
    char *sql, digits[32];
    tg_sql_value parameters[200];
    size_t count, rows_stepped;
    tg_sql_rows rows;
};

static int exec(const char *sql) {
    if (!strncmp(sql, "BEGIN", 5)) return check(tg_sql_begin(db, &tx, &error));
    if (strncmp(sql, "COMMIT", 6)) return check(tg_sql_script(tx ? tx : db, sql, &error));
    check(tg_sql_commit(tx, &error));
    tx = NULL;
    return SQLITE_OK;
}

static int prepare(const char *sql, sqlite3_stmt **statement) {
    (*statement = calloc(1, sizeof **statement))->sql = strdup(sql);
    return SQLITE_OK;
}

static int bind(sqlite3_stmt *it, size_t place, tg_sql_value value) {
    it->parameters[place - 1] = value;
    if (place > it->count) it->count = place;
    return SQLITE_OK;
}

static int bind_text(sqlite3_stmt *it, size_t place, const char *text, int length) {
    tg_sql_value value = tg_sql_blob(text, length < 0 ? strlen(text) : (size_t)length);
    value.type = TG_SQL_TEXT;
    return bind(it, place, value);
}

static int step(sqlite3_stmt *it) {
    if (!it->rows_stepped)
        check(tg_sql_execute(tx ? tx : db, it->sql, it->parameters, it->count, &it->rows, &error));
    return it->rows_stepped++ < it->rows.count ? SQLITE_ROW : SQLITE_DONE;
}

static tg_sql_value column(sqlite3_stmt *it, int at) { return tg_sql_at(&it->rows, it->rows_stepped - 1, at); }

/* The hash leaves out the digits of a real number. */
static const char *column_text(sqlite3_stmt *it, int at) {
    tg_sql_value value = column(it, at);
    if (value.type != TG_SQL_INTEGER && value.type != TG_SQL_REAL) return value.data;
    snprintf(it->digits, sizeof it->digits, "%lld", (long long)value.integer);
    return it->digits;
}

static const int TYPES[] = {
    [TG_SQL_NULL] = SQLITE_NULL, [TG_SQL_INTEGER] = SQLITE_INTEGER, [TG_SQL_REAL] = SQLITE_FLOAT,
    [TG_SQL_TEXT] = SQLITE_TEXT, [TG_SQL_BLOB] = SQLITE_BLOB,
};

static int reset(sqlite3_stmt *it) {
    tg_sql_rows_free(&it->rows);
    return it->rows_stepped = 0;
}

static int finalize(sqlite3_stmt *it) { return reset(it), free(it->sql), free(it), SQLITE_OK; }

unsigned int speedtest1_random(void);

static void same_random(tg_sql_call *call, const tg_sql_value *none, size_t count, void *unused) {
    check(tg_sql_return(call, tg_sql_integer(speedtest1_random()), &error));
}

static int open_sealed(const char *name) {
    check(tg_sql_delete(volume, name, &error));
    check(tg_sql_open(volume, name, &db, &error));
    return check(tg_sql_add_function(db, "random", 0, false, same_random, NULL, &error));
}

#define sqlite3_open_v2(name, ...) open_sealed(name)
/* SQLite has a group_concat of its own. */
#define sqlite3_create_function(...) SQLITE_OK
#define sqlite3_exec(db, sql, ...) exec(sql)
#define sqlite3_prepare_v2(db, sql, length, statement, rest) prepare(sql, statement)
#define sqlite3_bind_int(it, place, number) bind(it, place, tg_sql_integer((int)(number)))
#define sqlite3_bind_int64(it, place, number) bind(it, place, tg_sql_integer(number))
#define sqlite3_bind_double(it, place, number) bind(it, place, tg_sql_real(number))
#define sqlite3_bind_text(it, place, text, length, ...) bind_text(it, place, text, length)
#define sqlite3_bind_text64 sqlite3_bind_text
#define sqlite3_step step
#define sqlite3_column_count(it) (int)(it)->rows.columns
#define sqlite3_column_type(it, at) TYPES[column(it, at).type]
#define sqlite3_column_text column_text
#define sqlite3_column_blob(it, at) (const void *)column(it, at).data
#define sqlite3_column_bytes(it, at) (int)column(it, at).length
#define sqlite3_reset reset
#define sqlite3_finalize finalize

#define main speedtest1_main
#include <speedtest1.c>
#undef main

int main(int argc, char **argv) {
    check(tg_open(&volume, &error));
    return speedtest1_main(argc, argv);
}
