package io.surety.cluster.results;

import io.surety.api.ResultQuery;
import io.surety.control.InputFlaw;
import io.surety.control.ResultHeader;
import io.surety.operators.Globals;
import io.surety.operators.rows.NetChanges;
import io.surety.operators.rows.RowView;
import io.surety.operators.rows.Selection;
import io.surety.protocol.HashRange;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.query.Json;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Writes a view's published result as the JSON lines that subscribers get. Those who want the same line share its bytes. */
final class ResultLines {
    private record Form(Selection selection, ResultQuery.Rows rows) {}

    private final long windowEnd;
    private final long nextChange;
    private final List<HashRange> withheld;
    private final boolean complete;
    private final byte[] opening;
    private final Map<Form, byte[]> written = new HashMap<>();
    private long writtenBytes;

    ResultLines(
            String task,
            int revision,
            long windowEnd,
            ResultHeader header,
            List<InputFlaw.Gap> gaps,
            List<InputFlaw.Doubted> doubts,
            Globals globals,
            RowView view,
            long nextChange) {
        this.windowEnd = windowEnd;
        this.nextChange = nextChange;
        this.complete = header.coverage().complete();
        this.withheld = header.coverage().withheld().stream()
                .map(ResultHeader.Withheld::keys)
                .toList();
        ByteWriter out = new ByteWriter();
        text(
                out,
                "{\"task\":" + Json.MAPPER.writeValueAsString(task) + ",\"window_end\":" + windowEnd + ",\"revision\":"
                        + revision + ",\"quality\":{" + quality(header, globals) + gap(gaps) + doubts(doubts)
                        + "},\"decided_at\":"
                        + BigDecimal.valueOf(header.decidedAtMs(), 3).toPlainString() + ",\"slide_readings\":"
                        + header.slideReadings(globals) + ",");
        view.writeHeading(out, InputFlaw.globalsIn(header.inputs()));
        this.opening = out.toBytes();
    }

    long windowEnd() {
        return windowEnd;
    }

    boolean isComplete() {
        return complete;
    }

    /** The first slide whose result may have other rows than this one. It is what makes idle years cheap to skip. */
    long nextChange() {
        return nextChange;
    }

    /** With every row of a selection, with none, or with those that changed since the view's result before. */
    byte[] line(Selection selection, ResultQuery.Rows rows) {
        return written.computeIfAbsent(
                new Form(selection, rows),
                _ -> write(out -> {
                    switch (rows) {
                        case ALL -> selection.writeAll(out.putByte(','));
                        case CHANGES -> selection.writeChanges(null, withheld, out.putByte(','));
                        case NONE -> {}
                    }
                }));
    }

    /** With the changes that one subscriber has yet to be sent. */
    byte[] line(Selection selection, NetChanges sum) {
        return write(out -> selection.writeChanges(sum, withheld, out.putByte(',')));
    }

    long heapBytes() {
        return writtenBytes;
    }

    private byte[] write(Consumer<ByteWriter> rows) {
        ByteWriter out = new ByteWriter().putRaw(opening, 0, opening.length);
        rows.accept(out);
        byte[] line = out.putByte('}').putByte('\n').toBytes();
        writtenBytes += line.length;
        return line;
    }

    private String quality(ResultHeader header, Globals globals) {
        boolean delayed = header.delayed(windowEnd);
        boolean degraded = header.degraded(globals);
        ResultHeader.Coverage coverage = header.coverage();
        return "\"level\":\"" + (header.exact(globals) ? "exact" : "approximate") + "\",\"rank_error\":"
                + (header.hasRankBound() ? number(globals.rankError()) : "null")
                + ",\"complete\":" + coverage.complete() + ",\"coverage\":" + number(coverage.share())
                + ",\"degraded\":" + degraded + ",\"delayed\":" + delayed
                + (header.inexactInputs().isEmpty()
                        ? ""
                        : ",\"inputs\":" + Json.MAPPER.writeValueAsString(header.inexactInputs()))
                + (delayed || degraded ? ",\"cause\":" + Json.MAPPER.writeValueAsString(header.shownCause()) : "");
    }

    /** Several gaps are shown as one, from the first to the last. */
    private static String gap(List<InputFlaw.Gap> gaps) {
        return gaps.isEmpty()
                ? ""
                : ",\"gap\":["
                        + gaps.stream().mapToLong(InputFlaw.Gap::from).min().orElseThrow() + ","
                        + gaps.stream().mapToLong(InputFlaw.Gap::to).max().orElseThrow() + "]";
    }

    private static String doubts(List<InputFlaw.Doubted> doubts) {
        return doubts.isEmpty()
                ? ""
                : doubts.stream()
                        .map(doubt -> "{\"cause\":\"" + doubt.cause().wireName() + "\""
                                + (doubt.source().isEmpty()
                                        ? ""
                                        : ",\"source\":" + Json.MAPPER.writeValueAsString(doubt.source()))
                                + ",\"from\":" + doubt.from() + ",\"to\":" + doubt.to() + "}")
                        .collect(Collectors.joining(",", ",\"doubts\":[", "]"));
    }

    private static String number(double value) {
        return BigDecimal.valueOf(value).stripTrailingZeros().toPlainString();
    }

    private static void text(ByteWriter out, String text) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        out.putRaw(bytes, 0, bytes.length);
    }
}
