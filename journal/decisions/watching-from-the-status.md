# The dashboard, metrics and log are views of the status

## The problem

Someone on call needs each task's achieved quality and delay in three places. The core may not depend on a metrics
library, and an unwatched node should pay next to nothing. These options were reasoned about, and only the last was built.

| option | why not |
| --- | --- |
| Each node subscribes to every task and counts labels | A manual clock that jumps a year yields 31 million results a task, all to be formatted and parsed for nobody. |
| The root counts labels as it decides them | The counts start again with every controller, which is just when they matter. A stalled task decides nothing, so it would log nothing. |
| **The status reads the last minute's headers back from the decided log** | Chosen. It keeps no state, so any controller gives the same answer. |

The price is that labels are gauges over a minute and not counters, so a scrape interval over a minute misses some.
Log lines come up to 2 s late, and every node asks the controller for a report that often.

## Top rows

The browser could follow `rows=changes` and keep the order itself. That holds every row in the page, and a stream for each
task would use up a browser's six connections to a host. So the node picks the top of one result as it reads it, and the
page polls. The browser test has 60,000 rows, and no reply may reach 100 kB.

## What looking at it found

- In the demo, `fleet_now` could never keep its contract: its bound comes from `max_rate`, which was 30 times the demo's fleet.
  The demo now scales `max_rate`.
- Counting verdicts where batches enter the node missed every unreadable row of text, since those never become a batch.
