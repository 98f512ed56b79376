package io.surety.server;

import io.surety.api.OtherServers;
import io.surety.protocol.SuretyException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;

/** The servers that share a gateway, as each other's peers. Their clock moves only when a test moves it. */
final class FakeServers {
    final AtomicLong nowMs = new AtomicLong();
    final AtomicInteger questions = new AtomicInteger();
    volatile boolean oneIsDown;
    volatile boolean ranked;
    volatile int unansweredQuestions;
    volatile long lastDepartureMs = Long.MIN_VALUE;
    volatile CompletableFuture<Void> beforeAnswers = CompletableFuture.completedFuture(null);
    private final List<UnaryOperator<byte[]>> servers = new CopyOnWriteArrayList<>();

    OtherServers add(UnaryOperator<byte[]> self) {
        servers.add(self);
        return new OtherServers() {
            @Override
            public CompletableFuture<List<byte[]>> askAll(byte[] question) {
                CompletableFuture<List<byte[]>> answers = oneIsDown || questions.get() < unansweredQuestions
                        ? CompletableFuture.failedFuture(SuretyException.unavailable("a node is down"))
                        : CompletableFuture.completedFuture(servers.stream()
                                .filter(server -> !server.equals(self))
                                .map(server -> server.apply(question))
                                .toList());
                questions.incrementAndGet();
                return beforeAnswers.thenCompose(_ -> answers);
            }

            @Override
            public Rank rank() {
                return ranked ? new Rank(servers.indexOf(self), servers.size()) : Rank.ALONE;
            }

            @Override
            public long lastDepartureMs() {
                return lastDepartureMs;
            }

            @Override
            public long nowMs() {
                return nowMs.get();
            }
        };
    }
}
