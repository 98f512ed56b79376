. "$(dirname "$0")/lanes.sh" 481930
lane faults 0-7 0 210 faults --window 300 --faults 12 &
lane burst 8-15 100 210 burst --window 300 --fill 365 --seconds 120 --faults 10 &
lane steady 16-23 200 210 steady --window 300 --seconds 120 &
lane http 24-31 300 210 steady --window 300 --seconds 60 --protocol http &
report faults burst
