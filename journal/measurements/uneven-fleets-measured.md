# The first work on uneven fleets, measured

**At 4 million plugs of `wild`, the servers take about a quarter less CPU flat out, and a third less memory. That is 1.3 million readings a CPU-second, where the target is 5. Alone on the machine, the worst delay through four faults was 184 ms, against 0.3.1's 489 ms or more. Beside other clusters, and through six faults, it was 2 to 20 s, which is worse than 0.3.1's.**

## Method

`3eb3122f` against `ab8509ed`, alternately, three times, on a quiet 32-core machine. Both were trained, had three nodes of two cores, and were driven by the new benchmark with `--launcher`, `--profile wild`, `--check-homes 300` and seed 731905. No run that finished had a wrong answer or refused an on-time reading.

The windows at 4 million are 60 s, where the method asks for 300, and the JVMs were a minute or two old. So compare only within a row.

**The load was not equal.** Two clusters ran side by side, on their own cores but one disk. Beside the new build ran a third, with 10 million plugs, and the machine's cores then waited 2 to 8 s for their host, against under 1 s. That was a mistake in the design of the run.

| | 0.3.1 | new |
| --- | --- | --- |
| `flat-out --window 300 --fill 450 --seconds 300`: servers, ns a reading | 799, 839, 763 | 750, 762, 789 |
| the sender, with no handles | 260, 266, 238 | 334, 359, 329 |
| readings saved a second, millions | 6.2, 6.0, 6.5 | 5.6, 5.3, 5.2 |
| `flat-out --plugs 4000000 --window 60 --fill 64 --seconds 40`: servers, ns | 980, 1,170, 930 | 755, 796, 695 |
| the sender, with handles | 374, 461, 376 | 386, 407, 370 |
| the nodes' peak memory, GB | 8.3, 8.2, 8.2 | 5.7, 5.7, 5.7 |
| `faults --plugs 4000000 --window 60 --fill 0 --settle 45 --faults 6`: cores | 4.04, 4.05, 3.91 | 3.53, 3.49, 3.37 |
| median delay, ms | 200, 210, 183 | 181, 150, 139 |
| worst after a pause | 1,931, 731, 698 | 332, 267, 298 |
| worst after a kill | 2,125, 2,047, 1,785 | **8,884**, 2,726, 1,992 |
| worst as a node rejoins | 2,839, 2,273, 921 | **20,144**, **10,654**, 1,087 |

At 400,000 plugs the servers gain nothing beyond the noise, and the sender pays 90 ns more for [looking up ids](../decisions/numbered-batches.md). So there the total is worse.

The run with 10 million plugs and four faults did not finish within its 260 s in any round, and gave no figures.

## The faults again, alone

`faults --plugs 4000000 --window 60 --fill 0 --settle 30 --faults 4`, which is three pauses and one kill, with nothing else on the machine. It is shorter than the run above, and has one kill in place of three, so it does not show that the neighbours caused those long delays.

| | 0.3.1 | new |
| --- | --- | --- |
| worst delay, ms | not finished in 145 s; 1,778; 489 | 184, 139, 170 |
| median delay | 168, 207 | 86, 84, 87 |
| cores | 3.56, 3.82 | 2.59, 2.56, 2.60 |
| servers, ns a reading | 1,403, 1,506 | 1,022, 1,009, 1,027 |
| the sender | 413, 455 | 361, 341, 353 |
| the nodes' peak memory, GB | 7.5, 8.2 | 5.4, 5.4, 5.5 |

## What to look at next

1. **The long delays.** They were not traced. On `wild`, a hold [seems to last until the stragglers of its second have stopped](../decisions/cold-starts.md), which is up to 20 s. If so, any fault that starts a hold costs that much, and the cure is to start none, or to have senders declare their progress.
2. **The stages' gains do not add up to the total's.** Judging, the outage rule and rows each halved or better when timed alone. Nobody has profiled the whole since, on JVMs that are past compiling.
3. Learned ids pay for text keys, and not for numeric ones without handles.
