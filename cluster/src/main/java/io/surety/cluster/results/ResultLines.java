package io.surety.cluster.results;

import io.surety.cluster.api.ResultQuery;
import io.surety.cluster.control.ResultHeader;
import io.surety.operators.Globals;
import io.surety.operators.rows.RowView;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.query.Json;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;

/** Writes results as the JSON lines that subscribers get. */
final class ResultLines {
    private final byte[] opening;
    private final ResultQuery.Rows rows;

    ResultLines(String task, ResultQuery.Rows rows) {
        this.opening = ("{\"task\":" + Json.MAPPER.writeValueAsString(task) + ",\"window_end\":")
                .getBytes(StandardCharsets.UTF_8);
        this.rows = rows;
    }

    void write(ByteWriter out, long windowEnd, ResultHeader header, Globals globals, RowView view, boolean whole) {
        boolean delayed = header.delayed(windowEnd);
        boolean degraded = header.degraded(globals);
        ResultHeader.Coverage coverage = header.coverage();
        String level = header.exact(globals) ? "exact" : "approximate";
        out.putRaw(opening, 0, opening.length);
        text(
                out,
                windowEnd + ",\"quality\":{\"level\":\"" + level + "\",\"rank_error\":" + number(globals.rankError())
                        + ",\"complete\":" + coverage.complete() + ",\"coverage\":" + number(coverage.share())
                        + ",\"degraded\":" + degraded + ",\"delayed\":" + delayed);
        if (delayed || degraded) {
            text(out, ",\"cause\":" + Json.MAPPER.writeValueAsString(header.shownCause()));
        }
        text(
                out,
                "},\"decided_at\":"
                        + BigDecimal.valueOf(header.decidedAtMs(), 3).toPlainString() + ",\"slide_readings\":"
                        + header.slideReadings(globals) + ",");
        view.writeHeading(out);
        if (!whole) {
            view.writeChanges(out.putByte(','));
        } else if (rows != ResultQuery.Rows.NONE) {
            view.writeAll(out.putByte(','));
        }
        text(out, "}\n");
    }

    private static String number(double value) {
        return BigDecimal.valueOf(value).stripTrailingZeros().toPlainString();
    }

    private static void text(ByteWriter out, String text) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        out.putRaw(bytes, 0, bytes.length);
    }
}
