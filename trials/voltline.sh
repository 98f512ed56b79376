# The flat-out runs take place while the two live runs with the true hour fill their windows.
. "$(dirname "$0")/lanes.sh" 937460
(sleep 10; lane faults 0-7 0 760 faults --faults 24) &
(sleep 15; lane steady 8-15 100 720 steady --seconds 120) &
(lane hour 16-23 200 520 flat-out --seconds 900
 until [[ -e $out/steady.rc ]] || grep -qs 'in all,' "$out/steady.log"; do sleep 1; done
 lane http 16-23 300 $((860 - SECONDS)) steady --window 300 --seconds 60 --protocol http) &
(lane messy 24-31 400 240 flat-out --window 300 --fill 400 --seconds 300 --profile messy
 lane churn 24-31 500 240 flat-out --window 300 --fill 400 --seconds 300 --profile churn
 lane burst 24-31 600 $((860 - SECONDS)) burst --window 300 --fill 365 --seconds 120 --faults 12) &
report faults burst
