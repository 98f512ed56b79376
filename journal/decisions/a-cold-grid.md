# The grid example, cold and through faults

## The problem

[Beside Voltline's tasks](joins.md#the-grid-example-at-full-load), on five two-core nodes, the grid example missed its ceilings for its first ten seconds or so.
The suspect was the derived stream, which logs every reading again. **That guess was wrong**: consensus and the network were a few per cent of a profile.
Cold, a node simply has no core left: the compiler takes 0.6, and the work 1.2.

## What changed

Shares of the Java samples at two nodes, from single runs. The first column is of cold nodes.

| | before | after | change |
| --- | --- | --- | --- |
| cutting a vertex's output for its readers | 9%; 14% warm | 1.4%, and about 3% to sort | Each reader hashed every row. Rows are now sorted by hash once, and most batches are passed on as bytes. |
| sorting a key's readings in a block | 6% | not profiled again | They are sorted as numbers, a column at a time. |
| finding imported keys | 3% | not profiled again | One lookup for a run |

A join also took a whole slide in one turn, while other tasks got 2 ms each. It now takes a batch. And `surety train` now runs the grid too.
The first result of `outliers_1h` took 2,973 ms, then 2,163 with the parcels, turns and [packed leaves](a-day-of-quantiles.md), and 1,299 to 1,704 trained. With no grid it takes 436.

`02547a75` against `487d610d`, both trained, in the [same alternating runs](shuffling-partial-aggregates.md#measured), of which the first two had a crowded host:

| worst delay from a cold start, ms | allowed | before | after |
| --- | --- | --- | --- |
| `outliers_1h` | 1,000 | 11,947, 3,796, 1,911 | 2,908, 3,767, 1,469 |
| `feeder_load` | 1,000 | 14,701, 8,608, 2,634 | 4,536, 4,213, 1,867 |
| `heavy_homes` | 3,000 | 23,868, 17,118, 3,809 | 8,068, 6,289, 2,450 |
| all nodes' cores, from 30 to 45 s | | 7.6, 8.0, 5.6 | 6.8, 6.4, 4.3 |

## With full windows

One run of 378 s at about `8e07c0b0`, trained, with Voltline's hour cut to five minutes, so that all but the day's windows were full. Two nodes were killed in turn for 5 s, and one paused for 5 s.
The scripts are in `da78c83d`. Worst ms from the close to `decided_at`:

| task | allowed | cold | warm | kills | pause |
| --- | --- | --- | --- | --- | --- |
| `outliers_1h` | 1,000 | **1,381** | 239 | 194 | 203 |
| `feeder_load` | 1,000 | **1,196** | 352 | 444 | **1,319** |
| `lasting_outliers` | 2,000 | **2,561** | 391 | 568 | 431 |
| `feeder_losses` | 2,000 | **2,813** | 510 | 618 | **2,493** |
| `heavy_homes` | 3,000 | **3,371** | 582 | 653 | **3,720** |

All of these were exact, nothing was refused, and the warm nodes took 3.5 to 4.3 cores. Every row of three tasks equalled a brute force over the trace at four slides, three of them just after a fault.
The 23,979 rows of `lasting_outliers` were checked once, against 300 results of `outliers_1h`. `fleet_now` was late while its window was short, and once by 94 ms after the pause.

## What is left

**The first one to five results are still late.** Running tasks in the order of their ceilings might save `outliers_1h`'s, but would starve equals under overload, and was not built.

**The pause cost nothing until its node came back.** Three seconds later that node took back derived partitions just after a close, while its own vertices were probably still behind.
A reader that asked for an overdue slide waited 1.3 s at the first replica before it tried another, and being late, did the same for the next slide. It now waits 70 ms.
That cause was read from the logs and the code. Two simulations did not show the fault, but [a third did](late-readers.md), and real nodes agree, [below](#measured-again).

Rows are the next cost: publishing them and reading them again for the next task is a quarter of the samples, and a node allocates some 600 MB a second.

## Measured again

`de8961de` with the cure taken out ran beside `b5135614`, which has it [for every reader](late-readers.md) and also holds the scripts. Both were trained. They ran at the same time on a quiet machine, on 16 cores each, and changed cores each round.
A run was 88 s with three pauses of 5 s, and Voltline's hour cut to a minute. The seeds were 714261 to 714263.
Nothing was refused, and every row of three tasks equalled a brute force at four slides of each run. One or two results of `outliers_24h` were not exact in each, nor were most of `fleet_now`'s.

| worst ms | allowed | pauses, without | pauses, with | cold, with | cold, with, on four cores a node |
| --- | --- | --- | --- | --- | --- |
| `outliers_1h` | 1,000 | 180, 180, 204 | 257, 220, 165 | **2,246, 1,273, 1,757** | **1,017**, 986, 974 |
| `feeder_load` | 1,000 | 410, 358, 493 | 418, 398, 424 | **2,219, 2,165, 1,388** | 888, 857, 884 |
| `lasting_outliers` | 2,000 | 426, 503, 431 | 404, 361, 421 | **3,272**, 1,861, **2,250** | 1,223, 1,127, 1,295 |
| `feeder_losses` | 2,000 | 585, 516, 1,595 | 674, 509, 525 | **3,272, 2,617**, 1,973 | 1,118, 1,042, 1,046 |
| `heavy_homes` | 3,000 | 1,609, 802, 1,670 | 648, 536, 565 | **3,256**, 2,380, 1,950 | 1,266, 1,250, 1,295 |

Without the cure, two pauses of nine cost 1.6 s, which fits one long wait. With it, none cost over 0.7 s. Neither build broke a ceiling at a pause, so the 3.7 s did not recur, and nine pauses alone would prove little.

**The cold start is not cured.** Twice the cores about halve its delay, and leave one miss of 17 ms, so it is mostly a lack of CPU for code that is not yet compiled. The remaining second was not traced.
