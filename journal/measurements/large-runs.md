# Runs on 10 to 100 machines

## The problem

The simulation [counts messages](../decisions/scale-limits.md), but gives them no cost in time, and leaves out the server. These runs looked for what real nodes do.
The machines, the commands and the final figures are in [past runs](past-runs.md#large-clusters). All are single runs, and no checked answer was wrong.
[The delay](close-to-rows.md), [joining](../decisions/joining.md) and [1,000 machines](thousand-machines.md) have pages of their own.

## The status swamped the controller

With 500 partitions on 51 nodes (`f36da39`), pausing the controller gave a result delay of **1,404 ms**, where the other pauses gave at most 636. Its successor
then gave up its own partitions as stalled. A profile of the healthy controller had 20% of its CPU in `RecentLabels`, on the loop that also runs the roots and the log.

Every node's log asks for the status every 2 s, and so does every scrape; the benchmark scraped each node every second. Each status read a minute of every
task's results from disk. The simulation has neither logs nor scrapes, so it could not show this.

The sum is now kept for a second, the nodes of a large cluster look less often, and the benchmark scrapes every 5 s. The next run's worst delay
was 449 ms (`82bdd0c`), the controller's pause included. The three changes went in together, and other work with them, so their shares are not known.

## The delay at the national rate

At 100 nodes the median delay of `fleet_24h`, which has no rows, was 164 ms. The outlier tasks' shares took 270 to 384 ms, and a result waits for the slowest of ten.
So about half of the delay comes after the globals, in keyed operators and in joining rows. Nothing is saturated on average, but all the work of a slide falls in the moment after its close, on two
cores that ingest and the tunnels also want. That was inference, until [a trace](close-to-rows.md) showed where the time went.

A profile of an ordinary node, at 36 million/s, has no peak:

| | share of the node's CPU |
| --- | --- |
| workers: keyed operators 7%, applying entries 6%, counting 5% | 35% |
| the main loop, about half of it outside our code | 26% |
| the log, and forcing files | 15% |
| the JIT compiler, 80 s after the start | 13% |
| garbage collection | 6% |

- I blamed the tight heap, which is marked every 3 s. `-Xms3g -XX:MaxNewSize=1g` on 10 nodes, beside a run with the defaults, gave a p99 of 336 ms against 347 and 5% less CPU,
  for 0.9 GB more a node. Not adopted.
- Attaching a profiler is a fault of its own. The controller changed at the attach and at the dump in one run, and another had a 2,650 ms delay just after the dump.
  The curve was measured again without one.
- Ten nodes gave 862,000 readings per CPU-second and a p99 of 305 ms when they were the only run (`dd4b49d`), and 688,000 and 347 ms beside three other runs (`82bdd0c`). Machines and build both differed.

## Cold nodes

Through the first minute, delays reach 2 to 4 s, a few results of `outliers_24h` use their fallback, and acknowledgements take up to 6 s. One run refused 74,135 readings
of the second in which the rise ended. The JIT compiler, new keys and the balancer's first moves all fall in that minute. Bring a large fleet on over several minutes.

## Past capacity

Ten nodes were given a load rising to 16 million/s over 160 s (`f36da39`). They kept up to about 7.5 million/s, with a worst delay of 3.7 s by then. A minute later they were
saving **nothing**, on 12 cores, and results were up to a minute late.

A batch that waits past its close is dearer than one on time: each reading is looked up in its closed slide, to tell `late` from `duplicate`. That was 14% of a node's CPU
10 s into the collapse, and key scans 9% more. The sender is open-loop and sends its oldest readings first, so once it is more than the lateness behind, all the work goes to refusals.
No node failed. [Refusals have since been made cheap](../decisions/goodput.md), and measured on one machine; this run has not been repeated.

## Pauses that chased the subscriber

With each of 50 nodes paused in turn, on slow machines, nearly every delay was under 1 s, but the worst was 2.5 s in one run and 3.8 s in the next (`b6dfda0`). I suspected that day's changes.
`017963c`, run beside it, gave 5.7 s, though it had once given 449 ms. In all three the delay came as the pauses reached the middle of the list, where the subscribers were.

A subscriber listened to two neighbours in its list, and the pauses went through the list in order. By the client's rules, a pause of 2 s can be a silence of over 2.5 s, which ends a connection.
The client then turns to the next node, which is about to be paused, and starts from a base with cold links to every partition. A rolling restart would do the same.

The client now walks its list in long steps (`8cf2f1a`). One run on other machines as slow gave 977 ms. Starting a subscription is no quicker than it was.

## Small partitions

Voltline's load takes 25 to 27 cores in 500 partitions on 51 nodes, against 0.8 in six on three. Each partition gets up to 33 batches a second of about 25 readings.

## A lost zone

Killing 17 of 51 nodes, the controller among them, gave a worst delay of 1,600 ms before the status was mended (`b517f51`). The rebuild began 2 minutes later and took under 45 s,
with delays up to 1,183 ms: 8 results were delayed, and 3 used their fallback.

Afterwards (`82bdd0c`), the kill gave 844 ms and the rebuild 934 ms, all exact. But the controller was not in the lost zone that time, so the two are not alike. It had moved just after the
manifest was applied, as it did in the other two runs of that build on 51 nodes. A cold controller's log loop had been [stalled by planning](../decisions/scale-limits.md).

With that mended (`7334000`), 50 nodes lost a zone of 17 with the controller in it. The kill gave 702 ms, and the rebuild at most 425, all exact.

## Moves in a nearly idle cluster

On 100 nodes at 3% of their CPU, the balancer made 50 moves in its first minute, then 9, 4, 2 and 2. While nodes were being restarted it made 26 in a minute, probably since a cold replica
seems heavy. No ceiling was missed for it, and it was left alone.
