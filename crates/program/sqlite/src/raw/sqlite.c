/* A SQLite of our own. It exports none of SQLite's names, so the program may link another, and it
   has no layer for the operating system, so it cannot open a file. */
#define SQLITE_API static
#define SQLITE_EXTERN
#define SQLITE_OS_OTHER 1
#define SQLITE_THREADSAFE 2
#define SQLITE_MAX_WORKER_THREADS 0
#define SQLITE_OMIT_LOAD_EXTENSION
#define SQLITE_OMIT_SHARED_CACHE
#define SQLITE_OMIT_WAL
/* Temporary files always go to our VFS, which seals and bounds them. */
#define SQLITE_TEMP_STORE 0
/* Deleted rows leave the volume, and freed pages take no room in it. */
#define SQLITE_SECURE_DELETE

/* What a stored schema may need, since Debian's SQLite or rusqlite's has it. */
#define SQLITE_ENABLE_DBSTAT_VTAB
#define SQLITE_ENABLE_FTS3
#define SQLITE_ENABLE_FTS3_PARENTHESIS
#define SQLITE_ENABLE_FTS5
#define SQLITE_ENABLE_MATH_FUNCTIONS
#define SQLITE_ENABLE_RTREE
#define SQLITE_ENABLE_STAT4 1
#define SQLITE_MAX_VARIABLE_NUMBER 250000
#define SQLITE_SOUNDEX
#define HAVE_ISNAN 1
#define HAVE_LOCALTIME_R 1

/* What the changes that build.rs makes need of indexes.c. */
struct sqlite3;
struct Expr;
struct Index;
struct Parse;
struct Table;
static int mark_indexes(struct sqlite3 *db, int result);
static int is_mark(const struct Expr *it);
static int compile_mark(struct Parse *parse, struct Expr *mark, int target);
static struct Expr *own_condition(const struct Index *index);
static int refuses_words(struct sqlite3 *db, const char *schema, const char *name);
static void compile_virtual_write(struct Parse *parse, const struct Table *table);
static void compile_virtual_read(struct Parse *parse, const struct Table *table);

/* It leaves out the statements that a virtual table runs within the program's, as for an UPDATE. */
#define COUNT_DELETED(db, schema, rows) \
  if (schema == 0 && db->nVdbeExec == 1) db->aDb[0].pBt->pBt->nDeleted += (rows)

#include "sqlite3.c"
#include <pthread.h>

#define HIDDEN __attribute__((visibility("hidden")))

#include "indexes.c"

/* Each connection registers a VFS of its own, in vfs.rs. */
static int sqlite3_os_init(void) { return SQLITE_OK; }
static int sqlite3_os_end(void) { return SQLITE_OK; }

/* Without an operating system, SQLite's mutexes would do nothing. */
struct sqlite3_mutex { pthread_mutex_t inner; };
static sqlite3_mutex static_mutexes[SQLITE_MUTEX_STATIC_VFS3 + 1];

static void mutex_set_up(sqlite3_mutex *mutex) {
  pthread_mutexattr_t recursive;
  pthread_mutexattr_init(&recursive);
  pthread_mutexattr_settype(&recursive, PTHREAD_MUTEX_RECURSIVE);
  pthread_mutex_init(&mutex->inner, &recursive);
  pthread_mutexattr_destroy(&recursive);
}

static sqlite3_mutex *mutex_alloc(int kind) {
  if (kind > SQLITE_MUTEX_RECURSIVE) return &static_mutexes[kind];
  sqlite3_mutex *mutex = malloc(sizeof *mutex);
  if (mutex) mutex_set_up(mutex);
  return mutex;
}

static void mutex_free(sqlite3_mutex *mutex) { pthread_mutex_destroy(&mutex->inner); free(mutex); }
static void mutex_enter(sqlite3_mutex *mutex) { pthread_mutex_lock(&mutex->inner); }
static void mutex_leave(sqlite3_mutex *mutex) { pthread_mutex_unlock(&mutex->inner); }
static int mutex_try(sqlite3_mutex *mutex) {
  return pthread_mutex_trylock(&mutex->inner) ? SQLITE_BUSY : SQLITE_OK;
}
static int mutex_nothing(void) { return SQLITE_OK; }

