# Any user could read a data directory

**Found by** reading, in an independent test of the operator's tools. The systemd unit already set the mode, but `surety node` and `cluster up` made directories with 755.

**Fix.** Whoever locks a directory sets it to 700, if other users could enter it. That covers directories made by earlier releases, on any cluster, secured or not.
It leaves alone a directory that is shared with a group only, one that holds other things and was never locked, and one like `/tmp`. If it is not the owner, it logs a warning.

**Cost.** A backup that runs as another user needs the group's access: `chmod 750`.

**Test.** `HostDiskTest.otherUsersCannotEnterADataDirectory`.
