# Taking over at the close

> **Overturned in part.** The log [reuses its segments](writing-the-log.md), and no longer writes zeros ahead.

## The problem

The worst result delay through faults was reported as 156 to 252 ms at Voltline's load, against a new target of 100. But the benchmark struck at a random moment of the second, and a fault
costs most in the few tens of milliseconds around a close. With every other fault aimed there (`cb5c8fa`), the same code gave **491 to 658 ms**. So the old figure was partly luck.

A trace showed two parts: 180 ms of silence before anyone stood, and then the new leader's first slide, which ran on code that a restarted JVM had not yet compiled.

Unless it says otherwise, each figure is `bench faults --window 120 --faults 12 --node-cores 2`, alone on a virtual machine of eight cores. Two builds took turns on each of four machines. No answer was wrong.

## Noticing sooner

| option | outcome |
| --- | --- |
| A shorter timeout at all times | Not built again. An earlier trial halved the delay, and raised leader changes from 53 to 83. |
| Stand when the close entry is 25 ms overdue | Not built. On noisy machines a healthy leader's close often takes 20 to 40 ms, since its worker is in a slice. It also does nothing for the control group, which has no entry due. |
| Ask the leader when the close is overdue | Not built. The wait would have to follow the round trip, or a cluster across regions would hold an election every second. |
| **Quick beats around the close** (`18dffaf`) | Chosen. |

From 50 ms before each close to 100 ms after it, a node sends an envelope every 10 ms to each node that follows it, however many groups they share. The envelope says that it is quick, so clocks need not agree.
A follower stands when the next one is overdue by that node's **slack**. Silence does not depend on the round trip, and safety is Raft's own.

The slack starts at 30 ms, grows by 10 whenever the node overruns it and comes back, and decays by 1 ms every 4 s to 20. On ten machines with 1% to 9% steal and 4 million plugs, there were 4 leader changes in 7 minutes.
A voter asks for only half its slack, since the candidate is a second witness. Candidates then take turns 10 ms apart, and not 40.

| | before | after |
| --- | --- | --- |
| simulation, a pause from 100 ms before the close to 30 after | over 180 ms, by the timeout | 68 ms at worst |
| real processes, worst delay, with no AOT cache | 567, 658, 491, 528 ms | 496, 460, 345, 347 ms |
| acknowledgement p99 | 310, 297, 307, 303 ms | 250, 185, 221, 216 ms |
| healthy: cores | 1.07, 1.19, 1.01, 1.15 | 1.08, 1.21, 1.09, 1.12 |
| healthy: median delay | 34, 46, 30, 35 ms | 31, 35, 28, 32 ms |

The "after" also has the log's padding, [below](#padding-the-log). The healthy runs were 60 s on young JVMs, which is why they take twice the cores of a long run.

## Cold code

I expected about 100 ms, as in the simulation. Elections did end 35 to 90 ms after the close, but the close then took up to 100 ms more. The benchmark restarts a node every 15 s, so the compiler
has one of the two cores throughout, and a jumpy node also earns a long slack.

| | worst delay through faults | flat out for 300 s of readings, million per CPU-second |
| --- | --- | --- |
| with the AOT cache that a release has | 235, 369, 263, 293 ms | 1.86, 1.63 |
| and the compiler's threads at nice 19 | 192, 206, 208, 206 ms | 1.45, 1.44 |
| at nice 10 | not run | 1.52, 1.59 |

The lower priority won on all four machines, but a node with no CPU to spare then stays cold for longer, which is when it can least afford to. The JVM also warns of the option unless it runs as root.
So it is off, and `node-jvm-linux.options` says when to use it. **The target of 100 ms is missed.** What is left is the two commits after the close, and warming up.

## A subscriber that left too soon

At 2 million plugs, six runs of six had a pause that cost 1.3 to 2.8 s, with no result labelled `delayed`. The nodes had decided on time. My first guess was a reader's patience of 1.3 s at the paused replica, and it was wrong.

The Java subscriber left a node after 2.5 s of silence, and a pause of 2 s between lines that are a second apart often lasts that long. It then loaded 300,000 rows at the next node, which took 2 s or more, and the next pause found it with no spare.
With a second connection it now waits 5 s (`83f6798`). Two runs then gave 268 and 698 ms.

On `drift` at that size a kill still cost 3.8 s, at a subscriber's node that was cold and had most rows changing each second. That is not mended.

## A node that limps

A leader handed over only when a write had stalled for 200 ms, and never for a slow network. Each node now keeps its **slowness**: a moving average of its forced writes, plus that of the round trip to its nearest neighbour.
The nearest, since a slow link lengthens everybody's round trip to that node, but only that node's round trip to everybody. A leader resigns if it is 24 ms slower than twice each follower, and gets the lead back at half of that (`61fca0f`).

Three separate two-core machines at Voltline's load, one run of each build on machines of its own. Each condition lasted 40 s, and which node had which role was left to chance.

| worst delay, ms | before | after |
| --- | --- | --- |
| healthy, in the 30 s before | 84 | 98 |
| 20 disk operations a second | 1,159 | 138 |
| 200 ms of delay | 114 | 122 |
| 10% loss | 145 | 113 |
| a link of 5 Mbit/s | 453 | 76 |

The delay of 200 ms cost little before either, probably because the quick beats already deposed that node as it began.

## Padding the log

A force that grows its file must also commit the file system's journal. The log now writes 256 KB of zeros ahead of small frames (`022b735`), which older builds read as a torn tail. Recycling whole segments would save the zeros,
but needs a new format to tell old frames from new. In one run of each, on a busy machine, the forcing threads went from 0.092 cores and 1,565 context switches a second to 0.076 and 1,310.
The gain in delay was not measured apart from the quick beats'.

## Against the release

`7152a46` and `77dac5e` took turns three times on one machine of 32 cores, both with an AOT cache, a 300 s window and the aimed faults. Three clusters ran side by side. The candidate also has the
[catalog's lease](catalog-lease.md), the [heap budget](heap-budget.md), the record and held seconds. No answer was wrong.

| | `7152a46` | `77dac5e` |
| --- | --- | --- |
| `faults --faults 12`: worst delay, ms | 493, 333, 411 | 214, 167, 169 |
| acknowledgement p99, ms | 268, 250, 263 | 167, 154, 135 |
| `steady --seconds 100`: delay p99, ms | 44, 41, 46 | 49, 62, 57 |
| cores | 0.65, 0.71, 0.64 | 0.72, 0.75, 0.69 |
| `flat-out --seconds 600`: million per CPU-second | 2.10, 2.30, 2.01 | 1.96, 2.31, 2.31 |

**A healthy cluster got worse**, by about 8% in CPU and 13 ms at the p99. I did not find out which change costs that. The quick beats add about 135 wake-ups a second, so they are part of it.
With all three nodes on one core and 5,000 plugs, one run of each gave a worst delay of 2.0 s before and 3.5 s after, with 84 and 89 leader changes.

## What I looked at and left

The live profile is still hops: 5,200 context switches a second, and a third of the CPU on the main loop. Sending commit notices lazily, or writing the log on its forcing thread, would each save about 4%, by the count of switches.
Neither was built. Reaching 0.2 cores needs one log for each replica set, run to completion.
