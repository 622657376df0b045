#!/usr/bin/env python3
import bisect,collections,glob,json,os,re,shutil,subprocess,sys,time
HERE=os.path.dirname(os.path.abspath(__file__)); C=collections.Counter
OLD,NEW=f'{HERE}/../../start/target/release/tallyguard',f'{HERE}/../target/release/tallyguard'
T='/dev/shm/tail.d/'; os.makedirs(T,exist_ok=True)
def secs(d): return d['secs']+d['nanos']/1e9
F={'kept':('node-kill','target="leader"\nfor_s=1',4),'empty':('node-kill','target="follower"\nfor_s=1\ndisk="empty"',4),
 'old2':('node-kill','target="any"\ncount=2\nfor_s=1\ndisk="old"',5),'pause':('node-pause','target="follower"\nfor_s=5',7),
 'pause2':('node-pause','target="leader"\ncount=2\nfor_s=5',8),'gwkill':('gateway-kill','for_s=1',3),'gwflap':('gateway-pause','for_s=3\nflap_s=0.3',4),
 'clone':('program-clone','programs=200\nclones=5',2),'crash':('program-crash','programs=3750\nfor_s=1\nreboot_over_s=5',7),'ppause':('program-pause','programs=200\nfor_s=2',4)}
for i in range(6):
    F[f'k{i}']=('node-kill',f'target={i}\nfor_s=1',5); F[f'p{i}']=('node-pause',f'target={i}\nfor_s=2',4); F[f's{i}']=('node-slow-disk',f'target={i}\nfor_s=2\ndelay_ms=50',4)
    F[f'P{i}']=('node-pause',f'target={i}\ncount=2\nfor_s=2',4); F[f'S{i}']=('node-slow-disk',f'target={i}\ncount=2\nfor_s=2\ndelay_ms=200',4); F[f'f{i}']=('node-pause',f'target={i}\nfor_s=3\nflap_s=0.3',4)
def plain(name,dur=None,warm=2):
    t=re.sub(r'warmup_s = \d+',f'warmup_s = {warm}',open(f'{HERE}/../workloads/{name}.toml').read())
    if dur: t=re.sub(r'duration_s = \d+',f'duration_s = {dur}',t)
    return t,None
def day(steps):
    t,at,ev=plain('bad-day')[0].split('[[fault]]')[0],2,[('calm',0,'')]
    for knobs,names in steps:
        for n in names.split():
            k,rest,d=F[n]; t+=f'[[fault]]\nat_s={at}.1\nkind="{k}"\n{rest}\n'; ev.append((n,at,knobs)); at+=d
    return re.sub(r'duration_s = \d+',f'duration_s = {at}',t),ev
def knobs(k):
    open(T+'k','w').write(' '.join((k.split(',') if k else [])+['0']*8)); os.chmod(T+'k',0o644); os.rename(T+'k',T+'knobs')
NM=[]; MAPS=set()
def name(rest):
    s=rest.split(None,1)[-1].rsplit(' (/',1)[0].rsplit(' ([',1)[0]; ip=int(rest.split()[0],16); m=[ip-a+o for a,b,o in MAPS if a<=ip<b]
    if m:
        if not NM:
            f=[l.split() for l in os.popen(f'readelf -lW {NEW}-node') if 'R E' in l][0]; d=int(f[2],16)-int(f[1],16)
            NM.extend((int(l[:16],16)-d,l[19:].strip()) for l in os.popen(f'nm -nC {NEW}-node') if l[17] in 'tT')
        s=NM[bisect.bisect(NM,(m[0],'~'))-1][1]
    elif 'libc' in rest and 'unknown' in s: s='libc'
    return re.sub(r'::h[0-9a-f]{16}.*|\.llvm.*|::<.*|::\{.*','',s).split('::')[-1][:16]
def kids(p):
    out=[]
    for f in glob.glob(f'/proc/{p}/task/*/children'):
        try: out+=open(f).read().split()
        except OSError: pass
    return out+[x for k in out for x in kids(k)]
