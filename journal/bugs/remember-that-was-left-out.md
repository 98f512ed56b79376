# A manifest that left out `remember` deleted saved readings

A tester had `remember: 7d`, and applied a manifest without that line. It got 200, and day-old readings were gone within seconds.

**Cause.** A stream keeps readings for the longer of `retain` and `remember`, but `RetainCuts` looked only at `retain`.

**Fix.** A lower `remember` needs `give_up` too, if there are closed seconds that neither it nor `retain` would keep.

**Cost.** Shortening `remember` on a stream that has run for longer than the new value now takes `--give-up`. The simulated operator passes that when it changes a stream.

**Test.** `TermsChangeTest.leavingOutRememberDeletesNoReadingsUnasked`.
