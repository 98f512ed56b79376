# Removing nodes: collect, plan, apply

## The problem

With two control nodes lost, `surety remove` [elected first and checked afterwards](../bugs/refused-remove.md), and believed the surviving control log over the other disks. Two tests showed what that cost.
A refusal could come after the election had given up a stream. And a partition that had moved while the survivor was down was placed where its readings no longer were.
Each earlier fix had added a case: excuses that expired, orders that were sometimes sent, a second inquiry. All came from one lack: after a stop of all nodes, no node had a map.

## The design

Every node stores the last map that it acted on. So the checks need no controller, and are one pure function, `Findings.plan`. The map also names each group's founders, which was why voters could not be read from unopened logs.

| question | options | choice |
| --- | --- | --- |
| Force the map before acting on it? | Then a hung disk would keep its node from following the controller. | It is written at once, and nothing waits. To lose a map, every node that had it must lose power within that write, besides the two lost disks. |
| How does the control group go on? | Found it again from the furthest log; or ban the lost node, and let the guard and an election pick that log. | The ban. It needs no new rule in Raft. |
| Ban in one round? | A control node that had not got the order could then be elected by one that had, and go on from the old map. | Two rounds: all store the order, then each bans. An order that no ban followed lapses when a controller appears. |
| Remove two of a group's three at once? | It needs a group that is founded again on one copy, and must acknowledge nothing until it has grown. | Not built. It is refused, and says to start one of them empty, as before. |

## Which state goes on

My first plan was to commit the newest state whole. Reading what the marks mean ruled that out twice.

- Results are in the control log, and not in the state. They are decided again, and an approximate median may come out exact. Rows up to the newest safe mark were made from the lost one, and would be labelled exact.
- A partition whose only log is the stale node's would be behind the newest marks, and would then never close another slide.

So `CarriedMap` takes the newest map and the log's marks, and everything in between is computed again. Nodes that had heard more still exit once, since that is what makes them drop their rows. I had meant to delete that exit.
The map forgets two things by its own marks. Counts whose old boundaries are forgotten keep the newest safe mark; no test reaches that. If a split's parent has been deleted, its slides would silently be missing, so the stream's tasks are deleted.

A wrong guess: I stored the state only when the map changed. After a power cut the manual clock then went back to the last split, and partitions answered "does not know the stream's time yet". It is now also stored within 2 s of a clock's move.

## Slow is not down

A node whose pings take over 300 ms is unreachable, and calls to it fail at once. So `remove` named nodes that were short of CPU as missing, with advice to start them empty. It would also have removed such a node while it ran.
It now asks again for 5 s, and goes by when an answer last arrived, however late. A slow node gives a 503, and only a silent one a 409.

## Checks

In the simulation, power was cut on all nodes at 15 moments of a removal, 2 ms apart around the order and the ban, and then the lost node came back. It was taken back in nine and stayed removed in six, and every result was right.
Four moments are kept as tests, with the command repeated.

On five real nodes, a stream was made and a node drained while the first control node was down, and then the other two were lost. The command, the asked node and the surviving control node were killed once the order was on disk.
A second command finished the removal, a third changed nothing, and all four nodes gave the right sums.

## What it costs

One more file on each node, written at each change of the map. A refusal for want of a node takes 5 s. On the first start after an upgrade no node has a map, so without a controller only a cluster's first removal is allowed.
A survivor that is more than a minute behind may need input that has been deleted, and the status then names the tasks to apply again, as before.
