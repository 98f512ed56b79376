# One round for each node

**A sender's tick now takes a third fewer envelopes and two fifths fewer forces in the simulation. On real nodes that is about 3% of the CPU, and it adds 6 ms to the acknowledgement's p99.** The targets of 0.2 cores live, and of 1.2 times the cost on 18 nodes, are missed by far. The last sections say what stands in the way.

## The count

This is `a82ebbd6` live on `wild` at 400,000 plugs, summed over three nodes whose JVMs were a minute old. It is one run, on four cores of a busy machine, which makes everything dearer than it is alone.

| thread | cores | times given a core, a second | in the kernel |
| --- | --- | --- | --- |
| workers | 0.37 | 1,150 | |
| main loop | 0.27 | 1,460 | waiting 0.035, sending 0.029, receiving 0.020 |
| compilers | 0.22 | 200 | |
| log | 0.08 | 1,000 | writing and forcing 0.045 |
| binary port | 0.06 | 400 | |
| control, results, feeds' forces | 0.07 | 440 | |
| all | 1.11 | 4,840 | |

None of our methods takes 1% by itself, but for those that wake a thread or enter the kernel. Reading and writing all messages' envelopes takes 0.6%.

On the same run, each link of the chain ended this long after the close, at the median: closed 20 ms, counts collected 25, totalled 28, ranked 34, globals decided 37, rows complete 49, header decided 62, written 69. On a quiet machine the whole takes 31 to 37 ms.

`ScaleBenchmark` gives the messages that one node sends for a slide, with one batch a second:

| | 3 nodes | 18 nodes, surviving two |
| --- | --- | --- |
| Raft | 98 | 417 |
| pings and their answers | 53 | 252 |
| all calls | 34 | 200 |

**Wrong guess: that calls grow most.** Three quarters of the messages on 18 nodes only show that a node is alive, and those follow its partners.

## What changed

Each partition's batch had its own envelopes, and the log's wait of 2 ms ended before the other leaders' entries came. Now a `Round` waits for as many groups as came after the last lull: up to 3 ms before an envelope leaves, and 6 before a write.
It ends as soon as they have all come, and a lone group never waits. The Java client also hands over a tick's frames only when it has encoded them all.

| a slide, in `RoundCostsTest` | before | after |
| --- | --- | --- |
| Raft's envelopes | 929 | 624 |
| forces | 286 | 173 |
| entries of the control log, with 20 tasks that share a window | 41 | 4 |

The last row is from roots that are ready together sharing an entry, and a proof. It saves no force, since Raft gathered those entries anyway. [An earlier try](the-close-traced.md#commits) lingered for 2 ms and gained nothing; this one never lingers.
Also, an answer from a replica on the same node no longer passes through the main loop, and the replies that lose a race are not decoded. Those two were not timed.

On a quiet 32-core machine, `f0e9383d` took turns with all these changes. Both were trained, and ran `bench steady --window 60 --fill 0 --settle 42 --seconds 15 --node-cores 2`. Two other clusters ran beside it on the same disk, one of them [with 200 new tasks](many-tasks-at-once.md). No answer was wrong.

| | before | after |
| --- | --- | --- |
| cores, with the compilers still at work | 0.86, 0.89, 0.85 | 0.88, 0.80, 0.83 |
| the sender's | 0.24, 0.24, 0.21 | 0.21, 0.21, 0.22 |
| acknowledgement p50; p99, ms | 22, 23, 23; 53, 54, 57 | 24, 22, 23; 62, 61, 60 |
| result delay p50; worst, ms | 33, 35, 31; 47, 47, 69 | 37, 33, 37; 92, 85, 57 |
| worst delay when every force takes 60 ms (`bench events --kinds slow_disks`) | 248, 246, 240 | 288, 249, 240 |

The gain in cores is within the noise. One profile of each build shows it better: the main loop's system calls fell from 0.084 cores to 0.059, and the log's hardly at all. The worst delays are worse in two runs of three. That was not traced, and may be the neighbour, whose new tasks now keep up and so write more.

**Slow disks needed no change.** The 357 to 450 ms of [the earlier runs](one-force-a-commit.md) came from a busy machine, where a run of this build also gave 342. The close ends at about 77 ms, the globals at 155 and the header at 235, so each waits for one force. There is no room to spare under 250 ms.

## What lost, or was not built

| option | figures | verdict |
| --- | --- | --- |
| A batch every 90 ms in place of 30 | 0.92 cores fell to 0.74, without the compilers. The median acknowledgement went from 34 ms to 74. One run each, on the busy machine. | A fifth is too little to make everyone wait twice as long. `batchInterval` offers it. |
| Calls bundled by peer | Those of one turn already share a system call. Their envelopes are a part of the 0.6% above. | Not built |
| One answer for all of a partition's tasks | 48 of 555 messages on three idle nodes, and 3% on 18 | Not built. One task would wait for another. |
| Replicas on consecutive nodes | On 18 nodes, Raft's envelopes fall from 7,500 a slide to 5,060 | It is what [stalled results for 38 s](scattered-replicas.md). |
| Only the replicas that store on consecutive nodes | 6,440, and no two nodes share more partitions than now. In `Scatter.offerAll`, trade only the places that compute. | Worth a try, but only with that fault repeated on many machines |
| The third replica gets its entries less often | Reasoned: it needs its beat every 40 ms anyway. | Not built |
| Raft on the worker | [At most 7%](around-the-readings.md), and beats would wait behind operators | Not built |

## What stands in the way

A third of the rounds saved only a fifth. And 50,000 plugs, in one run on starved cores, still took 0.56 cores without the compilers. So most of the cost is neither readings nor batches, but a node's 25 beats, 13 pings and one close a second, each on cold caches and a thread that must be woken.
Beats set the time to replace a leader, so fewer would cost delay through faults. The next thing to try is to let a peer's envelope stand in for a ping, and to choose a node's neighbours among its partners.
