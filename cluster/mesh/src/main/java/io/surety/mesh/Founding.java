package io.surety.mesh;

import io.surety.api.NodeAddress;
import io.surety.platform.Network;
import io.surety.platform.Platform;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.protocol.bytes.ByteReader;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Agrees who forms a new cluster. A founder needs a promise from every listed node, and a node promises itself to one
 * founder at a time. All founders ask the node with the lowest id first, so two cannot each hold what the other waits
 * for. Used on the main loop.
 */
final class Founding {
    private static final long ASK_PERIOD_MS = 200;
    private static final long TIMEOUT_MS = 5_000;
    private static final long TIMEOUT_PER_NODE_MS = 8;

    /** A promise outlasts its founder's patience by this, which is time for news of the cluster to arrive. */
    private static final long PROMISE_MARGIN_MS = 2_000;

    private static final int MAX_PROMISE_MS = 600_000;

    private static final class Attempt {
        final List<NodeAddress> nodes;
        final long deadlineMs;
        final Set<String> promised = new HashSet<>();
        boolean taken;

        /** A node whose release has another level than this one's. */
        @Nullable
        String unlike;

        Attempt(List<NodeAddress> nodes, long deadlineMs) {
            this.nodes =
                    nodes.stream().sorted(Comparator.comparing(NodeAddress::id)).toList();
            this.deadlineMs = deadlineMs;
        }
    }

    private final Platform platform;
    private final Messenger messenger;
    private final BooleanSupplier formed;
    private final Waiters waiters;
    private final Map<Long, Attempt> attempts = new HashMap<>();
    private String promisedTo = "";
    private long promisedUntilMs = Hearsay.NEVER;

    Founding(Platform platform, Messenger messenger, BooleanSupplier formed) {
        this.platform = platform;
        this.messenger = messenger;
        this.formed = formed;
        this.waiters = new Waiters(platform.mainLoop());
        messenger.handle(Messenger.Kind.ASK_PROMISE, this::answer);
        messenger.handle(Messenger.Kind.PROMISE, this::onAnswer);
    }

    /** Runs {@code found} at a moment when every node is promised to this one. */
    CompletableFuture<Boolean> agree(List<NodeAddress> nodes, Runnable found) {
        requireSelfAmong(nodes);
        long id = platform.random().nextLong();
        long timeoutMs = TIMEOUT_MS + TIMEOUT_PER_NODE_MS * nodes.size();
        Attempt attempt = new Attempt(nodes, nowMs() + timeoutMs);
        attempts.put(id, attempt);
        keepAsking(id, attempt);
        CompletableFuture<Boolean> founded = waiters.await(timeoutMs, "every listed node to answer", () -> {
            if (attempt.taken || formed.getAsBoolean()) {
                throw new SuretyException(
                        ErrorCode.CONFLICT,
                        "a listed node already belongs to a cluster, and a cluster is formed only once");
            }
            if (attempt.unlike != null) {
                throw new SuretyException(
                        ErrorCode.CONFLICT,
                        "node " + attempt.unlike + " runs another release than node "
                                + messenger.self().id() + "; a cluster is formed on one");
            }
            if (attempt.promised.size() < nodes.size() || nowMs() >= attempt.deadlineMs) {
                return null;
            }
            found.run();
            return true;
        });
        platform.mainLoop().when(founded, _ -> attempts.remove(id), _ -> attempts.remove(id));
        return founded;
    }

    private void requireSelfAmong(List<NodeAddress> nodes) {
        if (!nodes.contains(messenger.self())) {
            throw new SuretyException(ErrorCode.BAD_REQUEST, "the list must include this node, " + messenger.self());
        }
    }

    private void keepAsking(long id, Attempt attempt) {
        if (attempts.containsKey(id)) {
            ask(id, attempt);
            waiters.wake();
            platform.mainLoop().schedule(ASK_PERIOD_MS, () -> keepAsking(id, attempt));
        }
    }

    private void ask(long id, Attempt attempt) {
        long forMs = Math.max(0, attempt.deadlineMs - nowMs()) + PROMISE_MARGIN_MS;
        String founder = messenger.self().peer();
        for (NodeAddress node : attempt.nodes) {
            if (node.equals(messenger.self())) {
                if (promise(founder, forMs)) {
                    attempt.promised.add(node.id());
                }
            } else if (!attempt.promised.contains(node.id())) {
                messenger.sendTo(
                        node.peer(),
                        node.id(),
                        Network.Lane.URGENT,
                        Messenger.Kind.ASK_PROMISE,
                        out -> out.putString(founder).putLong(id).putVarint(forMs));
            }
            if (attempt.promised.isEmpty()) {
                return;
            }
        }
    }

    private boolean promise(String founder, long forMs) {
        if (!founder.equals(promisedTo) && nowMs() < promisedUntilMs) {
            return false;
        }
        promisedTo = founder;
        promisedUntilMs = Math.max(promisedUntilMs, nowMs() + forMs);
        return true;
    }

    /** A node that is promised to another is silent. It is asked again, and by then belongs to a cluster or is free. */
    private void answer(String from, ByteReader request) {
        String founder = request.getString();
        long id = request.getLong();
        int forMs = request.getCount(MAX_PROMISE_MS);
        boolean taken = formed.getAsBoolean();
        if (taken || promise(founder, forMs)) {
            messenger.sendTo(
                    founder,
                    from,
                    Network.Lane.URGENT,
                    Messenger.Kind.PROMISE,
                    out -> out.putLong(id).putBoolean(taken).putVarint(ownLevel()));
        }
    }

    private void onAnswer(String from, ByteReader answer) {
        long id = answer.getLong();
        Attempt attempt = attempts.get(id);
        if (attempt != null) {
            attempt.taken |= answer.getBoolean();
            attempt.unlike = answer.getVarint() == ownLevel() ? attempt.unlike : from;
            if (attempt.promised.add(from) && attempt.promised.size() == 1 && !attempt.taken) {
                ask(id, attempt);
            }
            waiters.wake();
        }
    }

    private int ownLevel() {
        return messenger.level().release().level();
    }

    private long nowMs() {
        return platform.clock().monotonicMs();
    }
}
