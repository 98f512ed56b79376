# A commit waits for one force, and a leader is judged by its commits

## Slow disks

When every disk took 60 ms, results were 0.7 s late: about nine forces. A result needs three commits in a row, and each could wait for the append before it, for the write that was under way, and for its own.

| option | forces for a result | |
| --- | --- | --- |
| Pipeline appends | up to 6 | Each commit still waits for the write under way. |
| A log of their own for closes and decisions | 3 to 6 | A close must follow its partition's readings, and commits would still queue behind each other. |
| Send globals before they are committed | one fewer | Not built. Nothing made from them could be stored until the commit matched. |
| **Pipeline appends, and overlap writes** | **3, and an eighth each** | Kept. The first three were only reasoned. |

Only an entry that a result waits for overlaps, and only once a write takes 8 ms or an answer 6 ms. So a quick disk gathers entries as before. Up to eight writes are under way, evenly spaced.

What keeps it safe:

- Writes count as durable in order, since start-up stops at the first missing frame.
- Each writer has its own descriptor. Linux reports a failed write once for each, so with a shared one a force could succeed because another had taken its error.
- A segment begins only when no write is under way. Otherwise power loss could leave a gap, which a lone replica would take for damage.

In the simulation, `SlowDisksTest` holds every result within 250 ms from the moment that all disks turn to 60 ms, and within 400 ms with one disk at 100 ms and another node dead.
Real nodes ran only on a machine with twice as much work as cores. With 40,000 plugs, `bench events --kinds slow_disks` gave 357, 450 and 430 ms, and 739 in one run of 0.3.1. So 250 ms has not been shown outside the simulation.
The first of those runs also had a result 15 s late, outside both the events and the arrival. Its log was not kept, and two more runs of its seed did not repeat it.

The gain needs a device that serves forces side by side, as network disks do. One that takes them in turn, or a file system's journal while files still grow, will give less. Neither was measured.

## Narrow links

A leader's slowness was its disk's and its pings'. A link that is slow only under entries looked well, and a node that lost the lead by silence was invited back in seconds.

- Each node times the commits of the groups that it leads, and a leader resigns if its own take 48 ms more than three times both followers'. Commits are compared only with commits. Against pings, a leader whose quorum is in another region would always seem to limp.
- Every resignation backs off, and so does being replaced while a commit has waited 120 ms. A pause does not count, since it is left out of the node's own time.

**Wrong guess: that the wait would be a whole election time-out.** Followers count from the last beat, up to 40 ms before the append. With a bound of 180 ms, `NarrowLinkTest` saw 60 elections in two minutes. With 120 ms it sees at most ten.

An append that takes longer than the time-out needs no rule of its own, since beats queue behind it. One real run of `narrow_link` gave 136 ms, with 100,000 plugs, which is a quarter of the fleet that had failed.
