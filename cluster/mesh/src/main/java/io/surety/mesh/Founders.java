package io.surety.mesh;

import io.surety.api.NodeAddress;
import io.surety.api.Redundancy;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.util.List;

/** What a list of nodes must be, to form a cluster. */
public final class Founders {
    private Founders() {}

    public static void requireFit(List<NodeAddress> nodes, boolean singleMachine, Redundancy redundancy) {
        if (nodes.size() < Redundancy.ONE.voters()
                || nodes.stream().map(NodeAddress::id).distinct().count() < nodes.size()) {
            throw new SuretyException(ErrorCode.BAD_REQUEST, "a cluster needs 3 or more nodes, each with its own id");
        }
        redundancy.requireNodes(nodes.size());
        if (!singleMachine && nodes.stream().map(NodeAddress::host).distinct().count() < nodes.size()) {
            throw new SuretyException(
                    ErrorCode.BAD_REQUEST,
                    "two nodes share a host, so their copies would not be on two machines; give each node its own, or form the cluster as single-machine");
        }
    }
}
