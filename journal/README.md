# The journal

Why Surety is built as it is. An entry gives a problem, the options that were tried with their numbers, and what failed.
Each tells of the code at its time, and a later one may overturn it: [the manual](../README.md#documentation) has today's product. A commit hash that is named here is in this repository's history.

| folder | holds |
| --- | --- |
| [decisions/](decisions/README.md) | One entry for each design decision |
| [measurements/](measurements/README.md) | Timings, large runs, and checks of the product and its tests |
| [bugs/](bugs/README.md) | Bugs that taught something, with their causes |
