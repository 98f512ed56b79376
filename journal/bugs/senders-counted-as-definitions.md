# Senders counted as definitions

**Found by** two testers. 8,192 senders with long ids made every manifest and regrouping query fail, and 50,000 made `/health` fail. Senders that came and went made `surety backup` fail.

**Cause.** The roster is a field of a stream's entry, which the size of the definitions counted and a backup compared. Nothing limited the senders of all streams together.

**Fix.** Both leave the roster out. All senders together may take 4 MiB, which any one stream's fit in.

**Left.** The controller's report, which `/health` waits for, still lists them.

**Tests.** `DeclaredProgressTest.sendersWithLongIdsLeaveTheRoomForDefinitions`, and `aBackupIsTakenWhileSendersEnrol`.
