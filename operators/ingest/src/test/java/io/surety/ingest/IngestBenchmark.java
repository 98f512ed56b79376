package io.surety.ingest;

import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.keys.Answer;
import io.surety.protocol.keys.KnownKeys;
import io.surety.storage.SlideLog;
import io.surety.workload.PlugStream;
import io.surety.workload.Profile;
import io.surety.workload.Trace;
import io.surety.workload.TraceSpec;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Times a sender, the leaders and one node's replicas of six partitions, on one thread. See journal/runs.md. */
final class IngestBenchmark {
    private static final int PARTITIONS = 6;
    private static final int BATCHES_A_SECOND = 30;
    private static final int SECONDS = 60;

    private enum Stage {
        SENDER,
        LEADER,
        JUDGE,
        CLOSE
    }

    private final List<String> options;
    private final StreamSchema schema;
    private final TestStream stream;
    private final Trace trace;
    private final List<PartitionMachine> followers = new ArrayList<>();
    private final double[][] samples = new double[Stage.values().length][SECONDS];
    private int second;
    private long sentBytes;
    private long logBytes;

    private IngestBenchmark(Profile profile, int plugs, List<String> options) {
        this.options = options;
        List<Column> columns = new ArrayList<>(PlugStream.SCHEMA.columns());
        if (options.contains("text")) {
            columns.set(PlugStream.PLUG, new Column("plug", ColumnType.VARCHAR));
        }
        schema = new StreamSchema(columns, 0, List.of(1, 2), -1, 1, null, 5000, 10_000, 600_000);
        stream = new TestStream(1, schema, PARTITIONS);
        trace = Trace.of(new TraceSpec(1, profile, plugs * 3 / 20, plugs, stream.clockMs() / 1000));
        for (PartitionSpec spec : stream.specs) {
            SlideLog log = SlideLog.open(stream.host.disk(), "follower-" + spec.partition(), stream.host.loop());
            followers.add(new PartitionMachine(spec, () -> log, stream.spills::getFirst, stream, 12345));
        }
    }

    /** Arguments: a profile, the plug count, and any of shuffled, twice (each batch), keys (as the text protocols send) and text (a VARCHAR key). */
    public static void main(String[] args) {
        Profile profile = Profile.valueOf(args[0].toUpperCase(Locale.ROOT));
        new IngestBenchmark(profile, Integer.parseInt(args[1]), List.of(args)).run();
    }

    private void run() {
        int readings = 0;
        for (second = 0; second < SECONDS; second++) {
            ReadingBatch fleet = readings();
            readings = fleet.size();
            int[] rows = IntStream.range(0, readings).toArray();
            if (options.contains("shuffled")) {
                IntArrays.shuffle(rows, new Random(second));
            }
            sentBytes = 0;
            logBytes = 0;
            for (long batch = 0; batch < BATCHES_A_SECOND; batch++) {
                int from = (int) (batch * readings / BATCHES_A_SECOND);
                int to = (int) ((batch + 1) * readings / BATCHES_A_SECOND);
                fleet.select(Arrays.copyOfRange(rows, from, to))
                        .split(PARTITIONS)
                        .forEach(part -> {
                            send(part);
                            if (options.contains("twice")) {
                                send(part);
                            }
                        });
            }
            follow(Stage.JUDGE);
            stream.advance(1000);
            follow(Stage.CLOSE);
            for (double[] stage : samples) {
                stage[second] /= readings;
            }
        }
        for (Stage stage : Stage.values()) {
            // The third best of the second half: the code is compiled by then, and other processes only add time.
            double[] sorted = Arrays.stream(samples[stage.ordinal()], SECONDS / 2, SECONDS)
                    .sorted()
                    .toArray();
            System.out.printf("%s %.1f ns, ", stage.name().toLowerCase(Locale.ROOT), sorted[2]);
        }
        System.out.printf(
                "sent %.2f B, log %.2f B a reading%n", (double) sentBytes / readings, (double) logBytes / readings);
    }

    private ReadingBatch readings() {
        ReadingBatch numbers = new ReadingBatch(PlugStream.SCHEMA, trace.plugCount());
        trace.addReadings(stream.clockMs() / 1000, 0, trace.plugCount(), numbers);
        if (!options.contains("text")) {
            return numbers;
        }
        ReadingBatch texts = new ReadingBatch(schema, 0);
        texts.resize(numbers.size());
        for (int column : List.of(PlugStream.TIME, PlugStream.HOME, PlugStream.LOAD)) {
            System.arraycopy(numbers.longs(column), 0, texts.longs(column), 0, numbers.size());
        }
        for (int row = 0; row < numbers.size(); row++) {
            texts.strings(PlugStream.PLUG)[row] = "plug-" + numbers.longs(PlugStream.PLUG)[row];
        }
        return texts;
    }

    private void send(ReadingBatch.Part part) {
        KnownKeys keys = stream.knownKeys.get(part.partition());
        KnownKeys.Sent sent = options.contains("keys") ? null : time(Stage.SENDER, () -> keys.encode(part.readings()));
        byte[] bytes = sent == null ? time(Stage.SENDER, part.readings()::encode) : sent.bytes();
        sentBytes += bytes.length;
        Receipt receipt = stream.host.await(
                time(Stage.LEADER, () -> stream.partitions.get(part.partition()).ingest(bytes)));
        if (sent != null) {
            Answer answer = new Answer(receipt.verdicts(), receipt.keyIds());
            var _ = time(Stage.SENDER, () -> {
                sent.learnFrom(answer);
                return sent.verdictsOf(answer);
            });
        }
    }

    /** The partitions take turns, so that they share the caches as they do on a node. */
    private void follow(Stage stage) {
        while (stream.groups.stream().anyMatch(group -> !group.log.isEmpty())) {
            for (int partition = 0; partition < PARTITIONS; partition++) {
                List<byte[]> log = stream.groups.get(partition).log;
                if (!log.isEmpty()) {
                    byte[] entry = log.removeFirst();
                    logBytes += entry.length;
                    PartitionMachine follower = followers.get(partition);
                    var _ = time(stage, () -> follower.apply(0, entry));
                }
            }
        }
    }

    private <T> T time(Stage stage, Supplier<T> work) {
        long startNs = System.nanoTime();
        T result = work.get();
        samples[stage.ordinal()][second] += (double) (System.nanoTime() - startNs);
        return result;
    }
}
