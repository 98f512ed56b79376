# Forty million uneven plugs on thirty nodes

**Thirty two-core nodes do not carry 40 million plugs of `wild`. They carry 20 million, and rebuild two lost nodes' copies in two minutes, but miss 500 ms: the worst result took 981 ms in the rebuild, and 4.3 s later on, with no fault made.** So no target for 40 million is met.

## The question

| question | smallest cluster |
| --- | --- |
| Do 30 two-core nodes carry 40 million plugs of `wild` within 500 ms through two losses? Do the partitions have their voters within 60 s of the decision to rebuild, and are the copies whole in five minutes? | Those 30, and five senders of eight cores: 25.6 million readings a second at about 450 ns each, with room to catch up |

## Method

Two single runs at `6d4d23c2`, trained, on the same virtual machines, which were wiped between them. They are [as before](where-the-time-goes.md#method), but in one zone and with no cap on the disks. Milestones were logged. There were 60 partitions of five copies.

```sh
surety survive 2 --rebuild-after 30s
surety bench-shard --shards 20 --gateways 100 --batch 10000 --profile wild --window 300 --day 600 --remember 60 --check-every 2000 \
  --plugs 40000000 --seed 4108 --rise 120 --fill 190 --seconds 370 ...  # the first
  --plugs 20000000 --seed 4109 --rise 90 --fill 210 --seconds 390 ...   # the second
```

**The hosts were crowded.** The mean node had 11 to 15% of its CPU stolen, and single nodes and senders up to 58% for some seconds.

## Forty million do not go live

| plugs, as they came on | result decided: median, worst ms |
| --- | --- |
| up to 20 million | 313 to 455 in each 10 s, 865 |
| 20 to 23 million | 735, 1,576 |
| 23 to 37 million | 4,015 to 6,350, 7,727 |
| 37 to 40 million, and after | 18,582 to 22,745, 23,140 |

In the first 20 s at the full rate the cores were 9% idle. Workers had 27%, sending 10%, the node's other threads 15%, the tunnels and other programs 23%, and 15% was stolen. Batches took up to 7 s, and all 60 partitions held their seconds.
I stopped it there, **unchecked**, 30 s after the rise. The nodes were only three minutes old, so a slower rise might get further. Two of the five senders also had 29 and 41% stolen, and may have begun the holds.

The guess was that 30 nodes would be 80% busy, as six are at this density. But these keep five copies where those kept three, and send to more peers.

## Twenty million, through two losses

It is the only other size that was run, so the largest that goes live lies between the two. It saves 12.7 million readings a second, at 1,540 ns each.
With the window full, the controller and its neighbour, also a control node, were frozen for good just before a close. They held 20 of the partitions' copies, and shared one partition.

All 2,780 global answers and the rows of 1,512 homes were checked, and none was wrong or missing. No on-time reading was refused.

| each second's slowest exact result | seconds | delivered: median, worst ms | seconds over 500 |
| --- | --- | --- | --- |
| the load rises, untimed | 90 | 405, 871 | 23 |
| the window fills, untimed | 210 | 336, 725 | 23 |
| it is full | 29 | 383, 496 | 0 |
| two nodes are lost | 30 | 385, **562** | 3 |
| the rebuild | 130 | 409, **981** | 36 |
| whole again, on 28 nodes | 206 | 398, **4,276** | 28 |

Over all timed exact results the median was 338 ms, and the p99 2,382. Twenty-one were labelled as delayed, and one, in the spell below, was not exact, within its fallback. `fleet_now` was late and on its fallback throughout, as in earlier runs with short windows.

| from the decision to rebuild, by a status every 2 s | at 20 million | target, at 40 million |
| --- | --- | --- |
| 19 of the 20 new copies vote | 20 s | |
| all do | **32 s** | 60 s |
| the first is whole; half; all | 28; 74; **117 s** | 5 minutes |

The decision came 33 s after the loss. Copies began two to a survey, which is what the first 20 s went on. The partition that had lost two got its last voter once its first new copy was whole.
The controller declared an overload 56 s into the rebuild, and ended it 6 s after the last copy was whole. [The earlier run](../decisions/scattered-replicas.md) had twice the plugs and three times the window, so its six minutes are no fair comparison.

### Where the time went in the rebuild

| ms after the close, in the median second | seconds | half of the machines | 90% | the last | enough replicas | the same, p99 | worst | who was last | why |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| readings saved | 130 | -2636 | -2247 | -2084 | -2084 | -1659 | -1596 | shard 9 9%, shard 1 7% |  |
| second closed | 130 | 97 | 174 | 239 | 151 | 641 | 770 | node17 26%, node14 11% | a slower machine 58%, more work 25% |
| counts in | 130 | 191 | 229 | 334 | 193 | 694 | 821 | node17 33%, node15 18% | a slower machine 54%, more work 40% |
| threshold known | 130 | 299 | 22291 | 40939 | 276 | 767 | 868 | node25 73%, node6 11% | waiting for others 95%, more work 3% |
| rows computed | 130 | 389 | 28864 | 48950 | 302 | 794 | 883 | node6 74%, node25 11% | waiting for others 65%, a slower machine 33% |
| result decided | 130 | 334 | 334 | 334 | 334 | 837 | 925 | node0 100% | more work 61%, a slower machine 23% |
| delivered | 130 | 348 | 363 | 407 | 407 | 932 | 981 | shard 13 34%, shard 14 20% |  |

| % of the nodes' time | workers | results, control, rest | sending | log | compiler | collector | other programs | stolen | idle, disk busy | idle | loops queued for a core | loops on disk | paused |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| from the close until 90% delivered | 23 | 3 | 10 | 3 | 2 | 1 | 26 | 11 | 1 | 21 | 115 | 0 | 2 |

The long times for "90%" and "the last" are probably new copies working through their history, which no result waits for. The slowest result waited 770 ms for a close at node17, which had a third of its CPU stolen throughout.

### The 4.3 s

Nearly three minutes after the rebuild, eight results in a row were 0.9 to 4.3 s late. Their seconds were held, and one batch took 4 s. Six nodes had 28 to 57% of their CPU stolen over those seconds, and the most starved was the last to close in six of them.
One leader reported a stalled disk just before, and three more partitions were handed over as slow, 2 to 4 s into the spell. It ended by itself. Which of these began it was not traced.

## What stands in the way

1. **The cores are full before 40 million.** The workers get about a quarter of a machine. The tunnels and the host take nearly two fifths, so real machines should carry more, but that was not measured.
2. **There is no room under 500 ms.** A quiet second's slowest result takes 340 to 400 ms, where six nodes [at the same density](where-the-time-goes.md#four-million-plugs-through-events) take 113. It took as long while few plugs had come on, on cold nodes, so the load is not the only cause.
3. **Some machine is always starved**, among 30, and a second closes only when its slowest leader has. The close is the longest phase, and the one in which most of the slowest seconds were lost.
