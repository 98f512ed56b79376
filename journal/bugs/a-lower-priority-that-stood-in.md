# A lower priority kept a replica that a higher one had given up

## The problem

The audit's `overload` script failed `lowest_priority_gives_way_first` in a whole CI run. For 20 slides `tolerant` was exact and late, while `background` was on time. Only the summary of that run was kept.

Four more runs passed, but showed where to look. In the two whose killed node had the weakest core, `background` was decided 0.5 to 1.2 s before `tolerant`, once each, and only at its first catching up after the kill.

While the one replica that computes is away, the others stand in for it. Each task went back to it alone, as soon as it had that task's rows. A node that returns with room for `tolerant` alone never gets to `background`, so the others went on computing that, with CPU that `tolerant` was denied. The controller then saw a lower priority on time, and kept `tolerant` from its fallback too. That fits the failed run's labels, though its record is gone.

## Wrong guesses

- A replica in transit counts as spare work. But that is only ever the extra copy.
- A task with a fallback needs one commit more. It does not.
- 24 simulated histories with a slow returning node showed nothing, since a small window loads in one turn. It takes stand-ins that have caught up, and a returning node that is within a slide on one task and starved on the other: `OverloadTest.aLowerPriorityKeepsNoReplicaThatAHigherOneHasGivenUp`.

## The rule

At each replica, a task that begins to copy takes all lower priorities with it, and none of them stands in again before it does. The cost is that a lower priority waits for its window to load at the returning node.

| option | why not |
| --- | --- |
| The higher one takes the spare replica back once it is late | It is late first, and loading its window there starves the lower one anyway. |
| The higher one stays until the lower has gone back | On equal machines the lower never does, so the overload's relief is lost for that node's partitions. |
| Make the lower one's results wait at the root | That frees no CPU. |
