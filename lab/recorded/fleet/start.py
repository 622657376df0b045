"""Chooses the volumes, and loads them."""

import shutil
from pathlib import Path

from fleet.programs import REDIS_SCRIPT, Volume
from fleet.run import SCALE, Stuck, record, setting, sh, tg, until, volumes


async def start_volumes() -> None:
    await sh(
        "openssl req -x509 -newkey ed25519 -nodes -subj /CN=app -keyout caller.pem -out caller.pem"
    )
    record["pin"] = (
        "sha256//"
        + (
            await sh(
                "openssl pkey -in caller.pem -pubout -outform der | openssl dgst -sha256 "
                "-binary | base64"
            )
        )[1].strip()
    )

    def big(keys: int) -> int:
        return int(keys * SCALE)

    plans = [
        ("kv-big", "kv", 3, big(12000), 8000, 1100, big(600)),
        ("sql-big", "sql", 3, big(12000), 5000, 700, big(600)),
        ("kv-full", "kv", 3, 6000, 24000, 300, 100, dict(full=True)),
        ("kv-mid", "kv", 3, 1500, 12000, 300),
        ("sql-full", "sql", 3, 6000, 24000, 200, 100, dict(full=True)),
        ("one-kv-big", "kv", 1, big(12000), 17000, 400),
        ("one-kv", "kv", 1, 300, 200, 100),
        ("one-sql", "sql", 1, 300, 2000, 100),
    ]
    plans += [
        (
            f"small-{it}",
            ("kv", "sql")[it % 2],
            3,
            200,
            (100, 600, 4000)[it % 3],
            60,
            100,
            dict(idle=4 * (it % 5 == 4)),
        )
        for it in range(int(setting("SMALL", 12)))
    ]
    plans += [
        (f"tight-{it}", ("kv", "sql")[it % 2], 3, 4500, 12000, 300, 100, dict(full=True))
        for it in range(int(setting("TIGHT", 0)))
    ]
    if setting("TALLYGUARD_SITE"):
        shutil.copy(Path(__file__).with_name("asyncio_program.py"), "app.py")
        plans.append(("py", "py", 3, big(12000), 5000, 700, big(400)))
    if shutil.which("redis-server"):
        Path("start-redis").write_text(REDIS_SCRIPT)
        Path("start-redis").chmod(0o755)
        await tg(
            "pack",
            "./start-redis",
            "--file",
            shutil.which("redis-server"),
            "--file",
            shutil.which("redis-check-aof"),
            "--mount",
            "/data",
            "--publish",
            6379,
            "--out",
            "redis.pack",
        )
        plans.append(("redis", "redis", 3, 4000, 5000, 500, 600))
    for plan in plans:
        if plan[0].startswith(tuple(setting("VOLUMES", "").split(","))):
            volumes.append(volume := Volume(*plan[:7], **(plan[7] if plan[7:] else {})))
            await volume.sign()
    for volume in volumes:
        await volume.start()
    if not await until(
        lambda: all(it.loaded >= it.keys and it.wrote > 0 for it in volumes), 90 * max(SCALE, 1)
    ):
        raise Stuck(
            f"not loaded: {[it.name for it in volumes if it.loaded < it.keys or it.wrote < 0]}"
        )
