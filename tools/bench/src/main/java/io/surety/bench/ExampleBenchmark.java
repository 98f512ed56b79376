package io.surety.bench;

import io.surety.bench.Examples.Example;
import io.surety.bench.feed.Feeder;
import io.surety.bench.feed.NativeSink;
import io.surety.bench.feed.Sink;
import io.surety.bench.feed.Tally;
import io.surety.client.ClusterApi;
import io.surety.client.Results;
import io.surety.workload.Schedule;
import io.surety.workload.Trace;
import io.surety.workload.TraceSpec;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import tools.jackson.databind.json.JsonMapper;

/** The throughput of one example's task, alone on a cluster: fill its hour, then time it flat out to the last result. */
public final class ExampleBenchmark {
    /** Far enough back for any run to end in the past, and on the hour, as tumbling windows are. */
    private static final long START_SECOND = 1_700_006_400;

    private static final int READINGS_IN_FLIGHT = 200_000;
    private static final Duration POLL = Duration.ofMillis(10);
    private static final Duration STALL = Duration.ofMinutes(2);

    private final Example example;
    private final Settings settings;
    private final ClusterApi api;
    private final Report report = new Report();

    private ExampleBenchmark(Example example, Settings settings, ClusterApi api) {
        this.example = example;
        this.settings = settings;
        this.api = api;
    }

    /** Leaves the cluster as it found it. Rows are delivered and counted, and not checked. */
    public static Report run(Example example, Settings settings, Site site) throws IOException, InterruptedException {
        ClusterApi api = site.api();
        int aheadSeconds = Math.clamp(READINGS_IN_FLIGHT / settings.plugs(), 10, 60);
        api.apply(example.manifest(settings.windowSeconds(), aheadSeconds), false);
        Report report = new ExampleBenchmark(example, settings, api).measure();
        api.delete("/v1/tasks/" + example.task());
        api.delete("/v1/streams/" + example.stream());
        return report;
    }

    private Report measure() throws IOException, InterruptedException {
        report.put("task", example.task());
        report.put("seed", settings.seed());
        report.put("plugs", settings.plugs());
        report.put("window_s", settings.windowSeconds());
        long from = START_SECOND + settings.windowSeconds();
        long until = from + settings.seconds();
        Trace trace = Trace.of(
                new TraceSpec(settings.seed(), settings.profile(), settings.homes(), settings.plugs(), START_SECOND));
        Schedule schedule = new Schedule(trace, settings.delivery(), settings.batchPlugs(), START_SECOND, until);
        try (Sink sink = new NativeSink(api, example.stream())) {
            Tally tally = new Tally(sink.schema().latenessMs());
            try (Feeder feeder = new Feeder(trace, schedule, sink, List.of(tally))) {
                feeder.holdAt(from * 1000);
                feeder.start(nowMs -> api.advanceClock(example.stream().toString(), nowMs));
                long filled = from - sink.schema().latenessMs() / 1000 - 1;
                follow(START_SECOND, filled, feeder);
                try (Stopwatch stopwatch = new Stopwatch(api, tally)) {
                    feeder.holdAt(Long.MAX_VALUE);
                    long bytes = follow(filled + 1, until, feeder);
                    while (!feeder.finished()) {
                        Thread.sleep(POLL);
                    }
                    stopwatch.addRates(report);
                    report.put("result_mb", bytes / 1e6, 1);
                }
            }
            report.put("refused", tally.refusedInAll());
        }
        report.put(
                "rows",
                JsonMapper.shared()
                        .readTree(api.get("/v1/tasks/" + example.task() + "/top?limit=1"))
                        .required("row_count"));
        return report;
    }

    /** Takes results as a subscriber would, and returns their size. A result that is missing or an error throws. */
    private long follow(long from, long until, Feeder feeder) throws IOException, InterruptedException {
        long bytes = 0;
        try (Results results = Results.of(api.urls(), api.credentials(), example.task())
                .from(from)
                .until(until)
                .rows(settings.rows())
                .overdue(STALL)
                .giveUpAfter(STALL)
                .open()) {
            for (var line = results.next(); line.isPresent(); line = results.next()) {
                bytes += line.get().json().length();
                var _ = feeder.finished();
            }
        }
        return bytes;
    }
}
