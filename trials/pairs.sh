# pairs.sh END_EPOCH_SECOND
. "$(dirname "$0")/lanes.sh" 825370
left=$(($1 - $(date +%s))); ((left > 150)) || { echo "no time"; exit 0; }
mkdir "$out/d"
SURETY_JAVA_OPTS=-Xmx6g timeout -k 4 $((left < 540 ? left : 540)) ./surety bench pairs --node-count 12 --node-cores 2 --window 200 --faults 15 \
  --check-homes 300 --seed $seed --port 11000 --dir "$out/d" --keep >"$out/pairs.log" 2>&1
echo "rc=$? wall=$SECONDS" >"$out/pairs.rc"
grep -a 'fault \|slow:' "$out/pairs.log" | sed -E 's#http://[0-9a-z.]*:110##g; s/ of 15//; s/fault //; s/ and /+/; s/ from the close at.*T/ /' | tr '\n' '|'; echo
at=$(grep -am1 'slow:' "$out/pairs.log" | grep -o 'T[0-9:]\{8\}')
[[ -z $at ]] || find "$out/d" -maxdepth 4 -name '*.log' -size -20M | xargs grep -IH "$at" | sed -E 's#^.*/(n[0-9]+)[^:]*:[-0-9]*T[0-9:]*\.([0-9]*)[^]]*\]#\2 \1#' | sort | cut -c1-110 | head -c 750
echo; report
