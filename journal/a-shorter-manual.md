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
