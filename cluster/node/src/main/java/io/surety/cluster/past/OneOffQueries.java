package io.surety.cluster.past;

import io.surety.api.ResultQuery;
import io.surety.api.ResultsGoneException;
import io.surety.api.Subscription;
import io.surety.cluster.services.NodeServices;
import io.surety.control.QueryCalls;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.Queries;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.TaskEntry;
import io.surety.control.view.ControlView;
import io.surety.mesh.Async;
import io.surety.platform.Loop;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.HashRange;
import io.surety.protocol.SuretyException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** Has the controller make a task of a one-off query, and subscribes to that. Used on the main loop. */
public final class OneOffQueries {
    private static final Subscription NO_RESULTS = new Subscription() {
        @Override
        public CompletableFuture<byte[]> next() {
            return CompletableFuture.completedFuture(new byte[0]);
        }

        @Override
        public void close() {}
    };

    private final NodeServices services;
    private final ControlView control;
    private final Loop loop;
    private final BiFunction<TaskEntry, ResultQuery, CompletableFuture<Subscription>> subscribe;

    public OneOffQueries(
            NodeServices services, BiFunction<TaskEntry, ResultQuery, CompletableFuture<Subscription>> subscribe) {
        this.services = services;
        this.control = services.control();
        this.loop = services.links().platform().mainLoop();
        this.subscribe = subscribe;
    }

    public CompletableFuture<Subscription> start(Queries.Question question) {
        CompletableFuture<ClosedSeconds.Found> closed = Async.then(
                loop,
                control.reached(question.request().ticket().madeAfter()),
                state -> ClosedSeconds.find(services, streamOf(question, state), HashRange.ALL, question.until()));
        return Async.then(loop, closed, found -> {
            if (found.through() < question.until()) {
                throw new SuretyException(
                        ErrorCode.CONFLICT,
                        "until reaches a second of " + found.stream().name()
                                + " that is still open; the newest closed one ends at " + found.through());
            }
            return open(question);
        });
    }

    private static StreamEntry streamOf(Queries.Question question, ControlState state) {
        String name = question.task().stream();
        StreamEntry stream = state.map().stream(name)
                .orElseThrow(() -> new SuretyException(ErrorCode.NOT_FOUND, "stream " + name + " was deleted"));
        if (stream.start() == null) {
            throw new SuretyException(ErrorCode.CONFLICT, "the manual clock of " + name + " has not started");
        }
        return stream;
    }

    /** If the controller's answer is lost, the lease ends the task. */
    private CompletableFuture<Subscription> open(Queries.Question question) {
        return Async.then(loop, control.ask(QueryCalls.OPEN, question, ControlView.PATIENCE_MS), admission -> {
            if (admission.oldest() != null) {
                throw new ResultsGoneException(admission.oldest());
            }
            if (!admission.hasResults()) {
                return CompletableFuture.completedFuture(NO_RESULTS);
            }
            QueryReply reply = new QueryReply(services, question.name());
            return Async.recover(
                    loop,
                    Async.then(loop, control.reached(admission.version()), state -> subscribe(question, state))
                            .thenApply(reply::of),
                    refusal -> {
                        reply.close();
                        throw QueryReply.explain(refusal);
                    });
        });
    }

    private CompletableFuture<Subscription> subscribe(Queries.Question question, ControlState state) {
        TaskEntry task = state.map().task(question.name()).orElseThrow(QueryReply::ended);
        return subscribe.apply(
                task,
                new ResultQuery(
                                task.first(),
                                task.bounds().last(),
                                ResultQuery.Rows.ALL,
                                Long.MAX_VALUE,
                                1,
                                List.of(),
                                false)
                        .inBackground());
    }
}
