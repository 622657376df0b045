#!/usr/bin/env python3
"""trial.py LOAD:SETTINGS...: one line for each short run, with cores and wake-ups by thread."""
import collections, glob, json, os, re, subprocess, sys, time
LOADS = {
 "k": ("keyhold", "--mesh-cores 14 --gateways 8"),
 "h": ("keyhold", "--scale 0.5 --mesh-cores 12 --gateways 4"),
 "q": ("keyhold", "--scale 0.25 --mesh-cores 12 --gateways 4"),
 "i": ("keyhold", "--scale 0.001 --gateways 0"),
 "n": ("keyhold", "--mesh-cores 14 --gateways 0 --host-disk none --threads 8"),
 "m": ("keyhold", "--scale 5 --mesh-cores 14 --gateways 0 --host-disk none --threads 16"),
}
def children(pid):
    kids = collections.defaultdict(list)
    for f in glob.glob("/proc/[0-9]*/stat"):
        try: kids[open(f).read().rsplit(")", 1)[1].split()[1]].append(f.split("/")[2])
        except OSError: pass
    out = kids[str(pid)]
    for child in out: out += kids[child]
    return out
def sample(root):
    s = collections.defaultdict(lambda: [0, 0])
    for pid in children(root):
        for t in glob.glob(f"/proc/{pid}/task/*"):
            try: name, f = open(t + "/comm").read().strip(), open(t + "/schedstat").read().split()
            except OSError: continue
            name = {"tallyguard-node": "core", "client io": "io", "log writer": "log", "tallyguard": "gw"}.get(name, "gw" if name.isdigit() else name)
            s[name][0] += int(f[0]); s[name][1] += int(f[2])
    return time.time(), s
for arg in sys.argv[1:]:
    load, knobs = arg.split(":")
    open("/tmp/tallyguard-trial", "w").write(knobs)
    open("/dev/shm/tallyguard-trial.log", "w").close()
    name, flags = LOADS[load]
    secs = int(os.environ.get("SECS", 4))
    text = re.sub(r"duration_s = \d+", f"duration_s = {secs}", open(f"workloads/{name}.toml").read())
    open("/tmp/tallyguard-trial.toml", "w").write(re.sub(r"warmup_s = \d+", "warmup_s = " + os.environ.get("WARM", "2"), text))
    binary = "../start/" * ("old" in knobs.split(",")) + "target/release/tallyguard"
    p = subprocess.Popen(f"exec taskset -c 0-30 {binary} bench /tmp/tallyguard-trial.toml --json --log error {flags}" + " --breakdown" * ("bd" in knobs) + " --dir /dev/shm" * ("shm" in knobs), shell=True, stdout=subprocess.PIPE)
    samples = []
    while p.poll() is None:
        samples.append(sample(p.pid)); time.sleep(0.5)
    try: r = json.load(p.stdout)
    except ValueError: print(arg, "failed"); continue
    (t0, a), (t1, b) = max(zip(samples, samples[4:]), key=lambda w: w[1][1]["tips"][0] - w[0][1]["tips"][0])
    use = " ".join(f"{n} {(b[n][0]-a[n][0])/(t1-t0)/1e9:.2f}/{(b[n][1]-a[n][1])/(t1-t0)/1e3:.0f}" for n in sorted(b) if b[n][0]-a[n][0] > 6e7)
    w = r["writes"]
    print(f"{arg} {w['p50_ms']:.2f} {w['p99_ms']:.1f} {w['max_ms']:.0f} cpu {r['mesh']['cpu_us_per_write']:.1f} late {r['fleet_late_p99_ms']:.1f} fl {r['floor']['p50_ms']:.2f} {use}" + f" FAILED {w['failed']}" * bool(w["failed"]) + " ELECTION" * r["mesh"]["elections"] + " VIOLATION" * r["violations"], flush=True)
    for row in r.get("breakdown", [])[:2]: print("  ", " ".join(f"{k[:1]+k[-3:]} {v:.2f}" for k, v in row["stages_ms"].items() if v > .01))
    busy = [x[0] for x, y in zip(samples, samples[1:]) if y[1]["tips"][0] - x[1]["tips"][0] > (b["tips"][0] - a["tips"][0]) / 8]
    slow = collections.defaultdict(list)
    for at, pid, what, took, cpu in map(str.split, open("/dev/shm/tallyguard-trial.log")):
        if busy and busy[0] < float(at) < busy[-1] + .5: slow[what].append((int(took), int(cpu), float(at) - busy[0]))
    if slow: print("  ", "; ".join(f"{k} n{len(v)} sum{sum(x[0] for x in v)} " + " ".join(f"{t}c{c}@{at:.1f}" for t, c, at in sorted(v)[-2:]) for k, v in slow.items()))
os.remove("/tmp/tallyguard-trial")
