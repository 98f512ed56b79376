# The delays of large runs, scaled down

**Known from** [five hundred nodes](../decisions/the-last-large-runs.md), [the national fleet](../decisions/the-national-fleet.md) and [a retest](../measurements/retesting-the-cures.md). Nothing here was changed.

One run had nine untrained nodes of 400 MB on four cores of a shared machine. A stream of 27 partitions was joined to tables of 46 and 6 keys, which all changed every second. That made 63 groups. Elections are counted by the motives in the nodes' logs.

| | first | invited | leader overdue | leader silent | cores: compiler; the rest; idle |
| --- | --- | --- | --- | --- | --- |
| 25 s from the manifest | 63 | 37 | 0 | 2 | 1.1; 2.0; 0.3 |
| the next 21 s | 0 | 40 | 33 | 1 | 0.8; 1.6; 1.3 |
| the next 26 s | 0 | 34 | 54 | 2 | 0.5; 1.3; 2.0 |
| 63 s from a kill of all until all served | 62 | 5 | 26 | 28 | 1.3; 1.9; 0.03 |

## Reproduced

**Leaders that change every second with no fault.** Two a second were replaced as overdue, after a median silence of 50 ms, and most were invited back. None resigned. These are false alarms of `LeaderWatch`, which allows a node some tens of milliseconds while results are due. That is just when every node wants its core. Its slack is tuned so that a node overruns it about once in 40 s, so their number grows with the cluster, and one alarm moves all the groups that the two nodes share. More slack would be paid for at every real fault.

**Elections at a start.** There were 1.6 for each group, and 1.9 for each partition on 500 nodes. One is the first, and most others are invitations, by which a winner passes the lead to the preferred replica. They are no sign of a storm. The cores were 93% busy, a third of that in the compiler.

**Slow to serve after a kill of all.** It took 63 s, with the cores 99% busy, two fifths of that in the compiler. So CPU was lacking. The other three fifths were not profiled.

**Tables after a restart.** That restart had the two tables, and the five minutes did not recur, though their history was only 70 s long. `TableHistory` now sorts its pages once for a base. A reader has one request at a replica until that fails or times out, after 10 s. The replica is not told, so it still serves one that has timed out.

## From reading only

| seen | what the code and the records show |
| --- | --- |
| A close waited a second for a branch's counts, after two losses. | `Race` gives every replica the patience that was worked out for the first, which is the time until the slide is due: up to 1.3 s. If the first combiner refuses or is silent and the second is slow, the third is asked that much too late. That fits, but no log shows it. The cure to try is a deadline in place of a patience. It would ask more replicas in an overload, so it needs measuring. |
| A late result's cause did not name the overload. | `Causes` names one only once the controller has declared it. A result that is late before then names what it waited for. The failing order of calls was not run again. |
| Rebuilds are slow on full machines. | `BackgroundPace` gives them 5% of such a machine. [15% made results 129 s late](../decisions/scattered-replicas.md). |
| Cold nodes miss ceilings. | [Twice the cores halve the delay](../decisions/a-cold-grid.md). The rest is still not traced. |
| `drift` takes 2.8 s at ten million plugs. | [Its rows take 2.6 s](../decisions/ten-million-plugs.md) to make and show. |

Not looked into: a low priority's long step, the late results beside a shared disk, and `fleet_now` with a short window.

## Two of them, simulated

**A close that waits a second.** A question was due in 900 ms, and put to three replicas in turn, as a branch's counts are.

| the first replica | the second | the answer was late by |
| --- | --- | --- |
| is slow | answers | 0 ms |
| refuses at once | is slow | 1 ms |
| refuses after 850 ms | is slow | 850 ms |
| is slow | is slow | 900 ms |

So `Race` can cost that second, though nothing shows that it did in the large run. `RpcTest` has the last row, marked. It was not mended: asking a third combiner sooner brings back work that [once kept that fleet behind](../decisions/the-national-fleet.md), and no such fleet could be measured.

**Leaders that change with no fault.** Three nodes with one group were each paused once a second, just as results fell due, for a random time of at most 150 ms.

| mean pause | elections in 600 s | without `LeaderWatch`'s spells |
| --- | --- | --- |
| none | 0 | 0 |
| 10 ms | 17 | 0 |
| 30 ms | 57 | 0 |

At 10 ms that is one for each node in 106 s, or five a second on 500 nodes, where two or three were seen. So a short wait for a core is enough. Until it ends, a follower cannot tell it from a dead leader, which must be replaced within 100 ms. Nothing was changed, and no test is marked.
