# Runs up to `7152a46`

These are the runs that the manual gave at that release, in the words that it used. They come from several builds and several sets of machines,
so they cannot be compared with one another. That is why they left the manual, which now has [one table](../../docs/benchmarks.md#current-figures) for one build.

`bench faults` struck at random moments then. It now aims every other fault at a close, so its later figures are from a harsher test.

## Three nodes

Voltline's manifest, with 400,000 plugs in 60,000 homes, the `moving` profile and, unless `--window` is given, the hour's window full.
The machine is virtual, with 32 AMD EPYC cores and 125 GB. **Four clusters ran side by side**, sharing its disk and memory. Each had eight cores by `taskset`,
`--node-cores 2` for its three nodes, and `SURETY_JAVA_OPTS=-XX:MaxRAM=32g`. The build is `b6dfda0`, after `./surety train`.
Each figure is one run with a new seed, and no run is left out. Every result was right, the exact tasks stayed exact, and no reading was refused.

| | `surety bench` | measured | target | Kafka 4.4 and Flink 2.3 |
| --- | --- | --- | --- | --- |
| worst result delay through 24 pauses and kills | `faults --seconds 120` | 219, 156, 226 ms | 600 ms: met | 1.3 to 2.0 s on a pause; 0.7 to 1.3 s on a broker's kill, and 10 to 11 s on a worker's |
| the same through 12, with a short window | `faults --faults 12 --window 60 --seconds 60` | 312, 226, 121 ms (note 2) | 600 ms: within it, but the target asks for 20 faults | |
| the same through 24, with bursts of 2,000,000/s | `burst --faults 24` | 234 ms; with `--window 300`, 467 and 156 ms | 1 s: met | |
| healthy result delay, p99 | `steady --seconds 200` | 40, 63, 36 ms | 50 ms: **missed in one run of three** | 62 ms; 10 s with exactly-once output |
| the same in a shorter run | `steady --window 300 --seconds 100` | 41, 36, 55 ms | 50 ms: **missed in one run of three** | |
| with every row | that, with `--rows all` | 60, 52, 65 ms | 200 ms: met, with that short window | |
| acknowledgement, p99 | `steady --seconds 200` | 43, 43, 40 ms | 100 ms: met | 30 ms |
| servers, summed | `steady --seconds 200` | 0.58, 0.57, 0.56 cores; 4.1, 4.1, 3.9 GB | 1.0 core, 4.5 GB: met | 2.5 cores and 18 GB, for the 1-hour query alone |
| readings per server CPU-second | `flat-out --seconds 900` | 2.42, 2.35, 2.68 million, at 11.3, 11.2 and 11.8 million/s | 5 million, and four times the peers: **missed** | 1.58 million; 0.86 with checkpoints |
| the same with a short window | `flat-out --window 300 --seconds 600` | 2.31, 2.53, 2.39 million | 5 million: **missed** | |
| the same as text over HTTP | `flat-out --protocol http --window 300 --seconds 600` | 0.82, 0.85, 0.85 million (`3a2abf0`; three clusters side by side) | 1.5 million: **missed** | |

These rows are from separate machines.

| | `surety bench` | measured | target |
| --- | --- | --- | --- |
| worst result delay through 23 network cuts of 3 s | note 1 | 309 ms | 600 ms: met |
| a full day's window, each node | note 3 | At most 11.9 GB of disk, flat from hour 24. At most 1.67 GB resident, and 1.3 GB after five minutes live. | 16 GB: met; 1.5 GB: **missed** |
| a restart with that window | note 3 | serving in 5.2 s; from an empty disk in 140 s; worst result delay 101 ms | 10 s and 3 minutes: met |

1. `steady --window 300 --connections 2 --nodes ...`, with each node on its own two-core machine, 2 ms apart. It is from an earlier build.
2. An earlier build (`c2f5f69`) missed the target once through 24 faults, with `faults --window 120 --seconds 60`: 623, 288 and 503 ms. That command has not been run on this build.
3. `steady --fill 90000 --seconds 360 --check-homes 600 --connections 2 --nodes ...` (`fb23ef3`): 37.2 billion readings, on three machines of **eight** cores.
   The peak of memory is from replaying at 16 million readings/s. One node was restarted twice while timing, and all four tasks kept their declared quality and ceiling. Every global median was checked, and the rows of 600 homes.

The peers were measured earlier, on a machine of the same kind, with short failure timeouts: see [their settings](peers.md). Their two
healthy delays come from an earlier measurement on other hardware. [The profile](cost.md) shows why the cost is missed.
[Large clusters](../../docs/large-clusters.md) has the national fleet, 500 partitions and 1,000 nodes.

`fleet_now` can answer before the close only when the open slides are a small part of its window. With a short or
filling window it is degraded or delayed, and in a burst it is degraded.

| other inputs, from an earlier build, with windows of a few minutes | |
| --- | --- |
| profiles, flat out | The dearest, `outage`, `messy` and `hot-range`, cost about twice as much as `realistic`. |
| batches of 7, live | 1.04 cores, p99 78 ms |
| batches of 100,000, flat out | 1.33 million per CPU-second |
| 1,000 plugs, live | 0.38 cores, p99 32 ms |
| 4 million plugs, flat out | 1.02 million per CPU-second, 14.4 GB |
| HTTP, live | 1.67 cores, p99 62 ms |
| 100 subscribers for each task | 1.05 cores, 3.1 GB, p99 94 ms |

## MQTT and TLS

The machine and method are those of the [current figures](#three-nodes), but the builds are earlier. Every result was right.

With `--tls`, one run of `steady --window 300 --seconds 100` took 0.82 cores, with a p99 of 66 ms for both results and acknowledgements.
Without it, `c2f5f69` took 0.70 to 0.80 cores, with a result p99 of 67 to 86 ms.

`surety bench reconnect --tls --node-count 4 --node-cores 4 --window 5 --seconds 12` connects all 60,000 homes, each sending its plugs once a second, and drops them
all at once. Each run, of `3a2abf0`, had the machine to itself.

| `reconnect_ms` | `refused` | `ack_p50_ms` | `ack_p99_ms` | `result_max_ms` | `server_cores` | `resident_mb` |
| --- | --- | --- | --- | --- | --- | --- |
| 4,823 | 0 | 90 | 4,935 | 373 | 9.0 | 4,628 |
| 5,305 | 0 | 95 | 5,491 | 317 | 9.3 | 4,776 |
| 5,041 | 0 | 91 | 5,211 | 343 | 8.9 | 4,677 |

No reading was refused, but **that leaves nothing to spare of the stream's lateness of 5 s**. Without TLS, an earlier build (`5d74b13`) took 3.2 s.
The homes share the machine, and use more of its CPU than the nodes do. They use X25519 and share a cache of TLS sessions, so they can resume one: a full handshake also costs the node a signature.
On a machine that is short of CPU, reconnecting [takes much longer](../decisions/mqtt.md#back-within-the-lateness).

## Large clusters

Every figure here is one run of [the distributed benchmark](../../docs/internals/distributed-benchmark.md), with a new seed and no wrong answer. Nodes were virtual
machines of two AMD EPYC cores and 8 GB, 1 to 2 ms apart, and senders had four cores. Their network runs through tunnels that took 0.3 to 0.5 of a core, which
`server_cores` leaves out. Their clocks differ by tens of milliseconds.

**There were two sets of such machines, and one was about twice as fast.** The national fleet's target for delay was met on the faster and missed on the slower.
[The build is not the cause](close-to-rows.md#on-slower-machines).

**Windows were shortened** to 30 s for the hour and 60 s for the day, so both were full and expiring. With windows so short, `fleet_now` cannot
keep its ceiling, and it is left out of the delays.

### The scaling curve

Each node takes 400,000 plugs and five partitions, and each ten nodes have one sender:
`--plugs 40000000 --partitions 500 --shards 10 --rise 50 --fill 70 --seconds 120 --check-every 20` for 100 nodes. The smaller ones were timed for 90 s.
Every timing includes a [base slide](../../docs/architecture.md#feeds). Every global median was checked, and the rows of one home in 20.

| nodes | 10 | 30 | 100 | 100 |
| --- | --- | --- | --- | --- |
| machines, and build | slower, `b6dfda0` | the same | the same | faster, `3595803` |
| readings saved a second | 4.0 million | 12.0 million | 40.0 million | 40.0 million |
| server cores | 4.7 | 17.1 | 54.5 | 29.2 |
| readings per server CPU-second | 861,000 | 703,000 | 733,000 | 1,368,000 |
| result delay: median, p99, worst | 131, 263, 267 ms | 257, 493, 647 ms | 296, **571**, 899 ms | 133, **212**, 257 ms |
| acknowledgement p99 | 193 ms | 355 ms | 303 ms | 128 ms |
| resident, for each node | 1.4 GB | 1.4 GB | 1.4 GB | 1.4 GB |
| before the timing, while the JVMs were cold: worst delay | 0.9 s | 1.6 s | 5.2 s | 0.7 s |

The national fleet is held on both, with no reading refused and every timed result of the exact tasks exact and within its ceiling. The target p99 is 250 ms.
Each node of 100 saves as much as each of 10, and 85% as much for each CPU-second, against a target of 80%. The most that 100 nodes can take was not measured.

### Faults and growth

With `--connections 2`. No reading was refused in these runs.

| | result delay: median, p99, worst | |
| --- | --- | --- |
| Voltline's load on 50 nodes in three zones, with 500 partitions. Each node in turn is paused for 2 s, with no gap. | 265, 862, 977 ms | All exact, on 24 cores. The target of 1 s is met, narrowly. Slower machines, `8cf2f1a`. |
| The same nodes lose a zone of 17, with the controller, and rebuild its replicas 2 minutes later | 158, 406, 703 ms | All exact. Faster machines, `7334000`. |
| 2 million plugs on 10 nodes, which 40 more join at once | 46, 147, 435 ms | All exact, from 20 partitions to 120. Faster machines, `7334000`. |

A subscriber that loses both its nodes must start afresh at another, which takes 2 to 5 s with 500 partitions.

### A thousand nodes

1,000 machines of one core and 4 GB each ran a node and a shard, at Voltline's load (`20bfdca`):
`--partitions 500 --shards 1000 --window 200 --day 200 --rise 10 --seconds 140 --connections 2`.
Nine nodes were paused for 2 s and four were killed and restarted, one at a time. The controller was among both. Every row was checked.

| | |
| --- | --- |
| result delay, to the last of 1,000 shares: median, p99, worst | 198, 514, 717 ms |
| ceilings | **All kept.** The exact tasks were exact, and `fleet_now` was on its fallback, as it must be with this window. |
| acknowledgement: p99, worst | 35, 212 ms, with no reading refused |
| CPU of a node: median, busiest | 0.07, 0.15 cores. With shard and tunnels, the busiest machine used 0.5. |
| resident, for each node | 260 MB |

Allow a minute after applying a manifest to a cluster of this size: its first eight results were up to 8 s late.
[In the simulation](../decisions/scale-limits.md), the busiest node's messages a slide double from 10 nodes to 1,000, where log N triples.
On real machines, [the busiest one's packets](thousand-machines.md#the-second-attempt) did not grow from 100 to 1,000.

### Senders

Twelve senders of Voltline's load to 48 partitions cost the servers 2.2 to 2.4 cores when each had every kind of key, and 1.6 to 1.8 when each had a range.
That is about 65 µs a request: over 30 cores for 1,000 such senders and 500 partitions.

## Growing and draining

`surety bench resize --node-cores 2 --window 300` grows three nodes to six under Voltline's load of 400,000 readings a second, and then drains, stops
and removes the controller's node. In one run on a quiet 32-core EPYC, that took 26 moves and 6 splits: 134 s to grow and 10 s to drain. No ceiling was missed
and no reading refused. Every result of an exact task was exact, and the slowest came 538 ms after its close. `fleet_now` was on its fallback
throughout, as it must be with so short a window.

On six nodes at 200,000 readings a second, six partitions with 330 s of history split in 28 s, the slow start included (one run of
  `surety bench resize --plugs 200000 --homes 30000 --window 300`, on five busy cores). An hour's history has not been timed.

## The ramp

```sh
./surety bench ramp --plugs 1600000 --window 30 --check-homes 500 --plot docs/ramp.svg
```

Three tasks find Voltline's outliers: `strict` (priority 2), `tolerant` (priority 1, with a fallback) and `background` (priority 0).
The last two are written so that they keep every plug's median, which costs far more. Three nodes share one core. The load rises
until `tolerant` is moved to its fallback, and stays there for `--seconds` (30). Three more nodes then start, on up to six more cores.
It ends after 45 s with no fallback and no task over a second behind, and then checks every label and median, and the sampled homes' rows. It needs Linux, and a heap limit of about 8 GB a node.

![Each task's delay and label through the ramp](ramp.svg)

These are six runs of `e4dd4fc`, each alone on a virtual machine of eight AMD EPYC cores. The plot is of the third. No answer or label was wrong in any.

| run | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| results of each task | 224 | 271 | 222 | 220 | 288 | 239 |
| peak, in thousands of readings/s | 340 | 320 | 320 | 300 | 300 | 380 |
| `strict`: delayed; worst delay after the close, in s | 2; 1.3 | 70; 15 | 1; 1.6 | 9; 2.4 | 28; 5.8 | 5; 1.6 |
| `tolerant`: degraded; delayed; worst | 53; 33; 3.7 | 95; 120; 62 | 50; 36; 3.0 | 52; 55; 3.8 | 113; 128; 29 | 51; 54; 6.9 |
| `background`: delayed; worst | 114; 46 | 170; 105 | 114; 26 | 112; 51 | 192; 90 | 116; 55 |
| seconds from the new nodes' start to the last degraded or delayed result | 20 | 76 | 52 | 19 | 89 | 58 |
| steps taken again | 0 | 0 | 0 | 0 | 1 | 0 |
| readings refused as `late` | 0 | 6.5 million | 0 | 0 | 102,000 | 0 |

- `strict` and `background` were never degraded, and all three ended exact and on time. The load overshoots what the fallback saves, so many of `tolerant`'s results are also delayed.
- The one step that was taken again followed the load: `tolerant` left its fallback at 180,000 readings/s, and went back to it at 300,000.
- **Add nodes before the old ones are full.** Handing replicas over costs them CPU too. Runs 2 and 5 had none left, so `strict` fell behind and readings waited past their close.
- Four runs ended before the controller had ended the overload. Restoring a task delays a few results while its replicas load.

## Skew

The busiest node's CPU time in range work, over the mean, on 12 node processes with 400,000 plugs. The target is 1.5.

| profile | fixed | moving |
| --- | --- | --- |
| `hot-range`: 70% of readings in a narrow range. From 10 to 15 s after each of four moves. | 1.16 to 1.50 | 1.08 to 1.11 |
| the same, from 15 to 30 s | 1.21 to 1.29 | 1.10 to 1.14 |
| `one-value`: 70% at exactly one value | 1.18 to 1.21 | 1.05 to 1.13 |
| `huge-homes`: one home has a fifth of all plugs | 1.45 to 1.47 | 1.14 to 1.17 |

No answer was wrong, and every result of an exact task was exact and on time. Fixed boundaries come near the target too, because most of an owner's work
at this size is answering requests. Merging and windows alone give 2.1 to 2.2 when fixed, and 1.1 to 1.2 when moving
(`SkewBenchmark hot_range 400000` in the `operators` tests).

```sh
SURETY_JAVA_OPTS=-Xmx1500m ./surety bench skew --profile hot-range --node-count 12 --window 60 --seconds 120
```

That ran once, on eight busy cores of a virtual AMD EPYC. The other two profiles ran on 16 quiet cores, with `--window 120 --seconds 30`.

## Past capacity

| offered, a second | saved, in three runs |
| --- | --- |
| 2 million | 2.0 million |
| 3 million | 2.0 to 3.0 million |
| 6 million | 1.7 to 2.7 million; refusals end within 10 s of a fall to 1 million |
| 9 million (seven runs) | 0.3 to 1.0 million, with spells of nothing; the sender catches up within 20 s of that fall |

Three nodes shared one core of a busy AMD EPYC virtual machine, with Voltline's exact tasks. [The journal](../decisions/goodput.md) has the command.

## The cost of ingest

For each reading, with 400,000 plugs in six partitions. `number` is decoding and key lookup, at the leader alone. At each
replica, `judge` is decoding the entry and the identity check; `close` is sorting, encoding and appending; `read` is fetching a
block's key ids and loads. Measured on one core of a busy 32-core AMD EPYC virtual machine, with the disk in memory.

| profile, order | number | judge | close | read | batch | log | block |
| --- | --- | --- | --- | --- | --- | --- | --- |
| realistic, ordered | 31 ns | 8.5 ns | 15 ns | 3.0 ns | 6.9 B | 1.8 B | 1.6 B |
| realistic, shuffled | 52 ns | 20 ns | 17 ns | 3.0 ns | 13.5 B | 3.6 B | 1.6 B |
| moving, ordered | 13 ns | 9.2 ns | 19 ns | 3.8 ns | 7.4 B | 1.9 B | 2.0 B |
| messy, shuffled | 53 ns | 23 ns | 22 ns | 3.8 ns | 15.2 B | 5.4 B | 3.3 B |

The generator's home and plug ids are random 64-bit and 32-bit numbers, which make up 5.6 of an ordered batch's 6.9 bytes.
A sender that keeps its keys in the same order from second to second is cheapest.

```sh
mvn -q test-compile -pl ingest -am
lib=~/.m2/repository
java -Xms2g -Xmx2g -XX:+UseTransparentHugePages \
  -cp "ingest/target/test-classes:$(printf '%s:' */target/classes $lib/it/unimi/dsi/fastutil-core/8.5.18/*.jar $lib/org/slf4j/slf4j-api/2.0.20/*.jar)" \
  io.surety.ingest.IngestBenchmark realistic ordered 400000
```

## The cost of rows

| 400,000 plugs in 60,000 homes, a slide | after the window, 6 partitions summed | a subscriber's changes | writing all rows |
| --- | --- | --- | --- |
| `outliers_1h`, 60 plugs updated | 0.14 ms | 0.24 ms | 1.7 ms |
| `plug_medians`, 100,000 updated | 157 ms | 310 ms | 16 ms |
| `typical_plug`, 100,000 updated | 441 ms | 153 ms | under 0.1 ms |
| `silent_plugs`, all updated | 419 ms | under 0.1 ms | under 0.1 ms |

These are medians from one run of `io.surety.operators.queries.RowsBenchmark`, a main class among the `operators`
module's tests, on 3 cores of a busy 32-core machine.

## The examples

```sh
taskset -c 0-5 ./surety bench examples --window 120 --seconds 120 --sizes 2000,50000 --seed 7
```

Each task runs alone, flat out, with its hour scaled to 120 s and a subscriber to its changes. Three nodes and the sender
share six cores of a 32-core AMD EPYC, beside three other [benchmark clusters](#three-nodes). The figures are readings, and CPU is that of all three replicas.

| task | 2,000 plugs: a second | a CPU-second | 50,000 plugs: a second | a CPU-second |
| --- | --- | --- | --- | --- |
| `outliers_1h` | 210,000 | 38,000 | 2,300,000 | 500,000 |
| `outliers_24h` | 750,000 | 150,000 | 2,500,000 | 580,000 |
| `fleet_24h` | 1,200,000 | 260,000 | 3,500,000 | 910,000 |
| `fleet_now` | 1,300,000 | 300,000 | 3,600,000 | 980,000 |
| `top_homes` | 660,000 | 130,000 | 2,800,000 | 600,000 |
| `silent_plugs` | 790,000 | 160,000 | 1,500,000 | 280,000 |
| `quarter_hours` | 1,800,000 | 440,000 | 4,600,000 | 1,300,000 |
| `plug_medians` | 560,000 | 110,000 | 670,000 | 170,000 |
| `typical_plug` | 590,000 | 130,000 | 720,000 | 160,000 |
| `median_while_on` | 1,400,000 | 320,000 | 4,400,000 | 1,100,000 |
| `service_latency` | 590,000 | 110,000 | 1,800,000 | 390,000 |
| `fleet_latency` | 1,300,000 | 310,000 | 2,500,000 | 620,000 |
| `debs_outliers_1h` | 1,000,000 | 200,000 | 2,900,000 | 670,000 |
| `debs_outliers_24h` | 1,200,000 | 300,000 | 3,600,000 | 880,000 |

This is one run, and equal runs can differ by a third. The small size is timed for about a second at most, so it shows fixed costs and
the JVM's warm-up, most of all in the first row.

## Failover in the simulation

| fault | what happens | longest gap between commits, median and worst |
| --- | --- | --- |
| leader killed, paused or cut off, even one way | a follower is elected | 215, 234 ms |
| leader's disk hangs | it hands over, if its followers' disks are faster | 248, 266 ms |
| leader's state machine stalls | it hands over | 468, 491 ms |
| one follower paused, or cut from the leader | nothing; it catches up later | 11, 15 ms |
| the preferred leader returns | it is handed the lead after keeping up for 3 s, once it has run for 25 s and its windows are loaded | 24, 38 ms |

These are simulated times, over 300 seeds each, with forces of 1-8 ms and a command every 5 ms:

    mvn test -pl consensus -am -Dtest=FailoverTest -Dtrials=300

## The damping of overload steps

The manual also gave the rules of `Relief` counter by counter. These were their values.

The controller declares an overload when, in two surveys running, two replicas of one part are on nodes at least 80% busy
and some task's results come near or past their ceiling. If replicas are moving to idle nodes, it gives them up to ten surveys.
Then it takes one step every two surveys, with the task of lowest priority that has one left:

| step | when | what the task gives up | what that saves of its keyed operators |
| --- | --- | --- | --- |
| 1. One replica of each partition computes its rows, and the others copy them. | A task of higher priority is near its ceiling. With a fallback, one of equal priority will do, itself included. | Instant failover. Results stay exact. | Two thirds. |
| 2. It moves to its fallback. | It has a fallback with a `rank_error`, a keyed task of its priority or higher has been late in four more surveys than not since the last step, and every keyed task of lower priority has been late or on its fallback in four running. | Exactness. Results are `degraded`, with a cause that starts with `overload`. | Of the rest, with a 60 s window: 12% for Voltline's query, and 21% where every plug's median is kept. [About half that](../decisions/overload.md) with an hour's. |

Steps are undone highest priority first, each after four surveys in which the task's measured cost would have fitted. Quality
comes back first, and does not wait for lower priorities to catch up. Step 1 is not undone during moves or splits, for up to 150 surveys. If the overload returns within 2 minutes, the wait
doubles, up to 256 surveys, and so does the cost that must fit before step 1 is undone, up to four times.

Step 2 also ends without that wait, from the next slide, once a keyed task of lower priority is on time and not on its fallback. Each such
return doubles the four late surveys that step 2 needs, up to 64, until the overload ends.

## Later rows that left the manual

The rows that [the final figures](the-final-figures.md) replaced are in [their own entry](the-speed-work-measured.md), but for these two, which were older. The second was not measured again.

| | worst result delay | target |
| --- | --- | --- |
| `faults`, with the full hour and 24 faults, once on each of three such machines | 207, 578, 155 ms | 100 ms: missed |
| One run on three separate two-core machines, with a 60 s window and uncorrected clocks. One limps in turn: 20 disk operations a second, 200 ms of delay, 10% loss, a link of 5 Mbit/s. | 138 ms | 200 ms: met |
