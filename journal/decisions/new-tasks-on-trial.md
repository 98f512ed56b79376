# New tasks go on trial

## The problem

Applying 200 medians with different filters stopped Voltline's results for good, and deleting them took longer than it was worth waiting. A profile found four causes.

1. Every added or deleted task restarted all the roots of its stream.
2. The new counts had the same rank as the running ones, and a step counted up to 2 million readings.
3. All 600 rings asked all partitions at once. Answers came after their callers had given up, so none progressed, and the queues grew.
4. Finding a set of counts' readers took time quadratic in the tasks, at every range and for every deletion.

## What was chosen

| option | |
| --- | --- |
| Estimate a task's cost when it is applied, and refuse | It depends on the data, and the neighbours. |
| Rank all tasks by age, for good | It changes what equal priorities mean, and makes hundreds of ranks. |
| New tasks go after everything | A task of high priority could never start in a full cluster. |
| Pace new tasks as copies are paced | On a node that is 60% busy they would get 5%, and never fit. |
| **New tasks go just after their peers, until they are quick** | Kept. A task's delay in that place is about the most that its peers can have once it is their equal, so promotion bounds their delay by 250 ms. |

With that came short counting steps, six rings at a time and none around a close, look-ups by binary search, and one commit for the deletions that wait together.
Then new ranges began to start six at a time, since their first turns open files and nothing may overtake those. Their turns at each new control state, and their deletion, no longer have the rank of ingest.

## Figures

Three cold nodes and the sender shared four cores of a busy machine, and compilers took a quarter of those. One run each, so they show only the order of things.

| worst delay of Voltline's exact tasks | plugs | applying | deleting, 20 at a time |
| --- | --- | --- | --- |
| Before | 200,000 | 21 s and stalled | Stalled; 90 deleted in 40 s |
| Trial, turns, look-ups, shared commits | 200,000 | 3.0 s | 3.1 s; all in 16 s |
| Staggered ranges too | 100,000 | 1.3 s | 0.9 s; all in 9 s |
| The same, in `bench events` on `wild` | 100,000 | 4.3 s | 1.3 s |
| The same, trained, twice in a row, with the machine's load at twice its cores | 100,000 | 6.9 s | 1.1 s |

The changes were not timed one by one, and nothing was timed on a quiet machine. The aim is 400 ms, and it has not been shown.

The 6.9 s came as the first manifest was committed. The controller's node was silent for 229 ms and was replaced, and results then stood still for about 5 s more. The cause was not found. There are two guesses: the seconds were held, which lasts a whole `lateness`; or a slow draft held up the commits that settle the ranges' boundaries.

## What is left

[Later runs](many-tasks-at-once.md) traced the stalls.

- Each filter still has its own pass over a block, and its own rings, so most of 200 do not fit.
- A node whose new rings lag says that it is not caught up, and lists them as missing.
- Late tasks on trial still make the controller declare an overload, though no settled task of their priority gives way for it.
