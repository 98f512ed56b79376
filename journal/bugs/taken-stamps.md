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

**Cost.** A lookup under one lock for each stamped message, and about 4 MB of heap. Not measured.

**Tests.** In `MappedFaultsTest`, `equalReadingsOfOneMillisecondAllCountThoughTheirAttemptsFail` and `soDoesOneWhoseMessageRepeatsAnotherKey` failed before.
`aRowThatWaitsForANewStampOutlivesItsConnection` was added afterwards. The independent tests now count 6,000 of 6,000, and 565 of 565.

## Through two nodes

Two nodes could still give one key the same millisecond. If the loser's reply was lost, its retry found an equal reading and took it for its own.

**Fix** (`2fc34508`). The members take the milliseconds in turn, by the order of their ids. A reading at a node's own millisecond can then only be its own.

| option | why not |
| --- | --- |
| Mark each reading with its message | A new format of log, snapshot and split, and more bytes for every open reading. |
| After a lost reply, ask the other nodes whether they gave that time | The fault that lost the reply may be the death of the one that did. |
| Borrow other nodes' milliseconds for a burst | A burst after a fault is when two nodes are likeliest to have one key. |
| A turn for every node, however many | With 1,000 nodes a key would take one message a second. |

**Still open.** There are at most 16 turns, so a larger cluster shares them. And while a node is added or removed, two can differ about the turns for a moment. The verdict still catches those, unless its reply is lost too.

**Cost.** A key takes 333 messages a second at each of three nodes, and 62 at each of 16, where it took 1,000. The last release lost readings well below that, whenever two came in one millisecond. A time is up to 15 ms later, and its message waits as long.

**Tests.** `MappedFaultsTest.soDoTwoThatComeThroughTwoNodes` fails without the turns. It replaces a test that planted the other node's reading by hand, and so could not see them. `soDoTwoThatComeThroughTwoOfSeventeenNodes` is expected to fail.
