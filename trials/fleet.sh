# The fleet through seven faults, with and without TLS, on sixteen cores each.
export JAVA_HOME=/usr/lib/jvm/temurin-25-jdk-amd64; here=$(dirname "$0"); out=$(mktemp -d)
round=$(($(cat round 2>/dev/null || echo 0) + 1)); echo $round >round
lane() { timeout -k 3 150 taskset -c $2 bash $here/traced.sh $PWD/target/dist $PWD/traced --node-cores 2 --seed $((${SEED:-714260} + round)) --port $3 --dir $out "${@:4}" >$out/$1 2>&1; }
lane mqtt.log 0-15 18000 --protocol mqtt & lane _tls.log 16-31 18100 --protocol mqtt_json --tls & wait
python3 $here/summary.py $out/*.log; rm -rf $out
