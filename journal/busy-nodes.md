# Why busy nodes still look broken, and still fall late

## The problem

After [the tick](one-tick.md#busy-is-not-broken) and [the throttle](pushing-back.md), the ramp's top priority was still late, and the Java client's overload still held dozens of elections.
I ran both with collection logs, and the overload with a profiler. The machine's load was 20 to 150 on 32 cores, and other work ran on the nodes' cores. **Trust the causes, and not the figures.**

## What happens

**On a full core, collections take as long as the timeouts.** With three nodes on one core, pauses took 30 to 175 ms, several times a second, and overlapped. That reaches a close's 20 to 60 ms, an election's 180, the client's 200 and a peer's 300.
In the first ramp the logs showed `strict` late at three times: after its leader resigned for not hearing a majority and was elected again, in a run of such pauses with no election, and as the new nodes joined.
Hasty take-overs went on through the overload, and the lead moved back 3 s after each.

**Saving is cheap, and closing is dear.** On two cores the nodes took 5 to 7 million readings a second for five seconds, which is the lateness. Then those seconds closed, and they saved almost nothing for seven.
At a steady 2.6 million they kept up. The throttle sees only the delay of verdicts, so it cannot see this debt. Sealing took 55% of the workers' time in those spells: each plug then has several readings a second, and those are sorted, in fresh arrays.
A seal is one step of the log, so the small stream's acknowledgements waited 7 to 11 s in every run.

**A late batch can cost as much as its whole slide.** Where a key may have the reading already, the leader reads the slide's keys and decodes its columns, for each batch. In one run three senders waited 45 s for their last verdicts, while that search took
two thirds of the workers' time. The nodes refused at least 74 million readings where the senders counted 42 million, so much of it was for attempts that had been sent again.

## What changed

| | directed test, before | after |
| --- | --- | --- |
| A leader that stalls often itself waits 600 ms for a majority, not 180. Followers that have lost it still elect another as soon as before. | 20 elections in 20 stalls | none |
| In a declared overload no leader is replaced hastily at a close. A paused leader then costs 180 ms. | a pause of 120 ms moved the lead | it stays |
| The client gives a node that stalled and then answered twice that long, up to 1 s, for 10 s. A pause of 2 s teaches it nothing. | resends at each stall | at the first |

For the second I chose the controller's word over the node's own stalls, since a node that has just come back also stalls, and is one of only two that can take over.

## Measured

`bench overload --protocol native --plugs 2000000 --seconds 18`, one run each, with 2 GB heaps. Elections include about 13 for forming the cluster and spreading its leaders.

| | capacity a second | saved at 3 times | at 10 times | elections | resignations for no majority |
| --- | --- | --- | --- | --- | --- |
| before | 874,000 | 301% | 103% | 36 | 6 |
| before, with the profiler and fewer cores | 2,369,000 | 12% | 3% | 49 | 1 |
| the first and third changes | 1,013,000 | 298% | 24% | 30 | 0 |
| all three | 2,341,000 | 39% | 9% | 32 | 0 |

**The target of half is missed, and these runs show no gain in saving.** The benchmark's capacity is the mean of 12 s of that swing, so it varies threefold, and a low one makes the shares meaningless.
In the third run the nodes still refused at least 22 million for the senders' 14, so the client's silence was not the only cause of resending.

The ramp with all three changes refused nothing and had no wrong answer, but **`strict` was late 14 times, by up to 2.8 s**. The logs show it late while the cold cluster started, around a resignation for a stalled disk, and as the new nodes joined.
It peaked at 180,000 readings a second, where the first ramp had 420,000, so its core was much more contended. The first ramp gave no figures: with too few cores for the added nodes, it did not settle in 300 s.

## Not done

- Charge the throttle for a reading's close, or seal in slices. I think this is the largest gain.
- Search a closed slide once for all the batches that wait, and behind other streams' ingest.
- A peer that is silent for 300 ms still fails the calls to it, and the client sends those batches again.
- The benchmark lets each Java sender have 125,000 readings in flight. At the throttle's 200 ms that is 625,000 a second, so above a capacity of 2 million no sender could keep up with ten times its share, whatever the node does. This is arithmetic, and was not tested.

## A test that lost its premise

`OverloadTest` requires that `tolerant` be late before it is relieved. By `873701ad` it no longer was, with or without these changes. The test now has a sixth more cost until the second step, and the same assertions.
