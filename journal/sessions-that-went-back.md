# A session that had gone back swallowed a new reading

**Found by** an independent test of the operator's tools.

**How it showed.** Ten meters were between PUBREC and PUBREL when the directories were copied. After going back to the copies, 30 new pulses were acknowledged and 20 counted. A survivor of two lost machines did the same.

**Cause.** The session had forgotten the release. It took an equal message with that id for a resend, even with no DUP flag, since some libraries set none.

**What cannot be had.** In one history the disks go back, and a meter sends a new, equal pulse. In the other they are only stopped for as long, and a client resends without the flag. The disks and the bytes are the same, and the counts must differ. So it is if the new pulse's first send is lost, and the second has the flag.

| option | why not |
| --- | --- |
| End the sessions whenever they may have gone back | Any start of all nodes may be from copies, so a loss of power would double every message in flight. |
| Demand the flag for every older message then | The same, for each library that sets none. That is far more common than going back. |
| Demand it only where a close says that the PUBREC was sent | When all nodes stop together, that close may not be committed. |
| **Demand it for ids up to 32** | Chosen. |

**Fix.** Each command carries an era: the control group's resumptions plus the removed nodes. When it changes, every message that is held may have been released. A client that takes the lowest free id meets such a message at once, and its ids stay within its window. One that counts up is there for 32 of 65,535 messages.

The limit is a judgement between two errors, and it applies only to messages from before the change.

**Cost.** A client that breaks the standard by resending without the flag, with a low id, doubles that message across a start of all nodes or a removal. So it does if a controller restarts so fast that it is elected again before it has joined, which the first form of the test showed.

**Left.** After going back, a new message is still swallowed if it equals the forgotten one, and has either the flag or an id above 32.

**Test.** `SessionGroupsTest.afterAllRestartAnIdThatIsSoonReusedNeedsItsDupFlag` failed before. Three marked tests beside it show the cost and what is left.

**Why it stays.** An independent test showed that cost on real nodes: 3 of 3 such resends counted twice, where they had counted once. The old bug was worse, since it lost acknowledged readings of clients that keep to the standard.
