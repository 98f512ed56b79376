# One view for a task's subscribers

## The problem

Subscribers shared lines only if they wanted exactly the same ones. Any with `key`, `step` or `empty=skip` had a copy of every row.
Live heap of one node with `-Xmx1g`, `outliers_1h` over 60,000 homes, by `jcmd GC.class_histogram`, with subscribers by key:

| subscribers | 0 | 1 | 100 | 250 | 1,000 |
| --- | --- | --- | --- | --- | --- |
| before, MiB | 90 | 97 | 446 | 977 | the node ended |
| after, MiB | 89 | 100 | 105 | 110 | 121 |

## The design

Filtering each subscriber's own copy by its key would have been a few lines. But a top-k needs every row whatever the key, and
each subscriber would still fetch and decode every partition's changes.

A view is at one slide, and a subscriber that is a moment late cannot ask it for the slide before. So the view pushes: when it
makes a result it writes a line for every reader that wants it, and equal lines are one array. It goes at the pace of its
quickest reader. One that falls 32 lines and 512 KiB behind leaves, and finds or opens another view when it goes on. Views merge
when they have made the same result.

- **A key** is a `Selection`. A result's changes are sorted, so it finds its own by two binary searches. That made a leading part
  of the key free.
- **`rows=changes` with a step** needs the difference from the line last sent. Keeping that line's rows is simplest, but sorts
  and compares every row at every line. `NetChanges` adds up the changes instead, which needs the rows that they replace.
- **A newcomer wants the newest result** while the view has already taken in rows of the next. The table still knows the rows as
  they were last taken, so it is served from those.
- **A share** still has a view of its own, since its purpose is not to hold the other rows.

## Who gives way

Every view is a claim on the heap budget. The foremost ranks just under its task, and readers of history under everything. A
new view is refused with 429 unless there is room for one as large as the largest. A view that nobody has read for 10 s is
dropped, which costs its readers a reload and nothing else.

Lines had no bound either: a thousand stalled connections could each hold a different whole result, and Netty copied each one.
They are now charged until the connection asks for more, and written in pieces of 64 KiB. Under pressure, the half that has waited
longest is closed.

The budget spares claims that are tiny, under 1/32 of it. Two of our tests first failed on that: in one nothing was evicted,
and in the other the live view went while a stalled reader's 1.7 MB of lines stayed. The tests now make the claims large enough to matter.

## `withheld`

We first meant to note which rows leave when a partition's are dropped. But a view reads ahead, so one node may have seen a row
really leave where another has not, and their lines would differ. A removed key is withheld if its hash is in one of the header's
withheld ranges, which is the same everywhere.

The Java client passes lines through, but began each new connection with a whole line, where a withheld row looks deleted. It now
resumes one result earlier and drops that line.
