# A new reading was taken for a resend

**Found by** an independent test of the fix for [resends with no time](arrival-resends.md). That fix had brought it.

**How it showed.** A meter sends the pulse `1` with packet id 1, at QoS 2. One reading got its PUBREC at node A, and its PUBREL went to B. The next was sent to B, which died, and then to A with the DUP flag.
A acknowledged it and saved nothing: 20 of 40 counted. One node did the same to a client that starts clean, and so never sends the PUBREL.

**Cause.** A node forgot a packet id only if it saw it freed. A client can free one on any connection, to any node.

**Fix** (`ab68ca4a`). A message is known again only on its client's very next connection. Each node notes when each client last connected, and one that gets a DUP for a mapping with `time: arrival` asks all the others.
They answer with ages, so no two clocks are compared. If one does not answer, or has restarted since, the message is new. Clean Start frees the ids that have had a PUBREC.

| option | why not |
| --- | --- |
| Forget only on Clean Start | It leaves the case with two nodes. |
| Trust clients whose packet ids have been rising | A guess, and many start again at 1 on each connection. |
| Forget everything on Clean Start | Some libraries start clean and still resend what had no answer. Merging that with a new message loses no acknowledged reading. |
| Tell a majority of each connection before its CONNACK | It would bear one dead node, but every connection would wait for the cluster. |
| Remove the memory | Every resend would count twice again. |

**Cost.** A resend to the same node counts twice while another node is down, where it counted once. That is the lesser harm, and what the first release did.
Such a message waits for a round trip to every node, or about 2 s if one is down. Connections take up to 1/64 of the heap, and one hash each.

**Tests.** In `MappedFaultsTest`, `aPacketIdThatMayHaveBeenFreedHidesNoNewReading` and `norDoesOneThatACleanStartHasFreed` failed before. `OtherServersTest` covers the asking. The independent test's two runs count 40 of 40.

## What a second test found

| how it showed | cause | fix |
| --- | --- | --- |
| After a `remove`, 20 of 40 acknowledged readings counted. | Only present members were asked, and the one that saw the id freed had left. | Nothing from before a departure is known again. |
| A client that marks its whole backlog DUP had 20 of 100 counted. | The first node's answer was used again, for an id that had been freed on the present connection. | A connection remembers the ids that it has freed. |
| With a pause of 0.3 s, 20 readings counted 40 times. | The first node answered "nothing", and then read the packet. | A question marks the client's older connection, which then saves nothing more. That alone changed little: the paused node passed for a dead one, so now it is asked again for 2 s. |
| In a mass reconnect, 80,000 counted 120,849 times. | A limit of 64 questions, for which messages polled, kept them waiting until they were disconnected. | Questions go in batches. |

Looking for the same mistake found that a node outside the cluster, which nobody asks, would answer a PUBREL. A node now first shows that it is a member, or disconnects, and the asker first brings its list of members up to date.
`aNodeThatWouldNotBeAskedFreesNoId` failed before. With heaps of 2 GB the mass reconnect still counted half twice, probably since it outgrew the nodes' memory of messages. With 5 GB, or half the messages, it counted each once.

A connection that drops before it has carried the resend still makes it count twice. It looks the same as one on which the client dropped a PUBREL that it owed, and used the id again.

Four tests in `MappedFaultsTest` failed before, from `norDoesOneThatANodeWhichHasLeftMayHaveSeenFreed` on.

## What a third test found

Both were mended in `ee6ee66c`. Its runs now count 400 of 400, and hold up no meter.

| how it showed | cause | fix |
| --- | --- | --- |
| Through two pauses of 1 s, 2 of 100 acknowledged readings were lost. | A question that was read late marked the client's newer connection as left. The node still sent a PUBACK there, but kept the message for the asker. The next reading with that id was then taken for it. | A connection that has been marked is ended, and answers nothing. One step under the lock decides that and frees the id. |
| With no fault, 10 of 20 meters saved nothing for a minute. | One resend was at two nodes, and each told the other that it was busy while it was only asking. A device that moved on after 5 s made the cycle anew. | A node stops asking once the connection has ended or been marked. Of two, the older always is. |

Saying "busy" only once the saving has begun would also end the cycle. But both nodes could then begin, and a node that is confirming its own memory of the message would deny having any.
A connection can still be marked wrongly, which now costs a reconnection. A message whose resend was given up in this way has had a connection in between, and can count twice.

`aConnectionThatItsClientSeemsToHaveLeftAnswersNothing` and `twoNodesThatAskAboutOneResendDoNotWaitForEachOther` failed before.
