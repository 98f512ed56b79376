# What the fixes cost, and how they were checked

## Speed

`657357e` and `fd30e240` ran alternately, three times each, on an otherwise idle machine with no AOT cache:

    ./surety bench faults --node-cores 2 --window 120 --faults 6 --seconds 40 --check-homes 6000 --seed 7

| | `657357e` | `fd30e240` |
| --- | --- | --- |
| median result delay, ms | 39, 41, 39 | 52, 48, 50 |
| worst result delay, ms | 244, 263, 279 | 261, 251, 227 |
| cores, restarts included | 1.83, 1.89, 1.89 | 2.00, 1.96, 1.94 |
| wrong, delayed or refused | none | none |

So a result takes about 10 ms more, and the nodes about 4% more CPU. The likely cause of the first is [the second commit of each live result](../bugs/late-commits.md); the fixes were not timed apart.
The runs are short, with a two-minute window. MQTT and Kafka were not timed.

The same comparison was repeated on `663d67cd`, with the new order of work, eras and spills:

| | `657357e` | `663d67cd` |
| --- | --- | --- |
| median result delay, ms | 39, 37, 37 | 47, 49, 45 |
| worst result delay, ms | 199, 463, 245 | 246, 231, 207 |
| cores, restarts included | 1.93, 1.80, 1.83 | 1.91, 2.00, 1.88 |
| wrong or refused; exact results delayed | none | none |

Those fixes added nothing that three runs can show. Nor did those up to `f8ce26f5`, for the delay: it went from 35-38 ms on `657357e` to 47-48 ms, and the cores from 1.77-1.87 to 1.98-2.05.

Healthy and flat out, `657357e` and `ad5e8851` ran alternately after `surety train`, with `--node-cores 2 --check-homes 6000 --window 600 --seed 7`. The two scenarios ran side by side, on eight cores each.

| | `657357e` | `ad5e8851` |
| --- | --- | --- |
| `steady --seconds 120`: median result delay, ms | 23, 23, 25 | 26, 27, 28 |
| its p99, ms | 41, 40, 43 | 46, 48, 59 |
| cores | 0.73, 0.71, 0.69 | 0.72, 0.73, 0.73 |
| `flat-out --seconds 900`: million readings a CPU-second | 2.32, 2.40, 2.18 | 1.84, 1.71, 1.83 |
| its median acknowledgement, ms | 165, 163, 169 | 271, 293, 267 |

**So flat out the nodes save about a fifth less.** My guess is [the client's smaller batches](../bugs/cold-start-and-many-partitions.md), but no fix was timed alone. These runs replace the README's figures for the full hour,
which were a p99 of 55 to 77 ms (45 to 58 ms for acknowledgements), 0.7 to 1.0 cores, and 1.8 to 2.5 million readings a CPU-second.

## An audit needs idle cores

The first whole run of `.ci/run` on these fixes shared its 32 cores with other work, at a load average near 190. Two of ten `faults` seeds failed, with both `wide` seeds and `scaling`.
Those that were looked into had batches with no verdict for minutes, and the checks then took saved readings for unknown ones. Most also failed `recovers_after_healing`, with leaders resigning over and over, which is the known collapse on saturated machines.
We could not tell that from a regression by reading, so `wide` and `contracts` were run again, unchanged, on `5c1bb617` with first call on the CPU. All five runs passed.
It [happened again](an-audit-short-of-cores.md), and the audit now has more cores for each cluster.

## Fixes that needed fixing

Independent tests of the first fixes found four new faults, all at the edges: [the repeated hour](../bugs/misread-files.md), [a quote in a body that pauses](../bugs/stray-quote-in-a-pipe.md), and [two in MQTT's stamps](../bugs/arrival-resends.md).
Each came of a rule that was fitted to its first script. They also found that a Java writer which stays open across the upgrade takes no new route, and that a replay's notes move, since stream ids now carry their cluster's mark. Those two are upgrade steps in the changelog.

A later test found the worst: [a fix for restored backups erased intact disks](../bugs/abandoned-history.md). It was undone.

The later fixes went the same way. Independent tests found new faults in those for [holds](../bugs/backlogs-that-are-not-held.md), [spills](../bugs/backlog-past-the-heap.md), [resends](../bugs/arrival-resends.md), [restores](../bugs/abandoned-history.md) and [drains](../bugs/what-a-cluster-can-hold.md), and several of them lost readings that the release kept.
The project's own tests and seeds had passed on each. Comparing every find with the release told a regression from an old bug, and was the most useful thing that those tests did.

The fixes after 1626841e were not timed. Those that removed a plain mistake held, as MQTT's did. Those that guessed at what a file or a sender meant took up to four tries:
[the repeated hour](../bugs/repeated-hour-without-a-turn.md), [stray quotes](../bugs/three-more-misread-files.md) and [large sends](../bugs/large-send-on-a-shared-writer.md). What ended each was to keep the old rule wherever the bug did not show. Their last changes were checked with the finders' scripts alone.

Maven skips the linter for a module whose classes are up to date, so a lint run after a test run proves nothing. `.ci/run` lints a fresh copy.

`SmallHeapTest`'s small stream failed twice on a check of its own setting: the room left at one instant, which any change to a run's course shifts. I first widened the bound from 200 bytes to 960, and the next change gave 1,157. It now takes the least room over the run, under the old bound, and still fails if partitions keep no share.
