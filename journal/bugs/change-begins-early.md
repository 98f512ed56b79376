# A change began before its slide, and a second passed both limits

**Found by** an independent test that checked a record of clients' requests, and by seed 9301673 of the redesign.

**How it showed.** With two of five nodes cut off, a lower `max_rate` refused readings up to three slides before the one that the reply named.
After a longer cut the reply was 503, and the next said `unchanged`, with no slide. With `max_rate` going from 210 to 209 during a pause, a second held 213.
Two controllers in turn then halted with `no bound for 213 present and -3 missing`.

**Cause.** A partition took up new terms at the slide that was asked for, whenever it heard of them. The controller only recorded afterwards from where all had done so.
In between, some had the old share and some the new. Shares are rounded by their place in the hash range, so a mix can pass either limit by a reading a partition.
The docs had been changed to admit the early start (`earliest_slide`), and the simulation and the audit to accept either limit. The model gave its two partitions equal shares.

**Fix.** New terms are tentative. A partition that knows them takes the lesser share and refuses only by the higher limit. It neither saves nor refuses a row that is late by
one lateness alone. All of that is right whichever terms the slide ends up with. Once every partition has committed them, the controller settles their first slide past all that was used before.
So each slide has one limit, and the reply names the slide. An `unchanged` reply names that of the last change, for contracts too. `earliest_slide` is gone.
A root that finds more readings than its limit allows proves no bound, and does not halt: a deposed controller can lack a raise.

| considered | why not |
| --- | --- |
| Add the partition count to the rank bound, or sum the two limits | It ends the halt, but the second still passes its limit. It is kept only for changes that an earlier release stored. |
| Shares that never fall as the limit rises | Stored logs must replay under the old shares, and the change would still begin early. |
| `ahead` by slide too | A raise would leave a gap: rows just past the old horizon refused, and later ones saved. Under a manual clock the gap stays until the clock moves. |

**Cost.** While a fault keeps a change from settling, a row on which the two terms disagree gets 503, and slides close by the longer lateness.
Log entries and snapshots have format 5, and the control group's has 4. Older entries replay by their own rules.

**Tests.** `ChangingTermsTest`, `TermsChangeTest.aChangeThatIsSentAgainNamesItsSlideAgain` and `CatalogChangeTest.aRateThatAFaultDelaysBeginsExactlyWhereTheReplySays`.
`StoredLogTest` replays a log that `657357e` wrote. `LateReadingsAreRefused` and the audit hold each slide to one limit again, and `models/rate-change.pml` has unequal shares.
