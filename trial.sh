#!/bin/bash
n=$(cat /tmp/trial-count 2>/dev/null || echo 0); echo $((n + 1)) > /tmp/trial-count; cd ../candidate
t() { taskset -c 0-30 ./trial.py "$@" 2>&1; }
case $n in
0) t kb 4 5 1,H 1,H,S 1,T 1,T,S 2 2,si=0 2,S 2,S,Z 2,S,rt 2,S,pin 2,S,sl 2,S,sa 2,si=0,pin 2,si=0,sl 1,H,S,pin 1,H,S,sl 1,H,S,Z 1,T,S,pin 2,S,pk=100 2,S,rq=20 2,S,lo=1 2,S,first=1 2,S,fly=4;;
1) t qb 4 5 x si=0 S S,pk=150 S,di=0 S,lo=1 S,sync=0 S,pin S,sl S,rt S,Z S,first=1 S,spin=100 pk=150,di=0;;
2) t mb 5 x 5 easy=700 S sl rt Z fly=4 Z,sl,fly=4;;
esac
