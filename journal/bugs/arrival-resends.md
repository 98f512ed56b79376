# A resent message with no time counted twice

[Replicated sessions](../decisions/replicated-mqtt-sessions.md) have since replaced this.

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

**Still open:** a resend while a node is down, or after one has restarted. [Below](#what-is-left-and-why) is what could be had. These were worked through, and not built.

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

## After the first node gave up

A node that could not learn a message's outcome told the next one nothing, so that one stamped it anew. It now (`2fc34508`) hands over the time that it gave, under the same proof that the client has made no connection in between.
The rows that were saved come back as duplicates, and the rest are saved or get a new time. A time that another message turned out to have is not handed over, since that reading would pass for this one.
If only some rows had been given a second time, the first is handed over, and only those rows can count twice.

Having the first node finish the message when it is asked looked simpler. But if a third node is down the asker then saves it too, and a message that would have counted once counts twice.

`MappedFaultsTest.aMessageThatItsNodeGaveUpCountsOnceWhenItIsSentToAnother` fails without it, and `itsTimeIsNotGivenToOneThatComesAfterAConnectionInBetween` guards the other side.

## Backlogs past a node's room

An independent test had 500 bridges deliver backlogs to nodes with 512 MB, with no fault. Those that were disconnected went on at the next node, and 200,000 messages counted up to 201,735 times. There were three causes.

| cause | fix |
| --- | --- |
| A message with no room ends its connection, but those behind it were still saved, and could never be answered. | Once one has failed, a connection saves no more that would be sent again. |
| The node closed with packets unread. That resets the connection, and dropped PUBACKs that were still in its own socket. | With `0x89` it ends only its own side, and reads on for up to 2 s. |
| When saving takes over 10 s, tens of thousands of messages are given up at once. They outgrow the memory of messages, and questions about them time out. | None. |

With both fixes, three runs of four counted each message once. The fourth took twice as long, on a busy machine, and counted 966 twice. A build that logged each eviction showed the third cause, with 700 bridges.
Refusing new messages while the memory is full would bound it, but one whose client never returns holds its place for ten minutes, so an overload would shut devices out long after it had passed.

`MappedFaultsTest.nothingIsSavedBehindAMessageThatWillEndItsConnection` and `KeptMessagesTest.answersThatAreOnTheirWayOutliveTheEndOfTheConnection` fail without their fixes. `aMessageThatIsSentAgainAfterManyOthersCountsOnce` is expected to fail.

## What is left, and why

A node sees a client id, a packet id, a DUP flag and content. DUP says that the client has tried before, and not that any node heard it. So once the client may have freed the id, there are two histories with the same bytes:
the old message again, or a new and equal one whose first send was lost. One needs a count of 1 and the other of 2. Counting twice was chosen over acknowledging a reading and dropping it.

| a resend | may the id have been freed? | |
| --- | --- | --- |
| after a lost PUBACK, or a lost PUBREC with a refusal | Yes, by that answer. No node can know that it was lost. | No fix is possible. |
| after a connection in between | Yes, by its CONNACK, which says that there is no session. | No fix is possible while that is the answer. |
| at QoS 1, when the first node has died | Yes, it may have sent the PUBACK. | No fix is possible. Recording "answered" on other nodes first leaves the same gap, between that record and the PUBACK. |
| while another node is down, or after one has restarted, joined or left | Only that node knows whether it gave the client a CONNACK. | Possible, and not built. |
| at QoS 2, when the first node has died | As the last, and the time died with it. | Possible, and not built. |

The last two need every CONNACK to wait until a majority has recorded the connection, and the last also a replicated write for each time and each release. That is a store of sessions.
Every device would pay for it, since a node cannot know at the CONNACK which will send without a time, and none could connect without a majority. Each of the lighter designs so far [lost acknowledged readings](stale-packet-ids.md) before it was right.
Assuming that a silent node saw nothing is wrong in just the common case: the client moved because that node died.
