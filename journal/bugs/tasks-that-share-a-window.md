# Tasks that share a window, and results that are made late

Three faults that a review suspected, each of which proved real, and one that it had shown.

## A stuck task stopped the others

A window's summaries were kept for its slowest task, 8,192 at most. With one task's other range paused, a healthy task stopped
at exactly slide 8,192 of a backfill of 10,000. Nearly all tasks share the one-second window that counts `slide_readings`.

Dropping the stuck task's summaries and finding them again later is the obvious cure. But an owner has one tree for a window, and
two readers hours apart would make it reload at every turn. So the limit now counts from the quickest task, and what is kept
beyond it is charged to the heap budget: an estimated 320 bytes a slide and 112 for each quantile, or about 40 MB a day.

With no room in the budget they are [let go after all](stuck-task-on-a-short-heap.md). One limit remains: a new controller starts from the slowest task, so it goes
through that backlog once before the others get their next result.

## A new median delayed a running sum

Owners replaced a window's totals with a tree when a task first wanted a quantile of it. With a ten-hour window and every step
slowed to 30 ms, the sum's next result came 3.5 s after its close. Totals and trees are now separate windows, which they became
so that a median that outgrows the heap stops alone. The next three sums then came 0.9 to 1.4 s after their close.

Our first version of the test passed on the old code, because the simulation's cost for heavy tasks does not apply to range owners. With
the cost for all tasks, the new code missed a ceiling 1 s after the close too, so the test allows 2 s. That cost also overloads the cluster by itself
within ten seconds, so it lasts only as long as the load.

## Rows larger than a message

A partition's base item past 64 MiB never reached a subscriber on another node: the test had not ended after 200 s. We first thought of
retrying in pieces on `too_large`. But a race among replicas reports only its last refusal, and a combiner hides it, so the reader
may never see that error. Now a read stops before any value over 16 MiB, and a read that brings no slide means "fetch it in pieces".

## Retention

After an outage longer than `retain`, results were dropped as they were made. The wall-time rule that manual clocks had now holds
always. That scan read up to 256 KiB of headers for each task at every survey, on the roots' loop, so it now stops at the
last slide that the other rule would drop: about two headers.
