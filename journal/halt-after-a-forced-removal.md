# A node halted though no decision was lost

**Found by** seed 163 of the simulation, at `b21e91e3`.

**How it showed.** Of five control nodes, one was lost and two had hung disks, so a removal went ahead with no controller. One node then halted, saying that the control nodes had gone back. It had read results up to slide 59, and the removal had ended them at 54.

**Cause.** Those five were the new controller's. A node notes what it has read when a removal is planned, for just this reason, but dropped the note at the next state. Here the new leader first committed a state that its predecessor had begun.

**A wrong guess.** We first took 54 for a stale mark, and the seed for one that any change would make pass. It was the log's true end, and the seed failed again.

**Fix.** The note lasts while the node holds an order that has yet to be carried out.

**Tests.** The seed, and `DecisionsReadTest`.

## It can still happen

Seed 480 at `89955922` halted a node that was cut off while a removal was planned, and so took no note. It then read one slide of the next controller's globals before it had that controller's state. Nothing was lost, and the node can be started again at once.

A third special case would not end this, since the node lacks a fact: which history a decision came from. The cure is for a control replica to send its last resumption's number with each decision that it serves, and for relays to pass that on. The note at a planned removal could then go. That is not built, since decisions are read by the call that serves every feed.
