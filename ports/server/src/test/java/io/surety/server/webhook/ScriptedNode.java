package io.surety.server.webhook;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.surety.api.Gateway;
import io.surety.api.ResultQuery;
import io.surety.api.ResultsGoneException;
import io.surety.api.Subscription;
import io.surety.api.Ticket;
import io.surety.api.Webhooks;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.query.manifest.WebhookDefinition;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.function.LongFunction;
import java.util.function.Predicate;

/** A node with one webhook. Its task has a result for each letter: C changes a row, Q does not, G has other globals, W is incomplete, D has a doubt, X has differed, F fails, and a dash is left out for one who leaps over it. */
final class ScriptedNode implements Webhooks {
    private final BlockingQueue<Report> reports = new LinkedBlockingQueue<>();
    final CompletableFuture<Boolean> dropped = new CompletableFuture<>();
    final BlockingQueue<Long> noted = new LinkedBlockingQueue<>();
    volatile boolean standsBy;
    volatile LongFunction<Turn> turns = _ -> Turn.SEND;
    private final String script;
    private final Semaphore looks = new Semaphore(0);
    private final int oldest;
    private volatile Duty duty;

    ScriptedNode(String script, int oldest, Cursor cursor) {
        this.script = script;
        this.oldest = oldest;
        this.duty = new Duty(9, 2, new WebhookDefinition("hook", "t", "pager"), 1, 1, cursor);
    }

    Gateway gateway() {
        return (Gateway) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Gateway.class},
                (_, method, arguments) -> switch (method.getName()) {
                    case "webhooks" -> this;
                    case "clusterId" -> 7L;
                    case "subscribe" -> subscribe((ResultQuery) arguments[1]);
                    default -> throw new UnsupportedOperationException();
                });
    }

    Cursor awaitReport(Predicate<Report> wanted) throws InterruptedException {
        Report report = reports.take();
        while (!wanted.test(report)) {
            report = reports.take();
        }
        return report.cursor();
    }

    /** Returns once its senders have looked at the changed webhook many times. */
    void change() throws InterruptedException {
        duty = new Duty(8, 3, duty.definition(), 1, 1, Cursor.before(0));
        looks.drainPermits();
        looks.acquire(100);
    }

    Cursor awaitEnd() throws InterruptedException {
        return awaitReport(report -> report.cursor().owedFrom() == script.length());
    }

    @Override
    public CompletableFuture<List<Duty>> duties() {
        looks.release();
        return completedFuture(standsBy ? List.of() : List.of(duty));
    }

    @Override
    public CompletableFuture<List<Duty>> standbyDuties() {
        return completedFuture(standsBy ? List.of(duty) : List.of());
    }

    @Override
    public CompletableFuture<Turn> turnFor(long id, long windowEnd) {
        return completedFuture(turns.apply(windowEnd));
    }

    @Override
    public void note(long id, Cursor cursor) {
        noted.add(cursor.windowEnd());
    }

    @Override
    public CompletableFuture<Void> report(List<Report> given) {
        duty = duty.at(given.getFirst().cursor());
        reports.addAll(given);
        return completedFuture(null);
    }

    @Override
    public CompletableFuture<Void> delete(String name, Ticket ticket) {
        throw new UnsupportedOperationException();
    }

    private CompletableFuture<Subscription> subscribe(ResultQuery query) {
        int from = query.from().intValue();
        return from < oldest
                ? failedFuture(new ResultsGoneException(oldest))
                : completedFuture(new Subscription() {
                    private int next = from;

                    @Override
                    public CompletableFuture<byte[]> next() {
                        while (isLeapt(next, query.tracking().leaps())) {
                            next++;
                        }
                        return next < script.length() ? result(next++) : new CompletableFuture<>();
                    }

                    @Override
                    public CompletableFuture<Boolean> dropped() {
                        return dropped;
                    }

                    @Override
                    public void close() {}
                });
    }

    private boolean isLeapt(int windowEnd, ResultQuery.Leaps leaps) {
        return script.startsWith("-", windowEnd)
                && (script.substring(0, windowEnd).matches(".*F-*")
                        ? leaps == ResultQuery.Leaps.OVER_IDLE_AND_FAILED
                        : leaps != ResultQuery.Leaps.NEVER);
    }

    private CompletableFuture<byte[]> result(int windowEnd) {
        char kind = script.charAt(windowEnd);
        return kind == 'F'
                ? failedFuture(
                        new SuretyException(ErrorCode.QUERY_FAILED, "the query failed at window_end " + windowEnd))
                : completedFuture("""
                        {"window_end":%d,"quality":{"complete":%b%s},"globals":{"rows":%d},"rows":%s,"removed":[]}
                        """.formatted(
                                windowEnd,
                                kind != 'W',
                                switch (kind) {
                                    case 'D' -> ",\"doubts\":[{\"cause\":\"stop\"}]";
                                    case 'X' -> ",\"doubts\":[{\"cause\":\"differed\"}]";
                                    default -> "";
                                },
                                kind == 'G' ? 2 : 1,
                                kind == 'C' || kind == '-' ? "[[1]]" : "[]")
                        .getBytes(UTF_8));
    }
}
