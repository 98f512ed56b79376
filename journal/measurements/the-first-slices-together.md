# The first slices together

[Tiles](../decisions/tiles.md), [the value index](../decisions/value-index.md), [counts in planes](../decisions/counts-in-planes.md), [vector kernels](../decisions/vector-kernels.md) and [our own Raft core](../decisions/own-raft-core.md) had been measured apart, mostly with short windows or in a harness.
This compares the whole, `ba9c665c`, with the release, `72fe113e`.

**Flat out, a CPU-second saves about 30% more. But the worst delay through faults, which matters most, is worse in every run.**

## Method

One virtual machine with 32 AMD EPYC cores, with AVX2 and no AVX-512, ran nothing else. After `./surety train` the two versions ran alternately, the old one first, three times each, with no warm-up run. A run was these four at once:

    ./surety bench flat-out --seconds 900
    ./surety bench steady --window 600 --seconds 150
    ./surety bench faults --window 300 --faults 12
    ./surety bench burst --window 120 --seconds 120

Each had eight cores by `taskset`, its own `--port` and `--dir`, and `--node-cores 2 --check-homes 1000 --seed 762623`. Nothing was tuned on that seed. Only `flat-out` had the true hour.

**The four shared the machine and its one disk**, so the live ones were timed beside a cluster that took about 10 million readings a second. That neighbour was of the same version, so the new version had the busier one.
The host had other tenants too. The machine's cores waited 16, 10 and 4 s in all for it in the old version's runs, and 1 to 2 s in the new one's, which flatters the new one's tails.

## Every run

All 24 ended normally. No answer was wrong, no exact task's result was inexact or labelled as delayed, and no reading was refused. The old version does not print the sender's CPU.

| | | `72fe113e` | `ba9c665c` |
| --- | --- | --- | --- |
| `flat-out` | million readings a CPU-second | 2.22, 2.11, 2.24 | 2.75, 2.91, 2.99 |
| | million a second | 10.2, 9.9, 9.9 | 11.2, 11.4, 11.3 |
| | servers' cores | 4.59, 4.68, 4.40 | 4.09, 3.92, 3.80 |
| | sender's cores | | 1.44, 1.46, 1.42 |
| | acknowledgement p99, ms | 346, 367, 431 | 269, 276, 269 |
| | resident, MB | 4062, 4063, 4116 | 3518, 3545, 3579 |
| | disk, MB | 10649, 10726, 10507 | 11705, 11611, 11870 |
| `steady` | result delay p50, ms | 35, 29, 28 | 31, 31, 30 |
| | p99 | 77, 59, 52 | 58, 50, 59 |
| | worst | 88, 65, 77 | 68, 56, 63 |
| | acknowledgement p99, ms | 49, 45, 79 | 45, 50, 46 |
| | million readings a CPU-second | 0.52, 0.56, 0.57 | 0.64, 0.63, 0.62 |
| | servers' cores | 0.77, 0.71, 0.70 | 0.63, 0.64, 0.64 |
| | sender's cores | | 0.14, 0.14, 0.14 |
| | resident, MB | 3324, 3298, 3267 | 2935, 2946, 2930 |
| | disk, MB | 2334, 2261, 2288 | 2380, 2413, 2418 |
| `faults` | result delay p50, ms | 57, 49, 48 | 51, 52, 51 |
| | p99 | 248, 168, 146 | 301, 271, 272 |
| | **worst**, always after a kill | **278, 212, 164** | **316, 297, 491** |
| | worst after a pause | 124, 122, 117 | 308, 292, 279 |
| | worst after a restart | 149, 108, 102 | 124, 163, 108 |
| | acknowledgement p99, ms | 146, 167, 113 | 139, 138, 110 |
| | million readings a CPU-second | 0.21, 0.21, 0.21 | 0.20, 0.20, 0.20 |
| | servers' cores | 1.88, 1.88, 1.86 | 1.99, 2.03, 2.01 |
| | sender's cores | | 0.17, 0.17, 0.17 |
| | resident, MB | 2973, 3023, 3040 | 2775, 2785, 2785 |
| | disk, MB | 1455, 1320, 1314 | 1416, 1390, 1415 |
| `burst`, with no faults | result delay p50, ms | 36, 31, 30 | 32, 32, 32 |
| | p99 | 113, 78, 82 | 61, 58, 57 |
| | worst | 115, 80, 96 | 68, 66, 70 |
| | acknowledgement p99, ms | 65, 73, 109 | 49, 77, 53 |
| | million readings a CPU-second | 0.61, 0.62, 0.63 | 0.71, 0.70, 0.71 |
| | servers' cores | 0.65, 0.64, 0.63 | 0.56, 0.57, 0.56 |
| | sender's cores | | 0.13, 0.13, 0.13 |
| | resident, MB | 4119, 4142, 4329 | 3126, 3086, 3119 |
| | disk, MB | 1708, 1715, 1714 | 1683, 1704, 1678 |

