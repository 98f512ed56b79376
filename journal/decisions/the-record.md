# Counting every result once, for longer than it is kept

> **Overturned in part.** Counts of refusals are now [forced at two nodes](refusals-on-two-disks.md) before the answer.

## The problem

Nothing could say how often a contract was kept last week. The status summed the newest 60 seconds of labels, the metrics were gauges of that,
and labels go with their results after `retain`. Refusals were counted by verdict alone, in each node's memory. A request that failed whole
was not tied to its stream, and one that failed before it reached a partition was not counted at all.

The counts had to be exact through changes of controller, outlive restarts, stay bounded, and add no commit to a result's path.

## Where to count

I weighed three places, and built only the last.

**In Prometheus.** A counter in the controller's memory resets at each change of controller. It loses or repeats whatever was decided around the change,
and has no causes. Many users have no Prometheus.

**In the control machine, as it applies each decision.** This looked free: the log is already exactly-once, and needs no further command. Two things ruled it out.

- A header does not say whether its result is degraded. That takes the globals, which an earlier command decided. After a snapshot a replica may
  have a hole there, so applying would have to read a feed that differs between replicas, or keep a second copy of undecided globals in its state.
- After an upgrade each replica replays the old log from its own snapshot. Each would start counting at another slide, and they would disagree for ever.

**Behind the results, with a cursor.** After each survey the controller reads the labels past a cursor, as a subscriber would. It commits their counts and the new
cursor in one command, which names the version of the record that it follows. A deposed controller's command is ignored whole. `Retention` keeps results until they are
counted. That costs one more commit every two seconds, which no result waits for. An upgraded cluster counts what it still retains.

The price: the counts are up to 3 s behind. A deletion [waits for them](../bugs/last-counts.md).

Refusals work alike. Nodes report running totals with the survey, and the record stores what it last took from each run of each node. So a report that two
controllers both see counts once. At first a node's count was not durable before it answered, to spare a forced write. [Now it is](../bugs/last-counts.md).

## What to keep

An outcome is exclusive (failed, else delayed, else degraded, else kept), so that the four add up to the number of results.

A result counts in the hour of its `window_end`. By the time of decision, a three-hour outage would show as three empty hours and one bad one.
Under a manual clock there is only the time of decision. Empty windows are counted by arithmetic, so a jump of five years (158 million results) takes a few steps.

Causes are kept as incidents. When there are too many the smallest go, not the oldest: a task on the edge of its ceiling makes a blip every few minutes,
and would push out the outage that someone comes to ask about.

The record is an immutable value, so the controller's loop only hands a reference to a reader. Measured after 100 simulated days, as the median of 31 runs in one JVM:

| | a command | applying it | stored | encoding a snapshot |
| --- | --- | --- | --- | --- |
| 4 tasks, a miss a day | 181 B | 0.09 ms | 46 kB | 0.5 ms |
| 256 tasks, a miss a day | 12 kB | 0.8 ms | 760 kB | 2.7 ms |
| 256 tasks and 64 streams, every outcome and reason in every command, with the longest causes | 490 kB | 7 ms | 3.1 MB | 6 ms |

## The causes were wrong

The first test of the record cut the power for two minutes. Its 115 delayed results all said "waited for the ranks of slide 1800003504". That was true of the last few
milliseconds. `Causes` kept only the last thing waited for, and the last thing is always the work that follows the real obstacle.

I first gave a change of controller precedence, for results that were already due. Then a test paused two replicas of a partition for 6 s, and the cause was again the rank
lookup. So the rule is now general: of the waits of one hold-up, the longest is the cause. That also replaced two special cases, for rows that follow late globals and for the gather.

The same fault hid `max_rate`. On a small fleet `fleet_now` cannot prove its bound before the close, and so waits for it. It was then labelled with the 50 ms of counting that followed.

## The outage that left no event

Node events were at first only what the controller saw. Trying a release, I paused two nodes of three for 7 s. The record had the late results, and no node event but a new controller:
without a majority nothing can be committed, and the controller that saw the silence was gone. Letting a later controller write down the silences that it remembered would be false whenever it
was itself the one cut off. So each node now reports its own loss of the majority, and whom it could not hear.

## Do the tests notice?

`RecordTest` lets an hour end during an outage, which fixes how many results that hour must have, and compares its counts with a subscriber's labels.
Every simulated seed also checks the totals. I broke the code in four ways:

| fault put in | noticed by |
| --- | --- |
| `Retention` does not wait for the count | `RecordTest`, 1 seed of 3 |
| A snapshot drops the record | `RecordTest`, 3 of 3 |
| A new controller counts one slide again | `RecordTest`, 3 of 3, and `ResultsAreCountedOnce` in 53 seeds of 80 |
| Commands are taken whatever their version | None of 80 seeds. A controller has one command in flight, so it is rarely stale. `HistoryTest` checks the rule directly. |

Adding commands moved the control group's snapshots, which come after four times their own size of log. `SnapshotTest` had counted on one
falling within a certain 20 s, and now waits for it.
