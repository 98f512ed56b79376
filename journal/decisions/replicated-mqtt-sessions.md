# Giving a message its arrival time once

## The problem

A reading's identity is its key and time. With `time: arrival` the time came from one node's memory, and nodes asked each other about every resend.
[Several](../bugs/arrival-resends.md) [rounds](../bugs/stale-packet-ids.md) [of](../bugs/overtaken-message.md) [fixes](../bugs/taken-stamps.md) left five tests failing: a resend counted twice whenever a node was down, slow, new or full.

Real clients showed worse. The CONNACK always said that there was no session, and MQTT.js 5.18 then drops what it has in flight.

## The design

Up to 16 Raft groups share the clients. They are placed when first needed, by the code that places the kept messages (`SideGroup`, `SideHost`). Each owns every Nth millisecond, so the number of nodes no longer matters.

| step | when | why |
| --- | --- | --- |
| open | before the CONNACK | It shuts out older connections, even at a paused node, and says whether the session is present. |
| bind | before rows are sent | It gives them a time, or finds the one that they have. Each row keeps its own, since some may be `late` while others are saved. |
| answer | before the PUBACK or PUBREC | Until then the id cannot have been freed. It also records success, so a resend a day later needs no partition's memory. |
| release | after the PUBACK, or before the PUBCOMP | The id is free. |
| close | when the connection ends | It says which prepared answers were never sent. |

The first sketch had only open, bind and release. It is exact at QoS 2, but at QoS 1 it would be worse than the old code. Releasing after the PUBACK loses a reading if the node dies in between and the id is used again.
Releasing before it doubles every message whose connection breaks during that commit. Hence answer and close. A resend that finds a prepared PUBACK waits up to 4 s for the close, and is otherwise new.

| option | why not |
| --- | --- |
| Open only at the first message that needs a time | A paused node's old connection could open after the new one, and save the original behind its resend. And a Clean Start in between would go unseen. |
| Order connections by their clocks | A guess. |
| Store every connection | 400,000 plugs with their own times would fill the store. An open stores nothing unless the client may resume, and then only in the first half. |
| Keep each key's last time, and not the recent times | Written first. A message that waited through an election would be dated after a later one, as [had been noted](../bugs/taken-stamps.md). |
| Refuse a CONNECT with a code while the group is down | MQTT.js by default stops reconnecting after that. The socket is just closed. |
| Expire by the clock | A stop of the cluster, or a wrong clock, would end every session. A group counts only time that it has run. |

Session Present also promises that subscriptions survive, so the session holds the two that exist.

## What went wrong on the way

- A test that commits old steps again at random failed at its fourth seed. Two held-up opens gave a connection a second turn and reset its sequence, so an old bind came back to life. A step must now match the turn too.
- With no session, a message was known again only on the very next connection. MQTT.js resends one at a time, so a second cut came before it had finished, and one client had 50 doubled. A message that was never answered now outlasts
  any number of connections for 10 s. An equal new one that takes its place still counts once. Over a longer time it would get too old a date.
- The wait for a dead node's close began again at each connection, so a client with a timeout under 4 s would never have got through.
- Only a first attempt can see that a reading with its own time has taken a row's millisecond. So a connection that is shut out may still renew a message that no later one has carried, and at one node the later one waits for it.
  At another node, a resend that comes first takes an equal reading of that key and millisecond for its own.

## Measured

Three nodes on three cores of a very busy machine, behind a proxy that picks a node at random. Each library had eight clients, half in each version, sending 25 messages a second. Ten meters sent equal pulses with packet id 1, and moved on after 0.4 s with no answer.
The faults were kills, restarts, pauses of up to 12 s, cut connections and a kill of all nodes. These are counts from single runs.

| QoS 2, persistent session | 0.2.0 | now |
| --- | --- | --- |
| MQTT.js 5.18 | drops what is in flight | exact, of 14,214 and of 12,966 |
| Meters | not finished | exact, of 5,568 and of 4,751 |
| Meters, with only pauses of 0.3 to 2 s | 39 of 8,167 doubled | exact, of 5,897 and of 3,694 |
| Paho 2.1 | 133 of 12,652 doubled | 1 of 12,452, 6 of 13,248 and 26 of 18,816 doubled |
| Paho with the manual's mend | not run | exact, of 18,872 |
| Mosquitto 2.0.20 as a bridge | 38 of 6,076 doubled | 5 of 6,044 doubled; exact, of 6,516 and of 9,172 |

