#!/usr/bin/env python3
"""trial.py LAPS SETTINGS...: a lone put and get under each setting in turn. Prints median us/CPU us/switches."""
import os, re, subprocess, sys, tempfile, time, collections
from pathlib import Path
from statistics import median
sys.path.insert(0, "bindings")
from harness import dev_mesh
rel = Path(os.environ.get("REL", "target/release")).resolve()
def put(text):
    with open("/dev/shm/lone-trial", "w") as f: f.write(text)
def family(p):
    return [p] + [q for t in os.listdir(f"/proc/{p}/task") for c in open(f"/proc/{p}/task/{t}/children").read().split() for q in family(int(c))]
put("")
with tempfile.TemporaryDirectory() as f, dev_mesh(rel / "tallyguard", Path(f), 5) as m:
    w = m.launch([rel / "examples/timing_worker"], "v")
    go = lambda c: [int(t) / 1e3 for t in w.ask(c).split()]
    go("put 300 100"); time.sleep(.2)
    pids = family(os.getpid())[1:]
    ts = [(p, int(t)) for p in pids for t in os.listdir(f"/proc/{p}/task")]
    def used():
        rows = [open(n).read().split() for p, t in ts if os.path.exists(n := f"/proc/{p}/task/{t}/schedstat")]
        return [sum(int(r[i]) for r in rows) for i in (0, 2)]
    every, rows = os.sched_getaffinity(0), collections.defaultdict(lambda: collections.defaultdict(list))
    if sys.argv[1] == "trace":
        put(sys.argv[2]); names = {}; nodes = []
        for p, t in ts:
            try: cl, comm = open(f"/proc/{p}/cmdline").read(), open(f"/proc/{p}/task/{t}/comm").read()
            except OSError: continue
            if comm.startswith("tallyguard-n") and t == p: nodes.append(p); names[t] = f"n{len(nodes)}"
            elif comm.startswith("log writer"): names[t] = f"l{len(nodes)}"
            elif "agent" in cl and t == p and "run" not in cl: names[t] = "a"
            elif comm.startswith("volume-disk"): names[t] = "d"; names[p] = "c"
        pf = subprocess.Popen(f"perf record -q -N -B --per-thread --sample-cpu -T -o /dev/shm/lone.data -e raw_syscalls:sys_exit -t {','.join(map(str, names))}".split())
        time.sleep(1); print(median(go("put 60 100")), median(go("get 60 100"))); pf.send_signal(2); pf.wait()
        ev = []
        for l in subprocess.getoutput("perf script -i /dev/shm/lone.data -F tid,cpu,time,trace").splitlines():
            x = l.split()
            if len(x) > 4 and (k := {"44": ">", "45": "<", "18": "W", "75": "S"}.get(x[4])): ev.append((float(x[2][:-1]) * 1e6, names[int(x[0])] + k, int(x[1][1:-1])))
        ends = [i for i, e in enumerate(ev) if e[1] == "c<"]
        for part in (ends[5:55], ends[65:]):
            calls = sorted(zip(part, part[1:]), key=lambda c: ev[c[1]][0] - ev[c[0]][0]); a, b = calls[len(calls) // 2]
            print(*(f"{t - ev[a][0]:.0f}{n}{c}" for t, n, c in ev[a + 1:b + 1]))
        sys.exit()
    for v in sys.argv[2:] * int(sys.argv[1]):
        put(v.replace("H", "heavy=0,tol=300"))
        cores = re.search(r"cores=(\d+)", v)
        for p, t in ts:
            try: os.sched_setaffinity(t, sorted(every)[-int(cores[1]):] if cores else every)
            except OSError: pass
        time.sleep(.05)
        for call in ("put", "get"):
            a = used(); rows[v][call] += go(f"{call} 100 100"); b = used()
            rows[v][call + "c"].append((b[0] - a[0]) / 1e5); rows[v][call + "s"].append((b[1] - a[1]) / 100)
            for _ in range(8):
                time.sleep(.005); rows[v][call + "5"] += go(f"{call} 1 100")
    a = used(); time.sleep(.3); print("idle cores", (used()[0] - a[0]) / 3e8)
    for v, r in rows.items():
        print(v, *("/".join(f"{median(r[c + k]):.0f}" for k in ("", "c", "s", "5")) for c in ("put", "get")))
os.remove("/dev/shm/lone-trial")
