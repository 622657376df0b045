#!/usr/bin/env python3
import json,os,re,subprocess,sys,time,threading
def wl(name,dur=None,squeeze=None,keep=None):
    t=open(f'{HERE}/../workloads/{name}.toml').read()
    t=re.sub(r'warmup_s = \d+','warmup_s = 2',t)
    if squeeze:
        head,*fs=t.split('[[fault]]'); fs=[fs[i] for i in keep] if keep else fs[:10]
        t=head; at=3
        for f in fs:
            t+='[[fault]]'+re.sub(r'at_s = \d+',f'at_s = {at}',f).replace('for_s = 15','for_s = 5')
            at+=squeeze+(5 if 'reboot' in f or 'count = 2' in f else 0)
        dur=at
    if dur: t=re.sub(r'duration_s = \d+',f'duration_s = {dur}',t)
    p=f'/tmp/relays-w{os.getpid()}.toml'; open(p,'w').write(t); return p
HERE=os.path.dirname(os.path.abspath(__file__))
def gateways(parent):
    out=[]
    for t in os.listdir(f'/proc/{parent}/task'):
        try:
            for p in open(f'/proc/{parent}/task/{t}/children').read().split():
                if open(f'/proc/{p}/cmdline').read().split('\0')[1:2]==['gateway']: out.append(p)
        except OSError: pass
    return out
def run(label,binary,w,args,knobs='',perf=False):
    open('/tmp/relay-knobs','w').write(knobs); res=f'/tmp/relays-r{os.getpid()}.json'
    p=subprocess.Popen(['taskset','-c','0-30',binary,'bench',w,'--json','--results',res]+args.split(),env={**os.environ,'KNOBS':knobs},stdout=subprocess.PIPE,stderr=open('/tmp/relays-err','w'))
    S=[];pf=None
    while p.poll() is None:
        time.sleep(.25)
        try:
            g=gateways(p.pid); v=[open(f'/proc/{x}/schedstat').read().split() for x in g]
            S.append((time.time(),sum(int(x[0]) for x in v),sum(int(x[2]) for x in v)))
            if perf and not pf and len(S)>5 and S[-1][1]-S[-5][1]>5e8:
                pf=subprocess.Popen(f'sleep 1.5; perf record -o /tmp/relays-perf -g -F 5000 -p {",".join(g[:2])} -- sleep 2',shell=True,stderr=subprocess.DEVNULL)
        except OSError: pass
    try: r=json.loads(p.stdout.read()); x=r['writes']
    except Exception: print(label,'FAILED',open('/tmp/relays-err').read()[-300:]); return
    c,wk=max([((b[1]-a[1])/(b[0]-a[0])/1e3,(b[2]-a[2])/(b[0]-a[0])) for a,b in zip(S,S[16:])] or [(0,0)])
    print(f"{label}: p50 {x['p50_ms']:.2f} p99 {x['p99_ms']:.1f} 999 {x['p999_ms']:.0f} 5n {x.get('p99999_ms',0):.0f} max {x['max_ms']:.0f} fail {x['failed']}+{r['reads']['failed']} cpu {r['mesh']['cpu_us_per_write']:.1f} gw {c/x['per_s']:.1f} wk {wk/1e3:.1f}k late {r['fleet_late_p99_ms']:.1f} fl {r['floor']['p50_ms']:.2f} h {r['hedges']['by_agents']}/{r['hedges']['by_gateways']} v{r['violations']}",flush=True)
    return json.load(open(res))['results']
