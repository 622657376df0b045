#!/bin/bash
# Each call runs the next trial.
n=$(cat trial.count 2>/dev/null || echo 0); echo $((n+1)) > trial.count
t() { timeout 25 taskset -c "$1" python3 trial.py "${@:2}" 2>&1 | grep -v -- --mesh; }
case $n in
0) t 0-31 4 n=0,a=0,c=0 a=0,c=0 c=0 x three=1 three=1,c=0 three=1,c=0,a=0 ;;
1) for cores in 28-31 24-31 16-31; do t $cores 3 n=0,a=0,c=0 x three=1; done ;;
2) touch /dev/shm/lone-trial; SETTINGS="x n=0,a=0,c=0 few=17 three=1 three=1,few=17 x" timeout 35 $(find target/release/ -name 'https_limiter-*' -type f -executable) 1 2>&1 | grep ratio ;;
esac
