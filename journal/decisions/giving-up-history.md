# A lowered `retain` needs `give_up`

## The problem

`retain: 1m`, meant as a month, cut 367 daily results to one. Leaving `retain` out did the same, since a task's default is an hour. The reply and the dry run said only `updated`.

## The rule

The controller compares each lowered `retain` with the times of what is there, and refuses the whole manifest if anything is older. It does so in the draft that would make the change, so no other change can come between.

| option | why not |
| --- | --- |
| Refuse every lowering | A young task could not be corrected, though nothing would go. |
| Ask what would really be deleted now | Results stay for `retain` after their decision, and readings for `remember` or a task's window. After a backfill, nothing goes at once and everything goes a minute later. |
| Keep the old value when `retain` is left out | The same manifest would then mean different things on two clusters. |
| Ask the partitions whether a stream's old seconds are empty | It would put a survey into `apply`, to spare one flag on an empty stream. The error names seconds, and not a count of readings. |

A task that is behind is judged by the results that are due, since it would drop the old ones as it caught up.
