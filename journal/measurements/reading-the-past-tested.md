# Reading the past, and a new hot path, tested from outside

Someone who wrote none of it ran three to five real node processes on five busy cores, and recorded what was sent and answered. Most runs had a fault every few seconds: a kill, an emptied disk, a pause of 3 s, or a split. Each ran once or twice, for one to three minutes.

## What held

| what | compared with |
| --- | --- |
| Readings, changes and rows: odd text keys, leading parts of keys, all four `time_unit`s, negative times, an appended column, deletions, `as_of`, and resending the lines | What was acknowledged |
| The same from 0.3.1's data, and after a restore, a salvage and a removal of two control nodes | The same, and the `gap` of results |
| A replica killed in mid-reply, the floor passing a stalled reader, 17 readers that vanish, held seconds | A whole reply, an error line, 429 and 409 |
| HTTP's verdicts for 1.2 million rows, in sparse and dense seconds, also across a kill of all 0.3.1 nodes | A model of each verdict, and of the main job's results |
| The Java client's numbered batches: 5.8 million rows, with two handles for some keys, and ids that expire. One run killed two or all nodes at once. | A model of each verdict, and what was read back |
| Results by `key`, live and past, for 19 queries. Four of them fail at some slide. | The unfiltered results |
| About 240 one-off queries and 90 tasks with `from`, under both clocks. Others began at the `oldest` that a refusal named. | Tasks that had run from the start |
| About 70 filters on the SQL port | The same condition in an aggregate's `FILTER`, which no scan sees |
| 29,000 lines of CSV with odd numbers, through the one-pass reader | The verdicts and readings of the build before it |
| CSV exports of streams and a table | What was acknowledged, and loading them again |
| 1,500 results while tasks and contracts changed every second, through holds | Computed quantiles, rows and rank errors |
| Going back to copies with no `seal.broken`, under `senders: declared` | Every result that lacked readings had a doubt. None had after a plain stop. |

## What broke

No answer was wrong, and no reading was lost.

- **Reads told of gaps, but not of doubts.** After a declared return to copies, a read lacked 999 acknowledged readings and had no header, while results had a doubt. So did a restored table under a manual clock. The code took all lost time to be a gap.
- **One-off queries refused every join to a table and every read of a task**, even those that regroup nothing. They are answered now, and 218 of them matched live tasks through a kill, an emptied disk and pauses. They have not met a split or a backup.

## False alarms

- Text is trimmed, so a model must trim its keys.
- A reading that was once `future` gets a 503 when it is first sent again. The rest of its request then comes back as `duplicate`.

## Not tried

Power loss, slow disks and network partitions, and enough load to be sure that the log reused a file. Also drains, tokens, Parquet's contents, Kafka's void changes, webhooks of a backfill, standby connections, and any load near the peak.
