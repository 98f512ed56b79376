# A join hung after two control nodes were lost

**Found by** an independent test of the operator's tools. Its window was longer than the survivor's lag, and it loaded for good.

**Cause.** The removal raised its source's floor past its vertex's safe mark. Only tasks that read the stream directly were checked against the new floor.

**Fix.** Every vertex is checked too, by the rule that mending uses. The readers of one that has lost its input begin afresh.

**Found on the way, and open.** If the map had not changed during the lag, manual clocks go back with the log. A whole partition is then ahead of its clock, and answers 503 until that is set again. Carrying the newest clocks would cure it, but would also close seconds whose lost readings can now be sent again. There was no time to weigh that.

**Test.** `ExpiredInputTest`, with a marked case for the clock.

The clocks are [now carried](clock-behind-its-partition.md).
