# What the cures of 0.4.0 cost the main job

`ab8509ed` and `86f7fbf6` ran alternately on one otherwise idle machine of 32 AMD EPYC cores, each after `surety train`:

```sh
./surety bench faults --node-cores 2 --profile messy --window 120 --faults 8 --check-homes 300 --seed 904417
```

| in the order of the runs | `ab8509ed` | `86f7fbf6` |
| --- | --- | --- |
| worst result delay, ms | 262, 390, 167 | 225, 346, 383 |
| median result delay, ms | 38, 56, 37 | 43, 57, 49 |
| the nodes' cores | 2.00, 2.71, 2.00 | 2.13, 2.46, 2.38 |
| acknowledgement p99, ms | 170, 154, 164 | 158, 190, 190 |
| wrong results; on-time readings refused | 0; 0 | 0; 0 |

The second pair, and to a lesser degree the last run, waited longer for the host's CPUs. The new build's medians of delay and cores lie inside the old one's range, so three runs show no difference. But they are higher in each row, and in the quietest pair it took 6% more CPU.

Two changes are on this path, and neither was timed by itself:

- A leader makes [one more pass over its keys](../decisions/replaced-keys.md) each second.
- `messy` has about 10,000 refusals a second, and their counts are now [forced at two neighbours too](../decisions/refusals-on-two-disks.md).

The full hour, and more than 400,000 plugs, were not run.

The code grew as well. Main sources lost about 5,800 lines and gained about 9,300, where the designs had expected fewer in all. Only the check of expired results and the Kafka sink's conversion shrank.
