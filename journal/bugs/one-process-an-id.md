# Two processes with one id both voted

**Found by** an independent test of the operator's tools, on three network namespaces.

**How it showed.** A machine froze, its node was started on a spare, and the first machine thawed. One cut then parted {old n1, n3} from
{new n1, n2}. Both sides saved readings and gave different exact results for one slide, and one side's readings were gone afterwards.

**Cause.** Each peer chose alone which address an id had, and took any process that pinged once the other had been silent for 300 ms.
Messages were accepted by id. The thawed process had lifted its [old-disk guard](../decisions/old-disk-guard.md) long before, so it voted as if nothing had happened.

**Fix.** Every process has a generation, which is in each message. A node that has let a generation vote, or has seen the controller admit it,
never hears a lower one again. A starting replica already needs the word of every other voter, so when it takes part, none is left for its predecessor.
A process that learns of a higher generation moves above it if it has taken no part yet, and otherwise halts and says why.

The floor must outlive a peer's restart, and three things see to that:

| the peer | gets the floor from |
| --- | --- |
| any that has joined | the map, which lists each member's generation |
| a control node, which votes before it joins | its `generations` file, forced before it answers a new process |
| the same, with an old disk | the other voters' messages, which its guard waits for anyway |

Two rules keep takeovers from doing harm. A process at another address is accepted only after the holder has been asked, and silent, for half a second.
And it joins only once half of all nodes accept it. Otherwise, of five nodes, {old n1, n4, n5} and {new n1, n2, n3} would each hold the catalog's lease.

**What did not work, on paper.**

| idea | why not |
| --- | --- |
| Order processes by the version at which they joined. | After a full stop, the control group must vote before anybody can join. |
| Give each run a random id, and have a peer refuse those that it has left. | Two peers can leave two starting processes in opposite orders. Each process then holds both peers' words, and keeps one peer. |
| Have the voters' answers agree on who is who. | The same case passes, since each answer was true when it was given. |
| Fence by address. | A restored machine can have the address or the name of the frozen one. |

So the processes need one total order. It starts from the wall clock only to make raising rare.

**Cost.** A message is about 25 bytes longer. Every start of a node changes the map, and so rewrites every node's `identity`. A control node forces one small file
before it answers a restarted one. While its disk hangs it does not answer at all.

**Tests.** `SecondProcessTest`; the fault `SECOND_PROCESS`, in a quarter of the simulation's seeds; and `models/one-process-an-id.pml`, which fails without each of six parts of the rule.

**What is left.** A displaced process that its supervisor starts again is a new one. It waits while the other answers, but takes over at the other's first pause
of half a second. That is safe, as an old disk is, and both logs say so.
