# Builds and trains some checkouts side by side, with their traced homes.
export JAVA_HOME=/usr/lib/jvm/temurin-25-jdk-amd64; here=$(cd "$(dirname "$0")"; pwd); port=18100
for c in "$@"; do port=$((port + 100)); (cd $c; ./surety --version || ./surety --version; taskset -c $((port / 100 % 2 * 16))-$((port / 100 % 2 * 16 + 7)) ./surety train --port $port; python3 $here/trace.py . target/dist traced) & done; wait
