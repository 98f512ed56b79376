# The dashboard showed a deleted task under a new one's name

An independent test of the dashboard deleted a task and its stream, declared both again with `SUM` in place of `MIN`, and replayed the same times. The rows said 60. The chart went on saying 10, labelled exact, and the new task had "93% kept in the last week" before its first result.

The page kept its chart by name and first slide, and a replay repeats both. The status now gives each task's `id`, and everything that the page keeps goes by that.

The record is kept by name on purpose, since it must outlive a deletion. I thought of renaming the old account when a new task takes its name, but replicas that replay the log across an upgrade would then have disagreed. So the record stays, and the share beside a task uses the task's own totals whenever the record has counted more than those.

Two smaller finds of that test went with it. A sorting column that the new task lacks is dropped, and a record that cannot be fetched says so and no longer keeps its last green figure.

**Tests.** `browser-tests/new-task.test.js`; all three failed before. Its first form passed on the old code: I had cut only the page's calls to `/v1`, so it moved to another node and reloaded. **Cost.** None.

## The guess was replaced

That comparison set a record up to ten seconds old against fresh totals. Once the new task had counted more than the old record, the page showed the deleted task's share as its own. The record's table and `surety record` always added the two up.

Every entry and account already carried its owner's id, so accounts are now kept by name and id, with the same bytes on disk. A tally has `id` and `deleted`, and the page looks its task up by id. Streams had the same mistake, and are kept likewise.
My fear of replicas that disagree was real but small: one may have merged two namesakes in a snapshot of the old release, while another replays those entries and parts them. Nothing is decided from an account, and the living owner's totals are equal on both.
What an old snapshot has merged cannot be parted, and shows under the last owner until it expires.

**Cost.** A name can appear twice in `/v1/record`. The newest comes first, so a program that takes the first match gets the living task.

Left as docs/monitoring.md then said: a node that dies takes its unreported refusals with it, and a deleted task's last two seconds may go uncounted. Neither touches a verdict or a result.
