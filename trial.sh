#!/bin/bash
# Each call runs the next trial.
n=$(cat trial.count 2>/dev/null || echo 0); echo $((n+1)) > trial.count
t() { timeout 25 python3 trial.py "$@" 2>&1 | grep -v -- --mesh; }
case $n in
0) t 3 x H H,nap=0 H,own=1 H,inl=1 H,own=1,inl=1 H,cores=1 H,cores=2 H,cores=4 H,copies=0 H,lead=1 ;;
1) t 3 H H,c=2000 H,c=2000,yield=0 H,a=2000 H,n=2000 H,n=300 H,d=2000 H,c=2000,a=2000 H,c=2000,a=2000,n=2000 H,c=2000,a=2000,n=2000,own=1,inl=1 c=2000,a=2000,n=2000 ;;
2) t trace x; t trace heavy=0,tol=300 ;;
3) lscpu | grep 'Model name'; cc -O2 bindings/bench/floor.c -o floor && ./floor /tmp 300 ;;
4) timeout 20 python3 appends.py ;;
esac
