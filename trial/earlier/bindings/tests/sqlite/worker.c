/* Makes each call that it is sent. The calls and the answers are described in test_steps.py. */
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tallyguard.h>

static tg_sql *db, *other;
static tg_bytes image;
static tg_error error;
static FILE *shown;
static int spied;

static void spy(tg_sql_call *call, const tg_sql_value *arguments, size_t count, void *unused) {
    (void)unused;
    spied += count;
    if (tg_sql_return(call, arguments[0], NULL)) abort();
}

static tg_code run(tg_sql *on, const char *sql) {
    tg_sql_rows rows;
    tg_code code = tg_sql_execute(on, sql, NULL, 0, &rows, &error);
    for (const tg_sql_value *it = rows.values; it < rows.values + rows.count * rows.columns; it++) {
        if (it->type == TG_SQL_INTEGER) fprintf(shown, " %lld", (long long)it->integer);
        else fprintf(shown, " %s", it->type == TG_SQL_NULL ? "None" : it->data);
    }
    if (strchr("IUD", *sql)) fprintf(shown, " %d", (int)rows.changes);
    tg_sql_rows_free(&rows);
    return code;
}

static tg_code call(const char *name, const char *rest) {
#define IS(text) (strcmp(name, text) == 0)
    tg_sql_cell seed = {.table = "keys", .column = "seed", .rowid = rest ? atoi(rest) : 0};
    tg_sql *tx;
    tg_bytes bytes;
    tg_code code;
    if (IS("sql")) return run(db, rest);
    if (IS("other")) return run(other, rest);
    if (IS("script")) return tg_sql_script(db, rest, &error);
    if (IS("stage")) return tg_sql_stage(db, rest, NULL, 0, &error);
    if (IS("many")) {
        tg_sql_value numbers[] = {tg_sql_integer(1), tg_sql_integer(2), tg_sql_integer(3)};
        return tg_sql_execute_many(db, rest, numbers, 1, 3, NULL, &error);
    }
    if (IS("transact")) return (code = tg_sql_begin(db, &tx, &error)) ? code : tg_sql_end(tx, run(tx, rest), &error);
    if (IS("write-blob")) return tg_sql_write_blob(db, &seed, 0, "new", 3, &error);
    if (IS("restore")) return tg_sql_restore(db, image.data, image.length, &error);
    if (IS("read-blob")) {
        if (!(code = tg_sql_read_blob(db, &seed, 0, 3, &bytes, &error))) fprintf(shown, " %s", bytes.data);
        tg_bytes_free(&bytes);
    } else if (!(code = tg_sql_serialize(db, rest, &bytes, &error))) {
        fprintf(shown, " %d", memmem(bytes.data, bytes.length, "two", 3) != NULL);
        tg_bytes_free(&image);
        image = bytes;
    }
    return code;
}

int main(void) {
    tg_volume *volume;
    char line[1024], *text;
    size_t length;
    if (tg_open(&volume, &error) || tg_sql_open(volume, "db", &db, &error) ||
        tg_sql_open(volume, "db", &other, &error) ||
        tg_sql_add_function(db, "spy", 1, false, spy, NULL, &error))
        return 1;
    for (puts("ready"); !fflush(stdout) && fgets(line, sizeof line, stdin);) {
        char *name = strtok(line, " \n"), *rest = strtok(NULL, "\n");
        shown = open_memstream(&text, &length), spied = 0;
        tg_code code = call(name, rest);
        fclose(shown);
        const char *effect = error.in_doubt ? "in_doubt" : error.rolled_back ? "rolled_back" : "untouched";
        if (code == TG_OK) printf("%d ok%s\n", spied, text);
        else if (error.sqlite_code) printf("%d error %s\n", spied, error.message);
        else printf("%d %s %s\n", spied, error.name, effect);
        free(text);
    }
    return 0;
}
