import re,collections
from statistics import mean,median
N={18:'pwrite',75:'fdatasync',332:'statx',202:'futex',44:'send',45:'recv',232:'epoll',281:'epoll',271:'ppoll',1:'write',0:'read',230:'sleep',307:'sendmm',299:'recvmm'}
T=collections.defaultdict(list)
for l in open('t.txt'):
    m=re.match(r'\s*(.*?)\s+(\d+)/(\d+)\s+\[(\d+)\]\s+([\d.]+):\s+raw_syscalls:sys_(\w+): NR (\d+) (?:= (\S+)|\((\w+))',l)
    if m: T[m[1],m[2],m[3]].append((float(m[5])*1e6,m[6],N.get(int(m[7]),m[7]),m[8] or m[9]))
seen=collections.Counter()
for k,e in sorted(T.items(),key=lambda x:-len(x[1])):
    if len(e)<300: continue
    D=collections.defaultdict(list);G=collections.defaultdict(list);line=[]
    for a,b in zip(e,e[1:]):
        if a[1]=='enter': D[b[2]].append(b[0]-a[0]); line.append(f'{b[2]}{"#"+a[3] if b[2] in("send","recv") else ""}={b[3]}[{b[0]-a[0]:.0f}]')
        else: G[b[2]].append(b[0]-a[0]); line.append(f'{b[0]-a[0]:.0f}'+'P'*(b[2]=='ppoll'))
    seen[k[0]]+=1
    if seen[k[0]]>2 and k[0]=='5': continue
    print(k[0][:3],k[1][-2:],'; '.join(f'{n} x{len(g)/300:.1f} {mean(g):.0f}+{mean(D[n] or [0]):.0f}/{median(D[n] or [0]):.0f}' for n,g in G.items() if len(g)>60))
    pass
