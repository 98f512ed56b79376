# The dry run left out the heap of an index

**Found by** [a run of a full day](../decisions/the-last-large-runs.md#the-dry-runs-heap): Voltline's tasks held 105 MB after two hours of readings, against an estimate of 59.

**Cause.** The backfill was suspected, but it had only filled the window. The estimate priced the [index of values](../decisions/value-index.md) as disk alone. On the heap it has the run that is being gathered, room to sort it, a sample of each period, and each run's directory and cursor. The estimate's test used a window of ten seconds.

One partition's operators, in MB:

| keys; window | estimate | after 5 s | a quarter full | full | a quarter later |
| --- | --- | --- | --- | --- | --- |
| 20,000; 20 minutes | 0.45 | 0.60 | 2.04 | 3.13 | 3.13 |
| 20,000; an hour | 0.45 | 0.60 | 3.31 | 4.91 | 4.93 |
| 66,000; an hour | 1.49 | 1.86 | 4.89 | 7.94 | 7.98 |

So nothing leaks. Six partitions like the last explain 39 of the missing 46 MB.

**Fix.** The dry run adds 3.6 MB for each busy partition, and a byte for each 80 readings of the window, which fits the two rows of an hour. By hand, that makes 107 MB for the run, at its `max_rate`. It overstates a short window or a small fleet by up to those 3.6 MB a partition.

**Test.** `HeapChargeTest.thePlanForetellsTheIndexOfAFullWindow` has the first row, of which the old estimate was a seventh.

**Not changed.** Retained readings took 1.8 to 2.3 bytes of disk where 1.6 are assumed. That depends on the values, and the dry run gives the upper end too.
