/* Computed indexes: setting one aside, comparing it with its table, and rebuilding it.

   An index that is set aside gets a mark in place of its WHERE, whenever SQLite reads the schema.
   The mark is a RAISE, which SQLite takes for different from every expression. So by SQLite's own
   rules for partial indexes no query, foreign key or bulk copy can use the index, and a write cannot
   keep it up without compiling the mark, which fails. The file's schema stays as it is. */

struct IndexGuard {
  int (*is_set_aside)(void *context, const char *index);
  void (*refuse)(void *context, const char *index, int is_fts);
};

#define GUARD "index guard"

HIDDEN int tgs_guard_indexes(sqlite3 *db, struct IndexGuard *guard) {
  return sqlite3_set_clientdata(db, GUARD, guard, NULL);
}

static int is_computed(const Index *index) {
  for (int at = 0; at < index->nKeyCol; at++) {
    int column = index->aiColumn[at];
    if (column == XN_EXPR) return 1;
    if (column >= 0 && index->pTable->aCol[column].colFlags & COLFLAG_VIRTUAL) return 1;
  }
  return index->pPartIdxWhere != NULL;
}

/* The name of the next computed index of the schema as it was last read. `at` starts as null. */
HIDDEN const char *tgs_next_computed_index(sqlite3 *db, HashElem **at) {
  while ((*at = *at ? sqliteHashNext(*at) : sqliteHashFirst(&db->aDb[0].pSchema->idxHash))) {
    const Index *index = sqliteHashData(*at);
    if (is_computed(index)) return index->zName;
  }
  return NULL;
}

/* A mark has its index's name, and no RAISE in SQL has a token. Its operand is the index's own WHERE. */
static int is_mark(const Expr *it) { return it && it->op == TK_RAISE && it->u.zToken; }

static Expr *own_condition(const Index *index) {
  return is_mark(index->pPartIdxWhere) ? index->pPartIdxWhere->pLeft : index->pPartIdxWhere;
}

/* Follows each reading of the schema, or of a part of it, and passes on its result. */
static int mark_indexes(sqlite3 *db, int result) {
  const struct IndexGuard *guard = sqlite3_get_clientdata(db, GUARD);
  for (HashElem *at = NULL; guard && tgs_next_computed_index(db, &at);) {
    Index *index = sqliteHashData(at);
    if (is_mark(index->pPartIdxWhere) || !guard->is_set_aside(db->pAuthArg, index->zName)) continue;
    Token name;
    sqlite3TokenInit(&name, index->zName);
    DisableLookaside;
    Expr *mark = sqlite3ExprAlloc(db, TK_RAISE, &name, 0);
    EnableLookaside;
    if (!mark) return SQLITE_NOMEM;
    mark->pLeft = index->pPartIdxWhere;
    index->pPartIdxWhere = mark;
  }
  return result;
}

/* Has the schema read and marked again, and every statement prepared again. */
HIDDEN void tgs_forget_schema(sqlite3 *db) {
  /* Without this flag, a rollback would keep the schema that its transaction had made. */
  u32 has_changed = db->mDbFlags & DBFLAG_SchemaChange;
  sqlite3ResetAllSchemasOfConnection(db);
  db->mDbFlags |= has_changed;
}

HIDDEN int tgs_has_name(sqlite3 *db, const char *name) {
  return sqlite3FindIndex(db, name, "main") || sqlite3FindTable(db, name, "main");
}

static void refuse(sqlite3 *db, const char *index) {
  const struct IndexGuard *guard = sqlite3_get_clientdata(db, GUARD);
  guard->refuse(db->pAuthArg, index, 0);
}

/* An FTS table has no WHERE to mark. So this is asked where FTS looks a word up, and where a write to
   a virtual table is compiled. Its rows can be read without either. */
static int refuses_words(sqlite3 *db, const char *schema, const char *name) {
  const struct IndexGuard *guard = sqlite3_get_clientdata(db, GUARD);
  if (!guard || !sqlite3DbIsNamed(db, 0, schema)) return 0;
  /* fts4aux has the name as the program spelled it. */
  const Table *table = sqlite3FindTable(db, name, "main");
  if (table) name = table->zName;
  if (!guard->is_set_aside(db->pAuthArg, name)) return 0;
  guard->refuse(db->pAuthArg, name, 1);
  return 1;
}

static void compile_virtual_write(Parse *parse, const Table *table) {
  sqlite3 *db = parse->db;
  if (table->pSchema != db->aDb[0].pSchema || !refuses_words(db, "main", table->zName)) return;
  sqlite3ErrorMsg(parse, "table %s is set aside", table->zName);
}

/* A search is refused as it runs, so a write that makes one needs a journal to be undone whole. */
static void compile_virtual_read(Parse *parse, const Table *table) {
  if (sqlite3StrNICmp(table->u.vtab.azArg[0], "fts", 3) == 0) sqlite3MayAbort(parse);
}

