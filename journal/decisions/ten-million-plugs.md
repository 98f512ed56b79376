# Ten million plugs on three two-core nodes

The goal is a worst result delay of 400 ms through faults, with no on-time reading refused. The release held 2 million plugs. At 4 million, restarts made results 17 to 27 s late.

## Where it stands

**In short runs ten million plugs hold within 400 ms on `moving` and `huge-homes`, and not on `drift`. The goal's own test, 24 faults with a 300 s window, was not run here.**

These are single runs of `surety bench faults --node-cores 2 --window 60 --fill 0` with 8 GiB of heap, on eight cores of a busy machine, under a profiler. Each node was paused, and then each in turn was killed, until the faults were done.
No answer was wrong and no reading was refused. The first four are of `3025fec0`, trained, with new seeds. The others are of slightly earlier, untrained builds.

| plugs | faults | median, worst ms | servers' cores; memory | sender's cores |
| --- | --- | --- | --- | --- |
| 6 million | 6 | 87, 215 | 2.5; 9.7 GB | 0.5 |
| 8 million | 5 | 113, 279 | 2.6; 13.5 GB | 0.6 |
| 10 million, twice | 5 | 133, **332**; 131, **340** | 3.2; 16.4 GB | 0.8 |
| 10 million, `huge-homes` | 5 | 111, **334** | 2.8; 15.9 GB | 0.7 |
| 10 million, `--computing 2` | 5 | 140, 384 | 2.9; 14.5 GB | 0.8 |
| 10 million, `drift` | 3 | 138, **2,798** | 2.8; 15.5 GB | 1.0 |

A healthy node takes 0.57 cores for ten million plugs. With so short a window, `fleet_now` was always delayed and degraded.

One try on a slower, crowded machine, with two such clusters at once, ended after 142 s and never went live. Its message was lost. Cold nodes fall 30 to 40 s behind while they learn ten million keys, so it probably met the benchmark's limit on a stall, which now allows for that.

## Trials

Each is one run of `surety bench faults --node-cores 2 --seed 11` on `moving`, on eight cores of a busy machine, with a profiler and the milestones on. So they show what broke, and are not timings of one change.
Readings were also getting cheaper from run to run. No answer was wrong and no reading was refused in any.

| plugs, window, faults | what had changed | median, worst ms | the worst was |
| --- | --- | --- | --- |
| 4 million, 60 s, 6 | [true prices](price-of-a-reading.md) | 122, 460 | a take-over |
| 7 million, 60 s, 4 | snapshots, held tiles, the order of slices | 198, **28,541** | relief |
| 10 million, 100 s, 5 | relief | 139, 847 | pauses of the collector at a restarted node |
| 10 million, 180 s, 6 | the heap, first lines, a longer cold spell | 135, 569 | a cold controller, and a node that served too soon |
| 10 million, 100 s, 6 | readiness | 139, 2,974 | All three nodes' commits stalled together for 1.5 s, three times, probably on the shared disk. A kill cost 1,799, behind a view's load. |
| 10 million of `huge-homes`, 60 s, 4 | views on separate threads | 168, 542 | rows that no survivor hurried |

## What broke, in turn

**A late close made the next one later.** Under `outage`, a second that is over a second overdue counts as held, and held seconds were packed. For tiles that saves little heap. Packing and then sealing from pages took a quarter of the workers' time in the ten seconds after the stream went live.
They are now left alone until the room is crowded.

**Snapshots.** A partition of 1.67 million plugs has about 48 MB of state and 3.8 MB of log a second, by arithmetic. With 4 GiB of heap it would be saved every 5 s, and a follower that was gone for 5 s would be sent all of it.

| option | |
| --- | --- |
| Capture references, copy on write, and encode on another thread | Not built. Keys, rhythms and tiles would each need it, and the CPU is spent all the same. |
| **Save less often, between closes, with fewer copies** | Kept. A large state gets a longer log. The buffer starts near its size, and the file is written from pieces. |

A log's allowance falls to 256 KiB when the budget runs out, and `LargeFleetTest` then had a batch refused for a log that had been within it a moment before. Such a log now gets one more unit, while its snapshot is taken.

