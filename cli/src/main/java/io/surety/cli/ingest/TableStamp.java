package io.surety.cli.ingest;

import io.surety.api.ClusterStatus;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The one time that a load gives to a table's rows that have none, so that they all take effect together. */
public final class TableStamp {
    /** A slow load, into nodes that have just started. */
    private static final long BYTES_PER_MS = 1_500;

    private static final long START_MS = 1_000;

    private TableStamp() {}

    /** The table's clock. Under the wall's it is put forward, within {@code ahead}, if the load may outlast the lateness. */
    public static long timeMs(ClusterStatus.StreamStatus table, StreamSchema schema, List<Source> sources)
            throws IOException {
        BigDecimal now = table.now();
        if (now == null) {
            throw SuretyException.unavailable("this node does not know the clock of " + table.name() + " yet");
        }
        long loadMs = START_MS;
        for (Source source : sources) {
            loadMs += source.live() ? 0 : Files.size(Path.of(source.path())) / BYTES_PER_MS;
        }
        long leadMs = table.clock().equals("wall") ? Math.clamp(loadMs - schema.latenessMs(), 0, schema.aheadMs()) : 0;
        return now.movePointRight(3).longValue() + leadMs;
    }
}
