# A writer that holds its program back tells every partition

## The problem

Under `outage`, on-time readings were refused at millions of plugs through faults. [Unread notices](unread-notices.md) had been mended, but this case was never traced.

## The trace

`bench faults --profile messy --plugs 3000000 --window 60 --node-cores 2` ran on a busy machine, with every notice, close and refusal logged. Just after the second kill, 44,945 on-time readings of two seconds were refused.

| time past the second's end | what happened |
| --- | --- |
| 2 to 8 s | Two of six partitions were slow, and their batches filled the writer's room. Their lanes gave notice four times a second, and their seconds stayed open. |
| the same | The program's threads waited for room. So the other lanes had little or nothing queued, looked caught up, and mostly said nothing. |
| 5.1 s | Their partitions closed the second on time. It had over 95% of its readings, so it was not short. |
| 6 to 9 s | The program got to the stragglers that had been due by 3.9 s. They were `late`. |

So it takes readings out of order. On a tidy trace, a second that the sender has not finished is short.
The guess from reading the code was another gap: a notice named only the batches in flight, while an older second could be queued behind them. That gap is real, but was not the cause here.

## The rule

- The writer adds up the time for which a send waits for room, and forgets it at half that rate, since the program has its own backlog to make up. From 0.5 s it tells every partition the seconds of all the readings that it has been offered.
- A lane's notice names its queued seconds too.
- Only the seconds that are due get the longer notice. Before, one stale reading in a batch gave it to all, which on `messy` would hold a second for up to 3 s past its close.

`StreamWriterTest` has a case for each of the first two, and `SlowNoticesTest` for the third.

The same command then ran twice, with six faults each, on a machine so starved that results were up to 77 and 215 s late. Neither refused an on-time reading. The original case of 4 million plugs was not run.

## What was weighed

| option | why not |
| --- | --- |
| Hold every second while a send waits, as for an HTTP sender that is turned away | At peak the room holds 0.15 s of readings, so any fault would delay results by 2 s. |
| A room for each partition | A send spans partitions, so it would still wait for the slowest. |

The seconds at hand only stand for those that the program has yet to offer. A lone straggler, much older than anything that the writer holds, can still be refused if the writer keeps it waiting past its close. Only declared progress rules that out.
