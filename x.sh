#!/bin/bash
# x.sh SCEN 'ENV=.. bin' ...
s=$1; shift; i=0; W=/tmp/w; rm -rf $W/m* $W/d*
for v in "$@"; do i=$((i+1)); (env $v drill $W/$s --out $W/m$i --keep --data $W/d$i >$W/m$i.log 2>&1) & done; wait; i=0
for v in "$@"; do i=$((i+1)); python3 - "$s $v" $W/m$i <<'P'
import json,sys
m=json.load(open(sys.argv[2]+'/machines.json'))[0]; r=json.load(open(sys.argv[2]+'/report.json')); e=1e6/m['hand_overs']
print('%s: %.1f = %.1f + %.1f  p50 %.3f p99 %.3f air %.3f %.1fMB busy %.2f'%(sys.argv[1],e*(m['nodes_cpu_s']+m['harness_cpu_s']),e*m['nodes_cpu_s'],e*m['harness_cpu_s'],r['spread_p50_s'],r['spread_p99_s'],r.get('airtime_ratio',0),m['most_node_resident_mb'],m['busiest_cpu_share']))
P
find $W/d$i -name '*.log' | xargs grep -h '^ZZ 4' | sort -k3n | awk '{l[NR]=$0} END{if(NR)for(i=1;i<=10;i++)print l[int(i*(NR-1)/10)]}'
done
