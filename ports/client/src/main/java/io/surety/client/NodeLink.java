package io.surety.client;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.wire.Frame;
import io.surety.protocol.wire.Message;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The client's view of one node: its connection, its open requests and whether it answers pings. A busy node answers
 * pings at once, however long its batches take, so load is never taken for failure. Owned by the client's loop.
 */
final class NodeLink {
    private static final long BUSY_PING_NS = Duration.ofMillis(50).toNanos();
    private static final long IDLE_PING_NS = Duration.ofSeconds(1).toNanos();
    static final long RECONNECT_NS = Duration.ofMillis(250).toNanos();
    // TCP backs off for ever longer on a cut link. A fresh connection notices sooner that it has healed.
    private static final int SILENCES_BEFORE_CLOSING = 15;
    private static final long NEVER = -1;

    /** Looser than a URI's, since a container's name may hold an underscore. */
    private static final Pattern HOST_AND_PORT = Pattern.compile("(\\[.+]|[^:/\\s]+):([0-9]{1,5})/?");

    private final String name;
    private final InetSocketAddress address;
    private final Host host;
    private final Executor loop;
    private final long silenceNs;
    private final Credentials credentials;
    private final Map<Long, Consumer<Message>> requests = new LinkedHashMap<>();

    /** The frames of one turn of the loop leave together, so that they share the nodes' wake-ups, messages and forced writes. */
    private final List<Frame> unsent = new ArrayList<>();

    private Host.@Nullable Wire connection;
    private long generation;
    private long lastRequestId = Frame.NO_REQUEST;
    private long nowNs;
    private long heardNs;
    private long unansweredSinceNs = NEVER;
    private long brokenNs = NEVER;
    private long judgedNs = NEVER;
    private long foreignTo = NEVER;

    NodeLink(String name, Host host, Executor loop, ClientOptions options, long nowNs) {
        this.host = host;
        this.name = name;
        this.address = parse(name);
        this.loop = loop;
        this.silenceNs = Waits.toNanos(options.silence());
        this.credentials = options.credentials();
        this.nowNs = nowNs;
    }

    static InetSocketAddress parse(String hostAndPort) {
        Matcher parts = HOST_AND_PORT.matcher(hostAndPort);
        if (!parts.matches()) {
            throw new IllegalArgumentException("'" + hostAndPort + "' is not an ingest address of the form host:port");
        }
        return InetSocketAddress.createUnresolved(parts.group(1), Integer.parseInt(parts.group(2)));
    }

    String name() {
        return name;
    }

    /** False from when the node breaks its connection or falls silent until it is heard again. */
    boolean alive() {
        return brokenNs == NEVER && silentNs() < silenceNs;
    }

    boolean isBroken() {
        return brokenNs != NEVER;
    }

    /** Connects, if it has never done so. */
    void probe() {
        if (connection == null && !isBroken()) {
            ping();
        }
    }

    /** When the node last returned verdicts, which shows that it was with the majority then. */
    long judgedNs() {
        return judgedNs;
    }

    /** Notes that the node is not of the cluster with this mark. That holds for as long as the connection does. */
    void noteForeignTo(long mark) {
        foreignTo = mark;
    }

    boolean isForeignTo(long mark) {
        return foreignTo == mark;
    }

    /** Sends a request. The callback gets its reply, or a failure if the connection ends first. */
    void request(Message message, Consumer<Message> onReply) {
        requests.put(++lastRequestId, onReply);
        send(new Frame(lastRequestId, message));
    }

    void tick(long nowNs) {
        this.nowNs = nowNs;
        if (connection == null) {
            if (brokenNs != NEVER && nowNs - brokenNs >= RECONNECT_NS) {
                ping();
            }
        } else if (silentNs() >= SILENCES_BEFORE_CLOSING * silenceNs) {
            close("it does not answer");
        } else if (unansweredSinceNs == NEVER
                && nowNs - heardNs >= (requests.isEmpty() ? IDLE_PING_NS : BUSY_PING_NS)) {
            ping();
        }
    }

    void close(String reason) {
        if (connection != null) {
            connection.close();
            connection = null;
        }
        generation++;
        unsent.clear();
        foreignTo = NEVER;
        brokenNs = nowNs;
        unansweredSinceNs = NEVER;
        List<Consumer<Message>> unanswered = List.copyOf(requests.values());
        requests.clear();
        Message failure = new Message.Failure(ErrorCode.UNAVAILABLE, "cannot reach " + name + ": " + reason);
        unanswered.forEach(onReply -> onReply.accept(failure));
    }

    private long silentNs() {
        return unansweredSinceNs == NEVER ? 0 : nowNs - unansweredSinceNs;
    }

    private void ping() {
        unansweredSinceNs = nowNs;
        send(new Frame(Frame.NO_REQUEST, new Message.Ping()));
    }

    private void send(Frame frame) {
        if (connection == null) {
            long opened = generation;
            connection = host.connect(
                    address,
                    credentials,
                    reply -> whileCurrent(opened, () -> receive(reply)),
                    reason -> whileCurrent(opened, () -> close(reason)));
        }
        if (unsent.isEmpty()) {
            whileCurrent(generation, this::sendUnsent);
        }
        unsent.add(frame);
    }

    private void sendUnsent() {
        unsent.forEach(Objects.requireNonNull(connection)::send);
        unsent.clear();
    }

    private void whileCurrent(long opened, Runnable action) {
        loop.execute(() -> {
            if (opened == generation) {
                action.run();
            }
        });
    }

    private void receive(Frame frame) {
        heardNs = nowNs;
        unansweredSinceNs = NEVER;
        brokenNs = NEVER;
        if (frame.message() instanceof Message.Judged) {
            judgedNs = nowNs;
        }
        Consumer<Message> onReply = requests.remove(frame.requestId());
        if (onReply != null) {
            onReply.accept(frame.message());
        } else if (frame.message() instanceof Message.Failure failure) {
            close(failure.detail());
        }
    }
}
