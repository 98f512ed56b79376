package io.surety.client;

import io.surety.protocol.HoldUp;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Sighting;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import io.surety.protocol.wire.Frame;
import io.surety.protocol.wire.Message;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * A writer's host in played time, and a model of the nodes that it reaches. No second is ever short there, and no node gives a notice
 * itself, so only the writer's notices keep one open. A node takes a whole round to pass one on.
 */
final class PlayedCluster implements Host {
    static final long START_MS = 1_800_000_000_000L;
    static final long LATENESS_MS = OutboxTest.SCHEMA.latenessMs();
    static final int PARTITIONS = 6;

    private static final long ROUND_MS = 250;
    private static final long NOTICE_MS = 2_000;

    static final class Node {
        final String address;
        long frozenUntilMs;
        long delayMs = 1;
        long bytesAMs = Long.MAX_VALUE;
        boolean dead;

        Node(int number) {
            address = "n" + number + ":1";
        }
    }

    private record Event(long atMs, long number, Runnable action) {}

    private record Sent(long arrivesMs, Frame frame) {}

    /** What a partition knows of one spell of the writer's. */
    private static final class Spell {
        final NavigableMap<Long, Long> untilMs = new TreeMap<>();
        long passedMs = Long.MIN_VALUE;
    }

    private final class Partition {
        final Map<Long, Spell> spells = new HashMap<>();
        long closedThrough = StreamSchema.slideOf(START_MS - LATENESS_MS) - 1;

        void hear(List<Long> slides, HoldUp holdUp) {
            Spell spell = spells.computeIfAbsent(holdUp.id(), _ -> new Spell());
            spell.passedMs = Math.max(spell.passedMs, holdUp.passedMs());
            slides.stream()
                    .filter(slide -> slide > closedThrough)
                    .forEach(slide -> spell.untilMs.merge(
                            slide, nowMs + (dueMs(slide) <= nowMs ? LATENESS_MS : NOTICE_MS), Math::max));
        }

        void closeWhatIsDue() {
            while (dueMs(closedThrough + 1) <= nowMs && !isHeld(closedThrough + 1)) {
                delaysMs.merge(++closedThrough, nowMs - dueMs(closedThrough), Math::max);
            }
        }

        private boolean isHeld(long slide) {
            return spells.values().stream()
                    .anyMatch(spell -> spell.passedMs < dueMs(slide)
                            && spell.untilMs.headMap(slide, true).values().stream()
                                    .anyMatch(endMs -> endMs > nowMs));
        }
    }

    private final class Socket implements Wire {
        final Node node;
        final Consumer<Frame> onFrame;
        final Consumer<String> onBroken;
        final Queue<Frame> unsent = new ArrayDeque<>();
        final Queue<Sent> onTheWay = new ArrayDeque<>();
        long freeAtMs;

        Socket(Node node, Consumer<Frame> onFrame, Consumer<String> onBroken) {
            this.node = node;
            this.onFrame = onFrame;
            this.onBroken = onBroken;
        }

        @Override
        public void send(Frame frame) {
            unsent.add(frame);
        }

        @Override
        public void close() {
            sockets.remove(this);
        }

        void flush() {
            for (Frame frame = unsent.poll(); frame != null; frame = unsent.poll()) {
                freeAtMs = Math.max(freeAtMs, nowMs) + frame.encode().length / node.bytesAMs;
                onTheWay.add(new Sent(freeAtMs + node.delayMs, frame));
            }
        }

        void deliver() {
            if (node.dead) {
                close();
                onBroken.accept("reset");
            } else if (node.frozenUntilMs <= nowMs) {
                while (!onTheWay.isEmpty() && onTheWay.element().arrivesMs <= nowMs) {
                    serve(onTheWay.remove().frame);
                }
                // A node answers a frame that is slow to arrive with pongs.
                if (!onTheWay.isEmpty() && nowMs % 40 == 0) {
                    onFrame.accept(new Frame(Frame.NO_REQUEST, new Message.Pong()));
                }
            }
        }