def secs(d): return d['secs']+d['nanos']/1e9
def faults(R):
    if not R: return
    fs=[{'kind':'calm','at_s':0}]+R['faults']; W=R['fleet']['writes']['seconds']; B=R['fleet']['breakdown']['slowest']
    print('fault >25 >50 | +s: late host ag aglink gw gwlink node round sync')
    for f,g in zip(fs,fs[1:]+[{'at_s':len(W)+1}]):
        rg=range(max(0,int(f['at_s'])-1),min(len(W),int(g['at_s'])-1))
        over=lambda ms:sum(n for s in rg for v,n in W[s]['counts'] if v>ms*1000)
        top=sorted((B[str(s)] for s in rg if str(s) in B),key=lambda b:-sum(b[1]['stages']))[:3]
        top=[b for i,b in enumerate(top) if i==0 or sum(b[1]['stages'])>30000]
        if not B:
            sl=sorted((x for x in R['fleet']['slowest'] if x['at']['secs'] in rg),key=lambda x:-secs(x['wait']))[:2]
            print(f['kind'],over(25),over(50),*(f"|{secs(x['at'])-f['at_s']:.2f}: {secs(x['wait'])*1e3:.0f} late {secs(x['late'])*1e3:.0f}" for x in sl)); continue
        print(f['kind'],over(25),over(50),f"max{max([W[s]['longest'] for s in rg] or [0])//1000}",*(f"|{secs(b[0])-f['at_s']:.2f}: "+' '.join(str(v//1000) for v in b[1]['stages']) for b in top))
    st=R['mesh'].get('stalls',[])
    def d(s):
        return s['suspect'],[secs(s['within']['start']),secs(s['length'])]
    try: print('stalls',*(f"{n[:6]}@{ds[0]:.1f}:{ds[1]*1e3:.0f}" for n,ds in sorted(map(d,st),key=lambda s:-s[1][1])[:14]))
    except Exception: print(str(st)[:200])
def hogs(f):
    p=subprocess.Popen('exec perf record -a -F 100 -o /dev/shm/relays-all -- sleep 500',shell=True,stderr=subprocess.DEVNULL); f(); p.send_signal(2); p.wait()
def show_hogs():
    import collections
    B=collections.defaultdict(collections.Counter); t0=None
    for l in subprocess.run('perf script -i /dev/shm/relays-all -F comm,cpu,time',shell=True,capture_output=True,text=True).stdout.splitlines():
        m=re.match(r'\s*(.*?)\s+\[(\d+)\]\s+([\d.]+):',l)
        if not m or m[1].startswith('swapper'): continue
        t0=t0 or float(m[3]); B[int((float(m[3])-t0)*10)][re.sub(r'[\d/:-]+','',m[1]).replace(' ','')[:9] if int(m[2])<11 else 'F']+=1
    tot=lambda b:sum(B[b].values())-B[b]['F']; ks=sorted(B)[100:-30]; o=sorted(ks,key=tot); pick=[o[len(o)//2]]
    for b in o[::-1]:
        if len(pick)<20 and all(abs(b-x)>3 for x in pick): pick.append(b)
    for b in pick[:1]+sorted(pick[1:]): print(b/10,tot(b),*(f'{k}:{v}' for k,v in B[b].most_common(7)))
def prof(extra):
    o=subprocess.run(f'perf report -i /tmp/relays-perf --stdio -g none --sort sym {extra} 2>/dev/null',shell=True,capture_output=True,text=True).stdout
    rows=[(l.split()[0],re.split(r'\[[k.]\] ',l)[-1].split('  ')[0].strip()) for l in o.splitlines() if '%' in l and not l.startswith('#')]
    print(' '.join(f"{a[:-2]}:{b.split('::')[-1][-22:] if '::' in b else b[:24]}" for a,b in rows)[:1900])
OLD,NEW=f'{HERE}/../../start/target/release/tallyguard',f'{HERE}/../target/release/tallyguard'
FULL,QUARTER,BAD='--mesh-cores 14 --gateways 8 --host-disk none','--mesh-cores 12 --gateways 4 --scale 0.25','--breakdown'
if len(sys.argv)>1: exec(sys.argv[1]); sys.exit()
n=int(open('/tmp/n').read()) if os.path.exists('/tmp/n') else 0
open('/tmp/n','w').write(str(n+1))
jobs=open(f'{HERE}/jobs').read().strip().split('\n')
if n<len(jobs): exec(jobs[n])
