# What the redesign gained, and where the rest is

The [tick](one-tick.md), [runs](runs.md), [dense blocks](dense-blocks.md), [lazy trees](waiting-slides.md), [one commit](one-commit.md) and the [operator host](operator-host.md) were built side by side,
and each was timed alone. This entry times them together. The targets were 10 million readings per CPU-second and 0.15 cores. **Both are missed, by about three times.**

## Against the release

`7152a46` and `55ff7a06` took turns three times on one machine of 32 cores, both with an AOT cache. Three clusters and the peers ran side by side, on eight cores each. No answer was wrong.

| | `7152a46` | `55ff7a06` |
| --- | --- | --- |
| `flat-out --seconds 600`, the true hour: million per CPU-second | 2.67, 2.66, 2.32 | 3.55, 3.87, 4.28 |
| `steady --window 600 --seconds 150`: cores | 0.65, 0.70, 0.70 | 0.47, 0.46, 0.43 |
| delay p99, ms | 95, 73, 84 | 56, 55, 47 |
| acknowledgement p99, ms | 59, 54, 62 | 51, 50, 51 |
| `faults --window 300 --faults 12`: worst delay, ms | 375, 152, 202 | 165, 207, 173 |

The worst delay through faults overlaps, so no gain is shown there. The newer benchmark aims half its faults at the close, and the release's does not.

In the same runs Flink took 1.3 to 1.9 million readings per CPU-second. Kafka with forced writes was erratic, from 0.06 to 2.9 million, probably because it shared the disk.
Their best figures together make 1.14 million, so Surety is at 3.1 to 3.8 times the peers, against a target of 9.

## Why the parts promised more

I expected the kernels' gains to add up to about 8 million. Halfway through, `95d3fcb5` gave 2.4 to 2.6 million against the release's 1.9 to 2.0, so I profiled whole nodes.
This is a build of that hour, flat out at 400,000 plugs with a 600 s window, on a busy machine, at 133 ns a reading for each replica.

| | share | ns |
| --- | --- | --- |
| sealing, encoding and writing a block | 11% | 14 |
| keyed operators and their rows | 15% | 19 |
| counting, merging counts and the windows | 14% | 19 |
| judging, and the workers' other tasks | 12% | 17 |
| **the workers** | **52%** | **69** |
| the main loop: sockets, calls and waking threads | 16% | 21 |
| the log and its forces | 8% | 11 |
| garbage collection | 8% | 10 |
| the compiler | 6% | 9 |
| roots, subscribers and ports | 10% | 13 |

The roofline for all of it is about 6 ns, or 58 million readings per CPU-second, and the target is 33 ns.
Nearly half is outside the workers, and the kernels ran at half their benchmarks' speed once they shared a cache. No single method has over 4%.
I took the half outside for a fixed cost of each slide. That was wrong, or not the whole of it: 4 million plugs flat out gave 3.5 million per CPU-second, no more than 400,000 did.

Live, the profile is a flat tail. The kernel has 31%, mostly to wake threads, force and send; the compiler has 13%; the work on readings is about a sixth.

| tried | outcome |
| --- | --- |
| The JVM's usual inlining | Slower in seven pairs of eight, by up to a quarter. |
| A young generation of 384 MB, not 128 | Faster in five pairs of six, by 7% to 21%, for 1.3 GB more in all. Memory misses its target too, so no. |
| One value range on three nodes; three partitions | Nothing could be read from it, at a load average of 65. |

The 14.5 million of the starting design's prototype had one thread do a node's whole slide. We kept a group for each partition and a call for each edge, and made those cheaper.
The profile suggests that this was the wrong economy, and that the next gain needs the calls themselves to go.

## Other runs on three nodes

All are of `2007bac9`, each on a machine of eight cores with `--node-cores 2`. The machines differ in speed by up to half. No answer was wrong. The manual has the main rows.

