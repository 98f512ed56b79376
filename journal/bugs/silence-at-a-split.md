# A silence that began just before a split's handover was not held

**Found by** an independent check of clients' records under faults.

**How it showed.** Fleets of 8 to 50 readings a second went silent for 30 s, as their partition split. Their backlog was `late` for 28 of those seconds. Twins that did not split lost nothing.

**Cause.** A silence is five low seconds in a row, and a parent saw only its own. So it [did not wait](backlogs-that-are-not-held.md) on a run that reached its fence, and closed its last seconds empty.
The children imported those as usual gaps, which raised the length that a silence must have, and each further empty second raised it again.

**Fix** (94bcea9a). The parent sees past its fence. While one of its seconds waits, its leader asks the partitions that have its keys for their counts, and logs the sum (`Lookout`, `Sequel`).
`Silences` then judges a run as if there had been no split. A second that nobody has reported is low, but not surely so: it makes the run wait, and cannot make it a silence.

**The same mistake elsewhere.** The new tests showed three more ways in which the fence cut a silence.

| | fix |
| --- | --- |
| A silence ended under five seconds past the fence, so no child found it. A slow backlog lost those seconds. | The parent's question says where its silence ends. |
| A backlog that is sent newest first reaches the children first, so the parent saw no sign that the rest was coming. | Gains in the reported counts keep its seconds open. |
| A child looked for no silence until its imports were in. By then a backlog in any order could have broken the run. | It looks at its own seconds as they come due. |

**Not built.** Leaving the empty seconds that end an import out of a child's usual count, which would still lose the parent's last four.
Holding any run that reaches the fence was the first version of these rules, and stopped results for 15 minutes over one missed second.

**Cost.** A parent whose last second is low waits for a round of its children's answers, and for as long as they are down. While it holds, it and each child log up to four more entries a second.
Its snapshot has up to 200 more counts.

**Tests.** `SilenceAtFenceTest` has a real parent and children, and silences that begin from five seconds before the fence to one after. 27 of its 39 cases failed without the fix.
So did `SplitInHoldTest.aSmallPartitionSavesTheBacklogOfASilenceThatBeginsInItsLastSecond`, in a whole cluster. `ShortSecondsAreHeld` no longer excuses a silence that crosses a fence.

## A short silence whose backlog came at once, newest first

**Found by** an independent test of that fix. It lost up to four seconds in 6 of 8 split streams, and none in their twins. The silence was 9 s, under a lateness of 5 s.

**Cause.** A run that is not all due becomes a silence only when a later reading is seen while the run is whole. The parent asks every 200 ms or more, and the backlog broke the run in between.

**Fix.** Where the order cannot be seen, `Silences` assumes the one that loses nothing.

- When a run that waited to see is broken, its newest filled second counts as the first to have come.
- A parent whose own second broke the run decides only on a whole answer to a question that it asked afterwards.
- A parent whose last second is partial asks from the fence on, and not only once it holds. Otherwise its first answer would have many seconds at once, and every missed last second would be a silence.

**The same mistake elsewhere.** We took it for a fault of splits, but new twins lost up to four seconds too.

| | fix |
| --- | --- |
| One request had the live second and the newest of the backlog, so the run was never seen whole. | The first rule above, which knows nothing of fences. |
| A fleet of 30 to 50 a second had its silence found, but closed as soon as under five seconds were left. The gains that should have kept it open were in seconds that were not yet due, and were not noted. | `Holds` notes them, due or not. |

**Not built.** Having children say when each second filled. A second is low by the sum of all children, so each would need its whole history of gains, and their clocks would have to agree to the millisecond.
A wait of one lateness after any broken run would lose the rest of a steady fleet's backlog that stops for longer, which a twin saves.

**Cost.** Two more things pass for a silence: a missed second whose sender then stalls for five and catches up in one batch, and a missed last second whose children give no answer for five.
Either delays results by about the lateness, or by `outage.lateness` in a steady fleet of under ten readings a second. A parent whose last second is partial asks for up to one lateness longer.
A snapshot is 16 bytes longer, and a logged answer 8.

**Tests.** 53 new or marked cases of `SilenceAtFenceTest` and `OutageTest` failed without the fix. Without the second rule 35 fail, and without the third 6.
`aMissedSecondWaitsOnlyUntilTheChildrenAnswer` took the children down when they would now have answered. It now does so before they can, and its old course must close on time.
A second reader found that weaker: no test has children that return with several full seconds, which now passes for a silence.
On three real nodes, 7 of 9 split streams and 4 of their 9 twins lost readings before the fix, and none after it.

**That cost is a bug too.** An independent test showed it with no fault: a gateway that uploads once in each lateness was held after one missing reading, for all of `outage.lateness` in a steady fleet of eight. Nothing was lost.
We tried noting the silence only if a low second is still left. That passed every test and let a thin second go, but not a missed one. It would also close a silence's partial first second when only that is still to come, which loses readings.
The two look the same when the batch arrives, and a delay is the lesser harm, so the rule stays. `OutageTest.oneThinSecondIsNotHeldThoughTheNextSixComeInOneBatch` is expected to fail.

**Still open,** with or without a split. A run is judged only once its first second is due. If a backlog has begun to come by then, newest first, and has left under five seconds, those are taken for chance and close on time.
No fix has been tried. It would have to look for runs among seconds that are not due, where a sender may use any order, and `OnlyShortSecondsAreHeld` forbids such a hold.
`OutageTest.aSilenceSavesTheRestOfABacklogThatBeganToComeBeforeItWasDue` is expected to fail.

## A backlog in which one request overtook the first

**Found by** an independent test of the fix above, with no fault or split. The code before had it too.

**How it showed.** After a silence of 7 or 9 s, swapping the first two requests of the backlog lost one second as `late`. Sending the fourth first lost two or three.

**Cause.** The first second only waited to see. A reading in one of the next four broke the run, so it closed just as its backlog began to come.

**Fix.** A sender that is merely slow keeps to the lateness. So a run that has lasted long enough is a silence if what breaks it is a second that was already due. It costs a hold only where a reading came past its lateness.

**Still open** if the overtaking second is not yet due, as the fourth is after 7 s. That is exactly what a slow sender that missed three seconds sends, and those must not be held.

**Tests.** The three cases of `OutageTest.aShortSilenceSavesABacklogOfWhichADueSecondOvertakesTheFirst` failed before. Its twin with a second that is not due is expected to fail.
