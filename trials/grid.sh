# grid.sh CHECKOUT_WITHOUT_THE_CURE END_EPOCH_SECOND: the grid through pauses, and then the CPU of surviving two.
. "$(dirname "$0")/lanes.sh" 714260
left() { echo $((end - $(date +%s))); }; end=$2
a=0-15 b=16-31; ((round % 2)) || { a=16-31 b=0-15; }
grid() { CHECK=1 HOUR=1 timeout -k 5 -s INT 200 taskset -c $3 python3 -u trials/gridrun.py "$2" $seed 88 pause@46.05,pause@60.05,pause@74.05 $4 >"$out/$1" 2>&1; echo "rc=$?" >>"$out/$1"; }
if (($(left) > 120)); then
  grid without "$(cd "$1"; pwd)" $a 11500 & grid with "$PWD" $b 11700 & wait
  for g in without with; do echo "$g: right $(grep -o ' right;' "$out/$g" | wc -l) wrong $(grep -c WRONG "$out/$g")"
    grep -v 'cores(\| right;\|^median\|^SLF\|^WARN' "$out/$g" | sed 's/ first.*//; s/inexact /x/; s# [0-9]*/# #g' | tr -s ' ' | cut -c1-150 | tail -c 560
    grep '^5 cores' "$out/$g" | cut -c19-
  done
  echo "cold on four cores: $(CORES=4 HOUR=1 timeout -k 5 -s INT 80 python3 -u trials/gridrun.py "$PWD" $seed 16 none 11500 2>&1 |
    sed -nE 's/^([a-z_0-9]+) .*inexact ([0-9]+) [0-9]+.([0-9]+) .*/\1 \3/p; s/^5 cores.compiler.//p' | tr '\n' ' ')"
fi
if (($(left) > 75)); then
  lane one $a 0 180 flat-out --node-count 7 --survive 1 --computing 3 --window 300 --seconds 1200 &
  lane two $b 200 180 flat-out --node-count 7 --survive 2 --computing 3 --window 300 --seconds 1200 &
fi
wait; report | grep 'FAILED\|^rc\|^timed\|^saved\|^server\|^disk\|^resident\|^wrong\|^seed'