| | |
| --- | --- |
| flat out with a 300 s window, million per CPU-second | `messy` 1.5-1.8, `churn` 1.7-1.8, `hot-range` 1.7-1.8, `drift` 2.2-2.4. The target is 5. |
| `rows=all`, p99 | 55, 52, 100 ms |
| 2 million plugs through 24 faults, worst | 515 ms; 737 on `drift`, where a kill had cost 3.8 s |
| 4 million | 355, 492, 496, 850 ms; 797 on `drift` |
| MQTT, 30,000 homes | 1.9, 2.1, 3.3 cores; acknowledgement p99 102, 115, 4,447 ms |
| the same with TLS, through six faults | **Failed:** results 21 s late, and 2,186 on-time readings refused. |
| MQTT, 51,000 homes | They could not all connect, at 20,000 files a process. |
| share of capacity saved at 3 and 10 times | HTTP 92% and 53%; MQTT 22% and 53%; the Java client 100% and 7%, and the quiet stream lost 7,500 readings |
| skew on 12 nodes, busiest over the mean | 1.10-1.17; with fixed boundaries 1.13-1.22 |
| examples at 100,000 plugs, million per CPU-second | global medians 3.3, outliers 1.7-2.4, `silent_plugs` 1.4, `top_homes` 1.1, `plug_medians` 0.28 |

Four more runs at 4 million plugs, the only one on `huge-homes` among them, and all those at 6 to 10 million, did not finish. Three replicas had to share 24 GB of disk, of which a finished run takes 22.
Two were seen to have filled it, and I take the rest for the same. A node with a full disk still said that it served. For that reason `bench peak` could show only that 4 million hold.
A mistake in my script lost the figures of nine runs, which were run again.

## On separate machines

These have two cores each, and a network that takes 15% to 45% of them. All are single runs, corrected for the clocks, and no checked answer was wrong.

| | outcome |
| --- | --- |
| **50 nodes, 40 million plugs, the true hour**, for 11 minutes: a restart, a machine lost for good, and six nodes added | No ceiling missed and none refused. p99 611 ms and worst 839, against 100 and 500. 25.5 cores, or 1.6 million per CPU-second, against 3. The lost node's 25 replicas were rebuilt in under 8 minutes. The growth had not finished. |
| 3 nodes, a 300 s window, 12 faults, 6 million plugs | Worst 1,451 ms, with three results late. None refused. |
| the same, 8 million | Under 400 ms when healthy, and under 900 through pauses. After each kill, results were up to 46 s late. |
| the same, 10 million | **Failed.** One task was stopped for heap at 4 GB, and ran 354 s late. 15,680 readings were refused. |
| 50 nodes, 500 partitions, one node always paused | 16 cores; worst 279 ms. The release took 24 cores and 977 ms, and the targets are 5 and 250. |
| 21 nodes in three zones, 2 million plugs, a 300 s window: two control nodes killed, then a zone for 40 s | Worst 279 ms. |
| 5 nodes that were 65% busy with 6.5 million plugs and a 300 s window, doubled | Balanced in 230 s. The median delay fell, and the worst was 316 ms from the join on. |
| 10 nodes, 2 million plugs, the true hour, a split | Results kept up. The split was begun again without history, and had not ended after 20 minutes. |
| 10 nodes, 4 million plugs, the true hour | **Collapsed** before any fault, and never recovered: results 11 minutes late, and about 48,000 readings refused at one of four senders. |
| the same on `a85f9351`, with a 900 s window | **Collapsed** again, on the same machines. |

Those ten machines had no idle time: 35% to 45% went to the kernel, and 10% to 19% was stolen. Leaders resigned hundreds of times, for slowness or for not hearing a majority.
Other machines held twice the load each, and an earlier build had held this load on another ten. The release was not run on them, so I cannot rule out that the redesign made this worse.
Either way, [a busy node is still taken for a broken one](busy-nodes.md), and that is the first thing to mend.

A first run of the national fleet was abandoned: one slow machine held its history to twice real time, too slow to be ready.
