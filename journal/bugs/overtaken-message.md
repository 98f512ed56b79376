# A resend overtook its message, and both counted

**Found by** an independent test of the clients, with no fault. A client published at QoS 2 with `time: arrival`, closed, connected to the same node at once, and sent again. In 8 of 382 reconnects, messages counted twice.

**Cause.** The two connections run on different loops. The resend found no earlier message and was saved as new. Then the old loop read the original, which has no DUP flag, and saved it too.
A connection was marked as left only when [another node asked](arrival-resends.md) about its client. At the same node, its close was only queued.

**Fix.** A new connection marks the client's last one as left, under the lock by which messages are noted, and before the CONNACK. So an original is either noted first, and the resend finds it, or is not saved.
That loses no acknowledged reading, since a connection that has been left answers nothing.

Reading the code showed two more gaps.

| gap | fix |
| --- | --- |
| A node forgets a connection 11 minutes after it began, even if it is open. The mark then fell on a stand-in, whether the resend came to this node or another. Most devices stay for longer. | A client's last connection is held for as long as it is open. |
| A client was welcomed before it was listed as connected. Its next connection could be listed first, and be closed by the old one. | It is listed first. No test shows this order. |

**Cost.** One map entry for each open connection.

**Tests.** Four of the five cases of `ResendsTest` failed before. The fifth, a young connection whose resend comes to another node, guards what worked.
