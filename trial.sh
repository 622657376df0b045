#!/bin/bash
n=$(cat /tmp/trial-count 2>/dev/null || echo 0); echo $((n + 1)) > /tmp/trial-count; cd ../candidate
t() { taskset -c 0-30 ./trial.py "$@" 2>&1; }
old() { BIN=../start/target/release/tallyguard GLIBC_TUNABLES=glibc.malloc.hugetlb=1:glibc.malloc.top_pad=67108864:glibc.malloc.tcache_count=256:glibc.malloc.mxfast=0 t "$@"; }
export BASE=tol=500
case $n in
0) old q 3; t qb 3 OLD x heavy=9999 A A,F A,F,si=0 A,F,S A,S B B,F B,F,si=0 B,F,S B,F,S,nap=0 B,L,S C,L,S C,F,S A,L,S,linger=250 B,F,S,sync=0 B,F,S,copies=0,survey=50000 B,F,S,tol=0 B,F,S,slow=0 B,F,S,slack=3000 B,F,S,heavy=9999;;
1) old k 3; t kb 3 OLD x H A A,H A,F A,F,S A,S A,F,S,H A,S,H B B,S B,F,S B,F,S,H B,S,H B,L,S C,S C,L,S B,S,nap=0 B,S,lead=1 B,S,slack=3000 B,S,slow=0 B,S,copies=0,survey=50000;;
2) t mb 3 OLD x easy=700 easy=1100 A,F B B,S C,S C,F,S C,L slack=3000 tol=0;;
3) s=../shared/skeleton; $s/one-machine target/skeleton/release/skeleton coordinator 400000 8 14 400 5000 330; lscpu | grep 'Model name'; python3 disk.py;;
esac
