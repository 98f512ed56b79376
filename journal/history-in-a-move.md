# Copying history, or waiting for it to expire

## The problem

With an hour of history a rebuild took 5 to 7 minutes, and a split had never been seen to finish. History expires within the hour, so perhaps it need not be copied at all.

## Moves

| option | outcome |
| --- | --- |
| The new replica takes the vote at once, and the old one makes rows until the new window is full | Not built. The old one must still apply every reading to make rows, so it is hardly relieved for an hour. And a rebuilt part would have two whole copies for an hour, not for minutes. |
| Copy the newest slides first, so that none is copied in vain | Not built. At r times real time it takes 1/(r + 1) of an hour for 1/r. Copies ran at 20 times or more. |
| **Copy, but have a busy node send each partition once** | Chosen: see [few peers](few-peers.md#growing). |

The allowance was the limit. It was 60% of the machine less what was in use, and a copy's own cost counted as in use. At 40% busy that left the sources about 6 MiB a second each.
It is now half of what is idle, which gives the same 5% at the top.

## Splits

An import must also keep up with the new slides, so at r times real time it takes 1/(r - 1) hours. Its floor was r = 1.4. Waiting for expiry always takes one hour, and costs nothing but the children's live work.

That needed little. A child with a later origin takes the slides before it for empty, so its rows are wrong but consistent, and nobody reads them. It is fenced only once the blocks' floor has passed its origin, and by then
no window reaches that far back. So each split begins by importing, and is measured for a minute at a time. If expiry would be sooner, it is called off and begun again with no history.
It must have a quarter of the history left, or a short backlog behind a fault would be traded for an hour's wait.

## Calling off

The map learns of a fence only after the parent has committed it, so "not fenced in the map" proves nothing. The children are first marked final, and the fence is ordered once that is committed.
I first ordered it at the next survey, if the children were still caught up. With one slow node they never were twice running, and `SplitTest` stood still. Children of an earlier release count as final.

A stream also has to remember how many partitions it has had. Numbers followed the last in the list, and a second split would have reused the names of deleted Raft groups.

## Runs on two-core machines

Single runs, with delays corrected for the clocks. In those that finished, every median and a sample of the homes were checked, and no answer was wrong.

| run | what happened |
| --- | --- |
| Ten cold nodes with no AOT cache, and 4 million plugs that come on in 30 s (`510a41d8`) | Nothing was refused. In the first 10 s one result was delayed and two degraded, at up to 1,781 ms. Then none. |
| The same fleet with the true hour (`510a41d8`) | Abandoned: the history could not have been in by the start. |
| Again, through a restart, a lost control node and doubling, with the old allowance | Nothing refused, delayed or degraded. Median 143 ms, p99 265, worst 503. The 18 partitions took 380 s to rebuild. The doubling was unfinished at the end. |
| Five nodes with 5 million plugs and a 600 s window, made 80% busy by a neighbour. Five join (`510a41d8`). | **Collapsed**, and was stopped after 2 minutes. The joins took the machines to 90%, and when the moves began the leaders resigned as slow, over and over, each failing its queue. The workers were idle in 21 of 24 samples. 7,954 readings were refused. |
| Three nodes with 5 million plugs and a 300 s window, 42% to 79% busy. Three join. Three clusters: as before; with new ranges held back; that and the new allowance. | Nothing refused. Worst delays 344, 1,159 and 837 ms. The 1,159 was two such resignations, just after a snapshot was sent. The 33 moves took 400, 370 and 260 s, the last on the slowest machines. The old machines ended 4 to 17 points less busy. |
| Ten nodes, the true hour and the new allowance. Ten partitions split, a control node is lost, the split is called off, and a node drains. | Nothing refused, delayed or degraded. Median 91 ms, p99 178, worst 408. Alone, the rebuild moved 8 partitions of 550 MB in 68 s. The drain moved 17 in 230 s. |

Holding back new value ranges until the new nodes have taken load showed no gain that one run could tell from the machines. I kept it, since each range costs every partition something just when the old nodes have least.

The last run showed two faults, both mended afterwards and tested only in the simulation:

- **The import starved the rebuild**, which moved two partitions in 270 s, on half-idle machines. An import was charged three times its commits' duration, which is mostly waiting. It ran at about 2.3 times real time.
  It is now charged by its bytes, and a long one starts again without history when a rebuild begins.
- **Each change of controller stopped the rebuild** for [two minutes](control-of-five.md).

Still not shown on real machines: a split of the hour to its end, and joining at over 80% busy.
