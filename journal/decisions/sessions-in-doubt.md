# One session for each client, and no seals

**Problem.** With arrival times, only the session tells a resend from a new, equal reading. Two mechanisms guessed when it could be believed, and both were silent when wrong.

- [A session for each token](../bugs/resend-under-a-new-token.md) was copied, caught up and released across tokens. It swallowed a pulse after a clean start with another token, and doubled one that was on its way at the change.
- [A seal](../bugs/sessions-that-went-back.md), named after its own inode, told a copied directory from its original. It missed snapshots, and took a move to new disks for a return.

**How we knew.** Six marked tests, each left by a fix of the one before. [Their twin histories](../bugs/one-moved-directory.md#what-stays) showed that no rule over the directories could be right in both.

**Decision.** A client id has one persistent session. Where that session may have forgotten something, the message is kept before it is acknowledged, with what it was taken for. Only the operator's `seal.broken` says that the cluster has gone back.

| option | why not |
| --- | --- |
| Forget the messages at every start of all nodes | It doubles each message in flight at every loss of power. |
| Trust them, and say nothing | A return swallows readings. |
| Refuse a message in doubt | It is nearly always a plain resend, and 3.1.1 cannot refuse. |
| A bit on each held message | A PUBLISH that is held up at its node is bound after the bits are set. If its client has meanwhile started clean, unrecorded, it swallows the next reading. |
| **One number for the group: the last turn in doubt** | Chosen. It covers every message of every earlier connection, and needs no walk over the sessions. |

A message that was guessed at stays marked until its release. Clearing the mark at the first match fails in the model: there may be no room to keep that send, and the next would pass silently.

## A message that the survivor never saw

After a removal that gives up most replicas, a resend may match nothing. The first design kept flagged messages on each client's first connection afterwards. That connection can break before the resend, and the survivor may have no session in which to note it. So the group keeps every flagged message that matches nothing, for as long as a session can last. Those are rare, since only a broken connection makes one. A restored cluster does the same, since a backup has readings and no sessions.

## Tokens

Mosquitto also lets another user take over a session. The admin token may send the same readings as an ingest token, so it shares theirs. Read tokens share another, and cannot touch a sender's.

A connection whose session ends with it is still known by its token, so no other token cuts it off. We first gave that only to clean starts, and `AccessTest` failed: an MQTT 5 client that reconnects with Clean Start 0 and no expiry has no persistent session either. Such a connection goes on with a copy of the persistent session, if there is one, and ends that.

The first command in the new format merges each client's sessions, and puts them in doubt. If two held different messages under one id, that counts as a loss. The old rules stay in `SessionsByToken`, for old logs. Sessions of 0.3.0, and the admin token's, lie in other groups and move when that token next connects. A device that changes from such a token at the very upgrade finds no session.

**Cost.** Any token that may send can take over a device's persistent session. It could already send that device's readings. After each start of all nodes, the messages in flight are listed as kept, though their count is right. They share the 256 MiB of refused readings, which hold some millions. A return to copies without `seal.broken`, which the seal often noticed, now keeps an equal new reading without counting it.

**Check.** `checks/models/mqtt-session.pml` has tokens, stops, returns, lost replicas and a full space. Each acknowledged pulse counts once or is kept. It fails with a session for each token, with an old session trusted, with only the first match kept, and with only matches kept.

On three real nodes with tokens, 0.3.1 left pulses unreleased under two ingest tokens and the admin's. After the upgrade each resend counted once and was kept, and so it was after a kill of all nodes and a move of every directory. After a return to copies, a new pulse was kept, and counted if one node had `seal.broken`.

## What stays

In each pair the cluster gets the same bytes.

| one history | its twin | what happens |
| --- | --- | --- |
| All nodes stop, and a meter resends. | They run on, release the id and go back, undeclared. The meter sends a new, equal pulse. | It counts once, and is kept. |
| Two replicas die before a release. | They commit it first. | The same |
| A held-up copy of a `future` row comes at QoS 0. | A plug whose clock was put right sends that reading. | It counts, and is kept. |
| A resend's own row was saved. | Another reading, with its own time, has that key, millisecond and values. | They are one reading, by identity. |
| A client loses a PUBCOMP, and publishes the released message again. | A new, equal pulse's first send was lost. | It counts. MQTT forbids the first, and Mosquitto as a broker delivers it twice too. |
| A sender resends after `future`, is sent back, and tries again. | Two held-up copies arrive at those moments. | It counts. Demanding a ticket would break plain senders, to keep out a true reading. |
| Someone will read the kept messages that fill their space. | Nobody will. | The next is not acknowledged. |
| After a lost majority, a client resends with no DUP flag what only the lost replicas knew. | It sends a new pulse. | It counts. MQTT demands the flag. |
