# Wrong rows of 0.3.0 stayed in their readers' windows

**Found by** a reading of [the upgrade of wrong plans](wrong-plans-of-0.3.0.md).

**How it showed.** A task with a [shared index](filters-that-print-alike.md) or a [hidden failure](a-count-of-zero.md) is right after the upgrade. But a task with a window over its results went on counting the earlier rows, and its label said nothing.

**Cause.** Those rows are in the reader's own log, and the readings behind them are usually gone.

**Fix.** The upgrade gives every stream that is made from such a task a gap over that task's results so far. Results that were decided keep their labels. Failing the readers would have ended their subscriptions, and a suspect task need not have been wrong.

A task is suspect if 0.3.0 skipped a check of its rows that is now made, or if another task's filter prints like its own. The wider test by which rows are restated would have put a gap on every bill that is made from an `INTEGRAL`. A twin that was deleted before the upgrade is not seen.

**Test.** The cases `readers` and `index` of `audit.leftovers`, on the released build. Both failed before. A reader of a sound `INTEGRAL` beside an `AVG` gets no gap.

## The suspicion was not kept

An independent test of this fix found two readers that were still wrong and `exact`. One was added after the upgrade, and began from the suspect's retained results. The other read an hourly task that the upgrade had failed for its [wrong plan](wrong-plans-of-0.3.0.md). We had assumed that such a failure covers the readers, but it reaches them only with the task's next result, 59 of theirs later.

The gap had been handed out once, to the streams of that moment. Now the task's entry keeps `suspectThrough`, and each derived stream that starts takes a gap from it. A wrong plan makes a task suspect too. So does having counted a suspect result before the upgrade: those results keep their clean labels, and a third task may read them. `restatedAfter` would not do as the mark, since every sound `INTEGRAL` has it. The mark is not in the plan, so a task that begins afresh loses it.

**Test.** The case `windows` of `audit.leftovers`, which failed before. It names the exact results with a gap, for five readers.

**Cost.** One optional number for each task in the map.

## Wrapped sums

These stay [unlabelled](partial-sums-that-wrapped.md). As `DECIMAL(14,12)`, 200,000 readings of 50 leave the same partial row as 200,000 whose mean is -42.23, so no later release can tell which is right. A gap wherever one cannot be ruled out was weighed on paper:

| evidence | why not |
| --- | --- |
| The column's type and `max_rate` | `max_rate` is often unset, so nearly every shuffled sum of a `BIGINT` would have a gap for a whole window. |
| `slide_readings` of the retained results | It counts a whole slide, and a day's tumbling window has none until it ends. |
| Partial rows of over 131,072 readings, in the derived stream's blocks | Nearly exact. But no task could go on after the upgrade until every such partition had been read. |
