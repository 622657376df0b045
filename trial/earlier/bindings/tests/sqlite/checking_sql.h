/* One volume and two connections to its database, for a program whose argument names a check. */
#include "../checking.h"

static tg_volume *volume;
static tg_sql *db, *other;

static inline tg_code run(tg_sql *on, const char *sql) { return tg_sql_execute(on, sql, NULL, 0, NULL, &error); }

/* The one value of a query that must succeed. */
static inline long long number(tg_sql *on, const char *sql) {
    tg_sql_rows rows;
    OK(tg_sql_execute(on, sql, NULL, 0, &rows, &error));
    CHECK(rows.count == 1 && rows.columns == 1 && rows.values->type == TG_SQL_INTEGER);
    long long found = rows.values->integer;
    tg_sql_rows_free(&rows);
    return found;
}

static inline bool is_open(tg_sql *on) {
    bool open;
    OK(tg_sql_in_transaction(on, &open, &error));
    return open;
}

static inline void open_both(void) {
    OK(tg_open(&volume, &error));
    OK(tg_sql_open(volume, "db", &db, &error));
    OK(tg_sql_open(volume, "db", &other, &error));
}

#define RUN_IF_NAMED(part) \
    if (!strcmp(argv[argc - 1], #part)) return part(), puts(#part " passed") < 0
