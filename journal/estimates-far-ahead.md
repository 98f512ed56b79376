# Estimates stopped ten minutes past the last close

An independent test of contracts declared `lateness: 11m` and a median within 2 s. `apply` took it, and every result came a minute late, for good. Voltline's fallback likewise ended ten minutes into a hold that may last fifteen.

A range's owner refused any estimate more than 600 slides past its ring, to bound its work. But the work follows the open slides that lie in the window, and not the distance: a minute's window needs 60 of them however far ahead it is. The bound now counts those, and is 1,200, which covers Voltline's hold with room to spare.

**Still open:** a window and a lateness, or hold, that are both over 20 minutes. An estimate reads every open and every expiring slide afresh, so with no bound a day's hold would keep a worker for minutes each second. The mend is an overlay that moves on from the last one, which was not attempted. Refusing such a contract at `apply` would not help a hold, and would stop stored manifests from being applied again.

**Tests.** `LongLatenessTest`: two cases failed before, and the open one is expected to fail. **Cost.** In a hold of 10 to 20 minutes, owners go on spending CPU on estimates where they used to refuse.
