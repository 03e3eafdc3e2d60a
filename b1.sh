#!/bin/bash
# One trial a run.
n=$(cat ../n 2>/dev/null || echo 0); echo $((n+1)) > ../n
export ABLATE=shed-jammed
case $n in
0) K_pass=0 ./runs.py ./fl t75:701-710 s75:701-708 town-air-full:701-704 > a &
   K_pass=30 ./runs.py ./fl t75:701-710 > b; wait; cat a b ;;
1) K_pass=30 K_steady=2.7 ./runs.py ./fl t75:701-708 s75:701-708 town-air-full:701-706 > a &
   K_pass=0 K_quiet=0 ./runs.py ./fl t75:701-706 town-air-full:701-704 > b; wait; cat a b ;;
2) K_pass=0 ./runs.py ./fl far-crowd:701-732 shelter:701-720 ;;
esac
