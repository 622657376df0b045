#!/usr/bin/env python3
"""trial.py LOAD LAPS SETTINGS...: one run, in which the settings take turns. Medians of the laps."""
import collections, glob, json, os, random, re, subprocess, sys, time
from statistics import median
LOADS = {
 "k": (400e3, "--mesh-cores 14 --gateways 8"),
 "d": (400e3, "--gateways 6"),
 "h": (200e3, "--scale 0.5 --mesh-cores 10 --gateways 4"),
 "q": (100e3, "--scale 0.25 --mesh-cores 12 --gateways 4"),
 "n": (400e3, "--mesh-cores 12 --gateways 0 --host-disk none --threads 8"),
 "m": (2e6, "--scale 5 --mesh-cores 14 --gateways 0 --host-disk none --threads 16"),
}
F, SETTLE, SLOT = "/dev/shm/speed-trial", 0.1, 0.15
def tasks(pid):
    kids = collections.defaultdict(list)
    for f in glob.glob("/proc/[0-9]*/stat"):
        try: kids[open(f).read().rsplit(")", 1)[1].split()[1]].append(f.split("/")[2])
        except OSError: pass
    out = kids[str(pid)]
    for child in out: out += kids[child]
    for t in (t for pid in out for t in glob.glob(f"/proc/{pid}/task/*")):
        try: name = open(t + "/comm").read().strip()
        except OSError: continue
        if name != "knobs": yield {"tallyguard-node": "c", "client io": "i", "log writer": "l", "tallyguard": "g", "tips": "t"}.get(name, "g" if name.isdigit() else "o"), t
def sample(ts):
    s = collections.Counter()
    for name, t in ts:
        try: f = open(t + "/schedstat").read().split(); s[name] += int(f[0]); s["w"] += int(f[1]); s["w" + name] += int(f[1]); s[name, t.split("/")[2]] += int(f[0]); s["n" + name] += int(f[2]) * rate
        except OSError: pass
    s["W"], s["F"] = (it * rate for it in disk())
    return time.time(), s
ALIASES = {"H": "busy=16", "T": "busy=1", "1": "easy=9999", "2": "two=1", "Z": "slow=0,tol=2000,slack=3000", "S": "stay=1", "Y": "sync=0,thrift=0", "N": "sync=250,first=1,near=600,least=1,busy=5,calm=9,df=1,thrift=0", "1": "two=0,easy=9999"}
def schedule(ts, v):
    import ctypes, struct
    if os.sched_getscheduler(0): return
    v, cores = v.split(","), sorted(ALL)
    hot = sorted((t for n, t in ts if n == "g"), key=lambda t: -sample([("x", t)])[1]["x"])[:int(flags.split("--gateways ")[1][0])]
    for n, t in ts:
        tid, rt = int(t.split("/")[-1]), "rt" in v and n in "gcil"
        short = "ll" in v and n == "l" or "sl" in v and n in "cil" or "sa" in v and n in "gcil"
        ctypes.CDLL(None).syscall(314, tid, struct.pack("IIQiIQQQ", 48, 3 if "gb" in v and n == "g" else 2 * rt, 0, 0, int(rt), 100000 * short, 0, 0), 0) if n in "gcil" else 0
        try: os.sched_setaffinity(tid, ALL if "pin" not in v and not ("gp" in v and t in hot) else [cores[hot.index(t)]] if t in hot else cores[len(hot):])
        except OSError: pass
def disk():
    f = open("/sys/block/vda/stat").read().split()
    return int(f[4]), int(f[15])
def put(text):
    text = ",".join(ALIASES.get(it, it) for it in text.split(","))
    open(F + ".new", "w").write(text); os.rename(F + ".new", F)
load, laps, variants = sys.argv[1], int(sys.argv[2]), sys.argv[3:]
rate, flags = LOADS[load[0]]
base = os.environ.get("BASE", "") + ","
secs = int(laps * len(variants) * (SETTLE + SLOT + .04) + 1.5) if variants else laps
text = re.sub(r"duration_s = \d+", f"duration_s = {secs}", open("workloads/keyhold.toml").read())
open(F + ".toml", "w").write(re.sub(r"warmup_s = \d+", "warmup_s = 2", text))
for f in glob.glob(F + ".[go]*"): os.remove(f)
put(base)
binary, began = os.environ.get("BIN", "target/release/tallyguard"), time.time()
p = subprocess.Popen(f"exec {binary} bench {F}.toml --json --log error {flags}" + " --breakdown" * ("b" in load) + " --dir /dev/shm" * ("s" in load), shell=True, stdout=subprocess.PIPE)
rows, slots, extra = collections.defaultdict(list), {}, collections.defaultdict(list)
if variants:
    while p.poll() is None and not os.path.exists(F + ".go"): time.sleep(0.05)
    ts = list(tasks(p.pid))
    ALL = os.sched_getaffinity(int(next(t for n, t in ts if n == "t").split("/")[-1]))
    for slot, v in enumerate([v for _ in range(laps) for v in random.sample(variants, len(variants))], 1):
        put(base + v); time.sleep(.045); schedule(ts, v); schedule(ts, v); time.sleep(SETTLE - .045)
        put(f"{base}{v},slot={slot}"); t0, a = sample(ts); time.sleep(SLOT); t1, b = sample(ts)
        slots[slot] = v, [max(0, b[n] - a[n]) / (t1 - t0) / rate / 1e3 for n in "gciltwoWF"]
        per = lambda n: (b[n] - a[n]) / (t1 - t0) / rate / 1e3
        nodes = sorted((k[1] for k in b if k[0] == "c" and type(k) is tuple and ("l", k[1]) in b), key=lambda p: -per(("c", p)))
        extra[v].append([10 * per(("c", p)) for p in nodes] + [10 * per(("l", p)) for p in nodes] + [10 * per("w" + n) for n in "gcl"] + [per("n" + n) for n in "gcl"])
    put(base)
r = json.load(p.stdout); w = r["writes"]
print(f"{load} {base} {w['p50_ms']:.2f} {w['p99_ms']:.1f} {w['max_ms']:.0f} cpu {r['mesh']['cpu_us_per_write']:.1f} late {r['fleet_late_p99_ms']:.1f} fl {r['floor']['p50_ms']:.2f} fleet {r.get('fleet_cpu_us_per_write') or 0:.0f} {time.time() - began:.0f}s" + f" FAILED {w['failed']}" * bool(w["failed"]) + " ELECTION" * r["mesh"]["elections"] + " VIOLATION" * r["violations"])
for slot, p50, p99, stages in map(json.loads, open(F + ".out") if variants else []):
    if slot in slots: rows[slots[slot][0]].append([p50, p99, sum(slots[slot][1][:7]) - slots[slot][1][5], *slots[slot][1], *stages])
for v, laps in rows.items():
    m = [median(it) for it in zip(*laps)]
    print(f"{v} {m[0]:.2f} {m[1]:.1f} {m[2]:.1f}=" + "+".join(f"{x:.1f}" for x in m[3:7]) + " c%.0f,%.0f,%.0f,%.0f,%.0f l%.0f%.0f,%.0f,%.0f,%.0f w%.0f,%.0f,%.0f n%.0f,%.0f,%.0f" % tuple(median(it) for it in zip(*extra[v])), *([f"{x / 10:.0f}" for x in (m[12] + m[13], m[15] + m[16], *m[17:])] if "b" in load else []))
os.remove(F)
