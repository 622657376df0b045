"""Under gevent's patches a thread is a greenlet, and a connection must keep those apart."""

from evaluated import Launch


def test_a_greenlet_sees_no_row_of_anothers_unfinished_write(
    launch: Launch, greenlets: str
) -> None:
    python = launch().run(
        greenlets,
        "import gevent.monkey; gevent.monkey.patch_all()",
        "db = Volume.open().connect('db', isolation_level=None, check_same_thread=False)",
        "db.execute('CREATE TABLE t (v UNIQUE)')",
        "readers = []",
        "def read():",
        "    try: return db.execute('SELECT v FROM t').fetchall()",
        "    except sqlite3.ProgrammingError: return 'refused'",
        "def after_a_switch(v): readers.append(gevent.spawn(read)); gevent.idle(); return v",
        "db.create_function('after_a_switch', 1, after_a_switch)",
    )
    failure = python.failure("db.execute('INSERT INTO t VALUES (7), (after_a_switch(7))')")
    assert failure["error"] == "IntegrityError"
    assert python("[reader.get() for reader in readers]") == ["refused"]
    assert python("gevent.spawn(read).get()") == []
