# The work on speed, measured

This compares the whole with the release, `72fe113e`, as [the first slices](the-first-slices-together.md) were.

## Method

Each section had a fresh virtual machine with 32 AMD EPYC cores and one disk, which ran nothing else. After `./surety train` there were three rounds, with no warm-up run.
A section's commands ran side by side, each on its own eight cores, with `--node-cores 2 --check-homes 300`. Each round had a new seed, which both versions shared.
The nodes ran as root, which lets the new ones hold their compilers back around a close. The host had other tenants, so each table says how long the machine's cores waited for it in all.

## Delay at 400,000 readings a second

The release and `be4df93e` ran alternately, with AVX2, on seeds 481931 to 481933:

    ./surety bench faults --window 300 --faults 12
    ./surety bench burst --window 300 --fill 365 --seconds 120 --faults 10
    ./surety bench steady --window 300 --seconds 120
    ./surety bench steady --window 300 --seconds 60 --protocol http

**The host was crowded in the first round.** The release's four runs were cut off at our limit of 210 s, and gave no figures.
In the other twenty, no answer was wrong, no reading was refused, and no exact task's result was inexact or labelled as delayed. With this window `fleet_now` was always degraded in both versions, and in `burst` also delayed.

| | | `72fe113e` | `be4df93e` |
| --- | --- | --- | --- |
| | waits for the host, s | 1803, 18, 8 | 369, 6, 6 |
| `faults` | result delay p50, ms | -, 51, 44 | 39, 32, 32 |
| | p99 | -, 186, 148 | 170, 113, 125 |
| | **worst** | -, **231, 158** | **235, 148, 164** |
| | worst after a pause | -, 231, 142 | 145, 85, 164 |
| | after a kill | -, 189, 158 | 235, 148, 125 |
| | after a restart | -, 135, 85 | 106, 57, 53 |
| | acknowledgement p99, ms | -, 168, 166 | 142, 121, 142 |
| | servers' cores | -, 1.91, 1.83 | 2.31, 2.07, 2.04 |
| | resident, MB | -, 3107, 3131 | 2754, 2838, 2824 |
| `burst` | result delay p50, ms | -, 44, 38 | 34, 26, 26 |
| | p99 | -, 209, 149 | 148, 85, 107 |
| | **worst** | -, **305, 160** | **170, 103, 136** |
| | worst after a pause | -, 305, 160 | 135, 95, 136 |
| | after a kill | -, 225, 154 | 165, 103, 114 |
| | after a restart | -, 101, 89 | 170, 59, 72 |
| | acknowledgement p99, ms | -, 191, 185 | 103, 141, 196 |
| | servers' cores | -, 1.48, 1.42 | 1.77, 1.49, 1.49 |
| | resident, MB | -, 4474, 4096 | 3540, 3697, 3394 |
| `steady` | result delay p50, ms | -, 30, 29 | 24, 20, 20 |
| | **p99** | -, **59, 48** | **101, 38, 41** |
| | worst | -, 73, 49 | 109, 46, 49 |
| | acknowledgement p99, ms | -, 43, 41 | 52, 39, 39 |
| | servers' cores | -, 0.78, 0.79 | 0.64, 0.53, 0.54 |
| | sender's cores | | 0.15, 0.12, 0.13 |
| | resident, MB | -, 3061, 3050 | 2798, 2873, 2757 |
| | disk, MB | -, 1529, 1471 | 1591, 1602, 1534 |
| CSV over HTTP | result delay p99, ms | -, 61, 47 | 38, 36, 36 |
| | acknowledgement p99, ms | -, 69, 68 | 74, 73, 74 |
| | servers' cores | -, 1.21, 1.16 | 0.87, 0.79, 0.81 |
| | sender's cores | | 0.33, 0.27, 0.30 |

In the quiet rounds the median delay and the healthy CPU fell by about a third. **No gain is shown in the worst delay of `faults`**, whose ranges overlap, though the 297 to 491 ms of the first slices are gone.
Three things got worse: `faults` takes a tenth more CPU, an acknowledgement over HTTP 5 ms more at p99, and the files a twentieth more disk.

## Ten million plugs

Only `131a0177` ran, since the release fails at 4 million. The machine had AVX2, the seeds were 592041 to 592043, and `SURETY_JAVA_OPTS` was `-Xmx8g`:

    ./surety bench faults --plugs 10000000 --window 300 --fill 0 --settle 240 --faults 9
    ./surety bench faults --plugs 5000000 --profile huge-homes --window 300 --fill 0 --settle 270 --faults 9

Each node was paused, then each killed, then each paused again. Timing began 273 to 311 s after the start, so the window was not always quite full for the first faults.
The second fleet was halved because two of ten million were expected to come near the disk's 80 GB. By these figures they would have fitted.

| | 10 million, `moving` | 5 million, `huge-homes` |
| --- | --- | --- |
| waits for the host, s | 4, 1, 1 | the same |
| result delay p50, ms | 113, 99, 102 | 70, 67, 67 |
| p99 | 274, 275, 1430 | 207, 191, 926 |
| **worst** | **404, 342, 2109** | **324, 268, 1348** |
| worst after a pause | 267, 217, 427 | 207, 132, 193 |
| after a kill | 271, 303, 234 | 323, 268, 233 |
| after a restart | 404, 341, 2108 | 143, 207, 1347 |
| exact tasks' results labelled delayed | 0, 0, **4** | 0, 0, **3** |
| labelled not exact | 0, 0, **1** | 0, 0, **2** |
| acknowledgement p99, ms | 770, 740, 1982 | 864, 225, 1163 |
| worst acknowledgement | 1151, 1076, 2479 | 1152, 373, 2029 |
| servers' cores | 3.16, 3.11, 3.12 | 2.49, 2.43, 2.35 |
| sender's cores | 0.86, 0.86, 0.90 | 0.56, 0.56, 0.56 |
| resident, GB | 16.0, 15.9, 16.0 | 9.4, 9.0, 9.1 |
| disk, GB | 29.5, 29.4, 28.5 | 15.0, 15.0, 14.5 |

