# Splits that meet a hold under `keys: silent`

An independent tester found both of these on real nodes. The simulation's seeds had met neither, since they need a silence that begins within seconds of a fence.

## A second split handed over inside the hold

A split waits while its parent holds seconds, because the children cannot catch up with a parent's rows. But when homes fell silent just before a first fence, the seconds were held by the *old* partition. Its children had closed nothing of their own, so their children were level with them at once, and took over.

A task with `min_coverage` then gave no rows until the hold ended. In the simulation, one late result also claimed a coverage of 0.87 where 0.8 was true.

Now, under the wall clock, a partition is not fenced until it has everything up to its own parent's fence. Passing early closes down two generations would let such a split finish sooner, but nothing needs that.
`SilentHomesTest.partitionsSplitTwice` failed at five of eleven moments for the silence, and passes at all. Two are kept.

## A parent's rows never reached its fence

With a slide of several seconds, a fence can lie between two results. While rows go without silent homes, `KeyedRows` passed slides that have no result only if the globals had not yet reached the next one. After a restart they always have. So the parent waited for a result that belongs to its children, and its node never said that it served.

It now also passes such slides up to its own last close. `nodesServeAgainAfterASplitInAHold` failed in all five cases with a slide of 5 s.
