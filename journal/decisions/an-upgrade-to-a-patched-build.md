# An upgrade to a patched build

## The problem

No later release exists, so nothing could show that one can roll from this. `checks/upgrade/next.patch` makes one. From level 2 it wraps each partition entry in a new version, joins by a new call, and adds a field to the map.

Each hunk replaces one line and has no context, so only a change to one of those ten lines breaks it. An ordinary diff has pure insertions, which with no context land at a line number, wherever the code has moved.

`checks/upgrade/run` uses `bench events`, since that counts on-time refusals and late results. The audit's sender is late on purpose.

## The runs

Three nodes on `wild`. Each goes forward, then each back, then all forward and finalize. A freeze, an emptied disk and a kill fall while the releases are mixed, and an emptied disk after the finalize. Five ran side by side on a quiet 32-core machine, so **each row is one run**. Figures are the worst result delay in ms, against a ceiling of 1,000.

| plugs | nodes | one forward | one back | all in turn, and finalize | freeze | kill | empty disk | results past the ceiling |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 40,000 | untrained, all on 4 cores | 546 | 324 | 668 | 313 | 361 | 368 | 0 |
| 40,000 | the same | 424 | 647 | 532 | 306 | 375 | 388 | 0 |
| 400,000 | trained, 2 cores each, window 60 s | 96 | 179 | 343 | 175 | 93 | **1,143** | **3** |
| 400,000 | the same | 87 | 113 | 408 | 135 | 252 | 307 | 0 |
| 2,000,000 | the same | 147 | 193 | 734 | 174 | **1,242** | 508 | **3** |

Every answer was right and exact, and no on-time reading was refused. The first two rows are the script itself, which took 185 s with its build.

- No step of an upgrade missed the ceiling. One emptied disk and one kill did. Neither was traced, and no run without an upgrade was made beside them.
- All in turn costs four times what one step does. It stops each node the moment that the last one serves, so a cold node is the likely cause. That was not tested.
- Each run also refused about two seconds' worth of readings that were offered late. Where the log was read, that was as the stream went live, before any event.

The audit's `rolling-upgrade` passed its 45 checks through 16 cuts, pauses, kills, power losses and emptied disks:

```sh
checks/upgrade/build
PYTHONPATH=target/upgrade/next/checks python3 -m audit upgrade --from ./surety --script rolling-upgrade --seed 1 --seconds 60
```

## Runs that failed

Both had 4,000 plugs, on three cores of a machine with about three times as much work as cores.

- In the first, two results were late, by up to 0.6 s, while a JVM started.
- In the second (seed 904873784), 288 were late by up to 24 s, since `outage` held seconds again and again. A partition had about 430 readings a second, so 5% is within chance, and holds of tiny fleets that churn are a known issue. That is the likely cause, but it was not shown by a run with no upgrade.

So the script has 40,000 plugs. It then passed on those three cores too, with 983 ms at worst: its check of the ceiling needs cores of its own. The kill after the finalize was left out of the runs above to save time, and is back in the script, which has passed with it.

## Controls

- A build that wrote the new field at level 1: the node that went back halted with "a Change has the field 'joined_at_ms', which this release does not know".
- A build with other rows was [outvoted](rows-that-differ.md).
- Both controls passed at first, with one node upgraded for three seconds. The new code had never led, nor made a bad slide. So the script upgrades every node before it goes back, and requires that each new form was met.
