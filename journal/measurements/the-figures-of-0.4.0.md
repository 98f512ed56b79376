# The figures of 0.4.0

**At 4 million plugs of `wild`, the worst result through faults took 0.60, 0.80 and 25 s, where 0.3.1's took 18, 20 and 79 s. No size of `wild` that was run keeps 400 ms, not even 2 million. Flat out, `wild` costs the servers a seventh less than in 0.3.1, but `moving` costs them a fifth more, and the sender more on both.**

Every run that was made on the quiet machine is here. Each of Surety's checked its global answers and 300 homes' rows. None was wrong, and no on-time reading was refused.

## Method

One virtual machine of 32 AMD EPYC cores and one disk, on a shared host. Steal is from `/proc/stat`, over all cores and the whole round. Each cluster had its own cores: three nodes of two, and two or four more for the sender, which could also use the nodes'. Both releases were trained, and driven by the new benchmark with `--launcher`, `--node-cores 2` and `--check-homes 300`.

The benchmark had two trial changes. It began no fault after a set time, so that a run that fell behind still gave its figures. And for the reads of history it added `retain: 2h`.

Alerts, scoped tokens and some fixes came after `aceb47bb`, and were not timed.

## Four million plugs through faults

`9966a51a` and `ab8509ed`, with `-Xmx8g` and `faults --plugs 4000000 --window 300 --fill 0 --settle 245`, on seeds 8841301 to 8841303.

Six runs in turn would not fit the time. So **the two releases ran at once**, on ten cores each, and changed cores between rounds. A third cluster, of 0.4.0, ran another profile. The window was about 85% full at the first fault, and full a minute later.

| round; steal | | faults | worst, ms | pause; kill; rejoin | median; p99 | cores | servers; sender, ns | memory, GB | not exact; delayed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1; **9.2%** | `wild` | 22 | **25,444** | 25,437; 24,172; 23,310 | 173; 23,691 | 3.47 | 1,366; 442 | 7.8 | 33; 352 |
| | `wild`, 0.3.1 | 12 | 79,233 | 7,636; 79,198; 79,054 | 37,487; 76,612 | 4.41 | 1,835; 520 | 13.6 | 72; 781 |
| | `uneven` | 18 | 3,858 | 595; 532; 3,858 | 146; 2,454 | 3.24 | 944; 366 | 6.8 | 44; 35 |
| 2; 1.7% | `wild` | 24 | 799 | 575; 799; 309 | 106; 423 | 3.28 | 1,291; 385 | 6.7 | 0; 0 |
| | `wild`, 0.3.1 | 18 | 19,644 | 2,380; 19,640; 19,430 | 223; 19,153 | 4.22 | 1,659; 446 | 10.9 | 12; 339 |
| | `switch` | 24 | 2,090 | 2,089; 1,595; 1,066 | 59; 1,064 | 2.89 | 723; 168 | 6.7 | 1; 6 |
| 3; 0.01% | `wild` | 24 | 603 | 486; 602; 253 | 109; 425 | 3.27 | 1,288; 385 | 6.8 | 0; 0 |
| | `wild`, 0.3.1 | 18 | 17,728 | 2,483; 3,561; 17,725 | 196; 15,204 | 4.16 | 1,640; 446 | 10.4 | 12; 259 |
| | `drift` | 24 | 776 | 602; 435; 775 | 68; 346 | 2.74 | 686; 161 | 6.6 | 0; 0 |