/* Only integrity_check gets past a mark, to report what is wrong with the index. */
static int compile_mark(Parse *parse, Expr *mark, int target) {
  Vdbe *program = parse->pVdbe;
  for (int at = 0; at < program->nOp; at++) {
    if (program->aOp[at].opcode != OP_IntegrityCk) continue;
    if (mark->pLeft) return sqlite3ExprCodeTarget(parse, mark->pLeft, target);
    sqlite3VdbeAddOp2(program, OP_Integer, 1, target);
    return target;
  }
  refuse(parse->db, mark->u.zToken);
  sqlite3ErrorMsg(parse, "index %s is set aside", mark->u.zToken);
  return target;
}

static const Index *marked_index(sqlite3 *db, const char *schema, const char *name, int of_constraint) {
  const Table *table = sqlite3DbIsNamed(db, 0, schema) ? sqlite3FindTable(db, name, "main") : NULL;
  for (const Index *it = table ? table->pIndex : NULL; it; it = it->pNext) {
    if (is_mark(it->pPartIdxWhere) && (!of_constraint || it->idxType != SQLITE_IDXTYPE_APPDEF)) return it;
  }
  return NULL;
}

/* The authorizer's verdict on the statements that handle an index whole, and so pass its WHERE by. */
HIDDEN int tgs_authorize_whole_index(
    sqlite3 *db, int action, const char *first, const char *second, const char *schema) {
  const Index *index = NULL;
  if (action == SQLITE_ANALYZE) return marked_index(db, schema, first, 0) ? SQLITE_IGNORE : SQLITE_OK;
  /* An FTS table is set aside by its own name. */
  if (action == SQLITE_ALTER_TABLE && refuses_words(db, first, second)) return SQLITE_DENY;
  /* A constraint's index would be renamed with its table, and its name is what sets it aside. */
  if (action == SQLITE_ALTER_TABLE) index = marked_index(db, first, second, 1);
  /* VACUUM would insert each row anew, and a constraint's ON CONFLICT would drop the duplicates. */
  if (action == SQLITE_INSERT && db->mDbFlags & DBFLAG_Vacuum) index = marked_index(db, "main", first, 0);
  if (index) refuse(db, index->zName);
  return index ? SQLITE_DENY : SQLITE_OK;
}

/* Puts the entry at a cursor into a register, in one form however its numbers were stored. */
static void code_entry(Parse *parse, Index *index, int cursor, int into) {
  int first = sqlite3GetTempRange(parse, index->nColumn);
  for (int at = 0; at < index->nColumn; at++) {
    sqlite3VdbeAddOp3(parse->pVdbe, OP_Column, cursor, at, first + at);
  }
  const char *affinities = sqlite3IndexAffinityStr(parse->db, index);
  sqlite3VdbeAddOp4(parse->pVdbe, OP_MakeRecord, first, index->nColumn, into, affinities, P4_TRANSIENT);
  sqlite3ReleaseTempRange(parse, first, index->nColumn);
}

/* Computes and sorts the entries as REINDEX does, and fails where that would. But it writes nothing,
   and gives one row, which says whether they differ from the stored ones. */
static void code_comparison(Parse *parse, Index *index) {
  Vdbe *v = parse->pVdbe;
  int table = parse->nTab++, sorter = parse->nTab++, sorted = parse->nTab++, stored = parse->nTab++;
  int record = ++parse->nMem, wanted = ++parse->nMem, found = ++parse->nMem;
  int surplus = ++parse->nMem, differs = ++parse->nMem, unindexed;
  sqlite3CodeVerifySchema(parse, 0);
  sqlite3VdbeAddOp1(v, OP_SorterOpen, sorter);
  sqlite3VdbeSetP4KeyInfo(parse, index);
  sqlite3OpenTable(parse, table, 0, index->pTable, OP_OpenRead);
  int no_rows = sqlite3VdbeAddOp1(v, OP_Rewind, table);
  sqlite3GenerateIndexKey(parse, index, table, record, 0, &unindexed, NULL, 0);
  sqlite3VdbeAddOp2(v, OP_SorterInsert, sorter, record);
  sqlite3ResolvePartIdxLabel(parse, unindexed);
  sqlite3VdbeAddOp2(v, OP_Next, table, no_rows + 1);
  sqlite3VdbeJumpHere(v, no_rows);

  sqlite3VdbeAddOp2(v, OP_Integer, 0, differs);
  sqlite3VdbeAddOp3(v, OP_OpenPseudo, sorted, record, index->nColumn);
  sqlite3VdbeAddOp3(v, OP_OpenRead, stored, index->tnum, 0);
  sqlite3VdbeSetP4KeyInfo(parse, index);
  sqlite3VdbeAddOp2(v, OP_Count, stored, surplus);
  sqlite3VdbeJumpHere(v, sqlite3VdbeAddOp1(v, OP_Rewind, stored));
  int no_entries = sqlite3VdbeAddOp1(v, OP_SorterSort, sorter);
  int is_new_key = sqlite3VdbeAddOp0(v, OP_Goto);
  if (IsUniqueIndex(index)) {
    sqlite3VdbeAddOp4Int(v, OP_SorterCompare, sorter, is_new_key, record, index->nKeyCol);
    sqlite3UniqueConstraint(parse, OE_Abort, index);
  }
  sqlite3VdbeJumpHere(v, is_new_key);
  sqlite3VdbeAddOp3(v, OP_SorterData, sorter, record, sorted);
  int has_differed = sqlite3VdbeAddOp1(v, OP_If, differs);
  code_entry(parse, index, sorted, wanted);
  code_entry(parse, index, stored, found);
  int is_same = sqlite3VdbeAddOp3(v, OP_Eq, wanted, 0, found);
  sqlite3VdbeAddOp2(v, OP_Integer, 1, differs);
  sqlite3VdbeJumpHere(v, is_same);
  sqlite3VdbeAddOp2(v, OP_AddImm, surplus, -1);
  sqlite3VdbeJumpHere(v, sqlite3VdbeAddOp1(v, OP_Next, stored));
  sqlite3VdbeJumpHere(v, has_differed);
  sqlite3VdbeAddOp2(v, OP_SorterNext, sorter, is_new_key + 1);
  sqlite3VdbeJumpHere(v, no_entries);
  sqlite3VdbeAddOp3(v, OP_Or, differs, surplus, differs);
  sqlite3VdbeSetNumCols(v, 1);
  sqlite3VdbeAddOp2(v, OP_ResultRow, differs, 1);
}

