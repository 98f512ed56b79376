package io.surety.ingest;

import io.surety.ingest.log.Command;
import io.surety.ingest.log.Entry;
import io.surety.ingest.log.SentBatch;
import io.surety.ingest.machine.PartitionMachine;
import io.surety.kernels.WarmUp;
import io.surety.platform.sim.SingleMachine;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.storage.SlideLog;
import io.surety.storage.block.Tiles;
import io.surety.workload.PlugStream;
import io.surety.workload.Profile;
import io.surety.workload.Trace;
import io.surety.workload.TraceSpec;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.IntStream;

/** Times one node's replicas of six partitions, on one thread and a disk in memory. See journal/measurements/past-runs.md. */
final class IngestBenchmark implements PartitionListener {
    private static final StreamSchema SCHEMA = PlugStream.SCHEMA;
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final int PARTITIONS = 6;
    private static final int ENTRIES_A_SECOND = 50;
    private static final int SECONDS = 100;
    private static final long START = 1_800_000_000;

    private final List<PartitionMachine> machines = new ArrayList<>();
    private final List<SlideLog> logs = new ArrayList<>();
    private final Trace trace;
    private final String order;
    private long batchBytes;
    private long logBytes;
    private long numberingNs;

    private IngestBenchmark(Profile profile, String order, int plugs) {
        this.order = order;
        trace = Trace.of(new TraceSpec(1, profile, plugs * 3 / 20, plugs, START));
        SingleMachine host = new SingleMachine(1);
        for (int partition = 0; partition < PARTITIONS; partition++) {
            SlideLog log = SlideLog.open(host.disk(), "blocks-" + partition, host.loop());
            logs.add(log);
            machines.add(new PartitionMachine(
                    new PartitionSpec(SCHEMA, partition, PARTITIONS, START - 10),
                    () -> log,
                    TestSpills::unwanted,
                    this,
                    12345));
        }
    }

    /** Arguments: a profile; ordered, shuffled or resent (shuffled, with the last batch of each second sent twice); the plug count. */
    public static void main(String[] args) {
        WarmUp.inBackground();
        new IngestBenchmark(Profile.valueOf(args[0].toUpperCase(Locale.ROOT)), args[1], Integer.parseInt(args[2]))
                .run();
    }

    private void run() {
        double[][] samples = new double[4][SECONDS];
        long readings = 0;
        for (int second = 0; second < SECONDS; second++) {
            ReadingBatch fleet = new ReadingBatch(SCHEMA, trace.plugCount());
            trace.addReadings(START + second, 0, trace.plugCount(), fleet);
            readings += fleet.size();
            samples[0][second] = (double) applyAll(entries(fleet, second)) / fleet.size();
            samples[3][second] = (double) numberingNs / fleet.size();
            byte[] close = new Entry(
                            Formats.VERSION,
                            List.of(),
                            false,
                            Room.MOST,
                            List.of(),
                            (START + second + 1) * 1000,
                            Long.MIN_VALUE,
                            Long.MAX_VALUE,
                            List.of())
                    .encode(0);
            samples[1][second] =
                    (double) applyAll(List.of(machines.stream().map(_ -> close).toList())) / fleet.size();
            if (second > 20) {
                samples[2][second] = (double) read(START + second - 15) / fleet.size();
            }
        }
        long last = START + SECONDS - 10;
        System.out.printf(
                "number %.1f ns, judge %.1f ns, close %.1f ns, read %.1f ns, batch %.2f B, log %.2f B, block %.2f B a reading%n",
                median(samples[3]),
                median(samples[0]),
                median(samples[1]),
                median(samples[2]),
                (double) batchBytes / readings,
                (double) logBytes / readings,
                logs.stream().mapToDouble(log -> log.get(last).length).sum()
                        / machines.stream()
                                .mapToInt(machine -> machine.store().read(last).size())
                                .sum());
    }

    /** Each round has one entry for each partition, so that they take turns in the caches as they do on a node. */
    private List<List<byte[]>> entries(ReadingBatch fleet, int second) {
        numberingNs = 0;
        Random random = new Random(second);
        int[] rows = IntStream.range(0, fleet.size()).toArray();
        if (!order.equals("ordered")) {
            IntArrays.shuffle(rows, random);
        }
        SentBatch sent = new SentBatch(fleet.schema());
        List<List<byte[]>> rounds = new ArrayList<>();
        for (int round = 0; round < ENTRIES_A_SECOND; round++) {
            int[] some = Arrays.copyOfRange(
                    rows, round * rows.length / ENTRIES_A_SECOND, (round + 1) * rows.length / ENTRIES_A_SECOND);
            List<byte[]> entries = new ArrayList<>();
            for (ReadingBatch.Part part : fleet.select(some).split(PARTITIONS)) {
                byte[] batch = part.readings().encode();
                batchBytes += batch.length;
                long startNs = THREADS.getCurrentThreadCpuTime();
                Command.Ingest ingest = machines.get(part.partition())
                        .ingestOf(sent.load(batch), Stamp.NOW, (START + second) * 1000, 0);
                numberingNs += THREADS.getCurrentThreadCpuTime() - startNs;
                logBytes += ingest.batch().length;
                boolean twice = order.equals("resent") && round == ENTRIES_A_SECOND - 1;
                entries.add(new Entry(
                                Formats.VERSION,
                                List.of(),
                                false,
                                Room.MOST,
                                twice ? List.of(ingest, ingest) : List.of(ingest),
                                0,
                                0,
                                Long.MAX_VALUE,
                                List.of())
                        .encode(0));
            }
            rounds.add(entries);
        }
        return rounds;
    }

    private long applyAll(List<List<byte[]>> rounds) {
        long startNs = THREADS.getCurrentThreadCpuTime();
        for (List<byte[]> round : rounds) {
            for (int partition = 0; partition < PARTITIONS; partition++) {
                machines.get(partition).apply(0, round.get(partition));
            }
        }
        return THREADS.getCurrentThreadCpuTime() - startNs;
    }

    private long read(long slide) {
        long startNs = THREADS.getCurrentThreadCpuTime();
        for (PartitionMachine machine : machines) {
            for (Tiles tile = machine.store().readTiles(slide, 0, Integer.MAX_VALUE); tile.next(); ) {
                if (Math.min(tile.keyIds().length, tile.values(PlugStream.LOAD).length) < tile.size()) {
                    throw new IllegalStateException("a column is too short");
                }
            }
        }
        return THREADS.getCurrentThreadCpuTime() - startNs;
    }

    /** Of the second half, when the code is compiled. */
    private static double median(double[] samples) {
        return Arrays.stream(samples, SECONDS / 2, SECONDS).sorted().toArray()[SECONDS / 4];
    }

    @Override
    public void slidesClosed() {}

    @Override
    public void restored() {}
}
