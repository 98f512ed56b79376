#!/bin/bash
# One run of each trial, side by side on 32 cores.
mkdir -p /tmp/graph; seed=$RANDOM
taskset -c 11-17 python3 trials/partials.py 17100 $seed homes &
taskset -c 18-24 python3 trials/partials.py 17200 $seed 60000 &
taskset -c 25-31 python3 trials/partials.py 17300 $seed 20 &
taskset -c 0-10 python3 trials/gridrun.py $PWD $seed 46 - | grep -E '^(45|saved|outliers_1h|feeder|heavy|lasting)' | cut -d, -f1-4
wait
