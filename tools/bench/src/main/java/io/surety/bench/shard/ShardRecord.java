package io.surety.bench.shard;

import io.surety.bench.check.Answer;
import io.surety.bench.check.Task;
import io.surety.bench.times.Machine;
import io.surety.bench.times.Phase;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipException;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * All that one shard learnt, stored as gzipped JSON. Times are by the cluster's clock.
 *
 * @param seconds one for each second from the start
 * @param refusals as {@link io.surety.bench.feed.Ledger#refusals}
 * @param ackDelaysMs how many timed batches had each delay
 * @param savedAtMs as {@link io.surety.bench.feed.Tally#savedAtMs}
 */
public record ShardRecord(
        int version,
        Plan plan,
        int shard,
        List<Second> seconds,
        List<Followed> tasks,
        Map<Long, byte[]> refusals,
        Map<Long, Long> ackDelaysMs,
        Map<Long, Long> savedAtMs,
        Outcome outcome) {
    static final int VERSION = 2;

    /** What happened in one second, at the shard and at the nodes that it meters. */
    public record Second(long saved, long ackMaxMs, double serverCpuSeconds) {}

    /**
     * One task's results, from the plan's first.
     *
     * @param delaysMicros from the close, or from the window_end for a task that answers before the close
     */
    public record Followed(Task task, List<Answer> answers, List<Long> delaysMicros) {}

    /**
     * How the shard ended.
     *
     * @param finished whether it had every verdict and result. If not, it has checked nothing.
     * @param wrong results with a wrong row
     * @param problems some of those, or why it did not finish
     */
    public record Outcome(
            boolean finished,
            long refused,
            long refusedOnTime,
            long refusedOfferedOnTime,
            int meteredNodes,
            double residentBytes,
            int homesChecked,
            int wrong,
            List<String> problems) {}

    /** When its readings were saved and its exact results came. */
    public Machine asMachine() {
        Machine machine = new Machine("shard " + shard);
        String share = Integer.toString(shard);
        savedAtMs.forEach((second, atMs) -> machine.ended(Phase.READINGS_SAVED, share, second + 1, atMs));
        for (Followed followed : tasks) {
            long end = plan.firstEnd();
            for (long micros : followed.task().exact() ? followed.delaysMicros() : List.<Long>of()) {
                long atMs = (end + Plan.LATENESS_SECONDS) * 1000 + micros / 1000;
                machine.ended(Phase.DELIVERED, followed.task().name() + share, end++, atMs);
            }
        }
        return machine;
    }

    public void write(Path file) throws IOException {
        try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(file))) {
            JsonMapper.shared().writeValue(out, this);
        }
    }

    public static ShardRecord read(Path file) throws IOException {
        try (InputStream in = new GZIPInputStream(Files.newInputStream(file))) {
            JsonNode json = JsonMapper.shared().readTree(in);
            if (json.path("version").asInt(0) != VERSION) {
                throw new IOException(file + " is not a shard's record of version " + VERSION);
            }
            return JsonMapper.shared().treeToValue(json, ShardRecord.class);
        } catch (JacksonException | ZipException | EOFException e) {
            throw new IOException(file + " is not a shard's record, or its shard failed to start: " + e, e);
        }
    }
}