The third row is a doubling under short pauses that had been seen once and never traced. It needs clients that give up sooner than the pause ends: those that stayed connected were exact in both versions.

| QoS 1, clean sessions: doubled | 0.2.0 | now |
| --- | --- | --- |
| Connections end, and no answer is lost | 54 of 12,356 | 0 of 12,173 |
| Connections are cut during pauses | 135 of 18,847 | 8 of 20,720 |
| Connections are cut every second or two, with answers on their way | 239 of 14,119 | 345 of 14,656 |

The last row is no better, and in this run worse. On a quieter machine it was 7 of 11,851 against 25 of 11,191, in runs with different loads.

It was traced later, with clients that read on after each cut, and so saw which answers they had lost. Eight at QoS 1, half of them with sessions, were cut about 375 times in a minute, on overloaded nodes. One run each:

| | sent | doubled | a PUBACK was seen on the connection that had been left | reset, so one may have been on its way | neither |
| --- | --- | --- | --- | --- | --- |
| 0.2.0 | 11,282 | 506 | 421 | 82 | 3 |
| now | 6,739 | 747 | 742 | 5 | 0 |

So it is the [impossible case](#what-is-impossible), but met more often. The two commits make an answer slower on a busy node, and more messages are then waiting at each cut. Beside them, QoS 2 had 41 of 5,635 doubled before, and none of 3,027 now.

`e070b038` had a leader withhold a PUBACK as soon as it heard of the client's next connection, a commit sooner. In three pairs of runs side by side, 292, 340 and 137 doubled without it, and 257, 284 and 219 with it. That is within the noise, so it was dropped.

**Cost.** Two commits before a message's answer, and one after. One connection with 32 in flight carried 1,018 to 1,049 messages a second, against 990 to 1,047 before: the commits hide in the 30 ms between batches.
Messages with their own time take no step, and ran at 1,060 to 1,078, against 1,040 to 1,065. CPU, and fleets of thousands, were not measured. A snapshot is written whole.

## What is impossible

A server sees a client id, a packet id, a DUP flag and content. Take two histories that start alike: a meter publishes `1` with id 1, and the server saves it and sends the packet that frees the id.

1. That packet is lost. The meter connects again and sends the message again.
2. It arrives. The meter's next reading is `1` too, and takes id 1. That send is lost, so it connects again and sends it again.

The server gets the same bytes in both, and the right count is 1 in one and 2 in the other. No state can help. We count 2, since the other choice drops an acknowledged reading.
At QoS 1 the packet is the PUBACK. At QoS 2 the first history cannot happen, because a client that has sent a PUBREL repeats only that.

**Paho for Python and Mosquitto break that rule.** At each attempt to reconnect, they turn "waiting for PUBCOMP" into "resend PUBREL", and any other state into "publish". So after a second attempt they publish a released message again.
We first suspected our own retries. Then the proxy counted each PUBLISH that followed its own PUBREL: no client had more doubled than that, and with the state put back Paho had none of either.

| option | why not |
| --- | --- |
| Remember released ids for clients whose ids have been rising | A device that wakes, counts from 1 again and sends the same values would lose readings. |
| Send the PUBCOMP before the release is committed | It narrows the gap, but a death in between loses the next equal reading. |
| Wait to see whether an older unreleased message is resent behind it | It rests on the client's order, and does nothing for a client with one in flight. |

**A resend that meets an equal reading.** A message is given a time, and its node dies. In one history its row was saved. In the other it was not, but a reading with that very time of its own, and the same key and value, was. The session and the partition hold the same bytes, and the counts would have to be 1 and 2. Storing each row's sender would part them, but not mend it: in the opposite order, the reading with its own time is a `duplicate` by the definition of identity.

## In the audit

`audit contracts --script sessions` has eight meters send equal pulses with one packet id, and lose a tenth of their answers, through cuts, pauses and losses of power. Seeds 1 to 3 ran on three cores, with only the first compiler: 25 faults, 4,173 pulses and 608 resends, and each pulse counted once. That is too few runs to put it in CI.
