package io.surety.simulation;

import io.surety.mesh.Envelope;
import io.surety.mesh.Messenger;
import io.surety.platform.Network;
import io.surety.platform.Platform;
import io.surety.protocol.bytes.ByteReader;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Counts what each node sends and receives, by cause. A reply counts under its request's method. */
final class TrafficMeter {
    private static final Messenger.Kind[] KINDS = Messenger.Kind.values();

    private static final long IDLE_MS = 30_000;

    private record Tally(long[] messages, long[] bytes) {
        void add(int node, byte[] message) {
            messages[node]++;
            bytes[node] += message.length;
        }
    }

    private final List<String> addresses;
    private final Map<String, Integer> nodeByAddress = new HashMap<>();
    private final Map<Long, String> methodByCall = new HashMap<>();
    private final Map<String, Tally> byCause = new TreeMap<>();
    private final Map<Integer, Long> usedAtMsByLink = new HashMap<>();
    private Tally all;

    TrafficMeter(List<String> addresses) {
        this.addresses = addresses;
        addresses.forEach(address -> nodeByAddress.put(address, nodeByAddress.size()));
        all = newTally();
    }

    /** The same platform, with its network counted. */
    Platform watch(int node, Platform platform) {
        Network counted = new Network() {
            @Override
            public void send(String address, Lane lane, byte[] bytes, int length) {
                byte[] message = Arrays.copyOf(bytes, length);
                int to = nodeByAddress.getOrDefault(address, node);
                long nowMs = platform.clock().monotonicMs();
                Long usedAtMs = usedAtMsByLink.put(node * addresses.size() + to, nowMs);
                if (usedAtMs == null || nowMs - usedAtMs > IDLE_MS) {
                    byCause.computeIfAbsent("first on an idle link", _ -> newTally())
                            .add(node, message);
                }
                count(node, to, message);
                platform.network().send(address, lane, message);
            }

            @Override
            public void listen(Receiver receiver) {
                platform.network().listen(receiver);
            }
        };
        return (Platform) Proxy.newProxyInstance(
                Platform.class.getClassLoader(),
                new Class<?>[] {Platform.class},
                (_, method, args) -> method.getName().equals("network") ? counted : method.invoke(platform, args));
    }

    void reset() {
        byCause.clear();
        all = newTally();
    }

    /** Each line has its own busiest and median node, so the lines do not add up. */
    void print(int slides) {
        System.out.printf(
                "%-24s %8s %9s %9s %9s %9s %11s%n",
                "a slide", "busiest", "messages", "median", "KB", "median", "sent by all");
        byCause.forEach((cause, tally) -> print(cause, tally, slides));
        print("all", all, slides);
    }

    private void print(String cause, Tally tally, int slides) {
        int busiest = IntStream.range(0, addresses.size())
                .boxed()
                .max(Comparator.comparingLong(node -> tally.messages[node]))
                .orElseThrow();
        long[] messages = Arrays.stream(tally.messages).sorted().toArray();
        long[] bytes = Arrays.stream(tally.bytes).sorted().toArray();
        System.out.printf(
                "%-24s %8s %9.0f %9.0f %9.1f %9.1f %11d%n",
                cause,
                "n" + (busiest + 1),
                (double) messages[messages.length - 1] / slides,
                (double) messages[messages.length / 2] / slides,
                bytes[bytes.length - 1] / 1e3 / slides,
                bytes[bytes.length / 2] / 1e3 / slides,
                Arrays.stream(messages).sum() / 2 / slides);
    }

    private void count(int from, int to, byte[] message) {
        Tally tally = byCause.computeIfAbsent(causeOf(message), _ -> newTally());
        tally.add(from, message);
        tally.add(to, message);
        all.add(from, message);
        all.add(to, message);
    }

    String causeOf(byte[] message) {
        return switch (KINDS[message[1]]) {
            case ASK_IDENTITY, IDENTITY, ASK_PROMISE, PROMISE -> "forming";
            case PING, PONG, NOT_THE_HOLDER -> "pings";
            case CONSENSUS -> "raft";
            case ENQUIRY -> "enquiries";
            case REQUEST -> {
                ByteReader body = bodyOf(message);
                long call = body.getLong();
                String carrier = body.getString();
                String method = carrier.equals("relay") ? body.getString() : carrier;
                methodByCall.put(call, method);
                yield method;
            }
            case REPLY -> {
                String method = methodByCall.remove(bodyOf(message).getLong());
                yield method == null ? "repeated reply" : method;
            }
        };
    }

    /** Skips the version and the envelope. */
    static ByteReader bodyOf(byte[] message) {
        ByteReader in = new ByteReader(message);
        in.skip(1);
        var _ = Envelope.read(in);
        return in;
    }

    private Tally newTally() {
        return new Tally(new long[addresses.size()], new long[addresses.size()]);
    }
}
