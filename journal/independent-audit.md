# An independent audit through 337 faults

Five nodes ran on separate two-core virtual machines, and `testing/audit/run drive --wide` on a sixth. Each record was then checked again with its list of faults.
Two random schedules ran at once, one for power, network and disk speed and one for processes, disks and clocks, so most faults overlap.
A disk was emptied or put back only while every node served with no copy missing, since losing two is not survived.

| | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| build | `2007bac9` | `873701ad` | `a85f9351` |
| seed | 913377 | 480261 | 755803 |
| seconds of load | 560 | 590 | 550 |
| bulk readings a second | 100,000 | 200,000 | 300,000 |
| of those, `late` | 29% | 12% | 21% |
| power loss on one node, on all | 12, 8 | 3, 2 | 4, 6 |
| SIGKILL, SIGTERM, pauses | 22, 11, 35 | 19, 12, 33 | 18, 15, 31 |
| old disks, empty disks | 1, 2 | 3, 1 | 1, 2 |
| whole, partial, one-way cuts | none | 16, 9, 6 | 9, 3, 5 |
| a node's packets all lost, to clients too | 10 | none | none |
| lossy or thin links, slow disks | 12, 5 | 0, 4 | 7, 3 |
| one wrong clock | none | 4 | 3 |
| all faults | 118 | 112 | 107 |
| replica moves, splits, tasks added and deleted | 211, 11, 11 | 234, 14, 15 | 138, 10, 13 |
| checks passed, of 52 | **51** | 52 | 52 |

No acknowledged reading was lost or doubled, no result was wrong, missing or outside its label, and no node halted. The longest wait for an exact result was 61, 33 and 47 s.

## The failed check

In run 1, `majority_carries_on` failed for two of the seven faults that the list showed as alone. Neither was. One began 2 s after another node started on an empty disk.
In the other, a restarted node still waited for word from the node that fell silent, in case its own disk was an old copy. [That wait](old-disk-guard.md) is by design, but it
means that a second fault within seconds of a restart stops results until it ends. The list had ended each restart when the process began. The check was left as it is.

Run 2 had no lone fault long enough for this check, and run 3 had three.

## Misleading words, not fixed

- In run 1, results that waited up to 27 s for restarts and elections gave the cause `overload: CPU is short`. The nodes were busy starting, but CPU was not all that the results waited for.
- A starting node with a sound disk can say that a feed "is not responding; its disk may be stuck".

## Held seconds

No stream of the audit declares `outage`, so a throwaway client ran beside it, and its checks are not in the repository. It sent 3,000 readings a second to a stream with `outage.lateness: 5m`, which was split on the way.
Every 70 s a third or all of its fleet fell silent for 15 s, and then sent the backlog in random order. Each second's count and sum, a 30 s median and its fallback's rank error were true, and the same on every node.

In runs 2 and 3 all 3,360,000 readings were saved, at least 455,000 of them past the lateness. In run 1, 5,528 were `late`, all in the client's first 17 s.
That stream had begun with 16 empty seconds, so its usual count was presumably still zero.

## The checks can fail

Copies of run 1's record were altered. A saved value off by a milliwatt, a dropped result, a false median, an emptied list of kept messages, a cut that never happened and restarts left off the list each failed the check meant for it.
So did one reading taken from the held stream's truth. The first altered value failed nothing: it was picked without looking at its verdict, and the second try picked a saved one.

## Not shown

- A cut took 1.4 to 4.5 s to set up and was timed from the end of that, so the 2 s limit on a cut-off node was checked with up to that much slack.
- Bulk readings are checked by their total, and by up to six recomputed windows a run. Only the small streams are checked reading by reading.
- History was ten minutes and the longest window 75 s. There was no burst, TLS, Kafka, upgrade, zone, new or removed node, full or damaged disk, `COUNT(DISTINCT)`, or change of `lateness`, `ahead` or `remember`.
- Some of the 52 checks judge only what a script records, and so passed on nothing: the probes of catalog changes at a cut-off node, refusal counters, failing queries, `retain` across an outage, stragglers, zones, steady placement and an old disk's wait.
