# A padded key's resend counted twice across the upgrade

**Found by** an independent test of upgrades.

**How it showed.** `657357e` saved a reading from the topic `home/kitchen /power`. The device sent it again after the upgrade, while its second was open, and the result had the rows `kitchen` and `kitchen `.

**Cause.** This version trims text keys over every protocol, so that one device is one key. Stored keys keep their spaces, so the resend has another identity.

**Not mended in code.** A stored log must replay to the verdicts that it gave, and the release may hold both spellings as two saved readings. Trimming them would make one a duplicate or a conflict after it was confirmed.
It is a consequence of that breaking change, and the changelog now has the upgrade step.
