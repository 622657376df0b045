#!/bin/bash
n=$(cat /tmp/trial-count 2>/dev/null || echo 0); echo $((n + 1)) > /tmp/trial-count; cd ../candidate
t() { taskset -c 0-30 ./trial.py "$@" 2>&1; }
case $n in
0) t kb 4 x sync=0 thrift=0 Y Y,2 Y,1,H Y,1,T Y,2,Z Y,2,Z,late=0,survey=100000 Y,2,nap=0 Y,2,nap=2,spin=0 Y,2,spin=0 Y,2,ds=1 Y,2,first=1 Y,2,pf=0 Y,2,df=1 Y,2,pin Y,2,rt Y,2,sa Y,2,yi=0 Y,2,pk=100,di=0 Y,2,pk=600 Y,2,fly=6 Y,2,fly=99,net=99;;
1) sed 's/^duration_s.*/duration_s = 4/; s/^warmup_s.*/warmup_s = 1/' workloads/keyhold.toml > w.toml; printf sync=0,thrift=0,two=1 > /dev/shm/speed-trial; taskset -c 0-30 bash tr.sh target/release/tallyguard 2>/dev/null; python3 tl.py;;
2) printf glibc.malloc.hugetlb=1:glibc.malloc.top_pad=16777216 > /dev/shm/speed-tun; t kb 4 x Y,2 Y,2,pf=0; rm /dev/shm/speed-tun;;
3) t k 5 x Y Y,2 Y,1,H Y,1,T Y,1,H,pk=600 Y,2,first=1 Y,2,first=1,lo=1 Y,2,pin Y,2,rt;;
esac
