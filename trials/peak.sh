. "$(dirname "$0")/lanes.sh" 592040
export SURETY_JAVA_OPTS=-Xmx8g
lane moving10 0-7 0 550 faults --plugs 10000000 --window 300 --fill 0 --settle 240 --faults 9 &
lane huge5 16-23 100 520 faults --plugs 5000000 --profile huge-homes --window 300 --fill 0 --settle 270 --faults 9 &
report moving10 huge5
