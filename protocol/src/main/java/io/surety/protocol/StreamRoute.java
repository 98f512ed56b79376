package io.surety.protocol;

import java.util.List;

/**
 * What a sender needs to reach a stream.
 *
 * @param id never reused, even by a later stream of the same name
 * @param leaders for each partition, the binary-protocol host:port of the node believed to lead it. Any node takes
 *     any partition's readings; the leader saves a hop.
 * @param nodes the binary-protocol host:port of every node
 */
public record StreamRoute(long id, StreamSchema schema, List<String> leaders, List<String> nodes) {
    public int partitionCount() {
        return leaders.size();
    }
}