No answer or label was wrong, and no reading was refused. `fleet_now` was always degraded, and was delayed four times in each cluster of the third round.

**The third round missed ceilings.** The two clusters' worst results closed one second apart, each while a node was coming back, and the host was quiet.
They share no core, but all six nodes force their writes to one disk, so a stall of that disk is the likely cause. [An earlier trial](../decisions/ten-million-plugs.md#trials) looked the same.
That is a guess: the disk was not watched, the logs were not kept, and a returning node's own writes may be what stalls it. The run counts. The next should give each node a disk, and record how long its forces take.

## Cost, and the fleet over MQTT

The release and `81ee182b` ran with AVX2, on seeds 603151 to 603153:

    ./surety bench flat-out --seconds 900
    ./surety bench flat-out --window 300 --fill 400 --seconds 300 --profile messy    # and churn
    ./surety bench faults --faults 7 --protocol mqtt --node-count 5 --window 20

For lack of time, the two versions ran the true hour **at the same time, and not in turn**. The other sixteen cores ran the release's `messy` and `churn`, then the new version's, and then its MQTT fleet.

**The host was crowded throughout.** In the first round our time limits cut off five of the seven runs. Two of those had been timed but not yet checked, and are in brackets. No answer was wrong in the sixteen that finished.
`messy` refused only readings that it sends late on purpose, and the other flat-out runs none.

| | | `72fe113e` | `81ee182b` |
| --- | --- | --- | --- |
| | waits for the host, s | 2722, 695, 264 | the same |
| the true hour | **million readings a CPU-second** | -, **1.97, 2.00** | (3.34), **3.53, 3.56** |
| | million a second | -, 9.1, 9.2 | (12.1), 14.0, 14.3 |
| | servers' cores | -, 4.61, 4.59 | (3.63), 3.96, 4.01 |
| | sender's cores | | (1.08), 1.19, 1.21 |
| | resident, MB | -, 4029, 3851 | (3606), 3596, 3638 |
| | disk, MB | -, 10588, 11329 | (12642), 12334, 12369 |
| `messy` | **million readings a CPU-second** | -, **0.97, 0.99** | (1.38), **1.68, 1.66** |
| | million a second | -, 4.3, 4.7 | (4.7), 7.4, 7.3 |
| | sender's cores | | (0.82), 1.10, 1.05 |
| `churn` | **million readings a CPU-second** | -, **1.13, 1.17** | **1.17, 1.42, 1.56** |
| | million a second | -, 4.6, 4.9 | 3.7, 6.1, 6.8 |
| | sender's cores | | 0.83, 1.13, 1.18 |
| MQTT | **refused though on time** | not run | **0; 59,386; 1,255** |
| | acknowledgement p99, s | | 5.6, 13.6, 5.4 |
| | worst acknowledgement | | 6.2, 14.8, 6.0 |
| | saved a second while timing | | 399,889; 354,876; 399,245 |
| | worst result delay, ms | | 324, 168, 145 |
| | servers' cores | | 5.51, 5.30, 5.16 |

**Two of the three MQTT runs failed**, without TLS. [The one earlier run](../decisions/mqtt-rounds.md#through-faults) had 0.4 s to spare against the lateness of 5 s.
These had a crowded host and flat-out clusters on their disk, yet the most crowded round refused nothing. No result was held, so `outage` did not cover the homes that were slow to move. The cause was not traced.

The hour takes 9% to 16% more disk than in the release. The timed parts of `messy` and `churn` lasted only 12 to 26 s, on JVMs about a minute old.

## Against the targets

The targets are for the true hour and 24 faults. The live runs had shorter windows and fewer faults, so a pass here would not have been enough.

| | worst checked run | target | |
| --- | --- | --- | --- |
| worst delay through faults, 10 million plugs | 2,109 ms; the others 404 and 342 | 400 ms, with a 300 s window | missed |
| the same at 400,000 a second | 235 ms | 100 ms | missed |
| the same in a burst | 170 ms | 200 ms | met, through ten faults |
| healthy delay, p99 | 101 ms; 41 on a quiet host | 20 ms | missed |
| acknowledgement, p99 | 52 ms; 39 on a quiet host | 50 ms | met only on a quiet host |
| flat out, readings a CPU-second | 3.53 million | 8 million, with three replicas computing | missed |
| the same on `messy`; `churn` | 1.66; 1.17 million | 5 million | missed |
| servers at 400,000 a second | 0.64 cores, 2.9 GB | 0.2 cores, 2.5 GB | missed |
| a node's files, for each of the hour's readings | 2.9 bytes | 4.5 | met |
| CSV over HTTP | 0.87 cores | 0.5 cores | missed |
| MQTT through a node's loss | 59,386 refused | none | missed |

Not run: 24 faults, the true hour live, `drift`, ten million plugs of `huge-homes`, the other profiles flat out, pairs of twelve nodes, `silence`, the baseline and the peers.
There was no time for the grid either, so [its cure for pauses](../decisions/a-cold-grid.md#what-is-left) is still unconfirmed. The scripts are in `305c3bfe`.
