# A fallback that saves work

## The problem

Under overload a task on its fallback [held each global quantile](overload.md) at its last value. That saved Voltline's query 6 to 12% of its keyed work, and a query that finds every plug's median 20%.
It did nothing for a task with only each key's quantile, the dearest kind. Those were never approximated, because a held value depends on where a replica started, and replicas must write the same bytes.

## The design

Within a rank error e, every value from the one at rank k - en to the one at k + en is a right answer. **Take the one with the most trailing zero bits.** That depends on the window alone, so it
needs no history, and the bound holds by construction. It changes only when it leaves that interval, or a rounder neighbour enters it.

For a key, four counts show that neither has happened, so a reading costs four comparisons. The band around the exact quantile is given up, and the row stays as it is.
For a global quantile the root also finds the quantiles 0.9e to each side, and checks the bound of the roundest value between them.

`HeldQuantiles` and `WatchedValues` are gone. A task that only compares its keys' medians with a global one, as Voltline's do, no longer has this step: there was nothing in it to save.

## What it gains

`KeyedBenchmark`, `moving`, a true hour, one replica's operators in ns a reading. The cases ran one after another in one JVM, on a machine at a load of about 30.

| `plug_medians`, 10,000 plugs | exact | within 0.003 | within 0.01 | within 0.05 |
| --- | --- | --- | --- | --- |
| ranks to spare each way | 0 | 10 | 36 | 180 |
| ns a reading | 1,158 and 1,005 | 809 | 560 | 402 |
| of exact | | 75% | 52% | 37% |

With 4,000 plugs, on a busier machine, and leaving out the JVM's first two cases:

| ns a reading | exact | within 0.01 |
| --- | --- | --- |
| `plug_medians` | 1,167 | 397 |
| every plug's median, less the fleet's | 931 | 522 and 418 |

So it is about half at 0.01, with much noise, and more than half at tighter bounds. It was not measured on nodes.

A task takes this step only once one replica computes for all three, so it then costs a third of these shares, plus the copying. The rows that are not written, copied and read are not counted here.

With 3 ranks to spare the answer would change about as often as the exact one, and each change searches the tree. So a key with fewer than 8 stays exact. That limit was reasoned, and not tuned.

## What is left, and why

Most of what remains is taking each reading into its key's tree and out again. I looked for a way round that, and found none that can be proven:

| idea | why not |
| --- | --- |
| Ignore some readings | A bound of e can ignore only about 2e of them. |
| Keep values to a few bits | A steady appliance has all its readings in one such bucket, so nothing bounds the rank. |
| Summarise each minute by some order statistics | At 0.01 a summary needs 50 to 100 of a minute's 60 readings. |
| Only counts at a few pivots, refilled from the blocks | Among thousands of keys one runs out at every slide. |

A task with only global quantiles gets no cheaper: its counts must be exact for the return to its declared quality, and are shared with other tasks.

## One tree

Each key's values now lie in the same [packed tree](ranks-by-group.md#the-tree) as the range owners', behind a dense array of up to 24 waiting changes. That removed a counted B-tree of 500 lines.
I expected it to be a third quicker, and it is no quicker: 635 to 1,160 ns against 800 to 1,090 over five runs each, with a tenth less heap. Leaves of 128 or 256 pairs could not be told from 512 through the noise.
