# Estimates stopped far past the last close

**Found by** an independent test of contracts, which declared `lateness: 11m` and a median within 2 s. `apply` took it, and every result came a minute late, for good. Voltline's fallback likewise ended ten minutes into a hold that may last fifteen.

**Cause.** An estimate read every open slide of its window afresh, and every slide that would have expired. To bound that work, a range's owner refused any estimate more than 600 slides past its ring.

**A first fix moved the limit.** It counted only the open slides that lie in the window, and allowed 1,200. A window and a lateness, or hold, that were both over 20 minutes still had no estimates.

**Fix.** Past 100 open slides, an owner builds a `Lookahead`: a tree of what expires by a slide near the present, and a tree of the open counts up to it. It follows the window and the present in slices, by what has changed.
An estimate reads only the 16 to 32 slides that are later still. Each asks the partitions about the newest 1,200 slides and, by turns, 1,200 older ones. What it has not heard of counts as missing, so the bound holds throughout.

| not built | why |
| --- | --- |
| Refusing such a contract at `apply` | It would not help a hold, and the contract can be kept. |
| Merged counts of runs of 8, 64 and 512 slides | One merge can stall a worker, and a backlog would redo the largest at every estimate. |
| Moving the trees to each estimate's own slide | Two tasks with different ceilings ask in the same millisecond, and would move them under each other. |

**Estimates piled up.** Another independent test had 19 minutes open, 24 partitions and three tasks. Reading 1,140 slides afresh took longer than the root waits, so it asked again, and the builds starved another stream.
The first fix had allowed that. No estimate now reads more than 200 slides afresh, and those who ask for a slide while it is being built share the answer.
The same load then gave no delayed result, on 0.7 cores for three nodes. No automated test times this, since the simulation does not charge for the size of a step.
`LongLatenessTest.tasksThatAskForOneEstimateShareItsBuild` counts builds instead, and fails with 3169b0e8 undone. Repeating one request on the network showed nothing, since a node runs each request once. The limit of 200 slides and the combiners' charge have no test.

**The same mistake elsewhere.** A combiner forgot every slide older than the newest request, and would have fetched the older ones again at each turn. It now keeps them for longer the older they are, and charges them to the heap.

**Cost.** The two trees, and the counts of all open slides, take heap. They are charged below every task, so a node that is short gives them up first. It then has no estimate past 200 open slides, and tries again 30 s later.
A reading that reaches a slide over 20 minutes old shows in the bound only at that slide's turn, which comes every 72 estimates for a day of open slides.

**Catching up,** measured once on three real nodes that shared three busy cores, with 6,000 open seconds and a result each second. After a stop of all nodes for a minute, the task was on time again in 5 s.
A task that is added starts at the oldest open slide, as specified, and each of its results needs an estimate of its own. It made about 60 a second, and was on time after 130 s. Estimating several slides at once was not tried.

**Tests.** `LongLatenessTest`, up to five hours of open seconds, and `RangeWindowModelTest`. Seeds of the simulation do not run long enough to reach a lookahead, so some were run once with its limits cut to one or two slides.
