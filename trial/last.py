#!/usr/bin/env python3
"""Each call does the next part: the whole bad day, and then fault workloads beside ../start."""
import json,os,re,subprocess
n=int(open('/tmp/n').read()) if os.path.exists('/tmp/n') else 0
open('/tmp/n','w').write(str(n+1))
os.environ['GLIBC_TUNABLES']='glibc.malloc.hugetlb=1:glibc.malloc.top_pad=67108864:glibc.malloc.tcache_count=256:glibc.malloc.mxfast=0'
def run(side,name,args=''):
    w=f'../shared/workloads/{name}.toml'
    if name!='bad-day':
        w='/tmp/w.toml'; open(w,'w').write(re.sub(r'warmup_s = \d+','warmup_s = 3',open(f'../candidate/workloads/{name}.toml').read()))
    p=subprocess.run([f'../{side}/target/release/tallyguard','bench',w,'--json','--results','/tmp/r.json']+args.split(),capture_output=True,text=True)
    try: r=json.loads(p.stdout); x=r['writes']
    except Exception: print(side,name,'FAILED',p.stderr[-250:]); return
    print(side[:4],name,args,*(x.get(k) for k in 'acked p50_ms p99_ms p999_ms p99999_ms max_ms'.split()),'fail',x['failed'],r['reads']['failed'],'v',r['violations'],'late',r['fleet_late_p99_ms'],'rejoin',r['mesh']['rejoin_s'],'boots',*(r.get('boots',{}).get(k) for k in ('p99_ms','storm_s')),'rc',p.returncode,flush=True)
    return r
if n==0:
    r=run('candidate','bad-day'); print(r.get('failures'),r['mesh'].get('cpu_us_per_write'),r['floor']['p50_ms'],r['reads']['max_ms'])
    for s in r['slowest']: print(round(s['wait_ms']),s['at_s'],*(f'{k[:7]}{v:.0f}' for k,v in s['stalled_ms'].items()))
    R=json.load(open('/tmp/r.json'))['results']; W=R['fleet']['writes']['seconds']
    for i in range(10):
        print(R['faults'][i]['kind'],*(f"{max(s['longest'] for s in W[a:a+20])//1000}({sum(c for s in W[a:a+20] for v,c in s['counts'] if v>50000)})" for a in range(14+20*i,600,200)))
    print('over50',sum(c for s in W for v,c in s['counts'] if v>50000),str(r.get('stalls'))[:400])
for name,scale in {1:[('failover',1)],2:[('zone-outage',.25)],3:[('far-zone-freeze',.1),('two-nodes',.25)],4:[('gateways',.25),('stutter',.25)],5:[('restart',.25)]}.get(n,[]):
    for side in ('start','candidate'): run(side,name,f'--scale {scale}')