A snapshot still keeps its worker in one step. No restart in the trials needed one sent. Sealing was not sliced either: `HeadStart` and the estimates do it before the close.

**Expiry went before results.** A part that had made its rows went on to expire the next slide, index and save checkpoints, in turns with parts whose rows were awaited. Such work now has the lowest live urgency, and moves up if its slide closes first.
Without that move, one starved part would wait for ever behind a neighbour that is always behind. A slide also no longer owes the index any work if the last one left idle time.

**Relief took the replicas that a fault needed.** With a short window `fleet_now` cannot prove its bound, and is always late. As soon as two nodes were 80% busy, the controller took that for an overload, and left `outliers_24h` to one replica of each partition.
It restored the others seconds later. But they loaded as background work, at a twentieth of a busy node, and went on so after the one replica had been killed. Results waited 28 s for its restart.
This is probably the release's 17 to 27 s too, of which [an earlier fix](../bugs/relief-that-hurt.md) had mended one half.

- A task that is due before its close no longer makes an equal give way. It still does a lower priority.
- A replica that is being restored stops pacing itself once its source is out of reach.

**Pauses of 110 to 150 ms** came at a node that had just restarted, when the next fault moved subscribers to it and made the majority depend on it. I first blamed copying. But on this virtual machine a fresh megabyte takes 1.5 ms to touch, and the collector was copying into fresh pages.

| option | |
| --- | --- |
| `-XX:+AlwaysPreTouch` | Not tried. The heap grows in a pause, so the touching would be there too. |
| A fixed heap | Not tried. A small fleet would hold gigabytes, and a restart would wait for them. |
| **Keep a quarter free, and have the pacer's thread touch it** | Kept, for heaps over 1 GiB. With the next change, the longest pause of a node that was serving fell from 148 to 85 ms. |

A subscriber's first line made two objects and a hash entry for each of 1.5 million rows, to be kept for a next line that never came. It is now written in pieces. That took the line from 164 to 58 ms a second, in like spells of 15 s.

**A node served with no window loaded.** Its rows go on from the peers' newest slide. If it was asked at the moment when its log had been applied that far, it took itself for held, and so for caught up, for good. One did so 25 s too soon, and the benchmark killed the next node.
An operator's rolling restart would have done the same. A part that is busy loading, or that its peers have passed, is now not ready.

My first two tests of these, on whole simulated clusters, passed without the fixes: a small window loads in one slice. `FeedPartTest` has an operator that takes a hundred, and each case fails without its fix.

A node that took long to catch up was also handed the lead at once, while it still compiled its live work. It now stays cold for 15 s more.

**A view's load held up another task's lines.** Views got their threads in turn, and both outliers' had the same one. Loading 1.5 million rows takes 6 s, in steps of up to a second.
Views with rows now take the emptiest thread, and the others have one of their own. With more large tasks than cores they still meet: the load is not sliced.

**Nobody hurried a lost replica's rows.** A replica makes its rows first where it is first in the placement. With that one gone or cold, both survivors left them among their spare work. The next replica now takes its place.
`huge-homes` went from 542 to 334 ms, with other changes and another seed. No test checks the order.

## Two computing replicas, or three

Three stay the default. Two saved a twentieth to a tenth of the CPU and memory, and their worst delay was 384 ms against 332 and 340. That is one untrained run, so it shows only that two are not plainly better.
CPU is not what is short, and with two a fault leaves most partitions to one replica, which may have only just restarted. A storing replica was spared nothing more. Judging and sealing are about 7 of a node's 57 ns a reading, and it needs both to lead.

## What bounds it

- **`drift`: rows.** A large share of the plugs change sides in one second, with or without a fault. Each is an object in the stages. The rows took 1 s to make, and 1.6 s more to reach the view and its line. Meeting 400 ms needs stages and views that work by column.
- **The other profiles:** a take-over, or a survivor that loads a subscriber's view beside its own work.
- **A restart** serves after 20 to 40 s at ten million plugs, and after 8 s at 400,000, against a goal of 5. There the workers get a fifth of the CPU. The compilers take 45%, and warming the vector loops 17%. Putting that off was not tried, since it would fall into the next fault.
- **Memory.** About 3.3 GB of the heap is in use. By arithmetic 4 GiB is too little, and that was not run.
