# A session that had gone back swallowed a new reading

**Found by** an independent test of the operator's tools.

**How it showed.** Ten meters were between PUBREC and PUBREL when the directories were copied. After going back to the copies, 30 new pulses were acknowledged and 20 counted. A survivor of two lost machines did the same.

**Cause.** The session had forgotten the release. It took an equal message with that id for a resend, even with no DUP flag, since some libraries set none.

**What cannot be had.** In one history the disks go back, and a meter sends a new, equal pulse. In the other they are only stopped for as long, and a client resends without the flag. The disks and the bytes are the same, and the counts must differ. So it is if the new pulse's first send is lost, and the second has the flag.

| option | why not |
| --- | --- |
| End the sessions whenever they may have gone back | Any start of all nodes may be from copies, so a loss of power would double every message in flight. |
| Demand the flag for every older message then | The same, for each library that sets none. That is far more common than going back. |
| Demand it only where a close says that the PUBREC was sent | When all nodes stop together, that close may not be committed. |
| **Demand it for ids up to 32** | Chosen. |

**Fix.** Each command carries an era: the control group's resumptions plus the removed nodes. When it changes, every message that is held may have been released. A client that takes the lowest free id meets such a message at once, and its ids stay within its window. One that counts up is there for 32 of 65,535 messages.

The limit is a judgement between two errors, and it applies only to messages from before the change.

**Cost.** A client that breaks the standard by resending without the flag, with a low id, doubles that message across a start of all nodes or a removal. So it does if a controller restarts so fast that it is elected again before it has joined, which the first form of the test showed.

**Left.** After going back, a new message is still swallowed if it equals the forgotten one, and has either the flag or an id above 32.

**Test.** `SessionGroupsTest.afterAllRestartAnIdThatIsSoonReusedNeedsItsDupFlag` failed before. Three marked tests beside it show the cost and what is left.

**Why it stays.** An independent test showed that cost on real nodes: 3 of 3 such resends counted twice, where they had counted once. The old bug was worse, since it lost acknowledged readings of clients that keep to the standard.

## The limit of 32 is gone

That limit was a guess, and it was wrong on both sides: it doubled resends after a plain restart, and still swallowed readings. The two histories above are alike only in the bytes of the files. The files themselves differ, since one set is a copy.

**Fix.** Each group of sessions has an era in the map, which rises on two facts:

- A removal finds that the group has lost the logs of a majority. The same finding gives a stream its `gap`.
- The control group starts again under a controller whose directory is a copy. At each join a node makes an empty file in `seal/`, named after its own inode and time of birth. No copy of it matches its name.

In a new era the group forgets every message, whatever its id or flag. Otherwise it forgets none. The seal is renewed only after the join, so a crash before the era is committed loses no evidence.

| option | why not |
| --- | --- |
| Have the operator declare every return to copies | Those who follow the manual of 0.3.0 would lose readings silently. It remains for snapshots below the file system, which keep inodes. |
| Note the directory's own inode | `cp -a copy/. dir` and `rsync` keep it. |
| Note a file's time of change | `chown -R` changes it, as some container platforms do at each start. |
| Let each replica decide by its own seal | Moving one node to a larger disk would forget messages, though nothing went back. |
| In a new era, still trust the DUP flag | A new pulse whose first send was lost has it, and would be acknowledged and dropped. |

**Cost.** A message that is in flight counts twice if all nodes stop and the first controller then starts on a copy, though the original never ran again. So it does after a removal whose survivor happened to have everything. 0.3.0 counted those once. No copy can know whether its original ran on, and no survivor what the lost nodes committed, so we take the side that drops nothing. A join costs a few forced renames.

**Left.** A return to block snapshots, or to copies that 0.3.0 made, is seen only if the operator breaks the seal.

An independent test of this fix found two faults. A return to the *original* directories, after a run on copies, is not seen either, so the manual now asks for the step every time. And that step was `mkdir -p DIR/seal/broken`: run as root, it kept every node from starting, since a user cannot move root's directory. It is now a plain file at the top.
0.3.0 leaves that file in place, so after an undone upgrade it doubled messages at the next one. The manual now leaves the step out there.

**Open at first.** Moving one stopped node's directory is enough to double messages, if that node becomes the first controller. The others' whole seals would show that nothing went back, but the controller decides before it has heard from them. It now [goes by their seals too](one-moved-directory.md).

**Tests.** In `SessionGroupsTest`, the three marked cases now pass, as cases of `aResendIsKnownAfterAllRestart` and `aNewMessageCountsOnceAfterItsIdsReleaseIsForgotten`. The test that demanded the flag after a restart went with its rule. `aResendIsKnownAfterAllNodesMoveToCopiesAtOnce` is marked, for the cost. `HostDiskTest` tries the seal with a real `cp -a`. The model fails with `AN_OLD_SESSION_IS_TRUSTED`.

With the era ignored, the cases of going back fail. On real nodes, all 30 new pulses count after copies and after a removal, and six resends count once each after a restart.
