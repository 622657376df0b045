"""Volumes and databases that have outgrown memory, in real enclaves."""

from evaluated import Launch

SMALL_CACHE = "--set=tallyguard.cache_mib=1"
SPILL = "for n in range(140): v.put(f'other/{n:03}', bytes([n]) * (1 << 20))"
PEAK_MIB = "int(open('/proc/self/status').read().split('VmHWM:')[1].split()[0]) >> 10"
ROWS = "WITH RECURSIVE n (k) AS (SELECT 1 UNION ALL SELECT k + 1 FROM n LIMIT {})"


def test_a_transaction_scans_and_reads_keys_that_are_on_the_disk(launch: Launch) -> None:
    first = launch(timeout=120).run(
        "v = Volume.open()",
        "v.transact(lambda tx: [tx.put(f'key/{n:04}', str(n)) for n in range(2500)])",
        SPILL,
        "v.close()",
    )
    first.guest.finish()
    python = launch(SMALL_CACHE, timeout=120).run(
        "v = Volume.open()",
        "def thin(tx):",
        "    tx.put('key/0001', 'own'); tx.delete('key/0002')",
        "    for key, _ in tx.items('key/', start='key/0004'): tx.delete(key)",
        "    return tx.scan('key/'), tx.get('other/007')[:2], tx.get('absent')",
    )
    left = {b"key/0000": b"0", b"key/0001": b"own", b"key/0003": b"3"}
    assert python("v.transact(thin)") == (left, b"\7\7", None)
    assert python("v.scan('key/')") == left
    python.run(
        "import asyncio, tallyguard.aio",
        "async def read(a):",
        "    await a.prefetch(['other/001'])",
        "    calls = [a.get(f'other/{n:03}') for n in range(20)] + [a.delete('other/005')]",
        "    return [it[0] for it in (await asyncio.gather(*calls))[:20]]",
    )
    assert python("asyncio.run(read(tallyguard.aio.Volume(v)))") == list(range(20))


def test_a_cursor_takes_little_memory_and_survives_other_statements(launch: Launch) -> None:
    python = launch(timeout=120).run(
        "v = Volume.open(); db = v.connect('db'); db.execute('CREATE TABLE t (v)')",
        f"query = '{ROWS} SELECT k, zeroblob(1000) FROM n'",
        f"before = {PEAK_MIB}",
    )
    assert python("sum(k for k, _ in db.execute(query.format(200_000)))") == 20_000_100_000
    assert python(f"({PEAK_MIB}) - before") < 50
    python.run(
        "rows = db.execute(query.format(5000)); first = rows.fetchmany(1500)",
        "db.execute('INSERT INTO t VALUES (1)'); db.commit()",
    )
    assert python("[k for k, _ in first + rows.fetchall()] == list(range(1, 5001))")
    assert python("db.execute(query.format(-1)).fetchone()[0]") == 1
    python.run(
        "db.create_function('fails', 1, lambda k: 1 // (3000 - k))",
        "rows = db.execute(query.format(5000) + ' WHERE fails(k) IS NOT NULL')",
    )
    for _ in range(2):
        assert python.failure("rows.fetchall()")["error"] == "OperationalError"
    python.run(
        "import asyncio, tallyguard.aio",
        "async def total():",
        "    async with await tallyguard.aio.Volume(v).connect('db') as a:",
        "        return sum([k async for k, _ in a.stream(query.format(5000))])",
    )
    assert python("asyncio.run(total())") == 12_502_500


def test_a_stream_of_long_rows_takes_little_memory(launch: Launch) -> None:
    python = launch(timeout=120).run(
        "import asyncio, tallyguard.aio",
        f"query = '{ROWS.format(300)} SELECT k, zeroblob(1 << 20) FROM n'",
        "async def total():",
        "    async with await tallyguard.aio.Volume(Volume.open()).connect('db') as a:",
        "        return sum([k async for k, _ in a.stream(query)])",
        f"before = {PEAK_MIB}",
    )
    assert python("asyncio.run(total())") == 45_150
    assert python(f"({PEAK_MIB}) - before") < 100
