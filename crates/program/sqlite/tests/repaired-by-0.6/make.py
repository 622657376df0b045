"""Made the files beside it, with release 0.6's Python package and Debian 12's SQLite 3.40.1.

Each is a database as the volume stored it, after release 0.6 had repaired it as far as it could.
It prints each file's name and its bytes in hexadecimal.
"""

import sqlite3

import tallyguard

SCHEMA = """
PRAGMA page_size = 512;
CREATE TABLE t (v); CREATE UNIQUE INDEX i ON t (upper(v));
INSERT INTO t VALUES ('1x'), ('2x'), ('3x');
CREATE TABLE u (v, w); CREATE {} INDEX {} ON u (upper(v){});
INSERT INTO u VALUES ('a', 1), ('A', 2), ('b', 3);
"""
COPY = """
CREATE TABLE new (v, w); CREATE UNIQUE INDEX j ON new (upper(v));
INSERT OR IGNORE INTO new SELECT * FROM u; DROP TABLE u; ALTER TABLE new RENAME TO u;
"""
CASES = {
    "duplicates": (SCHEMA.format("UNIQUE", "j", ""), "CREATE TABLE later (v)"),
    "copied": (SCHEMA.format("UNIQUE", "old", ""), COPY),
    "unfinished": (SCHEMA.format("", "j", ", own(v)"), "CREATE TABLE later (v)"),
}

volume = tallyguard.Volume.open()
for name, (schema, script) in CASES.items():
    old = sqlite3.connect(":memory:")
    for function in ("upper", "own"):
        old.create_function(function, 1, lambda text: text, deterministic=True)
    old.executescript(schema)
    db = volume.connect(name, isolation_level=None)
    db.restore(old.serialize())
    db.executescript(script)
    header, *blocks = volume.scan(f"sqlite/{name}\0".encode()).values()
    print(name, b"".join(blocks)[: int.from_bytes(header[1:9])].hex())
