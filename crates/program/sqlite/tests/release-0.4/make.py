"""Made `volume.bin`, as a program of release 0.4's Python package on Debian 12's SQLite 3.40.1.

It keeps each query's answer under the query's text, and prints all keys and values of the volume,
each after its length in four big-endian bytes.
"""

# The texts stay exactly as they were stored.
# ruff: noqa: E501
import sqlite3
import sys

import tallyguard

SCHEMA = """
CREATE TABLE t (k INTEGER PRIMARY KEY, x REAL, name TEXT COLLATE NOCASE, data,
    label AS (x || ' kg') UNIQUE, boxed AS (json_array(x)), kept AS (x || '') STORED,
    CHECK (length(x || '') < 19));
CREATE INDEX by_text ON t (CAST(x AS TEXT));
CREATE INDEX by_json ON t (name DESC, json_array(x, data IS NULL) COLLATE NOCASE /* , */ DESC, quote(x) ASC);
CREATE INDEX by_column ON t (boxed);
CREATE INDEX short ON t (name) WHERE length(json_array(x)) < 20 -- not (many)
;
CREATE INDEX likes ON t (x) WHERE data LIKE 'a%';
CREATE INDEX by_own ON t (twice(json_array(x)));
CREATE INDEX by_string ON t (k || "no column");
CREATE TABLE "odd ""one" (a REAL, b, rowid, PRIMARY KEY (b DESC, a)) WITHOUT ROWID;
CREATE UNIQUE INDEX "odd (index)" ON "odd ""one" (nullif(json_array(rowid), '[null]'), a);
CREATE VIEW labels AS SELECT k, "unit: " || x AS label FROM t;
CREATE VIRTUAL TABLE words USING fts5 (x, name, content = t, content_rowid = k);
CREATE VIRTUAL TABLE old_words USING fts4 (name, tokenize = porter);
CREATE VIRTUAL TABLE boxes USING rtree (k, low, high);
CREATE TRIGGER added AFTER INSERT ON t BEGIN
    INSERT INTO words (rowid, x, name) VALUES (new.k, new.x, new.name);
    INSERT INTO old_words (docid, name) VALUES (new.k, new.name);
    INSERT INTO boxes VALUES (new.k, new.x, new.x + 1);
    INSERT INTO "odd ""one" VALUES (new.k % 7, new.k, iif(new.k % 5, new.x, NULL));
END;
CREATE TRIGGER removed AFTER DELETE ON t BEGIN
    INSERT INTO words (words, rowid, x, name) VALUES ('delete', old.k, old.x, old.name);
END;
WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 200)
INSERT INTO t (k, x, name, data) SELECT i, i / 7.0, iif(i % 2, 'Running', 'runs ' || (i % 9)),
    CASE i % 3 WHEN 0 THEN CAST('abc' AS BLOB) WHEN 1 THEN 'abc' END FROM n;
"""
FOUND = "SELECT count(*) FROM {0} AS a WHERE EXISTS (SELECT 1 FROM {0} INDEXED BY {1} WHERE {2})"
QUERIES = [
    "SELECT group_concat(k || ' ' || label || ' ' || kept, ', ') FROM t",
    "SELECT group_concat(label) FROM labels",
    "SELECT count(*) FROM t WHERE kept = CAST(x AS TEXT)",
    "SELECT k FROM t WHERE CAST(x AS TEXT) = '0.142857142857143'",
    "SELECT k FROM t WHERE label = '0.285714285714286 kg'",
    FOUND.format("t", "by_text", "CAST(x AS TEXT) = CAST(a.x AS TEXT)"),
    FOUND.format(
        "t",
        "by_json",
        "name = a.name AND json_array(x, data IS NULL) COLLATE NOCASE = json_array(a.x, a.data IS NULL)",
    ),
    FOUND.format("t", "by_column", "boxed = json_array(a.x)"),
    FOUND.format("t", "by_own", "twice(json_array(x)) = twice(json_array(a.x))"),
    FOUND.format("t", "by_string", "k || 'no column' = a.k || 'no column'"),
    FOUND.format(
        '"odd ""one"', '"odd (index)"', "nullif(json_array(rowid), '[null]') = json_array(a.rowid)"
    ),
    "SELECT (SELECT count(*) FROM t INDEXED BY short WHERE length(json_array(x)) < 20) - sum(length(json_array(x)) < 20) FROM t",
    "SELECT (SELECT count(*) FROM t INDEXED BY likes WHERE data LIKE 'a%') - sum(data LIKE 'a%') FROM t",
    "SELECT group_concat(rowid) FROM words WHERE words MATCH '142857142857143 OR 8'",
    "SELECT count(*) FROM old_words WHERE name MATCH '(run NOT 3) AND run'",
    "SELECT group_concat(k) FROM boxes WHERE low < 3 AND high > 3",
    "SELECT soundex(name) || ' ' || round(sqrt(x), 3) || ' ' || (SELECT count(*) > 0 FROM dbstat) FROM t WHERE k = 9",
]

volume = tallyguard.Volume.open()
db = volume.connect("test.db")
db.create_function("twice", 1, lambda text: text * 2, deterministic=True)
db.executescript(SCHEMA)
assert sqlite3.sqlite_version == "3.40.1"
for sql in QUERIES:
    volume.put(sql, str(db.execute(sql).fetchone()[0]))
for pair in volume.scan(b"").items():
    for part in pair:
        sys.stdout.buffer.write(len(part).to_bytes(4) + part)
