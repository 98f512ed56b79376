# The order of an operator's steps decided whether a loss was labelled

**Found by** an independent test of the operator's tools, on five real nodes. Two machines were lost while a third lagged.

**How it showed.**

- One lost node was started empty, and was rebooting when the other was removed. Five results counted 80 of 100 readings, as `exact` and with no `gap`.
- It was started empty only 20 s after the removal, and no stream had been on both. Then 4 of 25 meters had a completed QoS 2 pulse swallowed.

**Cause.** Two facts were inferred. That a node lacks its logs was taken from its answer to the removal, or from its directory's first join. A node that joined earlier and was silent then gave neither. That a group of sessions has yet to recover was taken from [a list of streams](false-gap-after-a-removal.md), which emptied in seconds.

**Fix.** The map holds both facts.

- A node's enrolment says whether it is refilling: it began empty in place of another directory, and has never caught up. The plan credits such a node only with logs that it shows to be whole, so the reply names the loss too.
- A removal lists as recovering each group that it touched and did not label. The controller strikes one off once a majority has caught up on a log in which no removed node votes. That replaces two rules, one for closed slides and one for a whole cluster.

Each join of a refilling node labels the listed groups whose loss it completes, and strikes them off, so none is labelled twice.

The simulation showed two more orders with the same cause: the emptied node is only cut off during the removal, or it joins between the plan and its commit. For the last, the removal carries the version that it was planned at.

| option | why not |
| --- | --- |
| Compare the enrolment's `whole` and `latest` tokens | They also differ after a plain restart, for as long as the node waits for the lost one. That gives a false gap. |
| Only label at every join of a refilling node | A node that was cut off does not join again. |
| Label whenever a second node is silent | It is false if that node returns whole. |

**Test.** `RemovalOrdersTest` has nine orders, with and without a stream on both nodes, and six in which nothing may be labelled. Nine of its 31 cases failed before.

**Cost.** A node may have refilled one group and not yet the others. If it is down or restarts just when a second replica of that group is removed, the group is labelled though it lost nothing.

## A copy of a running directory

The same test brought one machine back on a `cp -a` of its running directory, and got 80 for 100 with no `gap`. Such a copy has the current token, so it is not set aside. Its broken seal shows it, though. The node now says so as it joins, unless the copy holds that run's clean stop, and is enrolled as refilling. Four more cases of the test show it.

Counting every doubted log as lost would be simpler, but gives a false gap whenever a node restarts while the lost one is down.

**Left.** A snapshot below the file system keeps the seal. It has the bytes of a node that crashed at that moment and lost nothing, so it gets only the reply's warning. `soDoesASnapshotOfItsRunningDisk` is marked.

## The manual's "or else the whole table"

The same test lost a deletion, loaded the whole table as the manual allowed, and confirmed it. The join kept the deleted home, with no `gap`. A load deletes no key that it leaves out, so the manual and the status now ask for the deletions in either case.
