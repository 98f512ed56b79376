package io.surety.ingest.leaderless;

import io.surety.consensus.Consensus;
import io.surety.consensus.GroupSpec;
import io.surety.ingest.Partition;
import io.surety.ingest.PartitionContext;
import io.surety.ingest.PartitionSpec;
import io.surety.ingest.RateLimit;
import io.surety.platform.Loop;
import io.surety.platform.Network;
import io.surety.platform.Platform;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.SlideLog;
import io.surety.workload.PlugStream;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** The real partition on the real consensus. Its sender tries the next replica whenever a verdict is overdue. */
final class Elected extends Contest implements PartitionContext, Partition.Listener {
    private static final int SEGMENT_BYTES = 64 << 20;

    private final Platform sender;
    private final Map<Integer, Partition> partitions = new TreeMap<>();
    private final Map<Long, Long> sentMs = new TreeMap<>();
    private int leader;

    Elected(long seed) {
        super(seed);
        sender = machine(SENDER).boot();
        sender.network().listen(bytes -> {
            ByteReader in = new ByteReader(bytes);
            leader = in.getByte();
            Long sent = sentMs.remove(in.getVarint());
            if (sent != null) {
                verdictDelayMs.add(sim.nowMs() - sent);
                refused += in.getVarint() > 0 ? 1 : 0;
            }
        });
    }

    @Override
    void start(int replica, boolean first) {
        Platform platform = boot(replica);
        String self = ADDRESSES.get(replica);
        Consensus.Transport transport = (to, lane, message) -> platform.network()
                .send(
                        to,
                        lane,
                        new ByteWriter().putByte(replica).putBytes(message).toBytes());
        Consensus consensus = new Consensus(platform, self, transport, SEGMENT_BYTES, SEGMENT_BYTES);
        Loop loop = platform.workerLoop(0);
        SlideLog log = SlideLog.open(platform.disk(), "blocks", loop);
        GroupSpec group = new GroupSpec("partition", ADDRESSES.subList(0, 3), first);
        PartitionSpec spec = new PartitionSpec(PlugStream.SCHEMA, 0, 1, FIRST_SLIDE - 1);
        Partition partition = new Partition(
                platform, loop, spec, this, () -> log, this, machine -> consensus.open(group, machine, loop));
        partitions.put(replica, partition);
        platform.network().listen(bytes -> {
            ByteReader in = new ByteReader(bytes);
            int from = in.getByte();
            if (from != SENDER) {
                consensus.receive(ADDRESSES.get(from), new ByteReader(in.getBytes()));
                return;
            }
            ByteWriter reply = new ByteWriter().putByte(replica).putVarint(in.getVarint());
            loop.execute(() -> platform.mainLoop()
                    .when(
                            partition.ingest(in.getBytes()),
                            receipt -> platform.network()
                                    .send(
                                            ADDRESSES.get(SENDER),
                                            Network.Lane.URGENT,
                                            reply.putVarint(receipt.verdicts().refused())
                                                    .toBytes()),
                            _ -> {}));
        });
    }

    @Override
    void send(Batch batch) {
        sentMs.put(batch.number(), sim.nowMs());
        offer(batch, leader);
    }

    private void offer(Batch batch, int to) {
        if (sentMs.containsKey(batch.number())) {
            ByteWriter out = new ByteWriter().putByte(SENDER).putVarint(batch.number());
            sender.network()
                    .send(
                            ADDRESSES.get(to),
                            Network.Lane.URGENT,
                            out.putBytes(batch.body()).toBytes());
            sim.schedule(RESEND_MS, () -> offer(batch, (to + 1) % 3));
        }
    }

    @Override
    int victim() {
        return leader;
    }

    @Override
    public void slidesClosed() {
        for (Partition partition : partitions.values()) {
            for (long slide = FIRST_SLIDE; slide <= partition.closedThrough(); slide++) {
                closed(slide);
            }
        }
    }

    @Override
    public void restored() {}

    @Override
    public long clockMs() {
        return sim.nowMs();
    }

    @Override
    public boolean wallClock() {
        return true;
    }

    @Override
    public List<RateLimit> rateLimits() {
        return List.of();
    }

    @Override
    public long floor() {
        return Long.MIN_VALUE;
    }

    @Override
    public List<Integer> partitionsAfter(long slide) {
        return List.of(0);
    }

    @Override
    public CompletableFuture<byte[]> borrow(int partition, byte[] request) {
        throw new AssertionError("a stream with no max_rate never borrows");
    }
}