def run(label,binary,w,args='',trace=False,pre='',detail=22,syms=4,knob='',brk=True):
    text,ev=w; open(T+'w.toml','w').write(text); knobs(knob); d='/tmp/tail-run'; shutil.rmtree(d,ignore_errors=True); os.mkdir(d); began=time.time()
    cmd=pre.split()+[binary,'bench',T+'w.toml','--json','--results',T+'r.json','--dir',d]+args.split()+(['--keep']+['--breakdown']*brk if trace else ['--keep'])
    p=subprocess.Popen(cmd,stdout=open(T+'out','w'),stderr=open(T+'err','w')); zero=pf=None; fds={}; seen=C(); S=[]; scan=0; todo=list(ev or [])
    while p.poll() is None:
        time.sleep(.01 if trace else .2); now=time.monotonic()
        if not zero:
            m=re.search(r'ZERO (\S+)',open(T+'err').read())
            if not m: continue
            zero=float(m[1])
            if trace: pf=subprocess.Popen(f'exec perf record -a -B -N -k CLOCK_MONOTONIC -m 1024 -e cpu-clock/period=2000000/I -e block:block_rq_issue -e block:block_rq_complete -o {T}perf',shell=True,stderr=subprocess.DEVNULL)
        if todo and now>zero+todo[0][1]: knobs(todo.pop(0)[2])
        if not trace: continue
        if now>scan:
            scan=now+1
            for k in kids(p.pid):
                try:
                    if k not in fds: fds[k]=os.open(f'/proc/{k}/schedstat',0)
                    seen[k]+=1
                    if seen[k]<3: MAPS.update(tuple(int(x,16) for x in m) for m in re.findall(r'(\w+)-(\w+) r-xp (\w+).*(?:memfd|-node)',open(f'/proc/{k}/maps').read()))
                except OSError: pass
        row={}
        for k,fd in fds.items():
            try: row[k]=int(os.pread(fd,99,0).split()[1])
            except OSError: pass
        S.append((time.monotonic(),row))
    if pf: pf.send_signal(2); pf.wait()
    try: r=json.load(open(T+'out')); x=r['writes']; R=json.load(open(T+'r.json'))['results']
    except Exception: print(label,'FAILED',open(T+'err').read()[-300:]); return
    print(f"{label}: p50 {x['p50_ms']:.2f} p99 {x['p99_ms']:.1f} 3n {x['p999_ms']:.1f} 5n {x.get('p99999_ms',0):.1f} max {x['max_ms']:.0f} fail {x['failed']}+{r['reads']['failed']} cpu {r['mesh']['cpu_us_per_write']:.1f} fleet {r.get('fleet_cpu_us_per_write',0):.1f} el {r['mesh']['elections']} rejoin {r['mesh'].get('rejoin_s')} late {r['fleet_late_p99_ms']:.1f} fl {r['floor']['p50_ms']:.2f} v{r['violations']} {time.time()-began:.0f}s",*re.findall(r'wrote (\d+ MB in \d+)',open(T+'err').read())[:1],flush=True)
    if not ev and not trace:
        for s in r.get('slowest',[])[:1]: print('  at',s['at_s'],s['faults'],s['stalled_ms'])
        return r,R
    W=R['fleet']['writes']['seconds']; ev=ev or [('s',s,'') for s in range(0,len(W),2)]; rows=[]
    B=R['fleet']['breakdown']['slowest']; slow={x['at']['secs']:x for x in R['fleet']['slowest'] if secs(x['wait'])}
    for (n,a,k),(_,b,_) in zip(ev,ev[1:]+[(0,len(W),0)]):
        over=lambda ms:sum(c for s in W[a:b] for v,c in s['counts'] if v>ms*1000)
        top=sorted((slow[s] for s in range(a,b) if s in slow),key=lambda x:-secs(x['wait']))
        rows.append((f"{n}@{a}[{k}] {over(12)}/{over(25)}/{over(35)} max {','.join(str(s['longest']//1000) for s in W[a:b])}",a,[(zero+secs(x['at']),secs(x['wait'])) for x in top[:1] if trace and secs(x['wait'])*1e3>detail]))
    ST=R['mesh']['stalls']; print('stalls',dict(C(s['suspect'] for s in ST)))
    if not trace:
        G=collections.defaultdict(list)
        for l,_,_ in rows: m=re.match(r'(\w+)@\d+(\S+) (\d+)/(\d+)/\d+ max (.*)',l); x=list(map(int,m[5].split(',')))[m[1]=='old2':]; G[m[1]+m[2]].append(f'{max(x)}({m[3]})')
        for k in sorted(G): print(k,*G[k])
        rows=[]
    rows=[r_ for r_ in rows if r_[2] or r_[0][1].isdigit()]
    D=sorted((s for s in ST if s['suspect']=='disk'),key=lambda s:-secs(s['length']))[:14]
    for s in D: a=secs(s['within']['start']); rows.append((f"DISK {[e for e in ev if e[1]<=a][-1][:2]} {a:.1f}",int(a),[(zero+a,secs(s['length']))]*trace))
    wins=sorted(w for r_ in rows for w in r_[2]); E=[]; turns=[]
    if wins:
        spans=[]
        for t,w in wins:
            if spans and t-.2<=spans[-1][1]: spans[-1][1]=max(spans[-1][1],t+w+.01)
            else: spans.append([t-.2,t+w+.01])
        o=subprocess.run(['perf','script','-i',T+'perf','--time',' '.join(f'{a:.4f},{b:.4f}' for a,b in spans),'-F','sw:comm,pid,tid,cpu,time,event,ip,sym,dso','-F','trace:comm,pid,tid,cpu,time,event,trace'],capture_output=True,text=True,errors='replace')
        for l in o.stdout.splitlines():
            m=re.match(r'\s*(.*?)\s+(-?\d+)/(-?\d+)\s+\[(\d+)\]\s+([\d.]+):\s+(\S+):\s+(.*)',l)
            if m: E.append((float(m[5]),m[1],m[2]==m[3],int(m[4]),m[6],m[7]))
        if not E: print(o.stderr[-200:],o.stdout[:200])
    print('knobs seen',len({m for f in glob.glob(d+'/**/node.log',recursive=True) for m in re.findall('KNOBS (.*?) END',open(f).read())}))
    for f in glob.glob(d+'/**/node.log',recursive=True):
        for m in re.findall(r'TURN (.*?) END',open(f,errors='replace').read()): v=m.split(); turns.append((float(v[0]),*map(int,v[1:])))
    show=lambda u:f"{u[1]}c{u[2]}{'door peer input poll out flush review'.split()[max(range(7),key=lambda i:u[3+i])]}"
    for line,a,ws in rows:
        print(line)
        for t,w in ws:
            st=B.get(str(int(t-zero)),[0,{'stages':[]}])[1]['stages']; cpu,sym,op,mb,out=C(),C(),C(),C(),{}
            for u,comm,main,c,e,rest in E:
                if not t-.02<=u<=t+w: continue
                if e.startswith('cpu'):
                    if u<t or comm.startswith('swapper'): continue
                    cpu[re.sub(r'[\d/:\s-]+','',comm.replace('tallyguard','tg'))[:8]+('*' if main else '')]+=1
                    if main and 'node' in comm or comm=='log writer': sym[name(rest)]+=1
                    continue
                m=re.match(r'\S+ (\S+) .*?\) (\d+) \+ (\d+)',rest); kind=m[1][0]; key='F' if kind=='F' else m[2]
                if 'issue' in e: out[key]=u; mb[kind]+=int(m[3])/2048
                elif key in out: op[kind]=max(op[kind],u-out.pop(key))
            i,j=bisect.bisect(S,(t,))-1,min(len(S)-1,bisect.bisect(S,(t+w,)))
            rq=sorted(((v-S[i][1].get(k,v))//10**6 for k,v in S[j][1].items()),reverse=True)[:3]
            hv=[f"{s['suspect'][:4]}{secs(s['length'])*1e3:.0f}" for s in R['mesh']['stalls'] if secs(s['within']['start'])<t+w-zero and secs(s['within']['end'])>t-zero][:3]
            print(f" +{t-zero-a:.2f} {w*1e3:.0f}=",*(f'{n}{v//1000}' for n,v in zip('late host ag agl gw gwl node rnd sync'.split(),st) if v>2500),'|',*(f'{k}{v*.002/w:.1f}' for k,v in cpu.most_common(7) if v*.002/w>.3),'|rq',*rq,'|',*(f'{k}{v*1e3:.0f}ms/{mb[k]:.0f}M' for k,v in op.items()),'|',*map(show,sorted((u for u in turns if t<u[0]<t+w),key=lambda u:-u[1])[:3]),*hv,'|',*(f'{k}:{v}' for k,v in sym.most_common(syms) if v>2))
            ops=[]; out={}
            for u,comm,main,c,e,rest in E:
                if not t-.2<=u<=t+w+.01 or e.startswith('cpu'): continue
                m=re.match(r'\S+ (\S+) .*?\) (\d+) \+ (\d+)',rest); kind=m[1][0]; key='F' if kind=='F' else m[2]
                if 'issue' in e: out[key]=(u,m[1],int(m[3])//2,re.sub(r'[\d/:\s-]+','',comm)[:9])
                elif key in out: o=out.pop(key); ops.append((u-o[0],*o))
            L=max((o for o in ops if o[1]+o[0]>t),default=[0])
            if L[0]>.005 or line[0]=='D' and L[0]:
                fl,bf=C(),C()
                for o in ops:
                    if o[1]<L[1]+.001 and o[1]+o[0]>L[1]: fl[o[2]+':'+o[4]]+=o[3]
                    if o[1]<L[1]: bf[o[2][0]+':'+o[4]]+=o[3]
                print(f"   long {L[2]} {L[3]}K {L[4]} {L[0]*1e3:.0f}ms with",*(f'{k}{v}' for k,v in fl.most_common(4)),'before',*(f'{k}{v}' for k,v in bf.most_common(4)))
    if trace: print('turns',*(f'{u[0]-zero:.1f}:{show(u)}' for u in sorted(sorted((u for u in turns if zero<u[0]<zero+len(W)),key=lambda u:-u[2])[:14])))
    shutil.rmtree(d,ignore_errors=True)
    if pf: os.remove(T+'perf')
    return r,R
exec(sys.argv[1])
