#!/bin/bash
# One trial a run.
n=$(cat ../n 2>/dev/null || echo 0); echo $((n+1)) > ../n
case $n in
0) ./runs.py ./fl t75:701-710 s75:701-710 town-air-full:701-706 town-air:701-706 ;;
1) ./fl scenario new /tmp/mixed --preset tidewater-mixed --seed 1 >/dev/null
   K_late=6 timeout 420 ./gap -sample 200 -steps 3 /tmp/mixed > o 2> t
   head -2 o | cut -c1-190; grep -E '^  (waiting|save|node q)' o | tr -s ' '; grep 'was last' -A1 o | cut -c1-170 | grep -v '^--'
   echo crowded $(grep -c ^C t) late $(grep ^L t | cut -d' ' -f2 | sort -u | wc -l) $(grep ^L t | awk '{print $NF}' | sort | uniq -c | sort -nr | head -5)
   for p in $(grep ^L t | sort -k3.2nr | awk '!s[$2]++{print $2}' | head -2); do grep $p t | cut -d' ' -f3- | head -7; echo; done ;;
2) ./runs.py ./fl far-crowd:701-732 shelter:701-720 ;;
esac
