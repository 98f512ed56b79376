# A year of backfill filled every heap

An independent stress test sent a year of hourly readings, 8,760 in all, under four tasks that slide by the second. At about day 85 every 512 MB heap was full, while the budget showed 4 MiB. The nodes hung in garbage collection, and again after a restart.

Each slide log kept 16 bytes on the heap for each item that it held. A task writes an item for each slide, and `retain` counts wall time, so a backfill keeps all that it makes. [The budget's journal](../decisions/heap-budget.md) had listed these indexes as uncharged and harmless.

A sealed segment's footer already holds its index. So a log now keeps only the most recently used ones, eight full segments' worth, and reads the others back when they are wanted. What stays is a few hundred bytes for each file of 4,096 slides.

Charging the indexes to the budget was the other way. It would have stopped the task for good, since nothing could then shrink them. Packing them tighter would only have moved the day.

The hard part was a file that is damaged while its index is off the heap. A bad footer costs nothing, since the records are scanned. If those are lost too, the segment becomes a hole. My first plan was for `nextItem` to skip on past it, but `WindowedRing` asks what is held first and for the next item second, and would have counted the lost slides as empty. So `nextItem` names a slide inside the new hole, and reading that fails like any other damage.

**Tests.** Three in `SlideLogTest`; the one on heap failed with eviction turned off. The simulation's small segments are evicted all the time. **Cost.** A read of a footer, some kilobytes, when old history is read.