        private void serve(Frame request) {
            Consumer<Message> reply = answer -> onFrame.accept(new Frame(request.requestId(), answer));
            switch (request.message()) {
                case Message.FindRoute _ -> reply.accept(new Message.Route(route(), new Sighting(nowMs, 0)));
                case Message.Ingest ingest -> at(stalledUntilMs, () -> reply.accept(judge(ingest)));
                case Message.Waiting notice -> {
                    notices.add(notice);
                    at(nowMs + (notice.slides().isEmpty() ? 5 : ROUND_MS), () -> passOn(notice));
                    reply.accept(new Message.Pong());
                }
                default -> reply.accept(new Message.Pong());
            }
        }
    }

    final List<Node> nodes;
    final List<Message.Waiting> notices = new ArrayList<>();

    /** By slide: how long after it was due it closed at the last partition. */
    final NavigableMap<Long, Long> delaysMs = new TreeMap<>();

    /** No batch is judged before this time. */
    long stalledUntilMs;

    private final Random random;
    private final List<Partition> partitions =
            IntStream.range(0, PARTITIONS).mapToObj(_ -> new Partition()).toList();
    private final List<Socket> sockets = new ArrayList<>();
    private final Queue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::atMs).thenComparingLong(Event::number));
    private long eventCount;
    private long nowMs = START_MS;

    PlayedCluster(long seed, int size) {
        random = new Random(seed);
        nodes = IntStream.range(0, size).mapToObj(Node::new).toList();
    }

    static long dueMs(long slide) {
        return slide * 1000 + LATENESS_MS;
    }

    /** The nodes that are not dead share the leads. */
    StreamRoute route() {
        List<Node> live = nodes.stream().filter(node -> !node.dead).toList();
        return StreamRoute.even(
                7,
                OutboxTest.SCHEMA,
                IntStream.range(0, PARTITIONS)
                        .mapToObj(partition -> live.get(partition % live.size()).address)
                        .toList(),
                nodes.stream().map(node -> node.address).toList());
    }

    void at(long timeMs, Runnable action) {
        events.add(new Event(Math.max(timeMs, nowMs), eventCount++, action));
    }

    /** Gives the sockets' threads a turn. */
    void flush() {
        sockets.forEach(Socket::flush);
    }

    void advance(long ms) {
        nowMs += ms;
        List.copyOf(sockets).forEach(Socket::deliver);
        while (!events.isEmpty() && events.element().atMs <= nowMs) {
            events.remove().action.run();
        }
        partitions.forEach(Partition::closeWhatIsDue);
    }

    private void passOn(Message.Waiting notice) {
        (notice.partition() == Message.Waiting.EVERY_PARTITION
                        ? partitions
                        : List.of(partitions.get(notice.partition())))
                .forEach(partition -> partition.hear(notice.slides(), notice.holdUp()));
    }

    private Message judge(Message.Ingest ingest) {
        ReadingBatch batch = ReadingBatch.decode(OutboxTest.SCHEMA, ingest.batch());
        Verdicts.Builder verdicts = new Verdicts.Builder();
        for (int row = 0; row < batch.size(); row++) {
            if (StreamSchema.slideOf(batch.longs(0)[row]) <= partitions.get(ingest.partition()).closedThrough) {
                verdicts.add(row, Verdict.LATE, "");
            }
        }
        return new Message.Judged(verdicts.build(batch.size()));
    }

    @Override
    public long nowNs() {
        return (nowMs - START_MS) * 1_000_000;
    }

    @Override
    public long wallMs() {
        return nowMs;
    }

    @Override
    public Random random() {
        return random;
    }

    @Override
    public Wire connect(
            InetSocketAddress address, Credentials credentials, Consumer<Frame> onFrame, Consumer<String> onBroken) {
        sockets.add(
                new Socket(nodes.get(Integer.parseInt(address.getHostString().substring(1))), onFrame, onBroken));
        return sockets.getLast();
    }
}
