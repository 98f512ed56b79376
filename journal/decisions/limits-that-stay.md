# Three limits that no rule removes

Each is a pair of histories that leave the same state, so any rule gives one answer to both. The other such pairs are in the entries of their mechanisms, which the README's limits link to.

| limit | one history | its twin | the side taken |
| --- | --- | --- | --- |
| A webhook misses results past `retain`. | Its receiver is down for longer than that, and returns. | It never returns. Keeping its results would fill the disks, and stop all tasks. | They expire, and the receiver is told which in `missed`. |
| A node that crashes beside a dead one waits. | Its disk has all that it acknowledged. | Its disk is an old copy, and only it and the dead node had some reading. | It waits for the dead node, or for an operator's `remove`, which labels the loss. |
| Two old disks in one group wait. | The third replica has everything. | The two alone had acknowledged a reading, and have forgotten it. | The same. |

`DoubtfulDisksTest` keeps a marked test for the last two, in case a new source of facts ever tells the histories apart.