Memory, CPU without faults, and a burst's worst delay improved. The healthy delay did not change. The hour takes a tenth more disk, and faults take 7% more CPU.

## Against the targets

| | worst run | target | |
| --- | --- | --- | --- |
| worst delay through faults at 400,000 a second | 491 ms, through 12 | 100 ms, through 24 | missed |
| healthy delay, p99 | 59 ms | 20 ms | missed |
| flat out, readings a CPU-second | 2.75 million | 10 million; 8 if three replicas compute, as here | missed |
| servers at 400,000 a second | 0.64 cores, 2.9 GB | 0.2 cores, 2.5 GB | missed, even with a ten-minute window |
| acknowledgement, p99 | 50 ms | 50 ms | at the limit, with that window |
| a node's files, for each of the hour's readings | 2.7 bytes | 4.5 | met |

Not run: faults at peak load, bursts with faults, the true hour live, other profiles and protocols, the baseline `872da87f`, and the peers.

## Faults cost more, and the cause is not known

A pause costs about 170 ms more, in all three runs. They share a seed, so they aim their faults at the same instants of a second: this is one schedule three times.
The Raft core and [the rules for a silent leader](../decisions/busy-or-broken.md) both changed, and are the first suspects. The shared disk may play a part. Neither guess was tested.
The next step is to run `faults` alone with this seed, and bisect on `pause_max_ms`, which varies little.

## Where the time goes

`ba9c665c` ran alone three times, on eight cores of another such machine, with no wrong answer:

    ./surety bench flat-out --window 300 --fill 900 --seconds 600 --node-cores 2 --check-homes 300 --stages --seed 974315

It saved 2.64, 2.82 and 2.76 million readings a CPU-second. The figures are ns for a reading at one node, and a method's is the median of the three.

| stage | ns | dearest methods |
| --- | --- | --- |
| keyed | 26.5, 24.1, 25.1 | `VectorKernels.markBetween` 3.7 and `addMarked` 3.5, `Entries.deal` 2.1 |
| blocks | 24.4, 22.0, 23.3 | `VectorKernels.expand` 3.7 and `unpack` 3.0, reading files 1.4 |
| calls | 17.3, 16.9, 17.3 | sending on sockets 1.5, `HostLoop.execute` 1.4 |
| counts | 16.5, 15.5, 14.8 | `ValueCounter.add` 2.0, `DenseLeaf.applyWhileNarrow` 1.2 |
| judging | 9.3, 9.2, 9.5 | `VectorKernels.spread` 1.1 and `unpack` 1.1, `BitPacking.unpack` 1.0 |
| compiler | 9.3, 9.1, 9.0 | |
| collector | 6.9, 6.8, 7.0 | |
| other | 5.4, 4.7, 4.8 | |
| log | 5.1, 3.9, 3.7 | forcing 2.1, writing 1.3 |
| control | 3.0, 3.1, 3.3 | |
| results | 1.5, 1.5, 1.5 | |
| raft | 1.6, 1.3, 1.3 | |
| all, with the profiler's 0.1 | 127, 118, 121 | |

Eight million a CPU-second allows 42 ns, and the roofline is about 6. No method of ours has 4 ns, so no one kernel closes the gap.
Keyed work, blocks, counts and judging are three fifths. If they were free, the other 47 to 50 ns would still miss the target.
Of those, the compiler's 9 should shrink in a longer run, since these JVMs were about a minute old. A 300 s window may also understate the hour's keyed work.

## A first try at bisecting the pauses

Each commit ran `bench faults --window 40 --faults 3 --node-cores 2` on seeds 762623 to 762625 side by side, three times, in alternating pairs. The nodes were untrained and under a minute old.

| commit | worst delay after a pause, ms: median (range) of nine | median delay, ms |
| --- | --- | --- |
| `d415ebc8`: the cures and the Raft core | 228 (188-377) | 52-62 |
| `703dbdc9`: with tiles, redundancy and the host, but no value index yet | 295 (208-415) | 66-79 |

A second pair, `72fe113e` against the Raft core alone (`01d6311f`), ran on a crowded host, and gave 201-482 and 248-781. The release's one quiet run gave 201-252, as `d415ebc8` does.
That points weakly at the changes after the cures. Young JVMs hide the difference, so the next try needs trained nodes and the 300 s window.

## Work that is kept, and not merged

`94af55a7` charges open readings and keys for what they really take, which ten million plugs need, and judges shuffled rows faster. It has not run on real nodes or through the whole suite.
It changes the weights of partition format 6 in place, so it needs a new version once that format is released.
