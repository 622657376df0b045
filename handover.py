import subprocess,os,sys,tempfile,statistics as st,shutil,time
if not os.path.exists("target/release/examples/many_connections"): sys.exit(0)
d=tempfile.mkdtemp(dir="/var/tmp"); os.chmod(d,0o777)
for f in ("tallyguard","tallyguard-node","tallyguard-platform","examples/many_connections"): shutil.copy("target/release/"+f,d)
os.chdir(d)
dev=subprocess.Popen("./tallyguard dev --dir mesh".split(),stdout=subprocess.PIPE,text=True)
while not dev.stdout.readline().startswith("ready"): assert dev.poll() is None
S="CREATE TABLE items (k INTEGER PRIMARY KEY, n, filling); WITH RECURSIVE keys (k) AS (SELECT 0 UNION ALL SELECT k + 1 FROM keys LIMIT 20000) INSERT INTO items SELECT k, 0, randomblob(16) FROM keys"
p=subprocess.Popen("./tallyguard run ./many_connections --mesh mesh --volume v --disk disk --".split()+[S],stdin=subprocess.PIPE,stdout=subprocess.PIPE,text=True,bufsize=1)
p.stdout.readline()
r={}
for _ in range(5):
  for style in ("statement","closure"):
    for n,t in [(1,1),(64,1),(64,2),(64,3),(64,4),(64,8),(64,20001),(64,20003)]:
        print(style,"add",n,400,20000,t,file=p.stdin); r.setdefault((style,n,t),[]).append((len(p.stdout.readline().split())-1)*2.5)
for k,v in r.items(): print(*k,int(st.median(v)),int(min(v)),int(max(v)))
p.stdin.close(); p.wait(); dev.terminate(); dev.wait(); shutil.rmtree(d)
