# A full hold refuses its oldest second once its room shrinks

**Found by** two independent tests of the heap's limits, on code from before and after [the charge for open seconds](sparse-open-seconds.md).

**How it showed.** A backlog of 23 hours, sent device by device, filled a partition's room. Another stream then took 4 MB. The oldest held second, whose readings are the documented way out, got 429 for as long as the test waited.

**Cause.** The reserve for the oldest seconds is an eighth of the present room, and that room shrinks with the free heap. It had fallen below what was already held.

**Options.**

| option | why not |
| --- | --- |
| Let the oldest second past the room, by the size of one second | Every held partition could pass the budget at once. |
| Charge every partition a fixed reserve | No one figure suits both eight sensors and 66,000 plugs, and a thousand healthy partitions would pay it. |
| Charge a second's worth of the keys | A healthy stream pays, and a key may report 100 times a second. |
| **Charge the later seconds an eighth more than they take** | Chosen. |

**Fix.** That eighth is the `Headway`. It follows from what is held and not from the room, and it has been charged already, so no other stream can take it.
A stream that keeps up has no later seconds, and pays nothing. The oldest seconds now [spill](../decisions/any-second-spills.md) too when the room is nearly full, so the headway is used over and over.

**Cost.** The very oldest second may use all of it while the next few use half, so a partition can pass its charge by a sixteenth.

**Test.** `OutageTest.soDoesOneWhoseRoomThenShrinks` failed before.
