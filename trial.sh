#!/bin/bash
n=$(cat /tmp/trial-count 2>/dev/null || echo 0); echo $((n + 1)) > /tmp/trial-count; cd ../candidate
t() { taskset -c 0-30 ./trial.py "$@" 2>&1; }
case $n in
0) t k 10 x N N,slow=0 N,Z N,1 N,1,Z N,two=2 N,ll N,sl N,gb N,gb,sl N,pin N,pin,sl N,rt N,tips=8192 N,nap=0 N,spin=0;;
1) t k 10 x N N,ds=0 N,first=0 N,first=2 N,lo=3 N,di=0 N,di=0,pk=150,rq=6 N,sync=400 N,thrift=0 N,dbl=96 N,survey=4000 N,survey=25000 N,late=0 N,fly=5 N,pf=0 N,df=1;;
esac
