# Levels

## The problem

Every upgrade so far stopped the cluster, since each release had its own wire version and dropped the others' messages. Worse, JSON's unknown fields were dropped in silence, so an old controller would have erased a new release's state. The upgrade from 0.3.1 still stops, so 0.4.0 needs no second set of rules. It needs whatever lets the next release run beside it.

## What was chosen

One number, which only rises. Only a committed level is ever passed on, so a node may take the highest that it finds anywhere: in its `identity`, its map, or the envelope of any message from a member that has joined. That one rule covers a directory that missed the upgrade, an empty node, a restored cluster, and a commit that a removal gave up.

| option | why not |
| --- | --- |
| List each member's release in the map at its join, and finalize from that | A node that has just gone back is listed as new until it joins, and one that is down as whatever it last ran. Asking every member, and committing only if their generations are unchanged, acts on a fact and adds nothing to the map. |
| Learn the level only from the map | A node that was left behind cannot parse that map, so it would loop on "malformed" and never say why. |
| Refuse old nodes at their join | It is not needed: such a node exits at the first message, before it can ask. |
| Hold every start until a peer has confirmed the level | It would slow each restart, and a lone survivor could not start for `surety remove`. So an old release on a directory that *missed* the finalize writes its usual files, in the old forms, before it hears and exits. With a finalized or an empty directory it writes nothing. |
| Form a cluster of mixed releases at the lower level | More rules, for a case that nobody needs. It is refused. |

A node that goes back just as the upgrade is finalized either stops the commit or exits. `LevelTest` tries nine moments.

## Strict readers

Unknown JSON fields and bytes left over in a call are now errors. That found three things at once:

- A restore's offer wrote a `BitSet` as `{"empty": ...}` and read it back as empty. It now leaves the field out.
- Jackson wrote `FeedId.isDerived()` as a field. Only a record's components are written now.
- Earlier releases stored fields that have since been given up, such as the map's `joins` and most of 0.2's `provenance`.

For the last, a list of retired names was the first idea. A comparison of all five releases' records found two, but could not see renamed records, and a miss would keep a user's data from opening. So data from before levels is read as before, by its version.

A plan with a later version, a keyed checkpoint with a later number, a control command of an unknown kind and a backup of a later level were all accepted. Each is now refused. The backup's steps had the version of 0.3.1 although the control state had changed, and now have 3.

## Containers

The JVM already sizes its heap and counts its cores by a container's limits. What was missing was the idle share, which came from the host's cores: under a quota on a quiet host, background work would have used up the node's time and had it throttled. It is now also bounded by what is left of the quota. That is tested on files like the kernel's, and has not been run under a real quota.

The JVM keeps a name's address for 30 s, and a failure for 10 s. A pod that returns at a new address would have been unreachable for that long, so nodes keep both for 1 s.
