# Should results go before readings?

**Three ways of hurrying a result were tried, and none was kept.** Two gained, but one broke the tests of overload, and the other's gain had mostly been taken by a cheaper search.

## The problem

At 8 million plugs [the cores are full from the close to the result](../measurements/where-the-time-goes.md), and a third idle otherwise. While ingest has work, tasks get 13% of a worker. The milestones showed an awaited slice of 8 ms ending 90 ms after the one before. And in a profile by the time of the second, the outage rule had 41% of the CPU in the first 25 ms after a close.

## The trial

On six two-core machines, each change was switched on in half of the seconds, by its own bit of a hash of the second. So both sides have the same noise, though one second's backlog can spill into the next. Seconds that took over 1.5 s are left out. The code is `355c46cc`.

| median ms after the close, without and with | 130 seconds, beside a slow machine | 214, through events | 108, with a cheaper search for debts |
| --- | --- | --- | --- |
| **Spare time:** closed | 124, 162 | 130, 170 | 84, 97 |
| written | 366, 324 | 453, 334 | 317, 276 |
| **Looking ahead:** closed | 171, 114 | 167, 116 | 90, 82 |
| written | 382, 307 | 414, 364 | 316, 280 |
| **Niceness:** closed | 133, 166 | 135, 168 | 84, 89 |
| written | 328, 355 | 364, 452 | 323, 284 |

**Spare time.** A worker saves up to 150 ms of its idle time, and spends it on prompt steps and awaited slices before any ingest. A full worker saves nothing, so I expected overloads not to notice. It took 41 to 119 ms off a result.
But a close is a step of ingest. One partition's slices overtook the other partitions' closes, which is the first row above. In `OverloadTest`, whose slices take 80 ms, a result took 1,084 ms in place of 759, and missed its ceiling.
Spending it on prompt steps alone (`1b3e1f4d`) failed four of those cases. That was not traced, or timed.

**Looking ahead.** A large partition finds a second's debts up to 400 ms before it is due. More readings only pay debts, so a second that could close with those needs no second look. Once the search went by bitmaps, that took only 8 ms off the close. It also overstates how many keys usually owe, by which latecomers are noticed, and so might close a second that should wait for them.

**Niceness.** The main, control, log and results threads ran at -7, set from outside. It lost twice and won once.

## What to try next

The worker cannot tell a close from a batch. Give a close, and the entries before it, an urgency of their own above the tasks'. Spare time could then overtake only the readings of later seconds, which have seconds to spare.