static int is_in_child;
static void note_fork(void) { is_in_child = 1; }
HIDDEN int tgs_is_in_child(void) { return is_in_child; }

/* Must be called once, before anything else. */
HIDDEN int tgs_set_up(sqlite3_vfs *default_vfs) {
  sqlite3_mutex_methods methods = {
      mutex_nothing, mutex_nothing, mutex_alloc, mutex_free, mutex_enter, mutex_try, mutex_leave};
  for (int kind = 0; kind < ArraySize(static_mutexes); kind++) mutex_set_up(&static_mutexes[kind]);
  if (pthread_atfork(NULL, NULL, note_fork)) return SQLITE_NOMEM;
  sqlite3_config(SQLITE_CONFIG_MUTEX, &methods);
  /* SQLite's initialisation needs a default VFS, and registering one would start it too early. */
  vfsList = default_vfs;
  return sqlite3_initialize();
}

/* What SQLite does when an error ends a transaction. Unlike ROLLBACK it cannot fail, for lack of
   memory or for an interrupt. No statement may be running. */
HIDDEN void tgs_roll_back(sqlite3 *db) {
  sqlite3RollbackAll(db, SQLITE_ABORT_ROLLBACK);
  sqlite3CloseSavepoints(db);
  db->autoCommit = 1;
}

/* After a failed write, SQLite rolls a temporary database back only as that is next read. */
HIDDEN void tgs_finish_rollbacks(sqlite3 *db) {
  for (int at = 1; at < db->nDb; at++) {
    Btree *tree = db->aDb[at].pBt;
    if (!tree || sqlite3BtreeTxnState(tree) != SQLITE_TXN_NONE) continue;
    const Pager *pager = sqlite3BtreePager(tree);
    int is_put_off = pager->eState == PAGER_OPEN && isOpen(pager->jfd);
    if (is_put_off && sqlite3BtreeBeginTrans(tree, 0, 0) == SQLITE_OK) sqlite3BtreeCommit(tree);
  }
}

/* For hiding the engine's own statements from changes() and total_changes(). */
HIDDEN void tgs_set_changes(sqlite3 *db, sqlite3_int64 last, sqlite3_int64 total) {
  db->nChange = last;
  db->nTotalChange = total;
}

/* Unlike a pragma, this cannot fail. It returns the earlier setting. */
static int set_flag(sqlite3 *db, u64 flag, int is_on) {
  int was_on = (db->flags & flag) != 0;
  db->flags = is_on ? db->flags | flag : db->flags & ~flag;
  return was_on;
}
HIDDEN int tgs_set_query_only(sqlite3 *db, int is_on) { return set_flag(db, SQLITE_QueryOnly, is_on); }
HIDDEN int tgs_defer_keys(sqlite3 *db, int is_on) { return set_flag(db, SQLITE_DeferFKs, is_on); }

HIDDEN void tgs_prefer_built_in(sqlite3 *db, int is_on) {
  sqlite3ExpirePreparedStatements(db, 0);
  db->mDbFlags = is_on ? db->mDbFlags | DBFLAG_PreferBuiltin : db->mDbFlags & ~DBFLAG_PreferBuiltin;
}

HIDDEN void tgs_show_busy_timeout(sqlite3 *db, int ms) { db->busyTimeout = ms; }
HIDDEN int tgs_shown_busy_timeout(sqlite3 *db) { return db->busyTimeout; }

/* Unlike sqlite3_stmt_readonly, this leaves out temporary and attached databases. */
HIDDEN int tgs_writes_main(Vdbe *statement) {
  for (int at = 0; statement && !statement->readOnly && at < statement->nOp; at++) {
    const Op *op = &statement->aOp[at];
    int writes = (op->opcode == OP_Transaction && op->p2) || op->opcode == OP_Vacuum ||
                 (op->opcode == OP_JournalMode && op->p3 != PAGER_JOURNALMODE_QUERY);
    if (writes && op->p1 == 0) return 1;
  }
  return 0;
}

