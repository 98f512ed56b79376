# A resent message with no time counted twice

**Found by** a review of the docs, which admitted it. Two of the examples use `time: arrival`.

**How it showed.** A message that lost its connection before its answer was sent again, got a new time, and so was a new reading, even at QoS 2.

**Cause.** Identity is key and time, and the node kept nothing else about a message.

**Fix, in part.** A node remembers the stamped rows of each message by token, client id and packet id. A packet with the DUP flag and the same content takes them over, with
their time or their verdicts. The node forgets them when it sends the PUBACK, or at QoS 2 gets the PUBREL.

Remembering past the PUBACK would catch a lost one. But small clients use packet id 1 for every message, and an idle plug sends `0` every time. If the first send of its
next reading were lost, the resend would look the same, and be acknowledged and dropped. The standard rules that out too.

**Still open:** a resend to another node, or to one that has restarted. These were worked through, and not built.

| option | why not |
| --- | --- |
| Ask the other nodes | Devices move because their node is dead or cut off. |
| Find the earlier reading by its key and values | A steady load repeats them. |
| Derive the time from the packet id | Any function of the clock differs between the two sends, for some gap. |
| Store the packet id with the reading, in the partition | This could work. But ids are reused, so each PUBACK or PUBREL needs a second replicated write to free it, in a new format of log, snapshot and split. |

Even that would miss clients that obey "no session" in the CONNACK, and publish their queue as new messages.

**Cost.** A lookup under one lock for each message, and up to 1/64 of the heap.

**Tests.** Two cases of `MappedFaultsTest` failed before. `aMessageThatIsSentAgainToAnotherNodeCountsOnce` is expected to fail.

## Past `remember`

An independent test of this fix set `remember: 10s`, and 54 of 60 resent messages counted twice. A resend's rows were `late` and forgotten, and were stamped anew, since the memory of an attempt with no answer belonged to one connection. It now belongs to the message. Such a resend is refused, with the detail that an earlier send may have counted. Disconnecting instead would have shut the device out for ten minutes. `MappedFaultsTest.aReadingThatMayHaveCountedGetsNoNewTime` failed before.

## A new stamp on a taken millisecond

The same test lost 22 of 7,629 acknowledged readings through short pauses. A reading that was stamped anew fell on the millisecond of its device's next one, and the node took the `duplicate` for success. New stamps had avoided only each other. Keeping every first stamp of a device would have needed a set with no clear end, since first stamps are given some time after the packet came. So the verdict decides: a `duplicate` or `conflict` that no earlier attempt can explain gets a later millisecond. At first that applied only if no row of the message was saved, and a second test lost rows of messages with several keys; it now applies whenever the message's keys differ. A collision in an attempt whose reply is also lost still passes for the reading's own copy: 8 of 6,000 back-to-back messages through a leader's kill. `MappedFaultsTest.aReadingThatIsGivenTheTimeOfAnotherGetsANewOne` failed before.
