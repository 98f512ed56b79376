# An alert outlived its gap

**Found by** a tester. A key fired, a reading cleared it after the backup, and the cluster was restored. A test had shown the same for rows that differ.

**How it showed.** The key fired again, and went on while its values lay between `clear` and `when`, as `exact` with no label.

**Cause.** A gap or doubt ended with the last window that overlapped it, and an alert's state outlasts windows.

**Fix.** An alert's root writes every listed gap and doubt of what it is made from into each header, unless that had left all windows before the alert's first result. `surety confirm` marks them as confirmed. The mark is a new field, so both begin at level 2. Old gaps then count too.

**What was not built.** A label that ends once every key has been decided anew. A key that only the lost readings had would still be missing until `forget`, so that would be 30 days anyway, and a column in every key's state. Carrying the flaw from header to header would lose it at a revision, and bring it back after a confirmation while a long window held it.

**Cost.** After any stop of all nodes, alerts have the doubt until someone confirms their stream.

**What is left.** A revision that moves an alert to another stream carries its keys over, but not the first stream's labels. A salvage's alert has the gap, but still forgets its keys.

**Tests.** `AlertsTest.itKeepsTheLabelOfALossUntilItsSourceIsConfirmed`, which failed before, and `OddReplicaTest.anAlertThatTheyRaisedIsInDoubtWhileItFires`, which was expected to fail.
