# cost.sh RELEASE_CHECKOUT END_EPOCH_SECOND: one round of both versions.
. "$(dirname "$0")/lanes.sh" 603150
old=$1; end=$2
left() { local s=$((end - $(date +%s))); echo $((s < 1 ? 1 : s < $1 ? s : $1)); }
short() {
  lane messy$1 16-23 200 "$(left 100)" flat-out --window 300 --fill 400 --seconds 300 --profile messy &
  lane churn$1 24-31 300 "$(left 100)" flat-out --window 300 --fill 400 --seconds 300 --profile churn &
  wait
}
(cd "$old" && lane hourO 0-7 0 "$(left 280)" flat-out --seconds 900) &
lane hourN 8-15 100 "$(left 280)" flat-out --seconds 900 &
( (cd "$old" && short O); short N; lane mqtt 16-31 400 "$(left 140)" faults --faults 7 --protocol mqtt --node-count 5 --window 20) &
wait
if (($(left 9999) > (3 - round) * (SECONDS + 15) + 120)); then
  HOUR=1 timeout -k 3 120 taskset -c 0-15 python3 trials/gridrun.py "$PWD" $seed 88 pause@46.05,pause@60.05,pause@74.05 16700 >"$out/grid" 2>&1
  echo "grid rc=$?"; grep -v 'cores(' "$out/grid" | sed 's/ first.*//' | tr -s ' ' | cut -c1-170 | tail -c 900
fi
report
