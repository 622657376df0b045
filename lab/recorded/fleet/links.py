"""Links with little bandwidth, and so with long queues."""

import asyncio
from asyncio import sleep

from fleet.faults import HOST_FAULTS, OWNER_FAULTS, fault, rain, zone_of
from fleet.machines import Machine, cells, hosts
from fleet.run import rng, sh, span


async def throttle(machine: Machine, seconds: float) -> None:
    """Caps what the machine sends, what it gets, or both."""
    rate = rng.choice(["300kbit", "2mbit", "20mbit"])
    inbound = "tc qdisc {} dev " + machine.name + " root"
    outbound = f"nsenter --net={machine.name}/net tc qdisc {{}} dev eth0 root"
    ends = rng.choice([[inbound], [outbound], [inbound, outbound]])
    ways = " and ".join("in" if it is inbound else "out" for it in ends)
    with fault("slow-link", f"{machine.name} {rate} {ways}", [machine.name]), span("slow"):
        for end in ends:
            await sh(f"{end.format('add')} tbf rate {rate} burst 70k latency 400ms")
        await sleep(seconds)
        for end in ends:
            await sh(end.format("del"))


async def episode_slow() -> None:
    """One zone is slow, which no other host may notice. Or any hosts are, in a storm."""
    zone = rng.randrange(3)
    if rng.random() < 0.7:
        seats = [it for cell in cells.values() for it in cell if it.zone == zone]
        slow = zone_of(zone) + seats * rng.randrange(2)
        with span("mild"):
            owners = rain(18, 3, ["kill-owner"], hosts, zone, [])
            await asyncio.gather(*(throttle(it, 22) for it in slow), owners)
    else:
        with fault("slow-storm", "", ["*"]):
            storm = rain(18, 0.7, [*HOST_FAULTS, *OWNER_FAULTS], hosts, zone, [])
            await asyncio.gather(*(throttle(it, 20) for it in rng.sample(hosts, 4)), storm)
