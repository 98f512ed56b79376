# A node halted though no decision was lost

**Found by** seed 163 of the simulation, at `b21e91e3`.

**How it showed.** Of five control nodes, one was lost and two had hung disks, so a removal went ahead with no controller. One node then halted, saying that the control nodes had gone back. It had read results up to slide 59, and the removal had ended them at 54.

**Cause.** Those five were the new controller's. A node notes what it has read when a removal is planned, for just this reason, but dropped the note at the next state. Here the new leader first committed a state that its predecessor had begun.

**A wrong guess.** We first took 54 for a stale mark, and the seed for one that any change would make pass. It was the log's true end, and the seed failed again.

**The first fix** made the note last while the node held an order that had yet to be carried out.

## The note was a guess

Seed 480 at `89955922` halted a node that was cut off while a removal was planned, and so took no note. It then read one slide of the next controller's globals before it had that controller's state. Nothing was lost.

A third special case would not have ended this, since the node lacked a fact: which history a decision came from. The note also hid a lost decision that was read after it was taken.

**Fix.** A control replica sends the token of its last resumption with each span of decisions, and relays pass it on. `DecisionsRead` keeps what it has read by that token, and holds it only against the resumptions that the replica had missed. The note is gone. No decision falls between the two histories, because a leader that holds an order starts no controller until the removal is committed.

- It is the whole token, since two histories can use one number. That adds 9 bytes to a reply, and no message, hop or wait.
- Decisions have a call of their own, so the replies of other feeds are as before.
- A value that is too large for one message is fetched from the replica that named its origin. Another could be of the other history.
- The check runs at every state. Before, a lost decision that came after the new map went unnoticed.

**Tests.** With the fix applied to `89955922`, seed 480 has the same faults and the same removal at 297,251 ms, and passes. `MissedRemovalTest` keeps the state from such a node while it reads decisions, and halts it without the fix. That a node which has read a lost decision still halts is shown only by `DecisionsReadTest`, on no whole cluster.
