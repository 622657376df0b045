#!/usr/bin/env python3
import json,os,re,subprocess,sys
os.environ['GLIBC_TUNABLES']='glibc.malloc.hugetlb=1:glibc.malloc.top_pad=67108864:glibc.malloc.tcache_count=256:glibc.malloc.mxfast=0'
for job in sys.argv[2:]:
  name,scale,*sides=job.split(':')
  for side in sides or ('start','candidate'):
    w=f'/tmp/{name}.toml'; open(w,'w').write(re.sub(r'warmup_s = \d+','warmup_s = 3',open(f'../candidate/workloads/{name}.toml').read()))
    p=subprocess.run([f'../{side}/target/release/tallyguard','bench',w,'--json','--results',w+'.json','--scale',scale,'--dir',sys.argv[1]],capture_output=True,text=True)
    try: r=json.loads(p.stdout); x=r['writes']
    except Exception: print(side,name,'FAILED',p.stderr[-250:],flush=True); continue
    try: top=[f'{v//1000}@{i}' for v,i in sorted(((s['longest'],i) for i,s in enumerate(json.load(open(w+'.json'))['results']['fleet']['writes']['seconds'])),reverse=True)[:5]]
    except Exception: top=[]
    print(side[:4],name,scale,*(round(x[k],1) for k in 'p50_ms p99_ms p999_ms max_ms'.split()),'fail',x['failed'],'v',r['violations'],'late',r['fleet_late_p99_ms'],'rejoin',r['mesh']['rejoin_s'],'boots',*((r.get('boots') or {}).get(k) for k in ('p99_ms','max_ms')),'rc',p.returncode,*top,*[s['stalled_ms'] for s in r.get('slowest',[])[:1]],flush=True)
