package io.surety.cluster.past;

import io.surety.cluster.services.NodeServices;
import io.surety.dataflow.feed.Mark;
import io.surety.ingest.past.PageRows;
import io.surety.ingest.past.Place;
import io.surety.ingest.past.Wanted;
import io.surety.ingest.replica.Partition;
import io.surety.mesh.Defects;
import io.surety.platform.Clock;
import io.surety.platform.Platform;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;

/** A replica's side of a read. Used on the replica's loop. */
public final class PastPages {
    /** A page holds its worker, disk reads included, for about this long. */
    private static final long PAGE_MS = 3;

    private PastPages() {}

    public static PastCalls.Closed closed(Partition partition) {
        return new PastCalls.Closed(partition.closedThrough(), partition.hold() != null);
    }

    public static PastCalls.Page page(NodeServices services, Partition partition, PastCalls.PageRequest request) {
        Wanted wanted = request.wanted();
        Mark mark = services.control().mark(request.blocks());
        if (mark == null || partition.closedThrough() < wanted.through()) {
            throw SuretyException.unavailable(
                    "node " + services.links().self() + " has yet to close slide " + wanted.through());
        }
        long floor = Math.max(mark.floor(), partition.floor());
        long putOffMs = services.pace().restBeforeReading(request.brief());
        if (request.place().after() < floor || putOffMs > 0) {
            return new PastCalls.Page(floor, request.place(), new byte[0], putOffMs);
        }
        Platform platform = services.links().platform();
        Clock clock = platform.clock();
        long endMs = clock.monotonicMs() + PAGE_MS;
        PageRows rows = new PageRows(schemaFor(partition, wanted), () -> clock.monotonicMs() >= endMs);
        Place[] next = {request.place()};
        byte[][] encoded = new byte[1][0];
        Runnable fill = () -> {
            next[0] = Defects.containRead(
                    platform, request.blocks(), () -> partition.readBack(wanted, request.place(), rows));
            encoded[0] = rows.batch().encode();
        };
        long restMs = services.pace().restAfterReading(platform.cpu().timeNanos(fill, true) / 1e6, request.brief());
        return new PastCalls.Page(floor, next[0], encoded[0], restMs);
    }

    private static StreamSchema schemaFor(Partition partition, Wanted wanted) {
        StreamSchema schema = partition.blocks().schema();
        return schema.withCoded(schema.nullable().stream()
                .limit(Math.max(0, wanted.columns() - schema.requiredColumns()))
                .toList());
    }
}
