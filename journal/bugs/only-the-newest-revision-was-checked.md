# Only a task's newest revision was checked

A tester found two bugs.

- A revision before the manual clock had started replaced the old one at once, and nothing compared them. A reader that took `net` from an equal `gross` went on doing so, labelled `exact`.
- While a revision warmed up, exact tasks with no fallback gave approximate results. The manifest's checks see only each task's newest revision.

**Fix.** `Readers` checks every revision that may still give results against all that it may still read: shapes, quality, ceilings and lateness. It runs again after a switch is called off, since an earlier revision then serves on. That was a lead of the tester's, and it was real. It refuses only what the change itself breaks, so that what 0.4.0 let through blocks no other apply, and it leaves out a fresh start, which must not be refused.

A running one-off query no longer makes a revision get 409, since it reads only closed seconds.

**Cost.** Making an input approximate, and revising its reader to inherit, now takes two applies under the wall clock.

**Tests.** In `ReadersTest`: `aRevisionBeforeTheClockStartsMustSuitItsReadersToo`, `soMustOneThatServesOnBecauseItsSuccessorIsCalledOff` and `everyRevisionThatServesKeepsItsContract`.
