//! Compiles the engine's private SQLite.

use std::path::PathBuf;

/// Changes to SQLite's source: a text, how often it occurs, and what takes its place.
const CHANGES: [(&str, usize, &str); 22] = [
    // `journal_mode = MEMORY` is ignored, since that journal would bypass the engine's bounded one.
    (
        "  /* Do allow the journalmode of an in-memory database to be set to\n",
        1,
        "  if( !MEMDB && eMode==PAGER_JOURNALMODE_MEMORY ) eMode = eOld;\n  /*\n",
    ),
    // A copy of a value forgets its connection, and so how many digits that gives a real number.
    // FTS5 would then delete other words than it had inserted, in a database that keeps 15 digits.
    (
        "  pNew->flags &= ~MEM_Dyn;\n  pNew->db = 0;\n",
        1,
        "  pNew->flags &= ~MEM_Dyn;\n  pNew->db = pNew->flags & MEM_Real ? pOrig->db : 0;\n",
    ),
    // `sqlite3_serialize` takes the page size before it has a snapshot, which may have another.
    (
        "sz = sqlite3_column_int64(pStmt, 0)*szPage;",
        2,
        "szPage = sqlite3BtreeGetPageSize(pBt); sz = sqlite3_column_int64(pStmt, 0)*szPage;",
    ),
    // FTS5's check goes by the segments that it has cached, even if another connection has written.
    (
        "  rc = sqlite3Fts5StorageIntegrity(pTab->pStorage, 0);\n",
        1,
        "  rc = fts5NewTransaction(pTab);\n  \
         if( rc==SQLITE_OK ) rc = sqlite3Fts5StorageIntegrity(pTab->pStorage, 0);\n",
    ),
    // Marks the indexes that are set aside, wherever the schema is read. See indexes.c.
    (
        "sqlite3_exec(db, zSql, sqlite3InitCallback, &initData, 0)",
        2,
        "mark_indexes(db, sqlite3_exec(db, zSql, sqlite3InitCallback, &initData, 0))",
    ),
    (
        "    case TK_RAISE: {\n      assert(",
        1,
        "    case TK_RAISE: {\n      \
         if( is_mark(pExpr) ) return compile_mark(pParse, pExpr, target);\n      assert(",
    ),
    // `PRAGMA index_list` describes the file's schema, which has no marks.
    ("           pIdx->pPartIdxWhere!=0);", 1, "           own_condition(pIdx)!=0);"),
    // An FTS table that is set aside takes no write, and no search in FTS5, FTS3 or `fts4aux`.
    (
        "  Table **apVtabLock;\n\n",
        1,
        "  Table **apVtabLock;\n  compile_virtual_write(pParse, pTab);\n",
    ),
    (
        "OP_VOpen, iCur, 0, 0, pVTab, P4_VTAB);",
        1,
        "OP_VOpen, iCur, 0, 0, pVTab, P4_VTAB); compile_virtual_read(pParse, pTab);",
    ),
    (
        "  /* If the QUERY_SCAN flag is set, all other flags must be clear. */",
        1,
        "  if( refuses_words(pConfig->db, pConfig->zDb, pConfig->zName) ) return SQLITE_ERROR;",
    ),
    (
        "    rc = fts3EvalStart(pCsr);",
        1,
        "    rc = refuses_words(p->db, p->zDb, p->zName) ? SQLITE_ERROR : fts3EvalStart(pCsr);",
    ),
    (
        "  rc = fts3auxConfigureTable(",
        1,
        "  if( refuses_words(pFts3->db, pFts3->zDb, pFts3->zName) ) return SQLITE_ERROR;\n  \
         rc = fts3auxConfigureTable(",
    ),
    // A free page that is used again gets no journal, so a rollback would leave its rows on it.
    (
        "noContent = !btreeGetHasContent(pBt, *pPgno)",
        1,
        "noContent = !(pBt->btsFlags & BTS_SECURE_DELETE) && !btreeGetHasContent(pBt, *pPgno)",
    ),
    // Counts the bytes of the rows and index entries that a transaction adds and erases.
    ("  int nPreformatSize;", 1, "  i64 nAdded, nErased, nDeleted; int nPreformatSize;"),
    ("  /* Fill in the payload */", 1, "  pPage->pBt->nAdded += nPayload;"),
    ("  nRem = pSrc->info.nPayload;", 1, "  nRem = pSrc->info.nPayload; pBt->nAdded += nRem;"),
    (
        "  pPage->xParseCell(pPage, pCell, &sInfo);",
        1,
        "  pPage->xParseCell(pPage, pCell, &sInfo); pPage->pBt->nErased += sInfo.nPayload;",
    ),
    (
        "  pBt->bDoTruncate = 0;",
        1,
        "  pBt->bDoTruncate = 0; pBt->nAdded = pBt->nErased = pBt->nDeleted = 0;",
    ),
    // The three ways in which a `DELETE` removes rows: singly, all at once, and from a virtual table.
    (
        "  if( opflags & OPFLAG_NCHANGE ){",
        1,
        "  if( opflags & OPFLAG_NCHANGE ){ COUNT_DELETED(db, pC->iDb, 1);",
    ),
    (
        "    p->nChange += nChange;",
        1,
        "    p->nChange += nChange; COUNT_DELETED(db, pOp->p2, nChange);",
    ),
    (
        "    db->vtabOnConflict = vtabOnConflict;",
        1,
        "    db->vtabOnConflict = vtabOnConflict; COUNT_DELETED(db, 0, nArg==1);",
    ),
    // A rollback to a savepoint may bring back any of those that were erased.
    (
        "      rc = sqlite3PagerSavepoint(pBt->pPager, op, iSavepoint);",
        1,
        "      if( op==SAVEPOINT_ROLLBACK ) pBt->nErased = 0;\n      \
         rc = sqlite3PagerSavepoint(pBt->pPager, op, iSavepoint);",
    ),
];

fn main() -> std::io::Result<()> {
    let [from, to] = ["DEP_SQLITE3_INCLUDE", "OUT_DIR"].map(|name| {
        PathBuf::from(std::env::var_os(name).expect("libsqlite3-sys is built with its own source"))
    });
    let mut source = std::fs::read_to_string(from.join("sqlite3.c"))?;
    for (old, count, new) in CHANGES {
        assert_eq!(source.matches(old).count(), count, "SQLite has changed around {old:?}");
        source = source.replace(old, new);
    }
    std::fs::write(to.join("sqlite3.c"), &source)?;
    let version =
        source.lines().find_map(|line| line.strip_prefix("#define SQLITE_VERSION_NUMBER "));
    println!("cargo:rustc-env=SQLITE_VERSION_NUMBER={}", version.expect("it has a version"));
    println!("cargo:rerun-if-changed=src/raw/sqlite.c");
    println!("cargo:rerun-if-changed=src/raw/indexes.c");
    cc::Build::new().file("src/raw/sqlite.c").include(to).flag("-w").compile("tallyguard_sql");
    Ok(())
}
