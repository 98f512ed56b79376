# A hold that ran out refused backlog that was 3 s old

**Problem.** An outage of 16 minutes under an `outage.lateness` of 15 lost its whole backlog. Half a minute after the first second ran out, its keys were written off, and all the held seconds closed at once.

**Rule.** Only the seconds that reach their deadlines are given up. Those that were held when the first ran out are still judged by the fleet as it was before, so each stays open until it is filled or reaches its own deadline. A [dropped sender](declared-progress.md) is treated likewise.

**Price.** A fleet that shrinks for good makes results 15 minutes late for 15 minutes, where it did for half a minute. No result is later than before. A power cut with no backlog now waits out the deadlines of its own seconds.

| option | what happened |
| --- | --- |
| Never write keys off | Not built: one departure would make results late for ever. |
| Keep them for the 15 minutes of their arrears | Not built: too long for a short `outage.lateness`, and too short for a long one. |
| For `outage.lateness` and the old 30 s | Built. Splits wait for a hold under `keys: silent`, and seeds 48 and 76 of `--silent`, of the first 100, no longer recovered in time. |
| **For `outage.lateness`, or 30 s if that is more** | Chosen. Nothing changes for a bound of 30 s or less. |

**What is left.** An outage of over twice `outage.lateness` loses its recent backlog too, since by then it has the log of a departure. A sender that goes on declaring its progress has no such limit.

**Test.** `RandomSilencesTest.aSilenceThatOutlastsItsHoldLosesOnlyWhatIsPastTheDeadline`.