static void code_rebuild_in_place(Parse *parse, Index *index) {
  sqlite3BeginWriteOperation(parse, 0, 0);
  sqlite3RefillIndex(parse, index, -1);
}

/* Fills a new tree before it frees the old one, and so overwrites next to no page that was in use. */
static void code_rebuild_beside(Parse *parse, Index *index) {
  int root = ++parse->nMem;
  sqlite3BeginWriteOperation(parse, 0, 0);
  sqlite3VdbeAddOp3(parse->pVdbe, OP_CreateBtree, 0, root, BTREE_BLOBKEY);
  sqlite3RefillIndex(parse, index, root);
  sqlite3NestedParse(parse, "UPDATE main." LEGACY_SCHEMA_TABLE " SET rootpage=#%d WHERE rootpage=%u",
                     root, index->tnum);
  destroyRootPage(parse, index->tnum, 0);
  sqlite3ChangeCookie(parse, 0);
  sqlite3VdbeAddParseSchemaOp(parse->pVdbe, 0, NULL, INITFLAG_AlterRename);
}

/* Prepares an `IndexJob`, or nothing if there is no such index. The statement has no text to be
   prepared from again, so it must run in the transaction that has read the schema. */
HIDDEN int tgs_prepare_index_job(sqlite3 *db, const char *name, int job, Vdbe **made) {
  static void (*const code[])(Parse *, Index *) = {
      code_comparison, code_rebuild_in_place, code_rebuild_beside};
  Index *index = sqlite3FindIndex(db, name, "main");
  if (!index) return SQLITE_OK;
  Parse parse;
  sqlite3ParseObjectInit(&parse, db);
  Expr *condition = index->pPartIdxWhere;
  index->pPartIdxWhere = own_condition(index);
  if (sqlite3GetVdbe(&parse)) code[job](&parse, index);
  index->pPartIdxWhere = condition;
  if (!db->mallocFailed) sqlite3FinishCoding(&parse);
  if ((*made = parse.pVdbe)) parse.pVdbe->prepFlags = SQLITE_PREPARE_SAVESQL;
  int result = parse.nErr ? SQLITE_ERROR : SQLITE_OK;
  sqlite3ErrorWithMsg(db, result, parse.zErrMsg ? "%s" : NULL, parse.zErrMsg);
  sqlite3DbFree(db, parse.zErrMsg);
  sqlite3ParseObjectReset(&parse);
  return sqlite3ApiExit(db, result);
}

/* A digest of the built-in functions' names under which a statement calls the program's own, or 0. */
HIDDEN unsigned tgs_stand_ins(Vdbe *statement) {
  unsigned digest = 0;
  for (int at = 0; at < statement->nOp; at++) {
    if (statement->aOp[at].p4type != P4_FUNCCTX) continue;
    const FuncDef *function = statement->aOp[at].p4.pCtx->pFunc;
    const char *name = function->zName;
    int hash = SQLITE_FUNC_HASH(sqlite3UpperToLower[(u8)name[0]], sqlite3Strlen30(name));
    if (function->funcFlags & SQLITE_FUNC_BUILTIN || !sqlite3FunctionSearch(hash, name)) continue;
    digest = (31 * digest + strHash(name)) | 1;
  }
  return digest;
}
