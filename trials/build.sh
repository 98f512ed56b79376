# build.sh CHECKOUT...: builds and trains up to two checkouts side by side.
first=0; pids=()
for checkout; do
  (cd "$checkout" && { ./surety --version || ./surety --version; } && for _ in 1 2; do
    taskset -c $first-$((first + 7)) ./surety train --port $((14800 + first * 4)) && break
  done && ls target/dist/*.aot) &
  pids+=($!); first=$((first + 16))
done
for pid in "${pids[@]}"; do wait "$pid" || exit 1; done
sync
