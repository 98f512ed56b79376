package io.surety.server.mqtt;

import io.surety.api.MqttSessions;
import io.surety.api.MqttSessions.Bind;
import io.surety.api.MqttSessions.Caller;
import io.surety.api.MqttSessions.InSession;
import io.surety.api.MqttSessions.Open;
import io.surety.api.MqttSessions.Reply;
import io.surety.api.MqttSessions.Step;
import io.surety.api.MqttSessions.TakeTime;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.server.request.Failures;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.IntFunction;

/**
 * Takes a node's steps to the groups of sessions. Each group gets one batch at a time, so steps keep their order, and
 * those that come meanwhile share a commit. Thread-safe.
 */
final class SessionGroups {
    /** Of steps and their keys together. */
    private static final int MAX_BATCH = 4096;

    /** So many bytes of readings count as one more. */
    private static final int READING_BYTES_A_KEY = 128;

    /** For each group. Most belong to a message in hand, but the last steps of connections that have closed do not. */
    private static final int MAX_WAITING = 1 << 16;

    private record Waiting(Step step, Executor loop, CompletableFuture<Reply> reply) {}

    private final MqttSessions cluster;
    private final Map<Integer, Line> lines = new ConcurrentHashMap<>();
    private final Map<Integer, Line> deferrals = new ConcurrentHashMap<>();
    private CompletableFuture<Integer> groups = CompletableFuture.completedFuture(0);

    SessionGroups(MqttSessions cluster) {
        this.cluster = cluster;
    }

    CompletableFuture<Boolean> exist() {
        return cluster.groups(false).thenApply(count -> count > 0);
    }

    /** Completes on the loop. */
    CompletableFuture<Reply> take(long client, Step step, Executor loop) {
        return join(
                client,
                step,
                loop,
                group -> lines.computeIfAbsent(group, _ -> new Line(steps -> cluster.take(group, steps))));
    }

    /** See {@link MqttSessions#defer}. Completes on the loop. */
    CompletableFuture<Reply> defer(Open cleanStart, Executor loop) {
        return join(
                cleanStart.connection().client(),
                cleanStart,
                loop,
                group -> deferrals.computeIfAbsent(group, _ -> new Line(steps -> deferAll(group, steps))));
    }

    private CompletableFuture<List<Reply>> deferAll(int group, List<Step> steps) {
        return cluster.defer(group, steps.stream().map(Open.class::cast).toList())
                .thenApply(_ -> Collections.nCopies(steps.size(), MqttSessions.Status.DONE));
    }

    private CompletableFuture<Reply> join(long client, Step step, Executor loop, IntFunction<Line> lineOfGroup) {
        Waiting added = new Waiting(step, loop, new CompletableFuture<>());
        CompletableFuture<Reply> onLoop = added.reply.whenCompleteAsync((_, _) -> {}, loop);
        var _ = placed().whenComplete((count, thrown) -> {
            if (thrown == null) {
                lineOfGroup.apply(Math.floorMod(client, count)).add(added);
            } else {
                added.reply.completeExceptionally(thrown);
            }
        });
        return onLoop;
    }

    private synchronized CompletableFuture<Integer> placed() {
        if (groups.isDone() && (groups.isCompletedExceptionally() || groups.resultNow() == 0)) {
            groups = Failures.attempt(() -> cluster.groups(true));
        }
        return groups;
    }

    private static int keysIn(Step step) {
        return switch (step) {
            case TakeTime take -> take.wish().keys().size();
            case InSession(Caller _, Bind bind) ->
                bind.wish().keys().size() + bind.readings().length / READING_BYTES_A_KEY;
            default -> 0;
        };
    }

    private static final class Line {
        private final Function<List<Step>, CompletableFuture<List<Reply>>> commit;
        private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
        private boolean sending;

        Line(Function<List<Step>, CompletableFuture<List<Reply>>> commit) {
            this.commit = commit;
        }

        synchronized void add(Waiting added) {
            if (waiting.size() == MAX_WAITING) {
                added.reply.completeExceptionally(
                        new SuretyException(ErrorCode.OVERLOADED, "too many messages wait for their sessions"));
                return;
            }
            waiting.add(added);
            if (!sending) {
                sending = true;
                // After the other messages of the same read.
                added.loop.execute(this::sendNext);
            }
        }

        private void sendNext() {
            List<Waiting> batch = takeBatch();
            if (batch.isEmpty()) {
                return;
            }
            var _ = Failures.attempt(
                            () -> commit.apply(batch.stream().map(Waiting::step).toList()))
                    .whenCompleteAsync(
                            (replies, thrown) -> {
                                for (int index = 0; index < batch.size(); index++) {
                                    if (thrown == null) {
                                        batch.get(index).reply.complete(replies.get(index));
                                    } else {
                                        batch.get(index).reply.completeExceptionally(thrown);
                                    }
                                }
                                sendNext();
                            },
                            batch.getFirst().loop);
        }

        private synchronized List<Waiting> takeBatch() {
            List<Waiting> batch = new ArrayList<>();
            for (int size = 0; size < MAX_BATCH && !waiting.isEmpty(); size += 1 + keysIn(batch.getLast().step)) {
                batch.add(waiting.remove());
            }
            sending = !batch.isEmpty();
            return batch;
        }
    }
}
