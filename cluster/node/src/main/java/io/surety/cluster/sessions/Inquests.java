package io.surety.cluster.sessions;

import io.surety.api.MqttSessions.Connection;
import io.surety.api.MqttSessions.Finding;
import io.surety.api.MqttSessions.Stamp;
import io.surety.api.MqttSessions.Step;
import io.surety.cluster.services.NodeServices;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.StreamEntry;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import io.surety.protocol.wire.Frame;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Finds out what became of the rows of messages that were never answered. A session lasts far longer than a partition
 * remembers, so this cannot wait for the resend. Rows are sent only once their second has closed, so it saves none. Used on
 * the main loop.
 */
public final class Inquests {
    /** Takes an encoded batch to whichever partitions own its rows. */
    public interface Partitions {
        CompletableFuture<Verdicts> judge(long streamId, byte[] batch);
    }

    record Case(Connection connection, int packetId, Doubt doubt) {}

    private final NodeServices services;
    private final Partitions partitions;

    public Inquests(NodeServices services, Partitions partitions) {
        this.services = services;
        this.partitions = partitions;
    }

    /** Gives the findings that can be had now, for up to a batch of each stream. */
    CompletableFuture<List<Step>> hold(List<Case> cases, long clusterTimeMs) {
        ControlState state = services.control().state();
        List<CompletableFuture<List<Step>>> byStream = new ArrayList<>();
        for (StreamEntry stream : state.map().startedStreams()) {
            long closed = stream.timetable().lateThrough(state.clockMs(stream, clusterTimeMs));
            List<Case> due = cases.stream()
                    .filter(each -> each.doubt.stamp().streamId() == stream.id()
                            && StreamSchema.slideOf(each.doubt.stamp().timeMs()) <= closed)
                    .toList();
            if (!due.isEmpty()) {
                byStream.add(ask(stream, due).exceptionally(_ -> List.of()));
            }
        }
        return CompletableFuture.allOf(byStream.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> byStream.stream()
                        .flatMap(findings -> findings.resultNow().stream())
                        .toList());
    }

    private CompletableFuture<List<Step>> ask(StreamEntry stream, List<Case> due) {
        StreamSchema schema = stream.schema();
        ReadingBatch batch = new ReadingBatch(schema, 0);
        List<Case> asked = new ArrayList<>();
        for (Case each : due) {
            ReadingBatch rows = ReadingBatch.decode(schema, each.doubt.readings());
            if (!asked.isEmpty() && batch.size() + rows.size() > Frame.maxRows(schema)) {
                break;
            }
            Arrays.fill(rows.longs(schema.timeColumn()), each.doubt.stamp().timeMs());
            batch.addRows(rows);
            asked.add(each);
        }
        return partitions.judge(stream.id(), batch.encode()).thenApply(verdicts -> findings(asked, verdicts));
    }

    private static List<Step> findings(List<Case> asked, Verdicts verdicts) {
        BitSet absent = new BitSet();
        verdicts.runs()
                .forEach(run ->
                        absent.set(run.first(), run.last() + 1, run.verdict() == Verdict.LATE && !run.forgotten()));
        List<Step> findings = new ArrayList<>();
        int reading = 0;
        for (Case each : asked) {
            Stamp stamp = each.doubt.stamp();
            BitSet saved = new BitSet(0);
            BitSet missed = new BitSet(0);
            for (int row : stamp.rows().stream().toArray()) {
                saved.set(row, !verdicts.of(reading).refused());
                missed.set(row, absent.get(reading++));
            }
            findings.add(new Finding(each.connection, each.packetId, stamp, saved, missed));
        }
        return findings;
    }
}
