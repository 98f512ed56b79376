# A result's failure, count and coverage belong in its header

## The problem

One reading of 0 under a keyed `SUM(1000 / load)` failed for `rows=all`, was `exact` for `rows=none`, and left the status at
`running`. The failure was in the rows feed, and the root decided without reading rows. `FailingQueryTest` puts the division
in eight places. All eight left the status at `running`.

## Where a query can fail

Our first plan was only to have partitions report their failure with their progress. Reading the planner showed that this
misses most queries that people would write: the final projection always runs at the reader, so `1000 / SUM(load)` fails
at no partition.

| place | who finds it now |
| --- | --- |
| a global aggregate, or an expression of globals alone | Anyone who has the globals. `ResultHeader.failureAt` works it out. |
| a partition's window or stages | That partition, which reports runs of failed slides with its progress |
| the projection of rows that stand alone | Each partition tries it on its own changes (`ProjectionCheck`) |
| a gather across partitions: a top-k, a group without the first key, an aggregate of rows | The control nodes, which run it before the decision (`TaskGather`) |

Trying the projection costs something for each changed row, and Voltline's divides. So a small analysis knows that a
`DOUBLE` divided by a group's `COUNT(*)` cannot fail, and Voltline's partitions try nothing. Moving the projection into the
partitions was the alternative. It changes stored rows and plans, and makes every row change whenever a selected global does.

## The gather: before or after the decision

We weighed two designs, and built only the second.

1. **After.** Every subscriber, `rows=none` too, runs the gather, and the controller follows as one more subscriber for the
   status. Nothing is added to a result's path. But the header would not know of these failures, so neither would anything
   built on it. And `delayed` would still leave out the step that makes the answer: with the control nodes' workers stalled
   for 3 s in the simulation, a top-3 was labelled on time.
2. **Before.** The root waits for the gather. Run only at the controller, a successor would have to replay up to 300 slides
   of changes first. So all three control nodes run it, and the root takes the first answer, as it does from any replicas.

It costs three copies of such a gather, with or without subscribers. A gather that cannot keep up now delays its task, where
it used to delay only subscribers, and the controller may take that for an overload that more nodes would cure.

Three nodes, 50,000 plugs, a subscriber to changes at the first node; medians of 30 results, in ms. Both builds ran at the same
time on a machine whose load average was 75 to 130 on 32 cores, so only the pairs compare.

| query | build | close to decision | decision to subscriber | both |
| --- | --- | --- | --- | --- |
| `outliers_1h` | before | 30, 50 | 9, 18 | 39, 72 |
| | after | 30, 52 | 8, 19 | 39, 69 |
| the median of every plug's sum | before | 71, 99 | 46, 67 | 118, 171 |
| | after, on the subscribers' loop | 108, 142 | 62, 62 | 162, 220 |
| | before, in later runs | 68, 100 | 50, 60 | 120, 158 |
| | **after, on a loop of its own** | 106, 160 | 23, 29 | 131, 188 |

We expected the subscriber's share to vanish at once, since its view now runs the gather as soon as the rows are in, ahead of
the header. It did not: the gather and the first subscriber's view had both been given loop 0.

## `slide_readings`

A keyed `SUM` with a `min_coverage` fallback needs globals only for this count. When the range owners were away the root
"estimated" them, as 0, and then made an exact result from whole slides. Waiting for the counts is no answer, since a lost
partition blocks them and is just what the fallback is for.

Estimated globals of a keyed task now carry no count. The root asks the partitions that the result has, and puts the sum in the
header. That is one round trip, only for an estimated result, and there is only ever one of those undecided.

For quantiles alone we found a second source of zeros by reading: the one-second window that gives the count could be ahead of the
slide, and owners cannot look back. The root now uses the exact summary that it already has. An estimate that saw the long
window but not the short one is asked for again. One that is only carried over from an earlier slide still says 0, which is
what it saw.

## Coverage and old headers

Row counts alone gave `coverage: 1` when a withheld partition's keys were all new. The share of hashes now caps it. Headers
store the withheld ranges, so the new formula could have been applied to old ones too. That would revise a label that
subscribers have seen, so a header without the version 2 trailer keeps the old formula.
