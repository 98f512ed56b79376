# Runs benchmarks side by side, and prints their figures as one table. Source it in a checkout, with a seed.
here=$(dirname "${BASH_SOURCE[0]}"); out=$(mktemp -d)
# lane NAME CORES PORT_OFFSET TIMEOUT ARGUMENTS...
# The files stay until all lanes have ended, so that deleting them holds up no other cluster.
lane() {
  local name=$1 began=$SECONDS; mkdir "$out/$name"
  timeout -k 4 "$4" taskset -c "$2" ./surety bench "${@:5}" --node-cores "${NODE_CORES:-2}" --check-homes 300 --seed "$seed" \
    --port $((14000 + $3)) --dir "$out/$name" --keep >"$out/$name.log" 2>&1
  echo "rc=$? began=$began wall=$((SECONDS - began))" >"$out/$name.rc"
}
# Each round has a seed of its own, which both versions share.
round=$(($(cat round 2>/dev/null || echo 0) + 1)); echo $round >round; seed=$((${1:?seed} + round))
python3 "$here/watch.py" "$out" >"$out/watch" &
watcher=$!; disown
report() { wait; kill $watcher; python3 "$here/table.py" "$out" "$@"; echo "seed $seed aot $(ls target/dist/*.aot | wc -l)"; rm -rf "$out"; }
