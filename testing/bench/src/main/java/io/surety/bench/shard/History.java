package io.surety.bench.shard;

import io.surety.bench.feed.Feeder;
import io.surety.client.ClusterApi;
import io.surety.client.Results;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.workload.PlugStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Sends the history faster than it happened, under a manual clock that follows the slowest shard. The shards have no line
 * to each other, so each writes its progress to a second stream, where a task finds the least. Shard 0 moves the clock to that.
 */
final class History {
    private static final String STREAM = "bench_progress";
    private static final String TASK = "bench_slowest";
    private static final String MANIFEST = """
            streams:
              %1$s:
                columns: {ts: TIMESTAMP, shard: BIGINT, sent_ms: BIGINT}
                time: ts
                key: [shard]
                lateness: 200ms
                partitions: 1
            tasks:
              %2$s:
                sql: |
                  WITH shards AS (
                    SELECT window_end, shard, MAX(sent_ms) AS sent_ms
                    FROM HOP(TABLE %1$s, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '60' SECOND) GROUP BY window_end, shard)
                  SELECT COUNT(*) AS shards, MIN(sent_ms) AS sent_ms FROM shards GROUP BY window_end
                contract: {quality: exact, ceiling: 1m, priority: 100}
            """.formatted(STREAM, TASK);

    private static final Duration POLL = Duration.ofMillis(150);
    private static final long PROGRESS_EVERY_MS = 10_000;

    /** A shard that keeps up is seen this far behind at most, through the task. */
    private static final long CAUGHT_UP_MS = 4_000;

    /** The newest window_end that every subscriber of this shard has. */
    interface Newest {
        long windowEnd() throws IOException;
    }

    private final Plan plan;
    private final int shard;
    private final ClusterApi api;
    private final Consumer<String> progress;
    private volatile long slowestMs = Long.MIN_VALUE;

    History(Plan plan, int shard, ClusterApi api, Consumer<String> progress) {
        this.plan = plan;
        this.shard = shard;
        this.api = api;
        this.progress = progress;
    }

    /** For shard 0, before any other can find the plugs' stream. */
    void prepare() throws InterruptedException {
        api.apply(MANIFEST, false);
        api.apply(plan.voltline().manifest("manual", plan.profile()), false);
        api.advanceClock(PlugStream.NAME, plan.startSecond() * 1000);
    }

    /** Starts the feeder, and returns once the stream follows the wall clock. */
    void send(Feeder feeder, Newest results) throws IOException, InterruptedException {
        feeder.holdAt(Long.MIN_VALUE);
        feeder.start();
        try (Results slowest =
                shard == 0 ? Results.of(api.urls(), api.credentials(), TASK).open() : null) {
            if (slowest != null) {
                Thread.ofVirtual().start(() -> follow(slowest));
            }
            keepInStep(feeder, results);
        }
        feeder.holdAt(Long.MAX_VALUE);
        if (shard == 0) {
            api.deleteTask(TASK);
            api.deleteStream(STREAM);
        }
    }

    private void keepInStep(Feeder feeder, Newest results) throws IOException, InterruptedException {
        long beganMs = System.currentTimeMillis();
        long shownAtMs = beganMs;
        long clockMs = plan.startSecond() * 1000;
        for (StreamClock clock = readClock(); !clock.wall(); clock = readClock()) {
            clockMs = Math.max(clockMs, clock.nowMs());
            feeder.holdAt(clockMs + (plan.voltline().aheadSeconds() - 1) * 1000L);
            var _ = feeder.finished();
            report(feeder.clockTargetMs());
            long nowMs = System.currentTimeMillis();
            long closedMs = (results.windowEnd() + Plan.LATENESS_SECONDS) * 1000;
            long targetMs = slowestMs;
            if (targetMs > clockMs) {
                api.advanceClock(PlugStream.NAME, targetMs);
            }
            if (targetMs >= nowMs - CAUGHT_UP_MS && closedMs >= targetMs - CAUGHT_UP_MS) {
                api.apply(plan.voltline().manifest("wall", plan.profile()), false);
            } else if (nowMs - shownAtMs >= PROGRESS_EVERY_MS) {
                shownAtMs = nowMs;
                String state = String.format(
                        Locale.ROOT,
                        "the history is %d s and its results %d s behind, at %.1f times real time",
                        (nowMs - clockMs) / 1000,
                        (nowMs - closedMs) / 1000,
                        (double) (clockMs - plan.startSecond() * 1000) / (double) (nowMs - beganMs));
                if (nowMs >= plan.liveSecond() * 1000) {
                    throw new IOException(state + "; give a later start");
                }
                progress.accept(state);
            }
            Thread.sleep(POLL);
        }
    }

    /** Each node is asked in turn, so one that is behind may say that the clock has not started. That call is repeated. */
    private StreamClock readClock() throws InterruptedException {
        return StreamClock.read(api, PlugStream.NAME);
    }

    private void report(long sentMs) throws InterruptedException {
        try {
            BigDecimal now = BigDecimal.valueOf(StreamClock.read(api, STREAM).nowMs(), 3);
            api.post(
                    "/v1/streams/" + STREAM + "/readings",
                    "text/csv",
                    "ts,shard,sent_ms\n" + now.toPlainString() + "," + shard + "," + sentMs + "\n");
        } catch (SuretyException e) {
            // Shard 0 deletes the stream once the history is in.
            if (e.code() != ErrorCode.NOT_FOUND) {
                throw e;
            }
        }
    }

    private void follow(Results slowest) {
        try {
            for (Optional<Results.Line> line = slowest.next(); line.isPresent(); line = slowest.next()) {
                JsonNode row = JsonMapper.shared()
                        .readTree(line.get().json())
                        .path("rows")
                        .path(0);
                if (row.path(0).asInt(0) == plan.shards()) {
                    slowestMs = row.required(1).asLong();
                }
            }
        } catch (InterruptedException | SuretyException e) {
            progress.accept("cannot follow the shards' progress: " + e.getMessage());
        }
    }
}
