# How far a writer's program has got

## The problem

A writer [ends its notices](a-stall-that-held-seconds.md) by saying how far it has got. But a program that waits for the writer gathers a backlog which the writer has not seen. Release 0.4.0 claimed nothing for the rest of a spell once that might be so, which [made results 20 s late](../bugs/a-quiet-thread-held-results.md). And it still lost [a second source in one thread](three-refusals.md#one-thread-two-sources).

## The rule

The writer cannot see a backlog, but it can bound one.

| a program is behind by | covers | without it, in `NoticesTest` |
| --- | --- | --- |
| its longest recent wait | Any source that keeps pace, in any thread, even if it was seconds behind already | 11 and 18 sends lost, and one beside a device that is ahead |
| the age of its slowest thread's newest reading | A thread that falls further behind with each stall | 42 lost |
| its waits for room, up to the median age of its sends | Many short waits | |

A wait counts in full for as long as a notice would have lasted, and then shrinks at half speed. Each batch keeps the position of its earliest send, so progress never passes a backlog that is on its way.

## What was weighed

These were reasoned, and not built.

| option | why not |
| --- | --- |
| Only the silent threads' newest readings, as the tester tried | A pool hands the backlog to another thread, a device that is ahead moves the newest reading, and one thread can have two sources. |
| Hold a silent thread's position until it sends again | One that sends every 10 s would cost the whole lateness. Once it has its verdicts, the writer is not what keeps it. |
| Follow every thread always | With a thread for each request, some straggler is always the slowest. So a thread counts from its second send, and only once one has waited. |
| Remember the largest spread between threads | With times in whole seconds that is always a second, which every result would pay. |
| A lease in place of notices | It was not needed for these bugs, and is still to be tried. |

## What it costs

A stall of D costs D - 0.5 s as before, but for every result until the notices lapse, and not only for the first. A second stall in that time can cost both, since a source that waits for each verdict is then behind by both. In played time, twenty stalls of 0.7 s cost under 1.5 s each.

## Left

- One thread with two sources, of which one waits for each verdict and makes up less than half a second a second, while notices go on for longer than the lateness. Release 0.4.0 saved that for as long as its spell lasted, if the thread fell silent. Those readings cannot be told from stragglers, and waiting for them without a bound is the bug above.
- Readings that a program keeps back for one slow node are unknown to the partitions of the others, which get no notice. That was so before. The seeded test found it, in four of 200 histories, and now draws such a program only with stalls of the whole cluster. `whatAThreadKeepsBackForOneSlowNodeIsSavedAtTheOthers` is expected to fail.
- The seeded test has no full rooms, and its nodes are a model.
