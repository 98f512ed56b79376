# An old directory waits for its cluster

## The problem

A node rewrites `identity` at each start, so that an earlier release keeps off a directory that has changed. One node that was started on a new release, in a cluster of the old one, could therefore neither join nor go back.

## The rule

A directory with an older `identity` is left alone until most control nodes have been heard in this release's protocol, or a node that is past that point answers. Once most have been heard in another protocol, the node exits. With neither fact, it waits and says why.

On real nodes, one of three of 0.3.1 was started on the new build. It exited after 1.9 s with every file's checksum unchanged, and served again on 0.3.1.

| option | why not |
| --- | --- |
| Listen for a few seconds, and go on if no old node speaks | Silence is no fact. A node that is tried first, or is cut off, would be changed. |
| Exit at the first old message | One forgotten node would stop the upgrade of all the others. |
| Wait for most members | Every node would ask every other, and a stale list of members is likelier than a stale list of control nodes. |

The cost: a cluster that has lost most control nodes for good must have them removed before it is upgraded.
