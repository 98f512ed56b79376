# Four million plugs through the whole series

**The 500 ms is missed, and the worse of two runs failed.** In it, results were up to 55 s late after a zone came back, and 28,670 on-time readings were refused after a kill. The other run's worst result took 1.6 s, with none refused. No checked answer was wrong in either. Neither failure is mended.

## The question

Do 4 million plugs of `wild` keep 500 ms on six two-core nodes in three zones, through 24 events of every kind? [A shorter series](where-the-time-goes.md#four-million-plugs-through-events) had no zone away for ten minutes and no rolling upgrade, and did not see whether new tasks catch up. The smallest cluster is those six, and one sender of eight cores.

## Method

Two runs, trained, each on fresh machines that are [as before](where-the-time-goes.md#method), with `surety survive 1 --rebuild-after 15m`. `checks/upgrade/build` made the next release. Each node was upgraded as soon as `status --wait` allowed. Kills and freezes began at a close. The windows were 300 and 600 s, and the shorter was full throughout.

```sh
surety bench-shard --shards 4 --gateways 100 --batch 10000 --profile wild --plugs 4000000 \
  --window 300 --day 600 --remember 60 --rise 60 --fill 300 --check-every 2000 ...
```

**B had a 25th event, by a mistake in my script.** Four nodes ran their first events 10 s early. So a second controller was frozen just as the first thawed, which is more than the cluster was set to survive, and the next kill came 10 s after that thaw, where 20 were meant.

| | A | B |
| --- | --- | --- |
| commit; seed | `9966a51a`; 4111 | `1fe874b7`; 4112 |
| timed seconds; those over 500 ms | 2,080; 20 | 1,960; 107 |
| exact tasks' delay: median, p99, worst | 103, 439, **1,646 ms** | 135 ms, 41 s, **55 s** |
| their results that were delayed; on their fallback | 12; 0 | 223; 13 |
| on-time readings refused | 0 | **28,670** |
| a send: median, p99, worst | 71, 282, 1,982 ms | 79 ms, 733 ms, 57 s |
| servers' cores, for 2.54 million readings a second | 3.4 | 3.8 |
| global answers and homes checked; wrong | 9,780 and 301; 0 | 9,300 and 302; 0 |

`fleet_now` was late throughout, as it is with short windows, and is not in these figures. A hundredth of `wild` is sent too late on purpose, and was refused. The new tasks' own answers were not checked.

| worst delay until the next event, ms | A | B |
| --- | --- | --- |
| five kills, two of them of the controller | 335, 444, 309, 380, 315 | **623**, **1,355**, 263, 254, 391 |
| five freezes of 10 s, likewise | 150, **932**, 297, 215, 177 | **518**, **669**, **1,441**, **920**, 246 |
| the freeze too many | | **7,665** |
| a node is emptied; then the controller | 271; 259 | **866**; 433 |
| 20 tasks are applied; deleted | 241; 321 | **535**; 213 |
| 200 are | 265; 188 | 445; **557** |
| four disks in turn take 10 operations a second, for 10 s | **1,347**, **664**, 341, 154 | 311, 269, 285, 335 |
| twice, 1% of packets are lost for 10 s | 203, 306 | 240, 169 |
| a zone is away for ten minutes | **904** | **539** |
| it returns | 465 | **55,234** |
| a rolling upgrade, which took 129 and 153 s | **1,645** | **1,111** |

A killed node served 14 to 28 s after its start, and an emptied one, with 2 GB to copy, after 45 to 98 s.
**New tasks hardly start at this load.** None of the 20 had a result when they were deleted after 45 s. Of the 200, two had one after 75 s in A, and none in B. They run as spare work, so the running tasks hardly noticed.

## The 55 s

| s after the zone's return | from the logs |
| --- | --- |
| 0.5 | node0 is sent its snapshots, and begins to copy six minutes of blocks, oldest first. |
| 5 | Its logs have caught up, so it is **invited to lead** partitions 0 and 6, though it does not serve yet. |
| 8 | It refuses batches: `partition 6 is repairing its history: feeds/blocks-1-6/log does not hold slide ...`. That slide was 12 s older than the return. |
| 11 on | Both partitions hold their seconds. One batch for partition 6 takes 23 s, until that partition changes leader by chance. One for partition 0 takes 57 s. |
| 67 | node0 has copied its blocks, and serves. Results are on time by 74. |

A batch with a late reading is judged against that reading's block, to tell a repeat from a new one. A leader that lacks the block [tells the sender to ask again](../decisions/voting-before-filling.md), for the whole batch. The seconds are then held for a sender that is being refused. The last of those steps is my reading of the status, and none was reproduced.
It needs a straggler from before the return, and a slow copy. In A the zone served after 24 and 29 s, and nothing stalled. The same may follow an emptied disk.

`ReturningLeaderTest` has since reproduced the lead and the refused batch, though not the hold. My first two tries passed: one killed the node, and one kept so long a log that no snapshot was needed. A restarted node is cold until it has all its history, and is not handed the lead. But `Member.warmUp` runs once, so a node that was only cut off stays warm, whatever it then lacks.

Either of two changes should cure it: hand the lead only to a replica that holds the blocks that a batch can ask for, or copy the newest blocks first.

## The refusals

They came after the controller was killed, in the second of B's kills, with one node 10 s out of its freeze. For six seconds, batches of two of the four shards took 2.3 to 3.2 s, and verdicts for readings that were due over a second before their close came up to 440 ms after it.
The seconds were not held, and those readings were refused as `late`. The senders were told, and the answers match what was saved. One shard's 4,266 are all of one of these seconds. The other's 24,404 are placed only by the times of its verdicts, and some may belong to the freeze too many.

**Why those batches were slow was not traced.** The servers decided those seconds within 270 ms, and one of the same shards got its result a second later, so the sender's machine or the client may be the cause. The sender logs no account of its time.

## Where the time went

All of B's timed seconds, without the milestones of the new tasks. [The limit](where-the-time-goes.md#the-limit) is about 20 ms and 0.04 cores, against 149 ms and 3.8 cores. With six nodes, 90% is the last.

| ms after the close, in the median second | seconds | half of the machines | 90% | the last | enough replicas | the same, p99 | worst | who was last | why |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| readings saved | 1960 | -2730 | -2275 | -2275 | -2275 | -1056 | 52764 | shard 3 25%, shard 1 24% |  |
| second closed | 1960 | 49 | 85 | 85 | 62 | 39747 | 55038 | node2 23%, node1 23% | more work 45%, a slower machine 28% |
| counts in | 1960 | 73 | 105 | 105 | 73 | 40176 | 55060 | node1 25%, node4 25% | more work 48%, a slower machine 31% |
| threshold known | 1960 | 95 | 127 | 127 | 98 | 40760 | 55097 | node4 35%, node5 17% | waiting for others 32%, more work 32% |
| rows computed | 1960 | 117 | 208 | 208 | 113 | 41434 | 55167 | node1 30%, node4 17% | more work 56%, a slower machine 27% |
| result decided | 1960 | 129 | 129 | 129 | 129 | 41499 | 55205 | node1 49%, node0 48% | more work 62%, a slower machine 20% |
| delivered | 1960 | 142 | 149 | 149 | 149 | 41519 | 55233 | shard 3 33%, shard 1 31% |  |

| % of the nodes' time | workers | results, control, rest | sending | log | compiler | collector | other programs | stolen | idle, disk busy | idle | loops queued for a core | loops on disk | paused |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| until second closed | 20 | 3 | 9 | 2 | 1 | 1 | 17 | 16 | 1 | 28 | 83 | 0 | 2 |
| until counts in | 30 | 8 | 9 | 2 | 3 | 4 | 17 | 15 | 1 | 12 | 171 | 2 | 5 |
| until threshold known | 27 | 7 | 9 | 2 | 3 | 3 | 17 | 14 | 1 | 18 | 156 | 2 | 3 |
| until rows computed | 28 | 9 | 9 | 2 | 3 | 2 | 18 | 12 | 1 | 16 | 173 | 1 | 3 |
| until result decided | 20 | 8 | 9 | 2 | 4 | 1 | 17 | 10 | 1 | 29 | 146 | 1 | 2 |
| until delivered | 19 | 8 | 9 | 2 | 4 | 2 | 16 | 11 | 1 | 29 | 133 | 2 | 2 |
| from the close until 90% delivered | 21 | 4 | 9 | 2 | 1 | 2 | 17 | 16 | 1 | 27 | 93 | 0 | 2 |

In A the median second was closed at 44 ms, counted at 52, decided at 99 and delivered at 115. Its cores were 32% idle over that time, and 9% was stolen.

| other late seconds | ms | what they waited for |
| --- | --- | --- |
| A, a freeze | 932 | The host stalled a second replica's machine for 600 ms at the same time. |
| A, a slow disk | 1,347 | A second replica of that partition had 65% of its CPU stolen. |
| A, the zone away | 904 | The controller's own copy of the counts came after 660 ms, though other copies had them after 63. Not traced. |
| A, the upgrade | 1,645 | A node stopped a second after the one before it had begun to serve. Three nodes were under 3% idle, two with over 40% stolen. |
| B, a freeze | 1,441, 1,319 | A second node was overdue, and lost its partitions. One's return to it took until 1.2 s after a close. |

## What stands in the way

1. **A replica leads before it is whole**, above.
2. **One fault and one starved machine are two.** With three copies a partition then stops. Hosts took 2 to 16% of a node's CPU on average, and over half for seconds at a time.
3. **A restarted node is cold**, and `status --wait` does not wait for it to warm. A pause between nodes was not tried.

## Also seen

A trial of the scripts sent 200,000 plugs of `wild` to the same 12 partitions, with a rise of 5 s. Its seconds were held for most of the run, from before the first event, and results were up to 25 s late. The status named keys that owed readings. I think that `wild`'s stragglers are too large a share of so small a partition, but did not test that.
