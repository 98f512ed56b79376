package io.surety.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.surety.bench.Site;
import io.surety.bench.feed.Feeder;
import io.surety.bench.feed.GridFeeder;
import io.surety.bench.feed.NativeSink;
import io.surety.bench.feed.Sink;
import io.surety.bench.feed.Tally;
import io.surety.client.ClusterApi;
import io.surety.protocol.ReadingBatch;
import io.surety.workload.ExampleStream;
import io.surety.workload.GridTrace;
import io.surety.workload.Parcel;
import io.surety.workload.PlugStream;
import io.surety.workload.Profile;
import io.surety.workload.Schedule;
import io.surety.workload.Silence;
import io.surety.workload.TextFormat;
import io.surety.workload.Trace;
import io.surety.workload.TraceSpec;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "generate",
        sortOptions = false,
        description = "Write a seeded plug trace to standard output, or send it to an example's stream.")
final class GenerateCommand implements Callable<Integer> {
    private static final long PROGRESS_EVERY_MS = 10_000;
    /** Leaves room for the clock to close the last second before it reaches the wall. */
    private static final long ACCELERATED_ENDS_AGO_SECONDS = 120;

    private static final long SILENCE_AFTER_SECONDS = 120;

    @Mixin
    private FleetOptions fleet = new FleetOptions();

    @Option(names = "--seed", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    private long seed = 1;

    @Option(names = "--seconds", paramLabel = "N", description = "The trace's length. Default: no end.")
    private @Nullable Long seconds;

    @Option(
            names = "--start",
            paramLabel = "EPOCH_SECONDS",
            description = "The trace's first second. Default: now; accelerated, so that it ends two minutes ago.")
    private @Nullable Long start;

    @Option(
            names = "--accelerated",
            description = "Go as fast as possible, driving the stream's manual clock. Needs --seconds.")
    private boolean accelerated;

    @Option(
            names = "--silence",
            paramLabel = "SECONDS",
            description =
                    "After two minutes, a tenth of the homes are silent for so long, and then send their backlog.")
    private @Nullable Long silence;

    @Option(names = "--shard", paramLabel = "I", description = "Which part of the fleet, from 0.")
    private int shard = 0;

    @Option(names = "--shards", paramLabel = "N", description = "How many parts there are, up to 1000.")
    private int shards = 1;

    @Option(names = "--aligned", description = "Share homes out by key hash, so that a shard sends to few partitions.")
    private boolean aligned;

    @Option(
            names = "--stream",
            paramLabel = "NAME",
            description =
                    "With --url, the example's stream to send to: ${COMPLETION-CANDIDATES}. Default: ${DEFAULT-VALUE}.")
    private ExampleStream stream = ExampleStream.READINGS;

    @Option(names = "--grid", description = "With --url, also send the homes and meters of examples/grid.yaml.")
    private boolean grid;

    @Option(names = "--format", paramLabel = "NAME", description = "For standard output: csv (the default) or ndjson.")
    private TextFormat format = TextFormat.CSV;

    @Option(names = "--url", paramLabel = "URL", split = ",", description = "Send to this cluster.")
    private @Nullable List<String> urls;

    @Mixin
    private CredentialOptions credentials = new CredentialOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (seconds == null ? accelerated : seconds < 1) {
            throw new IllegalArgumentException("give a positive --seconds");
        }
        if (accelerated && urls != null && shards > 1) {
            throw new IllegalArgumentException("one shard cannot drive the clock: it would make the others late");
        }
        if (urls == null && stream != ExampleStream.READINGS) {
            throw new IllegalArgumentException("--stream needs --url");
        }
        if (grid && (urls == null || accelerated || shards > 1 || stream != ExampleStream.READINGS)) {
            throw new IllegalArgumentException("--grid needs --url, and sends the whole fleet's readings live");
        }
        long now = System.currentTimeMillis() / 1000;
        long first = Objects.requireNonNullElse(
                start, accelerated && seconds != null ? now - seconds - ACCELERATED_ENDS_AGO_SECONDS : now + 1);
        long end = seconds == null ? Long.MAX_VALUE : Math.addExact(first, seconds);
        TraceSpec spec = new TraceSpec(seed, fleet.profileOr(Profile.MOVING), fleet.homes(), fleet.plugs, first, true);
        Trace part = aligned ? Trace.alignedShard(spec, shard, shards) : Trace.shard(spec, shard, shards);
        Trace trace = silence == null ? part : part.byHome();
        // A live shard that starts after the others joins their trace at the present.
        long from = accelerated ? first : Math.max(first, now + 1);
        Schedule schedule = new Schedule(trace, spec.profile().delivery(), fleet.batchPlugs, from, end);
        if (silence != null) {
            schedule.add(new Silence(first + SILENCE_AFTER_SECONDS, silence));
        }
        if (urls == null) {
            print(trace, schedule);
        } else if (accelerated && end > now) {
            throw new IllegalArgumentException("an accelerated trace for a cluster must end in the past");
        } else {
            ClusterApi api = credentials.api(urls).withPatience(Site.PATIENCE);
            try (GridFeeder beside =
                    grid ? new GridFeeder(new GridTrace(trace), NativeSink.connect(api), from, end) : null) {
                send(trace, schedule, api, beside);
            }
        }
        return 0;
    }

    private void print(Trace trace, Schedule schedule) throws InterruptedException {
        ReadingBatch batch = new ReadingBatch(PlugStream.SCHEMA, 1024);
        System.out.print(format.header());
        while (schedule.hasNext() && !System.out.checkError()) {
            Parcel parcel = schedule.next();
            if (!accelerated) {
                Thread.sleep(Math.max(0, parcel.dueMs() - System.currentTimeMillis()));
            }
            batch.truncate(0);
            trace.addReadings(parcel.second(), parcel.fromPlug(), parcel.toPlug(), batch);
            StringBuilder text = new StringBuilder();
            format.appendRows(batch, text);
            System.out.writeBytes(text.toString().getBytes(UTF_8));
        }
    }

    private void send(Trace trace, Schedule schedule, ClusterApi api, @Nullable GridFeeder beside)
            throws IOException, InterruptedException {
        try (Sink sink = new NativeSink(api, stream)) {
            Tally tally = new Tally(sink.schema().latenessMs());
            try (Feeder feeder = new Feeder(trace, schedule, sink, List.of(tally))) {
                if (accelerated) {
                    feeder.start(nowMs -> api.advanceClock(stream.toString(), nowMs));
                } else {
                    feeder.start();
                }
                for (long waitedMs = 100; !feeder.finished(); waitedMs += 100) {
                    Thread.sleep(100);
                    if (beside != null) {
                        beside.sendDue();
                    }
                    if (waitedMs % PROGRESS_EVERY_MS == 0) {
                        System.err.println(tally);
                    }
                }
            }
            System.out.println(tally);
            if (beside != null) {
                System.out.println("homes and meters: " + beside.finish() + " refused");
            }
        }
    }
}
