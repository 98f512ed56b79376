# A resent message with no time counted twice

**Found by** a review of the docs, which admitted it. Two of the examples use `time: arrival`.

**How it showed.** A message that lost its connection before its answer was sent again, got a new time, and so was a new reading, even at QoS 2.

**Cause.** Identity is key and time, and the node kept nothing else about a message.

**Fix, in part.** A node remembers the stamped rows of each message by token, client id and packet id. A packet with the DUP flag and the same content takes them over, with
their time or their verdicts. The node forgets them when it sends the PUBACK, or at QoS 2 gets the PUBREL. A node that gets such a packet also [asks the others](stale-packet-ids.md), and takes
the outcome from one that has saved the message or is saving it. On three real nodes, 300 messages that were each sent three times, to two nodes or more, counted once each.

Remembering past the PUBACK would catch a lost one. But small clients use packet id 1 for every message, and an idle plug sends `0` every time. If the first send of its
next reading were lost, the resend would look the same, and be acknowledged and dropped. The standard rules that out too.

So at QoS 1 a lost PUBACK **cannot be mended**: the two histories put the same bytes on the wire, and one needs a count of 1 and the other of 2.
An independent test showed the same for a lost PUBREC with an error code, which also frees the id. Answering `0x00` there would hide the refusal.

**Still open:** a resend while a node is down, after one has restarted, or after the first node gave up. These were worked through, and not built.

| option | why not |
| --- | --- |
| Find the earlier reading by its key and values | A steady load repeats them. |
| Derive the time from the packet id | Any function of the clock differs between the two sends, for some gap. |
| Store the packet id with the reading, in the partition | This could work. But ids are reused, so each PUBACK or PUBREL needs a second replicated write to free it, in a new format of log, snapshot and split. |
| Keep sessions in a replicated group | Exact at QoS 2, but each connection, stamp and release would wait for a write there, fenced against a paused node that still holds the packet. At QoS 1 it gains little: a crash between that write and the PUBACK is a lost PUBACK. |

Even that would miss clients that obey "no session" in the CONNACK, and publish their queue as new messages.

**Cost.** A lookup under one lock for each message, and up to 1/64 of the heap.

**Tests.** Two cases of `MappedFaultsTest` failed before the first step, and `aMessageThatIsSentAgainToAnotherNodeCountsOnce` before the second.
`aMessageThatIsSentAgainWhileANodeIsDownCountsOnce` and `aMessageThatIsSentAgainAfterALostRefusalCountsOnce` are expected to fail.

## Past `remember`

An independent test of this fix set `remember: 10s`, and 54 of 60 resent messages counted twice. A resend's rows were `late` and forgotten, and were stamped anew, since the memory of an attempt with no answer belonged to one connection. It now belongs to the message. Such a resend is refused, with the detail that an earlier send may have counted. Disconnecting instead would have shut the device out for ten minutes. `MappedFaultsTest.aReadingThatMayHaveCountedGetsNoNewTime` failed before.
