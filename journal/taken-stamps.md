# Two readings were given one millisecond

**Found by** three independent tests of `time: arrival`, each after a fix for the one before.

| how it showed | what had been tried |
| --- | --- |
| 22 of 7,629 acknowledged readings were lost through short pauses. | New stamps avoided only each other, so one fell on the device's next reading, and `duplicate` passed for success. |
| Messages for channels (1, 2) and (1, 3) lost a row, with no fault. | A `duplicate` or `conflict` got a later stamp, but only if no row of its message was saved. |
| 8 of 6,000 were lost through a leader's kill. With a `sequence`, 96 of 604 were lost with no fault. | The same whenever the message's keys differed, which left out the sequence. |

**Cause.** A collision was noticed only from its verdict. After an attempt with no reply, the other message's reading looks like this one's own copy.

**Fix** (`ab68ca4a`). `Stamps` gives out the times, and never gives one key and sequence the same millisecond twice. A message whose time lies ahead waits for it, so a burst keeps its order.
It holds the last 32,768 keys, and gives out no time before those, which is the clear end that an earlier attempt at such a set lacked.

A table of each key's last stamp would have been smaller. But a message that had waited would then have been dated after one that came later.

The verdict still catches a collision between two nodes, now row by row. A row that was waiting for a new stamp when its connection ended also used to be sent again with the taken one.

**Still open.** Two nodes give one key the same millisecond, and the loser's reply is lost. Giving each node its own milliseconds would divide a key's rate by the number of nodes.
A mark of the message in the reading would need a new format of log, snapshot and split.

**Cost.** A lookup under one lock for each stamped message, and about 4 MB of heap. Not measured.

**Tests.** In `MappedFaultsTest`, `equalReadingsOfOneMillisecondAllCountThoughTheirAttemptsFail` and `soDoesOneWhoseMessageRepeatsAnotherKey` failed before.
`aRowThatWaitsForANewStampOutlivesItsConnection` was added afterwards. `soDoesOneWhoseFirstAttemptGotNoReply` is expected to fail. The testers' runs now count 6,000 of 6,000, and 565 of 565.