The 25 s were not traced. The worst results of all three clusters in that round came within one minute, which points at the host. But a quarter of the exact results were delayed, and 20 s or so is how long [holds have lasted on `wild`](where-the-time-goes.md#what-it-says). So a starved cluster may still start holds. It counts as the worst run.

## Two million, and `moving`

From here on the build is `aceb47bb`. The same command, with four clusters at once on eight cores each, seeds 7719401 to 7719404, and 0.08% steal. All had 24 faults, and every exact result was within its ceiling.

| | worst, ms | pause; kill; rejoin | median; p99 | cores | servers; sender, ns | memory, GB |
| --- | --- | --- | --- | --- | --- | --- |
| `wild`, 2 million | 898 | 245; 898; 238 | 80; 419 | 2.80 | 2,206; 451 | 4.6 |
| | 451 | 432; 451; 272 | 79; 372 | 2.79 | 2,199; 446 | 4.6 |
| | 649 | 333; 649; 244 | 79; 434 | 2.82 | 2,222; 449 | 4.5 |
| `moving`, 4 million | 549 | 182; 442; 549 | 64; 230 | 2.60 | 649; 152 | 6.0 |

**A wrong guess:** that half the fleet would keep 400 ms. Its worst is no better than 4 million's on a quiet host, and follows a kill each time. So CPU for a reading is probably not what bounds it. The shared disk was not ruled out.

With the window of 300 s, `fleet_now` was on its fallback in every second of these runs and those above, but for `drift` (95 of 323), the first round's `wild` and 0.3.1's runs (over four fifths). On `wild` it was also late, with a p99 of about 2.2 s. With the full hour, on `moving`, it was neither.

## Flat out

`flat-out --window 300 --fill 400`, at 400,000 plugs, with `--seconds` 400 for `wild`, 200 with text keys and 600 for `moving`. The releases took turns, 0.3.1 first, on seeds 5520871 to 5520873. The three profiles and the peers ran side by side in each turn. Steal was at most 0.05%.
Only 17 to 35 s were timed, on JVMs about a minute old, so the compiler has a share.

| | | 0.3.1 | 0.4.0 |
| --- | --- | --- | --- |
| `wild` | million readings a server CPU-second | 1.20, 1.14, 1.19 | 1.40, 1.34, 1.38 |
| | servers, ns | 834, 878, 838 | 712, 744, 725 |
| | sender, ns | 254, 271, 261 | **333, 331, 328** |
| | million saved a second | 5.9, 5.6, 5.7 | **5.3, 5.2, 5.4** |
| text keys, with handles | million a server CPU-second | 0.59, 0.60, 0.62 | 0.99, 0.95, 0.97 |
| | sender, ns | 860, 823, 854 | 358, 370, 355 |
| | million saved a second | 1.5, 1.6, 1.5 | 3.0, 3.0, 2.9 |
| `moving` | million a server CPU-second | 2.93, 2.94, 2.83 | **2.47, 2.41, 2.50** |
| | sender, ns | 114, 118, 119 | **169, 174, 175** |
| | million saved a second | 12.4, 12.7, 12.0 | **9.1, 8.6, 8.6** |

With its sender, `wild` gains 5%. **`moving` has regressed**, in every round. That was not profiled. The first suspect is [dense seconds](../decisions/dense-seconds.md), whose first slice doubled the cost of applying `moving`. At most 3.7 of the nodes' six cores were busy, against 4.3.

### The peers

Flink's hand-packed job on `wild` did 2.11, 1.55, 1.96, 1.55, 1.57 and 1.54 million readings a CPU-second, less its generator, with no wrong row in the second that it checks. Its settings, and what favours whom, are [as before](peers.md), but with a window of 300 s.

**Kafka gave no figure** in any turn, and its output was not kept. Runs beside 0.3.1 had given 3.5 to 4.4 million. With those, the pair does 1.1 to 1.4 million, and Surety 0.9 to 1.3 times that. The target is 4.

## Voltline's load

`moving`, 400,000 plugs and the full hour, four clusters at once, with at most 0.08% steal.

| | worst, ms | pause; kill; rejoin | median; p99 | cores | acknowledgement p99 | memory, GB |
| --- | --- | --- | --- | --- | --- | --- |
| `faults`, seeds 6630911 to 6630913 | 148 | 122; 148; 87 | 35; 108 | 2.02 | 139 | 3.2 |
| | 346 | 182; 346; 94 | 37; 94 | 2.03 | 171 | 3.2 |
| | 133 | 133; 114; 97 | 35; 108 | 1.99 | 144 | 3.2 |
| the baseline `872da87f`, `--faults 6` | 299 | 61; 78; 299 | 60; 190 | 2.07 | 414 | 35.6 |
| `steady --seconds 120`, seeds 6630921 and 6630922 | 35 | | 18; 32 | 0.46 | 38 | 3.2 |
| | 38 | | 19; 31 | 0.46 | 39 | 3.2 |

**The baseline cannot run the headline.** Today's client stops at its lack of `/v1/tickets`, and its own benchmark has no `wild`. Its row is one run of that benchmark, beside the three above it, with a quarter of their faults. It shows no gain in the worst delay at this load. Its [first run through 24](baseline.md) took 792 ms.

### History

Over HTTP, one request at a time, during `steady --fill 3700 --seconds 170`. Live results had a p99 of 32 ms and a worst of 34.

| | seconds | check |
| --- | --- | --- |
| an hour of five homes, of 14,400 to 126,000 readings | 0.14, 0.18, 0.09, 0.06, 0.05 | one reading for each plug and second; values unchecked |
| an hour's p99, from the tasks' counts | 0.95, 0.72, 0.67 | a count of 1,440,000,000 |
| the same with `WHERE plug >= 0`, from readings | 77 | the same count and p99 |

A second such scan was cut off after 72 s, as the benchmark ended. The two targets that need a month of data were not run.

## Events

One run of `events --faults 12 --window 300 --fill 0`, on `wild` at 400,000 plugs, which is 255,000 readings a second. The seed was 6630923.

| arrival | kill | freeze | slow disk | slow disks | emptied disk | 200 tasks; deleted | all restart | all killed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 869 ms | 568 | 505 | 270 | 394 | 162 | 116; 94 | 10,574 | 7,447 |

The run took three minutes, so the window was never full. The benchmark found that it could not make network faults on that machine, and no later release was given for an upgrade.

## What to look at next

1. The seconds after a kill, with milestones logged, at 2 million plugs.
2. Whether a starved cluster starts holds on `wild`.
3. A profile of `moving`, in both releases.
4. The scan of readings, at 19 million a second where 48 are needed.
