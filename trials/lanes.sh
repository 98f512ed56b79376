# Runs benchmarks side by side, and prints their figures as one table. Source it in a checkout.
here=$(dirname "${BASH_SOURCE[0]}"); out=$(mktemp -d); base=${PORT:-11000}
# lane NAME CORES PORT_OFFSET TIMEOUT ARGUMENTS...
lane() {
  local name=$1 began=$SECONDS; mkdir "$out/$name"
  timeout -k 4 "$4" taskset -c "$2" ./surety bench "${@:5}" --node-cores "${NODE_CORES:-2}" --check-homes 300 --seed "$seed" \
    --port $((base + $3)) --dir "$out/$name" >"$out/$name.log" 2>&1
  echo "rc=$? wall=$((SECONDS - began))" >"$out/$name.rc"; rm -rf "${out:?}/$name"
}
# Each round has a seed of its own, which both versions share.
round=$(($(cat round$1 2>/dev/null || echo 0) + 1)); echo $round >round$1; seed=$((${1:?seed} + round))
(while :; do echo "$(df -BG --output=avail "$out" | tail -1 | tr -d G) $(awk '/MemAvail/{print int($2/1e6)}' /proc/meminfo)"; sleep 3; done >"$out/free") 2>/dev/null &
watcher=$!; disown
report() { wait; kill $watcher; python3 "$here/table.py" "$out" "$@"; echo "seed $seed aot $(ls target/dist/*.aot | wc -l)"; rm -rf "$out"; }
