# peak.sh ARGUMENTS...: the MQTT fleets run while the large cluster fills its window, so that it is alone when timed.
. "$(dirname "$0")/lanes.sh" 948570
left=$((${END:-9999999999} - $(date +%s)))
SURETY_JAVA_OPTS=-Xmx8g lane peak 0-7 0 $((left < 1 ? 1 : left < 860 ? left : 860)) faults --plugs 10000000 --fill 0 "$@" &
(lane mqtt 16-31 100 250 faults --faults 7 --node-count 5 --window 20 --protocol mqtt
 lane tls 16-31 200 300 faults --faults 7 --node-count 5 --window 20 --protocol mqtt_json --tls) &
report peak
