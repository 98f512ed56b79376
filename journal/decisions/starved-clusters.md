# A cluster that is short of CPU gets slower

**It no longer collapses, but the target is missed.** Forty nodes with 240 partitions on nine cores were to be on time within 30 s of `apply`, with none refused. Their first result now comes after 53 s or more, and three runs of nine refused readings.

## The problem

On 0.3.1 that cluster gave no result in 120 s, and held 1,346 elections. I ran the same ratio on five cores of a busy machine: 22 trained nodes, 133 partitions, five replicas. At `a82ebbd6` it never answered the `apply` in 71 s, **with no reading sent at all**.

| share of the nodes' CPU | |
| --- | --- |
| the compilers | 36 to 50% |
| main loops | 28%. A quarter of that was stack traces, once calls were failing. |
| workers | 15% |
| the collector, copying calls that waited | up to 12% |

I expected elections to be the storm, and a start in steps to be the cure. But first elections were over in 12 s, and the links were local. The storm was of calls:

1. Reading the new map took a cold main loop about 100 ms of CPU, which is 2 s among 88 runnable threads. So 18 of 22 nodes were cut off in the first 5 s.
2. A node that stalls for 300 ms finds every peer unreachable, and they find it so. Every waiting call then fails, and is made again, to more replicas and through detours.
3. Each failure made a stack trace at every `whenComplete` that it passed.
4. An estimate calls all partitions, gives up after 250 ms, and starts again.

With C1 alone the collapse was the same, so the compilers are not its cause.

## The change

Raft already had a measure of a [busy](busy-or-broken.md) node: its second longest stall in 10 s. What that is past 120 ms is now its **starvation**. Below that nothing changes, since nodes at peak load stall for 50 to 100 ms and must take over as quickly as ever.

| a starved node | |
| --- | --- |
| waits longer, by four times its starvation | before a peer is unreachable, before it asks a second replica, and before it resigns for being cut off. The lease stays at 1.2 s, since the catalog rests on it. |
| beats more slowly, by up to four times | only where most of its peers are starved, and it has more than five. Raft's clock slows with the beat, so no limit needs a rule of its own. In the simulation, Raft and pings are 70% of that cluster's 34,600 messages a second. |
| rests after a failed estimate | for 20 times its starvation |

Any node now leaves its own stall out of a peer's silence, and makes no stack trace for a refusal. A new group's replicas stand 400 ms apart: the first node to hear of the map had led 17 groups, where its share was six.

**The changes were not timed apart**, for want of quiet cores. **The price** is that a real fault among starved nodes is noticed up to 3 s later.

## Measured

One run of each on the five busy cores, before large maps were [read off the main loop](many-tasks-at-once.md):

| | seconds | `apply` answered | elections after the first | resignations | cut-offs |
| --- | --- | --- | --- | --- | --- |
| before | 70 | never | 166 | 116 | 78 |
| before, with C1 alone | 45 | never | 131 | 47 | 40 |
| after | 45 | 15 s | 40 | 0 | 23 |
| after, with C2 at nice 19 | 60 | 21 s | 406 | 80 | 34 |

The real case, at `16470a89` on a quiet machine, with three clusters side by side for 65 s. The sender shares the nine cores, and starts cold once `apply` has returned. No checked answer was wrong.

| three runs | `apply` answered, s | first result, s | delay near the end, s | elections after the first | refused |
| --- | --- | --- | --- | --- | --- |
| survive 2 | 27, 19, 16 | none, 61, 53 | 23, 13, 10 | 147, 92, 79 | 254, 0, 0 |
| the same with C1 alone | 15, 12, 10 | 55, 45, 32 | 14, 9, 2 | 92, 109, 106 | 0, 0, 0 |
| survive 1 | 19, 15, 12 | 59, 51, 45 | 15, 3, 4 | 64, 85, 124 | 78, 49, 0 |

## What stands in the way

**Cold code.** Thirty seconds of nine cores are 6.75 CPU-seconds for each JVM, and the compilers take half. The rest of the profile is flat, with no method over 5%. Even with no C2 the best first result came after 32 s.

**The refusals.** In the runs that were traced, the cold sender needed 10 s to get its first batch through, and no notice went ahead of it. A stream with no history is never short, so the second closed. [One cause](three-refusals.md) has since been mended.

## What failed, or was left

| option | outcome |
| --- | --- |
| Lower C2's priority for good | Ten times the elections, above. Probably other threads then wait for it. |
| Start in steps: links, groups, results | Not built. It would move the first window, and so only hide these seconds. On [200 machines](../measurements/two-hundred-nodes.md) the start is no longer a storm. |
| Slow the pings of neighbours too | Not built. The lease depends on them. |

## A false alarm in the simulation

`TakeoverTest` has leaders stall for 45 ms again and again, and it failed once timers had shifted. The old code fails it for one seed in eight, since a leader's slack decayed until the usual stall overran it. The slack now stays 5 ms above a lateness that keeps coming, and none of the eight fails.
