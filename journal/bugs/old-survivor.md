# Two recoveries from two lost machines never ended

**Found by** independent tests of the operator's tools and of the core. With the manual's steps followed, three nodes stayed at 503.

**A split's parent.** Its survivor had missed the split. It gave up its readings as far as its fence, but that was compared with the slide that its children had closed, so it gave them up again every 4 s. Stopping the comparison at the fence (`9fe3fab4`) ended the wait, on real nodes too. But the survivor's log has no fence, so by reading it might then take readings past it and lose them. That was not ruled out, so the change was undone. It is back, now that [the fence is put back first](../decisions/lost-fence.md).

**A survivor below the floor.** It had been down for longer than the stream keeps blocks, and had dropped its own. The controller first asks a copy for its traffic, which read the last four blocks and threw. That now skips blocks up to the floor.

**Test.** `OldSurvivorTest`, whose cases all failed before. The second's script now passes on real nodes.
