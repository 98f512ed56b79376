# The baseline

The tag `baseline` is commit `872da87fffb892756ba0f4228cb1635919a8ef4e`: the first that runs Voltline's job whole, with
its documentation. Later commits are timed against it. Nothing in it had been tuned on a running cluster but the heap.

## Figures

Single runs of `./surety bench SCENARIO --node-cores 2`, each alone on a virtual machine with 8 AMD EPYC cores and 32 GB:
three nodes of two cores, and two cores for the generator and the subscribers. 400,000 plugs, 60,000 homes, the `moving`
profile, the hour's window full and expiring, a new seed each. Every result of every run was checked, and none was wrong.

| scenario | result delay, ms | acknowledgement p99, ms | server cores | resident, GB | other |
| --- | --- | --- | --- | --- | --- |
| `steady`, 300 s | p50 41, p99 88, worst 138 | 55 | 0.90 | 9.6 | 10.6 GB of disk |
| `faults`, 24 | worst 792: pause 770, kill 791, rejoin 392 | 716 | 2.64 | 10.4 | 2 results of `outliers_24h` degraded |
| `burst --faults 24` | worst 1,276: pause 401, kill 1,275, rejoin 386 | 811 | 2.51 | 9.9 | 3 degraded, 4 delayed |
| `flat-out` | | 506 | 4.82 | 10.3 | 7.3 million readings/s; 1.52 million per CPU-second |

A restarted node took about 45 s to serve, nearly all of it reloading the hour's window for the keyed operators.

With each node on its own two-core machine, 2 ms apart, and the benchmark on a fourth (commit `bd3bc86`, a quarter of an
hour earlier): result delay p50 68, p99 145, worst 165 ms; acknowledgement p99 118 ms; 1.10 cores; 6.0 GB; nothing wrong.

The three DEBS 2014 samples, loaded with `surety ingest --replay --auto-sequence` and queried with three key columns and
`WHERE property = 1`, gave the reference's medians and rows against both windows: at every second of the two short ones, and
at every 31st of the 16-hour one.

## The heap, which was wrong twice before this commit

1. On a 128 GB machine each node grew to 19 GB with 750 MB live. G1 had chosen 32 MB regions from the maximum heap, which
   left the young generation six of them; it then answered the constant collections by growing. Fixing the region size and
   `GCTimeRatio` was the first guess, and still gave 15 GB.
2. The adaptive threshold started marking at 92% of the committed heap, so every cycle overflowed it a little and it never
   came back. A fixed threshold gave the figures above, which are still twice the target.

Other collectors, flat out with a 120 s window, where G1 capped at 1.2 GB gave 809,000 readings per CPU-second and 4.6 GB:
ZGC with a soft limit of 1 GB gave 740,000 and 8.9 GB, and generational Shenandoah 612,000 and 16.7 GB.
