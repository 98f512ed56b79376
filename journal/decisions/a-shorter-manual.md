# A shorter manual

The pages under `docs/` had grown to 41,000 words, against an aim of 22,000. Their sentences were already short, so rewording gained almost nothing. The length was in what they covered.

| step | why |
| --- | --- |
| Mechanisms moved to `docs/internals/`: the exact terms of the rule for holds, spills, placement, the control group, replication, and the formats. | A user had to read past them to find a limit. They are reasons and formats that still hold, so they could not simply go. |
| Holds got one page, from three. Redundancy joined failures, and tables joined joins. | Each had said the same things twice. |
| Tables of options went where `--help` prints the same. | |
| Sentences went that only said that a mended corner now works as anyone would expect. | Each has its test, and its entry here. |

That left 23,400 words for users, 6,200 on the architecture, tests and benchmarks, and 7,800 of internals. **So the whole fell only by a tenth.**
The longest pages for users are HTTP, loading files and the two on MQTT. Nearly every line there is a rule that some program depends on.

## The second attempt

With the new features, `docs/*.md` had 32,700 words. The first attempt had also made it hard to read: sentences had been squeezed until they leaned on words that only the authors knew.

So each page was written again from an empty file, starting from what its reader wants to do and one example. The wrong guess had been that every rule needs a line. A rule was kept if a user must know it *before* meeting it.

| what went | where it still is |
| --- | --- |
| Lists of options | `--help` |
| What is refused, and why | The refusal, which names the cause and the cure |
| Corners of [ambiguous text](doubts-in-text.md), [MQTT resends](replicated-mqtt-sessions.md), [mapped arrays](../bugs/array-items-and-flawed-json.md) and [Connect](../bugs/what-connect-does-unasked.md) | Those entries, and the tests |
| The simulation's checks and the audit's scripts, one by one | Their own folders |
| Every thread, and how a worker divides its time | The code that starts them, and `Worker` |

That left about 19,600 words, with nothing moved to `docs/internals/`. Running the examples that were kept found [two faults in restores](salvage.md#derived-streams).

## For 0.4.0

The user's pages had grown back to 26,000 words, with alerts and tokens still to come and a limit of 25,000. Rewording again gained little. About 1,600 words of mechanisms and test traffic moved to new pages in `docs/internals/`, and the README's table of limits became links to the pages that already stated them. That left 24,600 with the new features. **So the user's manual is shorter, but `docs/` as a whole is not.**

Its commands were then run on real processes, from the release archive and from a clone. All worked as written. Kafka, systemd, containers and the rolling restart were not run. Two things were unsaid: the demo's `fleet_now` needs 21 minutes of readings to keep its contract, and a [copied installation](aot-cache.md#copies) loses its cache.
