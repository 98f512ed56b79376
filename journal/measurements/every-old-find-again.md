# Every old find, run again

Independent testers left 240 scripts, each of which showed one bug of an earlier build on real processes. All were run on `9966a51a`, shortly before 0.4.0. **None showed a regression.** Alerts, scoped tokens and the doubt `differed` came later, and were not in that build.

| outcome | scripts |
| --- | --- |
| Passed at once | 207 |
| Passed only in a later run | 31 |
| A documented limit: a result that is held up at its commit [says `delayed: false`](../decisions/labelling-doubts.md#limits) | 1 |
| Outdated by a documented break: it binds eight formats, and `SELECT *` now ends with `quality_doubts`. With nine it passes. | 1 |

**The machine was overloaded,** with a load of 100 to 220 on 32 cores, and most runs had a low priority. The 31 were run again, some up to four times, as the load fell or at normal priority. So this shows that the old bugs have not come back, and says little of rare ones.

- Most could not set their case up, since nodes did not start or answer in time. Three had shared their ports. One lacked Mosquitto.
- Two SQL scripts met the statement timeout. That process has the lowest priority, so busy cores starve it.
- One wants results 500 ms past the lateness with a partition down, and failed three times. In a calmer minute this build and 0.3.1 ran it side by side, and both kept all 25 ceilings, at 5.46 to 5.48 s.
- One times a hold under a large median. It had 25 of 39 results late, twice could not set up, and at normal priority had none late.
- A year's backfill printed its pass only as the runner's limit of 1,000 s ran out.
- One took rows that came back as their own `duplicate` for refused ones.
- One gives a result 3 s to load. It passed in a copy that would have waited longer, and did not need to.

**Seen on the way.** With disks of 500 MB, senders once stayed at 429 for 150 s with 253 MB free. In a later run the stream had split, and each of its partitions kept a last file of about 18 MB. Logs are trimmed a file at a time, a quiet one ends only after 4,096 slides, and a low disk must get back to 320 MB. That probably explains the first run, which was not inspected. Three other runs recovered.
