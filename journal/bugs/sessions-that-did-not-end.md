# A session that its client had ended swallowed a reading

**Found by** an independent test against the MQTT standards (B3).

**How it showed.** After a Clean Session during a pause of two nodes, or a DISCONNECT with an expiry of 0, the session was still present. An equal pulse with an old id was acknowledged and dropped.

**Cause.** A clean client is welcomed after a second even if the sessions are down, and its open was left out once it had gone. With no arrival mapping it was never made. A DISCONNECT's properties were not read.

**Fix.** The node owes the ending, and tries it until it is committed (`OwedEndings`). It carries the time of its CONNECT, so it cannot clean a later connection. A close carries the new expiry.

**Left open at first.** If that node dies first, or the client resumes elsewhere sooner, the session lives on. Withholding the CONNACK would close that, but would shut out devices with their own times while the sessions are down.

**Cost.** Format 2 of the sessions. A node holds up to 131,072 endings, and past that gives no early CONNACK.

**Tests.** In `MqttSessionsTest`, `aCleanStartThatWasAcceptedWithNoMajorityEndsTheSessionLater` and `aDisconnectCanEndTheSession` failed before.

## The CONNACK now waits

Take a meter with a PUBREC for id 1. In one history it is welcomed with a Clean Session by a node that reaches no other, and that dies. It then sends a new, equal pulse with id 1 elsewhere. In the other, its PUBREC was lost and it resends. The living nodes have the same state and get the same bytes, and the counts must be 2 and 1. So no scheme can welcome it there and be right.

| option | why not |
| --- | --- |
| Log the ending in the control group instead | On three nodes both groups are down together, as in the test that found this. A crowd of reconnections would also flood the control log. |
| Leave it with a second group of sessions | The same, and every resumption would need two groups. |
| Write it to the node's disk | The client resumes elsewhere first. |
| Go by the DUP flag | The first send of the new pulse can be lost too. |
| **Send the CONNACK once the ending is committed** | Chosen. The manual never promised a connection without a majority. |

**Cost.** Where any mapping has `time: arrival`, a clean client cannot connect while its group of sessions has no majority, even if its readings have their own times. It is disconnected after 10 s. Those that are connected carry on. Opens pass a low disk, so that this does not stop them too.

With no such mapping, a clean client is still welcomed at once and its ending owed. To lose a reading now takes a mapping that is removed, a node that dies before it has paid, and the mapping's return.

**Tests.** `aCleanStartIsAcceptedOnlyOnceEveryNodeWouldKnowOfIt` failed before. The tests of an early welcome now run with no such mapping. The first script and its control pass.

## What that wait costs

Five nodes were to survive one loss. In each row, 50 clean clients connected and sent a reading with its own time. These are single runs.

| welcomed, and acknowledged, within 6 s | 0.3.0 | now |
| --- | --- | --- |
| one node killed, with or without an id | 50, 50 | 50, 50 |
| two killed, with an id | 50, 27 | 35, 20 |
| two killed, with no id | 50, 30 | 50, 30 |

So it takes more losses than are survived. A client with no id was made to wait too, though it can have no session to end. It is now welcomed at once, and `aClientWithNoIdIsServedWhileTheSessionsAreDown` failed before. `soIsACleanClientWithAnId` is marked.

The proof above covers only a node that reaches no majority at all. Here the control group was up, so a cure is possible. Each persistent client could first set a bit for its hash in the control state, and a clean one whose bit is clear need not wait. That was not built: it needs a new control format, and bits for the sessions that 0.3.0 left.

## The control group stands in

Bits would fill up in a large fleet, and never clear. The first table's first option was dismissed too soon: it floods the control log only if every clean start goes there.

**Fix.** Once a clean client's group has failed to answer, its node also asks the controller to hold the clean start in the map (`CleanStart`), a batch at a time. Whichever commits first releases the CONNACK. A node puts a held start before that client's next open. The group's leader takes the rest within 20 s of its return, and has them dropped. A start carries its CONNECT's time, so taking it again cleans no later connection.

**A wrong guess.** The first form only committed the edit, on the belief that every open first reads the newest map. It does not: a lease covers only changes to the catalog. So holding a start is now such a change, and is announced like one.

**Cost.** Such a client waits a few seconds for its CONNACK, where 0.3.0 took one. The map carries up to 4,096 starts.

**Left.** Clients past those 4,096 wait, and so do all if the control group is down too. The proof above covers the second case.

**Tests.** `MqttSessionsTest.soIsACleanClientWithAnId` was marked, and passes. `SessionGroupsTest` has the map's side, and its bound.

On five real nodes with two killed, 30 meters that had unreleased pulses started clean. Sixteen were welcomed at once, and the 14 whose groups were down in 3.4 to 5.4 s. After the nodes' return, none had a session at another node, and every new, equal pulse counted.

**A tie.** A review asked about an owed ending whose CONNECT shares a millisecond with another connection's. The ending wins, and that connection is cut. Letting it lose would keep a session that its client may have ended. `SessionMachineTest.aLateCleanStartYieldsToALaterConnectionButWinsATie` pins that.
