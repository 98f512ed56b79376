# A full hold refuses its oldest second once its room shrinks

**Found by** two independent tests of the heap's limits, on code from before and after [the charge for open seconds](sparse-open-seconds.md).

**How it showed.** A backlog of 23 hours, sent device by device, filled a partition's room. Another stream then took 4 MB. The oldest held second, whose readings are the documented way out, got 429 for as long as the test waited.

**Cause.** The reserve for the oldest seconds is an eighth of the present room, and that room shrinks with the free heap. It had fallen below what was already held.

**Not fixed**, and not tried. The oldest second could be let past the room, by the size of one second. That lets every held partition pass the budget at once, and would need the heap's tests and the audit.

**Test.** `OutageTest.soDoesOneWhoseRoomThenShrinks` is expected to fail.
