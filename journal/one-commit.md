# One commit for a result

## The problem

A result waited for two commits of the control group in turn: its globals, and then its header. Only the controller looked for ranks, so nothing moved while
one was being elected. The aim was an exact result that waits for no commit at all.

## Why one is needed

The content of an exact result is a function of closed slides. Its label is not: `delayed` and `decided_at` say when it was made.

Take two runs that are alike until a slide's close is committed. In the first, a subscriber reads the result 20 ms later, on time, and then every node loses power.
In the second, the workers are stuck, nobody reads anything, and then every node loses power. Afterwards the label must say "on time" in the first and "delayed" in the second.
So the disks must differ, by something that was written after the result was complete and before it was read. Any one disk may be lost, so it must be on two.
That is a round trip and a force, which is a commit. These were weighed against it, on paper only:

| option | why not |
| --- | --- |
| `decided_at` is the close's stamp | It says nothing of the work after the close. A task that is a minute behind would be on time. |
| "On time" is agreed in advance, and only lateness is committed | The veto must reach every node that might publish, or wait out their leases. After a power cut nobody knows whether the last slide was read, so it must be called on time, however stuck its task was. |
| Witnesses in memory | The same after a power cut, and it saves the force but not the round trip. |
| A leaderless vote, to spare the election | A second consensus, with an old-disk guard of its own. When one node of three fails, its partitions are electing leaders at the same time anyway. |

One gap stays, and was there before. The header is stamped before it is committed. If all nodes stop between the two, that result is read late and labelled on time.
`ResultPathTest` cuts the power every 2 ms after a close: at 4 ms the result was delayed, at 8 ms it had been read, and at 6 ms it fell in the gap. Some last message always can.

## What was built

**Exact globals are handed out before any commit**, by every control node, and are committed with the header. A stale root must not do that for a slide whose contract has meanwhile
gained a fallback. So the committed mark promises six slides (`ExactLease`), and such a change begins after them. With a lateness of 5 s it began there already.
A standby looks only for live slides: three roots that catch up at their own paces would send the owners' trees back and forth.

**A task with a fallback starts on provisional globals.** A rows feed is a log of changes that replicas copy from each other, so nothing that might be overruled can enter it. The rows wait in memory until the globals
are decided. If an estimate was decided, the operator loads its window again. That is dear, so no root offers provisional globals once the fallback is in sight. The simulation has a fault for it: only the controller's calls to the owners are lost.

**Its header follows its globals into the log**, without waiting for their commit, since partitions report provisional rows too.

Three simulated nodes and one task. Median ms from the close to the subscriber, each change against its parent commit:

| | exact: quick disks | forces of 10 ms | with a fallback: quick disks | forces of 10 ms |
| --- | --- | --- | --- | --- |
| globals before their commit (`e50bd13`) | 11 to 9 | 45 to 35 | 11 to 11 | 45 to 46 |
| the header behind its globals (`3138c75b`) | 8 to 8 | 34 to 34 | 10 to 9 | 45 to 44 |

**A lone task with a fallback gains almost nothing.** Simulated rows take no time, so there is nothing to overlap, and its header's force still queues behind that of its globals.
Beside a task that has no rows, as in Voltline's manifest, the disk is busy at that moment anyway. With forces of 60 ms its header had been stamped 61 ms after an exact task's. With forces of 30 ms, all three are now stamped within 15.
Committing its globals only with the header would save the lone task a force, but its rows could then not be fetched until after that commit. It was not built.

**The standbys' gain through a fault was not shown.** With the controller paused around the close, the worst simulated delay went from 75 to 71 ms. Finding ranks takes two round trips there.
On real nodes they should also spare a new controller its cold code, which I could not measure on the machine that I had.

### A root that is replaced in mid-commit

A header may follow its globals into the log only if nothing can beat those globals. One root proposes one span at a time, so that held until a review asked about two roots.
Adding or deleting a task replaces the roots of the whole stream. The old root could put an estimate in the log behind that change. The new one knew nothing of it, proposed the exact globals,
counted the partitions' provisional reports, and proposed a header. The exact globals lost, and the header was taken, since some globals had been decided for its slide.

With forces of 30 ms, I deleted a task at 13 moments 20 ms apart around the estimate. Four results had `slide_readings` of -1, for 120. Row counts and a failure come from the same reports, but I did not provoke those.

The set of feeds with a proposal under way now belongs to the node (`PendingDecisions`), so a new root waits for its predecessor's outcome. Refusing decisions during every such change, as for a redefinition,
was weighed on paper only: it would hold up the results of all streams. A new controller was never exposed in this way, because it leads only once it has applied every earlier leader's commands.

## On real nodes

One run of three nodes on four cores, at 400,000 readings a second with a window of 100 s. The machine's load average was 45 on 32 cores, so only the order and the gaps mean much.

| done, median ms after the close | exact | with a fallback |
| --- | --- | --- |
| closed; counts collected | 6; 11 | 6; 11 |
| ranked, and globals at the partitions | 17 | 19 |
| every partition has its rows | 26 | 29 |
| globals committed | | 32 |
| header committed | 35 | 38 |
| line written | 37 | 39 |

Rows used to wait for the commit of the globals, which came 13 ms after the ranks here. The p99 was 100 ms, so **the target of 20 ms is not shown to be met**.

## Fewer messages

The root kept a call waiting at every replica of every partition, through two combiners. It now asks as the globals go out, at the first replica, and at the next after 10 ms.

| progress messages a slide, in the simulation | before | after |
| --- | --- | --- |
| three nodes: the controller | 48 | 16 |
| fifty nodes: the median node; the busiest | 48; 240 | 8; 72 |

Waiting for globals and headers is timed from when the slide is due: 50 ms later a second node is asked, where it used to take 1.3 s.

I expected roots and subscribers to be a large part of the CPU. In that run they had 0.06 of 0.8 cores, and a sixth of that was the scrub, which read every header twice a second. `fleet_now` took about 0.03 more, at the owners, and is unchanged.

## Results that stopped beside a healthy majority

**A bridge cut.** Of 14 random ones on five and nine nodes, 11 stopped results until the heal. Every Raft group had its quorum. But an owner or a root could reach only a replica that was cut off from its own leader.
No choice of controller mends that, since each owner needs every partition. A call to a silent node now goes through a neighbour that reaches it (`Detours`). The way is looked for beside the calls, so one to a dead node still fails at once.
In the five cuts that the test keeps, the worst delay is 98 ms, where it was 7.3 s.

**Past results.** I expected the fault in the question "which result is newest?". That was the lesser half. Every subscription began with a commit, to be sure that its task still existed.
Using the catalog's lease in its place failed a test in which a deletion is committed and not yet answered. So the controller is still asked first, for half a second.
With all control nodes down, headers cannot be read.

## A stop that was called an overload

Catching up after a stop takes all the CPU, so the controller declares an overload, and late results then named it. A backlog that a controller inherits, or that follows held seconds, now keeps its own cause for as long as the task gains on it.

A random scenario then showed the reverse: a result that an overload had moved to its fallback was on time, and blamed an outage. The check that caught it was looking for something else, a result that degrades over a second
before its ceiling. An overload may rightly cause that where the ceiling is long, so the check now allows it for complete results that name an overload, and no others.
