# A late reader waited 1.3 s for a replica that was further behind

## The problem

[The grid example](a-cold-grid.md#what-is-left) was late when a paused node came back. The cure, `342e9ef3`, was read from the code, and no simulation had shown the fault.
Those simulations had put one replica behind. That is not enough: a reader that asks in time turns to the next replica as soon as the slide is overdue. **The reader must be late too.**

`LateReadersTest` stalls one node's workers for 12 s, and meanwhile freezes all five nodes for 2.1 s. Worst delay in simulated ms, by the node that is behind:

| | n1 | n2 | n3 | n4 | n5 |
| --- | --- | --- | --- | --- | --- |
| no freeze, with or without `342e9ef3` | 81 | 80 | 80 | 81 | 79 |
| without `342e9ef3` | 3,484 | 3,486 | 3,485 | 3,484 | 3,482 |
| with it | 2,259 | 2,255 | **3,480** | 2,256 | 2,254 |
| and the same for a table's readers | 2,259 | 2,255 | 3,480 | 2,256 | 2,254 |
| for every reader | 2,258 | 2,255 | 2,257 | 2,257 | 2,257 |

So the cause was right, but the cure was a special case for shuffles. The readers of counts, globals and rows' progress had the same wait, and the main job uses those.

## Decision

One rule in `ControlView.patienceMs` serves all, and the special case is gone. A reader that asks for an overdue slide waits only as long as that slide normally takes.

A slide that is over 3 s overdue keeps the long wait. In a hold, a backfill or an overload every slide is overdue, and asking all replicas for each would add work where there is none to spare. The 3 s was not tuned, and that extra work was not measured.

## What is left

If the workers of all nodes stall at once for 1.1 s, and one node's stay stalled, a result can be 3 s late. The leaders hand over to that node, which still looks well.
An heir that turns slow so soon is excused (`Resignations`), since under overload it is the lead that makes a node slow.
Without the excuse's extra second, the worst delay falls from 2,969 to 1,008 ms. But the excuse is what keeps the lead from going round under overload, so it stays, and the case is a marked test.
