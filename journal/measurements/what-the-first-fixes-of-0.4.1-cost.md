# What the first fixes of 0.4.1 cost

`632a191b` (0.4.0) and `014b0c05` ran alternately, three times each, trained, on a machine of 32 cores that ran nothing else. Each run was two benchmarks side by side, on twelve cores each, with three nodes of two cores:

```sh
surety bench faults --profile wild --plugs 1000000 --window 60 --fill 0 --settle 40 --faults 6 --node-cores 2 --check-homes 300 --seed 41
surety bench flat-out --profile wild --window 120 --fill 150 --seconds 150 --node-cores 2 --check-homes 300 --seed 42
```

No checked answer was wrong, and no on-time reading was refused.

| in order | seconds that the host kept its cores waiting | worst delay, ms | median delay | servers' ns a reading, with faults | flat out | the sender's, flat out |
| --- | --- | --- | --- | --- | --- | --- |
| 0.4.0 | 0.3 | 422 | 49 | 3,261 | 1,139 | 364 |
| new | 0.4 | 448 | 51 | 3,308 | 1,232 | 369 |
| 0.4.0 | 37 | 231 | 73 | 4,002 | 1,304 | 335 |
| new | 388 | 283 | 85 | 4,339 | 1,631 | 530 |
| 0.4.0 | 58 | 302 | 65 | 3,827 | 2,037 | 534 |
| new | 0.3 | 525 | 54 | 3,465 | 1,280 | 328 |

The medians of CPU lie within each other's ranges, but the host disturbed three runs. In the three quiet ones, the new build took 8 and 12% more CPU flat out than 0.4.0's single run, and 1 and 6% more with faults. Its worst delay was higher in each pair, always at a kill. So the fixes may cost about a tenth flat out, and something at a kill. Neither was profiled.

Flat out lasted only 9 to 15 s, so warm-up weighs on it, and these figures cannot be compared with the manual's. The fixes were not timed one by one.
