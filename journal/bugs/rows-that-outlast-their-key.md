# A key's token saw other homes once a revision had expired

**Found** by a tester of 0.4.0. Revision 1 had plug numbers under the name `home`, and revision 2 corrected that. Once revision 1 was deleted, home 17's token was shown a reader's results that had been made from it, and an alert's row that it had fired.

**Cause.** `OwnKeys` followed only the revisions that were still in the map.

**Fix.** The next revision [remembers how a deleted one was keyed](../decisions/whose-key.md#rows-that-outlast-their-revision), if that differed. Level 1 cannot store this, so there such a revision is kept, with no results, until `finalize`.

**Test.** `TokenKeysTest.rowsThatOutlastARevisionKeepItsKey`, at both levels.
