/* Gives Tallyguard the SQLite that this program is linked with. */
#ifndef TALLYGUARD_SQLITE_H
#define TALLYGUARD_SQLITE_H

#include <sqlite3.h>
#include <string.h>
#include <tallyguard.h>

/* Pass this as the `find` of tg_sqlite_register. */
static inline tg_function tg_linked_sqlite(const char *name) {
#define TG_OFFER(function) \
    if (strcmp(name, #function) == 0) return (tg_function)function
    TG_OFFER(sqlite3_auto_extension);
    TG_OFFER(sqlite3_column_count);
    TG_OFFER(sqlite3_exec);
    TG_OFFER(sqlite3_file_control);
    TG_OFFER(sqlite3_get_autocommit);
    TG_OFFER(sqlite3_interrupt);
    TG_OFFER(sqlite3_malloc);
    TG_OFFER(sqlite3_next_stmt);
    TG_OFFER(sqlite3_randomness);
    TG_OFFER(sqlite3_set_authorizer);
    TG_OFFER(sqlite3_sql);
    TG_OFFER(sqlite3_stmt_readonly);
    TG_OFFER(sqlite3_trace_v2);
    TG_OFFER(sqlite3_uri_boolean);
    TG_OFFER(sqlite3_vfs_find);
    TG_OFFER(sqlite3_vfs_register);
    TG_OFFER(sqlite3_vfs_unregister);
#undef TG_OFFER
    return NULL;
}

#endif
