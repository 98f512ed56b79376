# Nodes that restarted at each other's addresses never met again

**Found** by two testers of 0.4.0. With names that lagged by 3 s, all three nodes stayed cut off.

**Cause.** A name is looked up only to connect. The wrong node dropped each message in silence, and pings kept the connection open. Also, a failed lookup was cached for 10 s, since `java.security` outranks the system property that was set.

**Fix.** A node closes a connection that has brought only other nodes' or clusters' messages for a second, so its sender looks the name up again. No message changed, so it also frees a sender that runs 0.4.0. The cache is set as a security property.

**Rejected.** Closing at the first such message: a node that replaces another at the same address shares its connections with the pings for the old one. Looking names up on a timer: two resolvers that disagree would break good connections.

**Tests.** `HostPlatformTest.closesAConnectionThatBringsOnlyAnotherNodesMessages`, and `KubernetesTest`, in which two pods swap addresses.
