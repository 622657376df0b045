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
    TG_OFFER(sqlite3_column_text);
    TG_OFFER(sqlite3_create_collation_v2);
    TG_OFFER(sqlite3_create_function);
    TG_OFFER(sqlite3_db_cacheflush);
    TG_OFFER(sqlite3_db_release_memory);
    TG_OFFER(sqlite3_db_status);
    TG_OFFER(sqlite3_exec);
    TG_OFFER(sqlite3_expanded_sql);
    TG_OFFER(sqlite3_file_control);
    TG_OFFER(sqlite3_finalize);
    TG_OFFER(sqlite3_free);
    TG_OFFER(sqlite3_get_autocommit);
    TG_OFFER(sqlite3_interrupt);
    TG_OFFER(sqlite3_last_insert_rowid);
    TG_OFFER(sqlite3_malloc);
    TG_OFFER(sqlite3_next_stmt);
    TG_OFFER(sqlite3_prepare_v2);
    TG_OFFER(sqlite3_progress_handler);
    TG_OFFER(sqlite3_randomness);
    TG_OFFER(sqlite3_set_authorizer);
    TG_OFFER(sqlite3_set_last_insert_rowid);
    TG_OFFER(sqlite3_sql);
    TG_OFFER(sqlite3_step);
    TG_OFFER(sqlite3_stmt_busy);
    TG_OFFER(sqlite3_stmt_readonly);
    TG_OFFER(sqlite3_stmt_status);
    TG_OFFER(sqlite3_trace);
    TG_OFFER(sqlite3_trace_v2);
    TG_OFFER(sqlite3_uri_boolean);
    TG_OFFER(sqlite3_uri_parameter);
    TG_OFFER(sqlite3_vfs_find);
    TG_OFFER(sqlite3_vfs_register);
#undef TG_OFFER
    return NULL;
}

/* The work of one transaction. It returns SQLITE_OK to commit, and anything else to roll back.
 * If it ends the transaction in any other way, that fails and nothing is written. */
typedef int (*tg_sqlite_work)(sqlite3 *db, void *context);

struct tg_sqlite_transaction {
    sqlite3 *db;
    tg_sqlite_work work;
    void *context;
    int result;
    tg_error cause;
};

/* The VFS lets only a statement with this mark end a transaction that began with it. */
#define TG_OWN(sql) sql " /* tallyguard's closure */"
static inline void tg_sqlite_run_transaction(void *transaction) {
    struct tg_sqlite_transaction *it = (struct tg_sqlite_transaction *)transaction;
    uint64_t batch;
    tg_sqlite_start_batch(&batch);
    int begun = it->result = sqlite3_exec(it->db, TG_OWN("BEGIN IMMEDIATE"), NULL, NULL, NULL);
    if (it->result == SQLITE_OK) it->result = it->work(it->db, it->context);
    if (it->result == SQLITE_OK) it->result = sqlite3_exec(it->db, TG_OWN("COMMIT"), NULL, NULL, NULL);
    it->cause.code = tg_sqlite_cause(it->result, &it->cause);
    /* An interrupt fails ROLLBACK, but rolls back when it stops a write. This one changes nothing,
     * and has no space at which the parser would notice the interrupt first. */
    if (begun == SQLITE_OK && !sqlite3_get_autocommit(it->db) &&
        sqlite3_exec(it->db, TG_OWN("ROLLBACK"), NULL, NULL, NULL) != SQLITE_OK)
        sqlite3_exec(it->db, "VACUUM\"main\"INTO(NULL);", NULL, NULL, NULL);
    /* `work` may have written keys, or to other databases. */
    if (it->cause.code != TG_OK)
        tg_sqlite_stop_batch(batch, &it->cause.in_doubt, &it->cause.rolled_back);
}
#undef TG_OWN

/* Runs `work` as one transaction, inside tg_sqlite_withhold. After tg_sqlite_declare_no_coroutines,
 * many connections' calls share their syncs. Statements on any connection but `db` wait for the mesh.
 * If it returns TG_OK, what `work` found may be used, and `result` is SQLITE_OK if the
 * transaction was committed. Otherwise `result` is what `work` or SQLite failed with. */
TG_MUST_USE static inline tg_code tg_sqlite_transact(sqlite3 *db, tg_sqlite_work work,
                                                     void *context, int *result, tg_error *error) {
    struct tg_sqlite_transaction it;
    it.db = db, it.work = work, it.context = context;
    tg_code code = tg_sqlite_withhold(db && work && result ? tg_sqlite_run_transaction : NULL, &it, error);
    if (code != TG_OK) return code;
    if (it.cause.code != TG_OK && error) *error = it.cause;
    *result = it.result;
    return it.cause.code;
}

#endif
