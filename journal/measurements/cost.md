# CPU and memory

## The problem

The targets are 1.0 core and 4.5 GB for the steady load, and 5 million readings per server CPU-second flat out. The
[baseline](baseline.md) had 0.90 cores, 9.6 GB and 1.52 million. Figures are single runs on three two-core nodes.

## Steady CPU

I expected the steady cost to follow the readings. Flat out, 400,000 readings take 0.26 cores, so most of the steady
cost is fixed: the wake-ups, messages and forced writes of each log entry. A leader now gathers batches for 30 ms instead of
20. Acknowledgement p99 is 40 ms, against a target of 100, and the nodes use 0.80 cores.

## Memory

About 750 MB is live in each node. The rest was G1's room to spare.

| option | outcome |
| --- | --- |
| marking from 55% or 60% of the heap | Small when steady. Flat out, the heap ratchets up and stays there. |
| marking from 40%, 10% to 25% free, garbage cleared within two mixed collections | 4.3 GB steady and 4.9 GB flat out. Chosen. |
| ZGC, Shenandoah | Slower and larger: see the baseline. |
| transparent huge pages | 5% to 24% more readings per CPU-second on the same machine, but the resident size ballooned. Adopted [later](#less-work-for-each-reading). |

What keeps a flood within the heap is in [heap-limits.md](../bugs/heap-limits.md), and the later settings are in [heap-size.md](../decisions/heap-size.md).

## Against the baseline

`1c60e48` and the baseline, alternately, on one machine with 32 cores and 125 GB. A dash is a run that timed out or, once, could not connect.

| | baseline | `1c60e48` |
| --- | --- | --- |
| `steady --window 300 --seconds 100`: delay p99, ms | 3,154, 228, 106 | 84, 104, 75 |
| cores | 1.06, 0.90, 0.92 | 1.01, 1.09, 1.07 |
| resident, GB | 31.5, 24.7, 22.3 | 3.3, 3.3, 3.3 |
| `flat-out --window 600 --seconds 900`: million per CPU-second | -, 1.42, 1.37 | 1.34, 1.27, 1.30 |
| resident, GB | -, 26.2, 26.3 | 4.4, 4.3, 4.3 |
| `burst --faults 12 --window 20 --seconds 120`: worst delay, ms | -, 524, 396 | 339, 366, 494 |
| acknowledgement p99, ms | -, 625, 919 | 289, 391, 445 |

So CPU is 7% worse flat out and about 15% worse when steady, while memory is a sixth. The tighter heap explains about half of the steady
loss: on four machines one build took 1.00, 0.89, 1.07 and 1.33 cores, and with the baseline's heap settings 0.83, 0.83, 0.94 and 1.34, for 1.2 GB more.
The rest is not explained.

## The first profile

At `1c60e48` it was 1.4 to 1.5 million with the hour's window, under a third of the target, and no better than the baseline. The profile had no peak:

| | share of CPU |
| --- | --- |
| applying entries, on three replicas: key lookup 11%, sealing blocks 12%, the rest 11% | 34% |
| keyed operators, on three replicas | 14% |
| counting values | 12% |
| network and disk | 12% |
| the main loop: replication and control | 9% |
| garbage collection | 7% |
| JIT compilation | 6% |
| snapshots | 4% |

Five million a CPU-second is 200 ns a reading, or 67 ns on each replica. I reckoned then that 2.1 million was the floor.

## Less work for each reading

Two things were hidden by that table. A replica allocated about 130 bytes a reading, and the keys were three quarters of the log, so both
were paid for under several headings. Trials were single runs of `flat-out --window 300 --seconds 600` or a little shorter, on a shared machine with a load average of 30 to
100. Figures are ns for a reading at one replica, by thread, of about 185 at first. The "after" of the first two rows is from a profile that also had huge pages.

| attempt | outcome | |
| --- | --- | --- |
| [The log carries key ids](../decisions/key-lookup.md#once-at-the-leader) (`6e8c927`) | 7.4 bytes a reading became 1.9; judging 22 ns became 12. | kept |
| Counts are taken from a block a few pages at a time, and arrays of key ids are reused (`3297dd5`) | With the above, allocation fell to under half, and collection from 27 ns to 16. | kept |
| A threshold starts from an estimate, not from 64 evaluations | 1.6 ns became too small to see. | kept |
| Huge pages for the whole heap (`a5a4cc2`) | Workers 96 ns to 74, main loop 18 to 14; resident 10% more. A JVM cannot give them to some arrays alone. | kept |
| Less inlining | The compiler's 24 ns became 11, with the workers unchanged. The main loop went from 18 to 22. | kept |
| No concurrent refinement | Its thread's 2.6 to 5.5 ns, mostly spinning on a lock, went. Pauses cost the same. | kept |
| A vectorised search for changed verdicts (`74ad787`) | Globals to rows, in `KeyedBenchmark`: 0.18 to 0.22 ms became 0.12 to 0.16. | kept |
| Later compilation by C2 | The compiler 24 to 13, but workers 96 to 103 and the main loop 18 to 25. | no |
| Six mixed collections a cycle, and tenuring at 1 | Collection 13 to 10, for 3% more memory. | no |
| Entries of 65,536 rows in place of 16,384 | None. | no |
| Radix digits of 12 bits; three numbers from each load when unpacking | None, in `IngestBenchmark`. | no |
| Unpacking with the Vector API, eight numbers at a time | Reading a block: 3.6 ns to 2.4 and 2.8. That is about 3% of a node. The API is still incubating, and the loop needs AVX-512. | no |

The losers were edits of a few lines, and were not committed. An AOT cache [came later](../decisions/aot-cache.md).

`88ba0ad` and `a5a4cc2` then ran alternately on a machine with 32 cores, each run with these four clusters side by side and `-Xmx4g`. They slow each other, so the
figures are lower than those of a cluster alone. Other changes landed between the two commits as well, among them fewer pings.

| | `88ba0ad` | `a5a4cc2` |
| --- | --- | --- |
| `flat-out --window 600 --seconds 900`: million per CPU-second | 1.17, 1.18, 1.40 | 1.86, 2.03, 1.92 |
| resident, GB | 3.9, 3.9, 3.9 | 3.3, 3.3, 3.3 |
| `flat-out --window 60 --seconds 240 --protocol http`: million per CPU-second | 0.37, 0.37, 0.43 | 0.51, 0.61, 0.56 |
| `steady --window 300 --seconds 60`: cores | 1.19, 1.21, 1.14 | 0.85, 0.80, 0.87 |
| delay p99, ms | 217, 160, 103 | 79, 85, 90 |
| resident, GB | 3.1, 3.0, 2.9 | 2.7, 2.8, 2.8 |
| `faults --window 120 --faults 12 --seconds 60`: worst delay, ms | 465, 682, 541 | 457, 298, 121 |

No answer was wrong, but the first `faults` run of `88ba0ad` was stopped before its check. Huge pages were not tried on a machine that is short of
memory, where the kernel may stall to gather one. `-XX:-UseTransparentHugePages` turns them off.

Each profile then ran once, with `flat-out --window 120 --seconds 240`, at a load average of 40 to 120. Every answer was right.

| profile | million per CPU-second | profile | |
| --- | --- | --- | --- |
| `realistic` | 2.14 | `surge` | 1.33 |
| `one-value` | 2.11 | `churn` | 1.33 |
| `moving` | 1.96 | `hot-range` | 1.13 |
| `huge-homes` | 1.73 | `messy` | 1.08 |
| `drift` | 1.61 | `outage` | 1.04 |

## Still missed

On the shared machine, short runs gave 1.8 million before and 2.3 to 2.9 million after. The profile of one, at 132 ns:

| | ns | | ns |
| --- | --- | --- | --- |
| keyed operators | 22 | the JIT compiler, since the run is short | 18 |
| sealing blocks | 15 | garbage collection | 16 |
| counting, merging and windows | 13 | the main loop | 14 |
| numbering and judging | 12 | the log and forced writes | 9 |

The left column alone is nearly the target's 67 ns, and is many passes over the readings at 1 to 3 ns each. I now believe in about 3.5 million for three full replicas in a long run.

| design | would save, by that profile | why not |
| --- | --- | --- |
| One replica seals and counts, and the others fetch its block | under 12 ns, less the cost of sending 2 more bytes a reading | It puts a hop before every result, and a timeout when that replica pauses. |
| [Two hot replicas](../decisions/owners-or-partitions.md) of the keyed operators | 7 ns | It costs most just after a fault. |

Five million would need followers that only store the log. A fault would then mean replaying it, and the delay through faults
matters more. Text over HTTP pays for all of the above, for [parsing](../decisions/text-parsing.md) and for smaller batches, and is at about a third of its target.

## Against the baseline again

`c2f5f69` and the baseline, alternately, on an otherwise idle machine with 32 cores, with `-XX:MaxRAM=32g`. Each turn ran these three side by side on eight cores
each, and a fourth cluster of `c2f5f69` whose scenario changed from turn to turn. No answer that was checked was wrong.

| | baseline | `c2f5f69` |
| --- | --- | --- |
| `faults --window 120 --seconds 60`: worst delay, ms | three timeouts; then 640 | 623, 288, 503 |
| acknowledgement p99, ms | 733 | 297, 293, 287 |
| `steady --window 300 --seconds 100`: delay p99, ms | 109, 94, 106 | 86, 67, 83 |
| acknowledgement p99, ms | 72, 77, 71 | 53, 63, 54 |
| cores | 0.95, 0.98, 0.93 | 0.78, 0.80, 0.70 |
| resident, GB | 10.5, 8.9, 7.6 | 2.8, 2.7, 2.8 |
| `flat-out --window 600 --seconds 900`: million per CPU-second | 1.15, 1.16, 1.28 | 1.86, 1.85, 2.20 |
| resident, GB | 10.3, 10.2, 10.8 | 3.6, 3.6, 3.6 |

The timeouts were my mistake and not hangs: the limit was 262 s, and the baseline had reached fault 22 or 24. Given longer, beside other clusters, it finished in 305 s.
One run does not show that the worst delay through faults has improved. The 623 ms followed a kill, with seed 508981119.

With the whole hour, `5d74b13` did better than with short windows: 291 and 428 ms through faults, p99 41 ms, and 0.58 cores. I had blamed the other clusters for the
short runs' p99, but a short run alone gave 70 ms. A cold JVM would explain it; that was not profiled. The baseline was not run again with the hour.

The table in the manual had been from an earlier build, alone on a machine with 8 cores: 240, 480, 552 and 586 ms through faults; 328 and 732 ms through 24 in bursts; p99 41 and 42 ms, and 67
with every row; 0.77 and 0.79 cores; 4.3 and 4.4 GB; 1.37 million flat out, and 0.54 over HTTP. On five busy cores, TLS had taken a short `steady` from 1.08 cores to 1.26.

`bench examples` came out lower in every row than on the busy machine before: at 50,000 plugs, by 6% to 48% for each CPU-second, and `outliers_1h` from 870,000 to 500,000.
The machine, the neighbours and the build all differed, and each is one short run, so the cause is not known.

## A second round

Five changes followed `017963c`. Two are about the JVM: [paced marking](../decisions/heap-size.md#pacing-the-marking) and [an AOT cache](../decisions/aot-cache.md). The first figures of the other three were lost,
so I timed each commit again: `IngestBenchmark moving ordered 400000`, and `KeyedBenchmark` with 66,667 plugs and 120 s. The commits ran side by side, a core each, three times.
Figures are ns a reading, sorted. Each row's last is probably from one round in which the machine was busier.

| | closing a slide | reading a block | sliding an operator |
| --- | --- | --- | --- |
| `6441062`, before | 13.2, 13.5, 16.9 | 2.5, 2.5, 3.2 | 6.9, 7.3, 9.9 |
| `1324865`: a narrow row is sorted whole, so encoding fetches nothing at random | 11.7, 12.1, 24.6 | 2.5, 2.6, 5.5 | 7.2, 7.4, 8.9 |
| `554fab5`: three numbers from each load | 11.2, 12.3, 14.0 | 2.4, 2.4, 2.9 | 6.4, 6.9, 7.8 |
| `24400ed`: a group's two counts in one number | 11.0, 11.8, 14.2 | 2.3, 2.4, 2.9 | 6.6, 6.7, 9.4 |

Sorting gained a tenth, and unpacking, which had been tried and dropped once, a few percent. The packed counts show nothing here. They are meant for a node, whose twelve operators
push each other out of the cache, and that was not measured apart.

## A third round

The profile of `fdfab40`, in `flat-out --window 300 --seconds 900`, at 3.2 million a CPU-second:

| | share | | share |
| --- | --- | --- | --- |
| keyed operators | 13% | the main loop | 12% |
| sealing and writing blocks | 12% | the compiler, since the run is short | 11% |
| merging counts, and the windows' trees | 9% | the log and forced writes | 9% |
| judging | 9% | garbage collection | 6% |
| counting a block | 5% | the leader's decoding and numbering | 5% |

**Must all three replicas do all of it?** The keyed work, sealing and everything about counts are 39%. A third replica that did none of them would save 13%, less the cost of sending it
blocks, counts and rows. Judging must stay, or it could not take over. And the [standbys' being ready](close-to-rows.md#what-was-tried) is what hides a paused replica. So again it was not built.

A profile of allocation led to most of what was tried.

| attempt | what it went after | outcome |
| --- | --- | --- |
| A loop's buffer for encoding, writing and reading blocks (`db5d02b`) | 22% of allocation | kept |
| A search of a block goes by its directory | eight pages decoded where one will do; 1.1% of CPU | kept |
| A band's cell moves its postings down, and keeps its array | garbage in the old generation | kept |
| A loop's partitions share their batch buffers (`bbdd4a6`) | 66 MB a node, always out of the cache | kept |
| Keys' newest times in an array of their own | a follower loaded 24 bytes a key to use 8; 2.7% became 1.6% | kept |
| A bitmap of a slide's keys | when one second overtook another, the earlier was indexed in full; 1.6% | kept |
| A shortcut for constant pages | 0.29 ns a value became 0.18 | kept |
| Packing without branches, and no search for the least of an ascending page (`471ffd6`) | Timed alone, key ids went from 1.36 ns to 1.5, and raw loads from 4.0 to 4.5. | reverted (`177d83d`) |
| No safepoints in counted loops; the JVM's usual inlining | Closing: 10.4 to 10.8 and 10.7 to 11.0 ns, against 10.2 to 11.2. | no |
| AVX2 only; less unrolling; no vectorising | Closing: 11.4 to 12.3, 12.7 to 13.7 and 11.7 to 13.1 ns. | no |
| The compiler at a lower priority | One live run each: p99 70 ms against 58, on a busy machine. | no |

I made two mistakes. I committed the packing loop on the strength of a benchmark that had other changes in it. And the shared buffers were first thread-locals, which the core may not use;
they now come from `Loop.buffers()`.

Runs one after another said more about the machine than about the build: `fdfab40` gave 4.46, 4.41 and 2.69 million in `flat-out --window 600 --seconds 600` as the other load changed. Builds with the
changes above gave 4.92, 4.31, 4.39, 4.55 and 2.68, under various heap settings. So two clusters ran at once on the same six cores, with `--window 300 --seconds 500`, at a load average of 60 to 110. No answer was wrong.

| | older | `f9efee9` |
| --- | --- | --- |
| against `fdfab40`: million per CPU-second | 3.44, 3.23, 3.05 | 3.61, 3.36, 3.19 |
| resident, GB | 4.17, 4.01, 4.20 | 3.36, 3.23, 3.30 |
| against `017963c`, once: million per CPU-second | 2.38 | 3.03 |
| resident, GB | 3.36 | 3.13 |

I had expected a tenth, and gained 4% to 5%. A longer window costs more: 1,800 s gave 4.2 million, once. So **5 million is still missed**. The largest single cost is unpacking, at 6%, and a quarter of the profile is
threads waking each other, the network and the disk.

With an AOT cache, one run of `steady --window 300 --seconds 100` had a p99 of 43 ms, 0.75 cores and 3.3 GB, where short runs had missed 50 ms. One of `faults --window 120 --faults 12`
had a worst delay of 338 ms.

**The operators are not what delays rows in a large cluster.** Warm, with 80,000 plugs and 120 s, rows follow their globals by 0.16 ms at the median. Three pinned two-core nodes with 1.2 million plugs and a
window of 30 s, which is each node's load there, had a median delay of 35 ms and a p99 of 58.

## Against the baseline a third time

`b6dfda0` and the baseline, alternately, three turns each, on an otherwise idle machine with 32 cores, with `-XX:MaxRAM=32g`. Each turn ran these four side by side on eight
cores each, with `--node-cores 2` and new seeds. `b6dfda0` had an AOT cache, which the baseline cannot make. No answer was wrong, no exact task degraded, and no reading was refused.

| | baseline | `b6dfda0` |
| --- | --- | --- |
| `faults --faults 12 --window 60 --seconds 60`: worst delay, ms | 278, 245, 427 | 312, 226, 121 |
| acknowledgement p99, ms | 577, 708, 597 | 246, 248, 247 |
| `steady --window 300 --seconds 100`: delay p99, ms | 83, 90, 110 | 41, 36, 55 |
| acknowledgement p99, ms | 62, 61, 65 | 43, 42, 42 |
| cores | 0.80, 0.84, 0.85 | 0.62, 0.57, 0.68 |
| resident, GB | 13.1, 9.2, 8.3 | 3.2, 3.2, 3.1 |
| the same with `--rows all`: delay p99, ms | 105, 106, 124 | 60, 52, 65 |
| `flat-out --window 300 --seconds 600`: million per CPU-second | 1.25, 1.22, 1.18 | 2.31, 2.53, 2.39 |
| resident, GB | 11.4, 9.3, 9.7 | 3.4, 3.3, 3.4 |

By the medians, a reading costs half as much, the healthy p99 is under half, and memory is a third. **The worst delay through these faults is not shown to be better**: the ranges overlap.
The faults were few and the window short, so that the baseline would finish in time. With the hour's window [it gave 792 ms](baseline.md#figures), once, alone on a smaller machine.

`b6dfda0` then ran three turns of these four, in the same way. All had the hour's window, but for the second and third `burst`, which had 300 s to save time. Again nothing was wrong, degraded or refused.

| | first | second | third |
| --- | --- | --- | --- |
| `faults --seconds 120`: worst delay on a pause, a kill and a rejoin, ms | 219, 98, 82 | 156, 99, 79 | 179, 226, 80 |
| `burst --faults 24`: the same | 233, 171, 96 | 467, 237, 120 | 148, 156, 97 |
| `steady --seconds 200`: delay p50, p99 and worst, ms | 22, 40, 87 | 22, 63, 89 | 22, 36, 44 |
| `flat-out --seconds 900`: million per CPU-second | 2.42 | 2.35 | 2.68 |

The p99 of 63 ms had seed 981751445, and the 55 ms above had 444072682. Their medians were as usual, and the cause was not looked for. A p99 of 600 results is set by about two slow slides.

Flat out, this is well under the 4.2 to 4.9 million of the third round's best single runs. Here it was timed while other clusters filled their windows, and the host had other tenants. It was not run alone, so
how much they explain is not known. The steady resident size with the hour is 3.9 to 4.1 GB, where `5d74b13` had 3.6 in one run.