/* Whether giving a pragma this value may change a setting that outlasts the transaction. */
HIDDEN int tgs_changes_setting(sqlite3 *db, const char *name, const char *value) {
  const PragmaName *pragma = pragmaLocate(name);
  if (!pragma) return 0;
  switch (pragma->ePragTyp) {
    case PragTyp_FLAG:
      if (pragma->iArg == SQLITE_DeferFKs && !db->autoCommit) return 0;
      return sqlite3GetBoolean(value, 0) != ((db->flags & pragma->iArg) != 0);
    /* These read the database, or write it as any statement does. */
    case PragTyp_FOREIGN_KEY_CHECK: case PragTyp_FOREIGN_KEY_LIST: case PragTyp_HEADER_VALUE:
    case PragTyp_INCREMENTAL_VACUUM: case PragTyp_INDEX_INFO: case PragTyp_INDEX_LIST:
    case PragTyp_INTEGRITY_CHECK: case PragTyp_OPTIMIZE: case PragTyp_TABLE_INFO:
    case PragTyp_TABLE_LIST:
      return 0;
    default:
      return 1;
  }
}

HIDDEN int tgs_has_deleted_and_shrunk(sqlite3 *db) {
  const BtShared *main = db->aDb[0].pBt->pBt;
  return main->nDeleted && main->nErased > main->nAdded;
}

HIDDEN int tgs_schema_version(sqlite3 *db) { return db->aDb[0].pSchema->schema_cookie; }

/* As vdbeMemRenderNum does. */
HIDDEN const char *tgs_real_to_text(double real, int digits, char *into, int room) {
  return sqlite3_snprintf(room, into, "%!.*g", digits, real);
}

HIDDEN int tgs_float_digits(sqlite3 *db) { return db->nFpDigit; }

/* A statement may have a number's text built in, so each is prepared again. */
HIDDEN void tgs_set_float_digits(sqlite3 *db, int digits) {
  if (db->nFpDigit != digits) sqlite3ExpirePreparedStatements(db, 0);
  db->nFpDigit = digits;
}

#define EXPORT(name) \
  extern __typeof__(sqlite3_##name) tgs_##name HIDDEN __attribute__((alias("sqlite3_" #name)));

EXPORT(aggregate_context) EXPORT(backup_finish) EXPORT(backup_init) EXPORT(backup_step)
EXPORT(bind_blob64) EXPORT(bind_double) EXPORT(bind_int64) EXPORT(bind_null)
EXPORT(bind_parameter_count) EXPORT(bind_text64) EXPORT(blob_bytes) EXPORT(blob_close)
EXPORT(blob_open) EXPORT(blob_read) EXPORT(blob_write) EXPORT(changes64) EXPORT(clear_bindings)
EXPORT(close) EXPORT(column_count) EXPORT(column_decltype) EXPORT(column_name) EXPORT(column_value)
EXPORT(commit_hook) EXPORT(complete) EXPORT(create_collation_v2) EXPORT(create_function_v2)
EXPORT(create_window_function) EXPORT(db_config) EXPORT(deserialize)
EXPORT(errmsg) EXPORT(errstr)
EXPORT(extended_errcode) EXPORT(finalize) EXPORT(free) EXPORT(get_autocommit) EXPORT(interrupt)
EXPORT(last_insert_rowid) EXPORT(libversion) EXPORT(limit)
EXPORT(open_v2) EXPORT(prepare_v3) EXPORT(progress_handler) EXPORT(reset) EXPORT(result_blob64)
EXPORT(result_double) EXPORT(result_error) EXPORT(result_int64) EXPORT(result_null)
EXPORT(result_text64) EXPORT(serialize) EXPORT(set_authorizer) EXPORT(set_last_insert_rowid)
EXPORT(step) EXPORT(stmt_readonly) EXPORT(stmt_status) EXPORT(total_changes64)
EXPORT(txn_state)
EXPORT(user_data) EXPORT(value_blob) EXPORT(value_bytes) EXPORT(value_double) EXPORT(value_int64)
EXPORT(value_text) EXPORT(value_type) EXPORT(vfs_register) EXPORT(vfs_unregister)
