B=$1
$B bench w.toml --json --log error --mesh-cores 14 --gateways 8 --breakdown > r.json & p=$!
u() { awk '/^Udp: [0-9]/{print $2}' /proc/net/snmp; }
while a=$(u); sleep .2; [ $(( $(u) - a )) -lt 110000 ] && kill -0 $p; do :; done; sleep 1.5
perf record -q -m 4096 -C 0-13 -e raw_syscalls:sys_enter --filter 'id!=24 && id!=271' -e raw_syscalls:sys_exit --filter 'id!=24 && (id!=271 || ret>0)' -o /dev/shm/speed-t.data -- sleep 0.3
wait $p
python3 -c "
import json;r=json.load(open('r.json'));print(r['writes']['p50_ms'])"
perf script -i /dev/shm/speed-t.data -F comm,pid,tid,cpu,time,event,trace --comms "5,tallyguard-node,log writer,client io" > t.txt; rm /dev/shm/speed-t.data
