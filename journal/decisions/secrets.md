# Certificates before there is a cluster

## The problem

`surety init` should make all that a real cluster needs, but it talks to nodes, and a node cannot listen until it has a certificate.

| option | why not |
| --- | --- |
| Nodes start open, and `init` sends them their keys. | No copying, but whoever reaches a node first owns it, and keys cross the network unprotected. |
| Nodes share a join secret and ask an authority for certificates. | The secret must be copied just as a directory must, and it needs a protocol of our own. |
| One command makes the files, and another forms the cluster. | The hosts are typed twice, and must agree. |
| **One command makes the files, waits for the nodes, then forms them.** | Chosen. It replaces nothing, so it can be run again. |

Tokens are files and not catalog entries, because they must guard a node that has no cluster yet, or no majority. The price is a rolling
restart to change one. Nodes hold only hashes, and no salt is needed for 256 random bits. Bouncy Castle only makes certificates.

## What TLS costs

`surety bench steady --window 20 --seconds 40`, 400,000 plugs, with three nodes and the sender on five shared cores, alternated.

| | nodes' cores | result p99, ms | acknowledgement p99, ms |
| --- | --- | --- | --- |
| no TLS | 1.08, 1.09 | 162, 159 | 99, 89 |
| the JDK's TLS | 1.16, 1.21 | 212, 203 | 123, 99 |
| BoringSSL, one run on a later commit | 1.26 | 197 | 112 |

Handshakes are the larger cost. With 9,000 homes reconnecting at once over TLS (the method is in [mqtt.md](mqtt.md); one run each):

| the nodes' TLS | all back after | refused as late | nodes' cores | resident, MB |
| --- | --- | --- | --- | --- |
| the JDK's | 36.7 s | 1,527,000 | 3.4 | 5,467 |
| **BoringSSL, through Netty** | 26.8 s | 881,000 | 2.9 | 3,715 |

We expected far more from BoringSSL, and it did nothing for the steady job. The homes' own handshakes use the JDK's TLS on the same five
cores, which probably hides much of the gain. It stays for the reconnection, on that thin evidence. [mqtt.md](mqtt.md#the-whole-fleet) has the later
profile, with 60,000 homes.

## Your own authority, and shared names

The obvious way to use a company's authority is to put its files in place of `ca.pem` and `node.pem`. But a node accepts any peer that its authority has
certified, so every server in the company could then join as a fully trusted node. A second certificate, shown to clients only, avoids that, and needs no
client-authentication purpose either.

Trying it with OpenSSL as a user would showed two faults. A node started with a key that was not its certificate's, since Netty does not compare them;
it now shakes hands with itself in memory first. And a secured node on loopback refused its own shared name as a `Host`.

Shared names are kept in a file, so that a node added a year later is not the one that fails behind the balancer.
