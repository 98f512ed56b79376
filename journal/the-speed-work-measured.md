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
They share no core, but all six nodes force their writes to one disk, so a stall of that disk is the likely cause. [An earlier trial](ten-million-plugs.md#trials) looked the same.
That is a guess: the disk was not watched, the logs were not kept, and a returning node's own writes may be what stalls it. The run counts. The next should give each node a disk, and record how long its forces take.
