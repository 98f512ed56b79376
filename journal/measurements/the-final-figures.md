# The final figures

[The last measurements](the-speed-work-measured.md) were of older code, with short windows and half the faults, and the release finished only two rounds. These replace them in [the manual](../../docs/benchmarks.md#current-figures). No run is left out.

## Method

Each section had a fresh virtual machine with 32 AMD EPYC cores and one disk. After `./surety train` there were three rounds, with no warm-up run and a new seed each.
Every command had its own eight cores, or sixteen for five nodes, and `--node-cores 2 --check-homes 300`. The nodes ran as root, which lets the new ones hold their compilers back around a close.
A probe forced 4 KB to the disk ten times a second. The host had other tenants, so the tables say how long the cores waited for it in all. The scripts are in `178137b2`.

## At 400,000 plugs

The release, `72fe113e`, and `887775be` took turns, with AVX2, on seeds 937461 to 937463. The only later change to the product is `fc55b84d`, in what an empty directory says as its node starts. Four lanes ran side by side:

    1  faults --faults 24
    2  steady --seconds 120
    3  flat-out --seconds 900
       steady --window 300 --seconds 60 --protocol http
    4  flat-out --window 300 --fill 400 --seconds 300 --profile messy
       flat-out --window 300 --fill 400 --seconds 300 --profile churn
       burst --window 300 --fill 365 --seconds 120 --faults 12

The flat-out runs took place while lanes 1 and 2 filled their hours, so they had three busy neighbours. The shorter fills of `burst` and HTTP could fall in another lane's timing.

All 42 runs finished. **No answer was wrong, no on-time reading was refused**, and no exact task's result was inexact or labelled as delayed. `messy` had 1.8 to 2.1 million readings refused, which it sends late on purpose.
`fleet_now` was neither degraded nor delayed with the true hour. Live with the 300 s window it was always degraded in both versions, and in `burst` also delayed.

| | | `72fe113e` | `887775be` |
| --- | --- | --- | --- |
| | waits for the host, s | 1384, 1453, 104 | 16, 16, 85 |
| | of those, while `faults` was timed | 37, 42, 0 | 7, 0, 1 |
| `faults` | result delay p50, ms | 42, 48, 43 | 29, 30, 34 |
| | p99 | 147, 172, 129 | 98, 92, 112 |
| | **worst** | **172, 214, 161** | **199, 148, 166** |
| | worst after a pause | 150, 155, 130 | 55, 148, 156 |
| | after a kill | 166, 194, 161 | 199, 101, 166 |
| | after a restart | 172, 214, 150 | 92, 58, 102 |
| | the probe's longest force | 24, 24, 35 | 84, 30, 27 |
| | acknowledgement p99, ms | 107, 111, 100 | 111, 125, 96 |
| | worst acknowledgement | 421, 409, 356 | 512, 420, 404 |
| | seconds that the faults took | 267, 285, 259 | 216, 210, 226 |
| | servers' cores | 1.83, 1.92, 1.81 | 1.99, 1.88, 2.12 |
| | resident, MB | 3800, 4036, 3969 | 3625, 3636, 3645 |
| `burst` | result delay p50, ms | 48, 41, 52 | 28, 30, 28 |
| | p99 | 305, 310, 242 | 127, 120, 133 |
| | **worst** | **506, 376, 315** | **128, 186, 224** |
| | worst after a pause | 506, 376, 314 | 109, 85, 182 |
| | after a kill | 216, 354, 185 | 128, 186, 224 |
| | after a restart | 142, 156, 134 | 61, 61, 73 |
| | acknowledgement p99, ms | 290, 244, 205 | 68, 166, 144 |
| | seconds timed, in whole cycles | 120, 240, 120 | 120, 120, 240 |
| | servers' cores | 1.78, 1.39, 1.77 | 1.67, 1.72, 1.40 |
| | resident, MB | 4302, 4169, 4447 | 3607, 3603, 3608 |
| `steady` | result delay p50, ms | 29, 30, 28 | 16, 18, 20 |
| | **p99** | **91, 71, 57** | **25, 32, 35** |
| | worst | 108, 83, 89 | 30, 44, 40 |
| | acknowledgement p99, ms | 44, 43, 41 | 36, 36, 38 |
| | servers' cores | 0.72, 0.73, 0.71 | 0.42, 0.43, 0.51 |
| | sender's cores | | 0.11, 0.10, 0.13 |
| | resident, MB | 3664, 3967, 3941 | 3622, 3598, 3566 |
| | disk, MB | 11030, 11137, 10128 | 12622, 12333, 11995 |
| CSV over HTTP | result delay p99, ms | 44, 49, 49 | 60, 29, 36 |
| | acknowledgement p99, ms | 67, 68, 67 | 77, 73, 74 |
| | **servers' cores** | **0.99, 1.06, 1.11** | **1.07, 0.78, 0.87** |
| | sender's cores | | 0.40, 0.26, 0.30 |
| flat out, the true hour | **million readings a CPU-second** | **1.91, 1.55, 1.86** | **3.30, 3.43, 3.18** |
| | million a second | 8.7, 6.7, 8.3 | 13.6, 13.7, 12.8 |
| | servers' cores | 4.56, 4.28, 4.46 | 4.12, 4.00, 4.01 |
| | sender's cores | | 1.22, 1.18, 1.20 |
| | resident, MB | 3892, 3954, 4004 | 3661, 3722, 3608 |
| | disk, MB | 11396, 11086, 10770 | 13231, 13755, 12978 |
| `messy` | **million readings a CPU-second** | **0.85, 0.78, 0.87** | **1.44, 1.52, 1.33** |
| | million a second | 4.0, 3.2, 4.3 | 6.8, 7.1, 5.5 |
| | sender's cores | | 1.11, 1.12, 1.06 |
| `churn` | **million readings a CPU-second** | **0.94, 0.97, 1.02** | **1.42, 1.37, 1.36** |
| | million a second | 4.3, 4.1, 4.4 | 6.8, 6.0, 6.0 |
| | sender's cores | | 1.27, 1.18, 1.17 |

**The host was crowded in the release's first two runs**, mostly before the live timing began, which flatters the new version flat out. The third round is the fair one. There a CPU-second saves 1.71 times as many readings with the hour, 1.53 on `messy` and 1.34 on `churn`.

- **No gain is shown in the worst delay of `faults`.** The ranges overlap. Its median and p99 fell, and so did the worst after a restart. The 199 ms came within a second of the probe's force of 84 ms.
- The burst's worst delay fell in every round, but one run missed 200 ms. Ten faults had met it before.
- Some things are worse than in the release. The hour takes 11% to 24% more disk, and an acknowledgement over HTTP 5 to 10 ms more at p99. Through faults the worst acknowledgement was higher in every round, and the nodes were busier in two, though for a shorter time.
- The first HTTP run took more CPU than the release's. Its sender was dearer by as much against its other runs, which suggests slow cores. That was not traced.
- Flat out, both versions are slower than [last time](the-speed-work-measured.md#cost-and-the-fleet-over-mqtt), when the ratios were 1.8, 1.7 and 1.3. The builds of then and now were not compared directly, so a small loss is not ruled out. Only 12 to 54 s were timed.

## Ten million plugs, and the fleet over MQTT

Only `c73f475d` ran, since the release fails at 4 million. The machine had AVX2, the seeds were 948571 to 948573, and the scripts are in `2f2fa4f5`.

    1  faults --plugs 10000000 --window 300 --fill 0 --settle 240 --faults 9    # SURETY_JAVA_OPTS=-Xmx8g
    2  faults --faults 7 --node-count 5 --window 20 --protocol mqtt
       faults --faults 7 --node-count 5 --window 20 --protocol mqtt_json --tls

The MQTT runs took place while the large cluster filled its window, so **that was alone on the machine when it was timed**. Each of its nodes was paused, then each killed, then each paused again.
The faults began 336, 284 and 284 s after the start, so twice the window was not quite full for the first pauses. All nine runs finished. **No answer was wrong, no reading was refused**, and no exact task's result was inexact.

| | 10 million | MQTT | MQTT with JSON and TLS |
| --- | --- | --- | --- |
| waits for the host, s | under 1 while timed | 269, 2, 3, in the whole round | the same |
| result delay p50, ms | 110, 105, 103 | 109, 62, 67 | 6894, 109, 6210 |
| p99 | 237, 268, 246 | 8634, 335, 363 | 32457, 17465, 26870 |
| **worst** | **294, 323, 273** | **8675, 336, 366** | **32604, 17580, 26919** |
| worst after a pause | 294, 323, 273 | 400, 176, 149 | 2969, 217, 624 |
| after a kill | 237, 215, 264 | 184, 109, 137 | 32589, 1847, 26912 |
| after a restart | 192, 273, 253 | 8671, 336, 366 | 30590, 17569, 25033 |
| the probe's longest force | 70, 89, 94 | | |
| exact tasks' results labelled delayed | 0, 0, 0 | 48, 0, 0 | 141, 48, 114 |
| acknowledgement p99, s | 0.73, 0.88, 0.90 | 16.3, 4.8, 4.7 | 31.2, 16.7, 25.6 |
| worst acknowledgement | 0.92, 1.13, 1.16 | 17.4, 5.2, 5.3 | 32.6, 17.4, 27.1 |
| servers' cores | 3.31, 3.29, 3.21 | 5.80, 5.32, 5.40 | 7.28, 6.81, 7.52 |
| sender's cores | 0.90, 0.93, 0.92 | | |
| resident, GB | 15.9, 15.6, 15.8 | 4.0, 3.8, 3.7 | 5.1, 4.7, 4.9 |
| disk, GB | 33.8, 29.9, 28.7 | 0.6, 0.6, 0.6 | 0.7, 0.6, 0.7 |

**Ten million plugs stayed within 400 ms in all three runs.** That is not the whole target, which asks for 24 faults, and for `drift` and `huge-homes` too. `fleet_now` was always degraded, and once delayed.
The stall of 2.1 s did not recur, and neither did the disk stall. That fits [the guess](../decisions/unforced-writes.md), though three runs cannot prove it.

**Over MQTT, results wait for the homes that are moving.** With TLS they waited up to 33 s, where [the earlier runs](../decisions/latecomers.md#measured) had 15 to 17 s, and the 27 s was on a quiet host.
The seeds, the build and the neighbour all differ, and the cause was not traced. Without TLS the crowded round waited 8.7 s.

## What was not run

The first section was expected to take 44 minutes and took 55, since four clusters that fill at once are slow on a crowded host. That left no time for 24 faults at ten million plugs, `drift` or `huge-homes`.
The other profiles flat out, a healthy MQTT fleet, overload, `silence`, the baseline and the peers were not run either.
