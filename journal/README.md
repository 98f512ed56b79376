# The journal

Why Surety is built as it is. An entry gives a problem, the options that were tried with their numbers, and what failed.
Each tells of the code at its time, and a later one may overturn it: [the manual](../README.md#documentation) has today's product. A commit hash that is named here is in this repository's history.

| folder | holds |
| --- | --- |
| [decisions/](decisions/README.md) | One entry for each design decision |
| [measurements/](measurements/README.md) | Timings, large runs, and checks of the product and its tests |
| [bugs/](bugs/README.md) | Bugs that taught something, with their causes |

## Where to start

| question | entries |
| --- | --- |
| How is a day's median exact? | [Value-range counts](decisions/value-range-counts.md), [a value index](decisions/value-index.md) |
| How is a rank error proven? | [Proven bounds](decisions/proven-bounds.md) |
| Why does a fault cost so little time? | [Pulled feeds](decisions/pulled-feeds.md), [taking over at the close](decisions/takeover.md) |
| Why is an old disk safe? | [The old-disk guard](decisions/old-disk-guard.md), [directory tokens](decisions/directory-tokens.md) |
| When does a second wait for its backlog? | [Keys that owe](decisions/keys-that-owe.md), [declared progress](decisions/declared-progress.md) |
| What does a reading cost, and what stands in the way? | [Numbered batches](decisions/numbered-batches.md), [dense seconds](decisions/dense-seconds.md), [where the time goes](measurements/where-the-time-goes.md) |
| How is it tested? | [The simulation](decisions/simulation.md), [the audit](decisions/audit-scripts.md) |

Numbers such as B33 or J12, in some entries, belong to a list of bugs that was not kept.
