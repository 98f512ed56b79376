# `init --secrets` could not be run again after Ctrl-C

**Found by** an independent test of the operator's tools.

**How it showed.** Interrupted between the tokens and `ca.pem`, every later run failed with "ingest.token exists, but the certificate that goes with it does not".

**Cause.** The files were written one by one, and any that existed was taken for the remains of another directory. A node's directory had the same gap, and a file could be left empty.

**Fix.** Each file appears whole, by a rename. Tokens that exist are kept, and what is derived from them is written again. A certificate waits under another name while its key is written,
so the next run can finish the pair and no key is ever replaced. A missing `ca.pem` is still an error once any node has a certificate.

**Test.** `AccessTest.anInterruptedRunIsFinishedByTheNext`.
