#!/bin/bash
n=$(cat /tmp/trial-count 2>/dev/null || echo 0); echo $((n + 1)) > /tmp/trial-count; cd ../candidate
t() { taskset -c 0-30 ./trial.py "$@" 2>&1; }
case $n in
0) t k 12 x N N,S N,stay=3 N,stay=5 N,stay=7 N,sl N,S,sl N,gp N,pin N,S,nap=0 N,stay=7,nap=0 N,S,two=2 N,S,first=0 N,S,lo=1 N,S,sync=400 N,S,late=0 N,S,di=0,pk=200,rq=8;;
1) t q 10 x N N,S N,stay=7 N,S,sync=400 N,S,first=0;;
2) t m 8 x N N,stay=7 thrift=0;;
esac
