# Keys that owe

This replaces the rule of [held seconds](held-seconds.md) and its patches: [lulls](../bugs/silence-after-a-lull.md), [splits](../bugs/silence-at-a-split.md) and [`outage` just added](../bugs/outage-just-added.md).

## The problem

Each partition guessed a silence from its own counts, inside the replicated machine. Ten marked tests showed what it missed, and random fleets showed far more (the table below).

- It learned from the silence that it judged, depended on the order of a backlog, and forgot what it knew when `outage` was added.
- Its margin for chance grew as partitions shrank. With a fifth of 3,000 plugs silent, an eighth of their backlog was refused.
- It held a second that `max_rate` had filled, for readings that it would refuse.
- Every change of the rule changed how stored logs replay.

## The mechanism

Under `outage` the clock closes a second only at its deadline. Before that the leader logs `Close`, which raises the slide up to which readings are late. A manual clock's seal is the same command.
Replicas keep rhythms and counts so that any can lead, but no verdict rests on a rhythm, and the rule can change without a new format. The old rule stays in the package `format5`, behind logs and snapshots that its last build wrote.

The price is that a due second takes readings until a leader has logged its close. That is some milliseconds, or a failover. The promise under `outage` allows it, and `OnlyShortSecondsAreHeld` now does too.

[The manual](../../docs/outages.md#the-rule) has the rule. `ShortSeconds` is its brute force: `HoldRuleTest` compares the two second by second, and the simulation holds refusals against it.
With a rule that never holds, or one that always does, two of the first six seeds with `outage` failed.

## Results

`HoldTrials`, in the ingest module's tests, sends made-up fleets to real partitions. The lateness is 5 s, `below` 0.95 and `outage.lateness` 300 s.
A row has 150 outages of 7 to 120 s in five orders, 250 to 330 s into the stream, and nine healthy half hours.
Cells are percentages: **backlog lost if all keys stop / if 30% stop / healthy time held**. The rule was tuned on these same traces.

| fleet, keys | before | after | before, 3 partitions | after, 3 partitions |
| --- | --- | --- | --- | --- |
| every second, 1-8 | 0 / 54.2 / 0 | 0 / 0 / 0 | 0 / 15.5 / 0 | 0 / 0 / 0 |
| every second, 30-1,000 | 0 / 28.8 / 0 | 0 / 0 / 0 | 0 / 54.5 / 0 | 0 / 0 / 0 |
| most skip up to 10%, 1-8 | 5.1 / 59.7 / 0 | 0.1 / 20.1 / 0 | 9.7 / 31 / 0 | 0.1 / 20.1 / 0 |
| most skip up to 10%, 30-1,000 | 0 / 29.2 / 0 | 0 / 0 / 0 | 0.2 / 54.2 / 0 | 0 / 0 / 0 |
| all skip 5-20%, 1-8 | 9.8 / 64.7 / 0 | 0.3 / 26.3 / 0 | 18.8 / 42.5 / 0 | 0.3 / 26.3 / 0 |
| all skip 5-20%, 30-1,000 | 0 / 30 / 0 | 0 / 0 / 0 | 0.5 / 54.3 / 0 | 0 / 0 / 0 |
| with 30% each minute, 1-8 | 8.8 / 68.7 / 0 | 2.9 / 37.1 / 0 | 13.6 / 45.3 / 0 | 3 / 38.4 / 0 |
| with 30% each minute, 30-1,000 | 0 / 32.9 / 0 | 0 / 0.1 / 0 | 0.5 / 54.7 / 0 | 0 / 0.2 / 0 |
| every minute, 1-8 | 85.3 / 88 / 0 | 48.1 / 60.9 / 0 | 85.3 / 88 / 0 | 49.2 / 60.9 / 0 |
| every minute, 30-1,000 | 36.6 / 83 / 0 | 0.4 / 0.2 / 0.1 | 39.3 / 83 / 0.1 | 1.5 / 0.9 / 0.1 |
| every 10 s, 1-8 | 62 / 79.4 / 0 | 0 / 0 / 0 | 79.3 / 79.4 / 0 | 0 / 0 / 0 |
| every 10 s, 30-1,000 | 8.5 / 80.7 / 0 | 0 / 0 / 0 | 12.7 / 80.7 / 0 | 0 / 0 / 0 |
| all pause 8 s in 30, 1-8 | 41.6 / 67.4 / 0.8 | 13.4 / 59 / 27.1 | 41.5 / 50.5 / 2.9 | 14.3 / 59 / 27.1 |
| all pause 8 s in 30, 30-1,000 | 0 / 0 / 97.9 | 12.3 / 80.3 / 27 | 0.9 / 1.4 / 97.9 | 12.4 / 80.9 / 27 |
| plugs churn, 1-8 | 0.2 / 46.5 / 43.6 | 0 / 9 / 71.3 | 1.3 / 14.4 / 82.9 | 0.9 / 8.3 / 82.1 |
| plugs churn, 30-1,000 | 0 / 35.7 / 0 | 0 / 15.4 / 2 | 0.1 / 52.5 / 23.8 | 0.1 / 15.4 / 2.1 |
| report on change, 1-8 | 69.2 / 83.5 / 0.2 | 38.6 / 80.8 / 2.5 | 80.1 / 82.4 / 0.2 | 60.1 / 80.8 / 1.5 |
| report on change, 30-1,000 | 7.5 / 83.5 / 0 | 4.1 / 78.1 / 1.8 | 13.9 / 83.5 / 0.2 | 5.5 / 79.3 / 1.8 |
| four busy keys, readings, 1-8 | 11.5 / 81.6 / 0 | 0.7 / 75.6 / 3.8 | 27.6 / 81.6 / 0.4 | 2.4 / 79.6 / 4.1 |
| four busy keys, readings, 30-1,000 | 1.7 / 63.2 / 0 | 0 / 52.9 / 0 | 1.5 / 81 / 0 | 0 / 53 / 0 |
| homes churn too, 1-8 | 3.4 / 37.1 / 38.6 | 2.9 / 7.5 / 69 | 3.5 / 33.2 / 62 | 3.3 / 3.4 / 82.5 |
| homes churn too, 30-1,000 | 0 / 38.6 / 0 | 0 / 12.1 / 4 | 0.7 / 47.9 / 11.8 | 0 / 10.2 / 7.8 |

On one partition only the large pausing fleet loses more, and the old rule held that one 98% of the time.
On three, so does the tiny pausing fleet when a part of it stops, probably because a key that had a partition to itself used to make that partition silent.
Minute keys have only three to five gaps behind them when these outages begin, and the smallest such fleets have not made 20 repeats.

Tiny fleets that churn are held more than before. One key of eight is under `below`, and nothing tells its leaving from an outage.

On three real nodes, 3,000 skipping plugs went through a total silence with an upgrade from format 5 in it, a fifth silent with a kill, and 8% silent with a split from four partitions to seven and a kill.
Backlogs came shuffled. Of 498,319 readings none was refused, all 169 counts were right, and a cut of 2% was not held.

## What was tried

| option | what happened |
| --- | --- |
| Any key that is overdue owes | In a model, skipping fleets were held 33% of the time, and tiny ones 94%. Records keep being broken, so a gap that has ended must be far longer. |
| Trust every key's rhythm | Fleets that report on change were held 51% of the time: some keys are regular by luck. |
| Trust them if a third of keys keep one | 14%. Noisy fleets were held in their first seconds, before any key had shown that it keeps none. |
| Unless nine in ten do, ask for a count under `below` of the least | Still 15%: the least of three seconds says little. With a margin that shrinks as seconds are counted, and a minute's proof for keys that skip, 1.8%. Churning fleets pay: 15% of a partial backlog, where it was 0.6%. |
| Never leave out the home that owes most | Churning plugs were held 23% of the time, and homes 44%. Leaving it out where keys have lately left gave 6% and 11%. Always leaving it out would lose two silent keys of thirty. |
| In a fleet under 20 keys, one key holds nothing | Steady tiny fleets on three partitions lost 40% of a partial backlog, against 16% before. Dropped, which also shortened the rule. |
| Close nothing while any backlog comes | Not built: an oldest-first drain would close nothing until its end. A second that looks whole waits only for its own gains. |
| Count every gain in a held second | Stragglers and live readings kept the hold going. Only a due second that lacked readings counts. |
| Forget owing keys at the first deadline | Not built: an outage one second too long would lose everything. They are kept for 30 s more, as the old median did. |
| Judge a fleet as of the second that a peer asks about | A held partition's silent keys seemed to have left, and peers stopped trusting rhythms. Tiny 10 s fleets lost 3.2% on three partitions, and none on one. |

A declared period cannot describe a mixed fleet, and devices send no watermarks.

## What is impossible

Take two runs that are the same until a second is due. In one the missing readings come later, and in the other they never existed. The leader must do the same in both, so it delays both or loses one.
`outage` asks for the delay. So a lull that outlasts the lateness, a slow sender's missed second, and a few missed seconds of a small steady fleet each wait for one more lateness, and a fleet that shrinks waits once for the deadline.
Tests that demanded both were changed to bound that wait. For the same reason a skipping key's gap of a few seconds shows only in the count.

## Loans

A closed second used to lend for as long as the lender's own `outage` could hold it. If `outage` grew while a partition was down, that one held seconds whose accounts the others had dropped, and its senders got 503 for good.
Keeping a day of accounts always would take 21 MB a partition. Now the leader logs the slide that every partition is known to have closed, and accounts last until then, or a day at most.

## What it costs

16 bytes a key, and one pass over a second's keys as it closes, with or without `outage`. `IngestBenchmark realistic ordered 400000` ran alternately on an overloaded machine, so only the differences mean much:

| ns a reading | before | after |
| --- | --- | --- |
| judging | 18.1, 17.5, 21.4 | 17.9, 14.2, 15.8 |
| closing | 32.7, 31.3, 27.9 | 43.3, 34.3, 36.1 |

Alone, the pass took 0.45 ms for 66,000 keys, or 7 ns each. The leader's decision took 0.4 ms more for a steady fleet, and 1 ms with 5% skipping.
A bitmap of the steady keys that reported in the last second would let the pass touch only those that changed. It is not built.

## Two losses that the old check found

The simulation's check was rewritten with the rule, and so shared its blind spots. Once the release's check by counts was put back, it failed three of the first 400 seeds.

- **A fleet that has just come on.** The count was measured by the least of the first ten seconds. After `1, 1, 44, 42, ...` that is 1, so for 90 s no count was short, and a gap of a few seconds makes no key owe.
  Asking only for half of the least, without the margin, mended one seed. What mended all three is the release's own idea: go by the median, and take only falls for noise. A partition applies that to its own count.
  With five seconds to go by, it held a fleet that sends in bursts of nine, so it needs ten unless most keys keep a rhythm (seed 2570). The four largest falls of a minute are left out, or one second that was mostly lost would hide the next.
  That alone held a fleet that had shrunk, so seconds that closed as low count as precedents. The thin first seconds of a stream must not (seed 984). The table above is from before this.
- **A leader after a long outage** (seed 217). The hold had long expired, so it closed 13 empty seconds at once, just as their backlog began to arrive. A leader that finds an empty second overdue by more than the lateness now gives senders that long.
