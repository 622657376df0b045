#!/usr/bin/env python3
"""`plan ME SETTING...` writes the slots' settings. `show FOLDER` sums up every machine's notes."""
import gzip, json, math, random, sys
from collections import defaultdict
from pathlib import Path
from statistics import mean, median, quantiles, stdev

STAGES = "late host agent agent_link gateway gateway_link node round sync".split()
if sys.argv[1] == "plan":
    rng, settings = random.Random(1), sys.argv[3:]
    lines = [it for _ in range(20) for it in rng.sample(settings, len(settings))]
    Path("/dev/shm/wire-trial").write_text("".join(f"me={sys.argv[2]},{it}\n" for it in lines))
    Path("/dev/shm/wire-trial.out").write_text(json.dumps(lines) + "\n")
    sys.exit()
waits, counts = defaultdict(list), defaultdict(lambda: defaultdict(list))
others = defaultdict(list)
for file in Path(sys.argv[2]).glob(f"*/{sys.argv[3]}.gz"):
    lines, *rows = map(json.loads, gzip.open(file))
    for kind, slot, *rest in rows:
        if slot == 0:
            others[kind].append(rest[0])
            continue
        (waits[slot] if kind == "waits" else counts[slot][int(file.parent.name[4:])]).append(rest)
slots = defaultdict(list)
for slot in sorted(waits)[1:-1]:
    slots[lines[slot % len(lines)]].append(slot)
def effects(at: int) -> dict[str, str]:
    """Each setting's ratio to `base` and its error, judged by each slot's neighbours, since the hosts' crowding drifts."""
    logs = {slot: math.log(median(it[at] for it in waits[slot])) for its in slots.values() for slot in its}
    effect = dict.fromkeys(slots, 0.0)
    for _ in range(50):
        level = {slot: it - effect[lines[slot % len(lines)]] for slot, it in logs.items()}
        gaps = {name: [logs[slot] - mean(level[slot + step] for step in (-2, -1, 1, 2) if slot + step in level) for slot in its] for name, its in slots.items()}
        effect = {name: (effect[name] + mean(it)) / 2 for name, it in gaps.items()}
    return {name: f"{math.exp(effect[name] - effect['base']):.2f}±{stdev(it) / len(it) ** 0.5:.2f}" for name, it in gaps.items()}
ratios = effects(1), effects(2)
for kind, its in others.items():
    print(kind, min(its), [quantiles(its, n=100)[at] for at in (0, 9, 49, 89)])
print("p50, p99 (median and upper quartile of the slots) |", *STAGES, "| hedges, ejections, rounds, widenings a second | nodes' k requests/k packets")
for setting, its in sorted(slots.items()):
    p50, p99 = ([median(it[at] for it in waits[slot]) for slot in its] for at in (1, 2))
    def stages(row: int) -> str:
        return " ".join(f"{median(mean([it[3][row][stage] for it in waits[slot] if it[3]] or [0]) for slot in its):.2f}" for stage in STAGES)
    totals = [round(mean(sum(it[1][at] for node in counts[slot].values() for it in node) for slot in its) * 2.5) for at in (0, 1, 3, 4)]
    nodes = [[it for slot in its for it in counts[slot][node]] or [[0, [0] * 5]] for node in range(5)]
    nodes = " ".join(f"{mean(it[1][2] for it in node) / 400:.0f}/{mean(it[0] for it in node) / 400:.0f}" for node in nodes)
    print(f"{setting:42} {ratios[0][setting]} {ratios[1][setting]} {median(p50):.2f} {median(p99):5.1f} {quantiles(p99)[2]:5.1f} | {stages(0)} |", *totals, "|", nodes)
    if len(sys.argv) > 4:
        print(f"{'slowest 1%':>59} | {stages(1)}")
