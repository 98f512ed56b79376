package io.surety.cluster.past;

import io.surety.api.ResultQuery;
import io.surety.api.ResultsGoneException;
import io.surety.api.Subscription;
import io.surety.cluster.services.NodeServices;
import io.surety.control.QueryCalls;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.Graph;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.TaskEntry;
import io.surety.control.catalog.requests.Queries;
import io.surety.control.view.ControlView;
import io.surety.mesh.Async;
import io.surety.platform.Loop;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.HashRange;
import io.surety.protocol.SuretyException;
import io.surety.query.graph.Source;
import io.surety.query.manifest.TaskDefinition;
import io.surety.query.manifest.Upstream;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/** Has the controller make a task of a one-off query, and subscribes to that. Used on the main loop. */
public final class OneOffQueries {
    private record NoResults(List<Long> inputIds) implements Subscription {
        @Override
        public CompletableFuture<byte[]> next() {
            return CompletableFuture.completedFuture(new byte[0]);
        }

        @Override
        public void close() {}
    }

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
        return Async.then(loop, control.reached(question.request().ticket().madeAfter()), state -> {
            List<Source> sources = sourcesOf(question.task(), state.map());
            CompletableFuture<List<Boolean>> closed = Async.all(
                    loop,
                    sources.stream()
                            .flatMap(source -> streamOf(source, state.map()))
                            .map(stream -> requireClosed(stream, question.until()))
                            .toList());
            return Async.then(loop, closed, _ -> open(question, idsOf(sources, state.map())));
        });
    }

    /** All that a task would be made from. The controller refuses it if something has gone. */
    private static List<Source> sourcesOf(TaskDefinition task, ClusterMap map) {
        Graph graph = new Graph(map);
        Stream<Source> read = Upstream.of(List.of(task)).vertices().stream()
                .flatMap(vertex -> vertex.inputs().stream())
                .map(edge -> edge.from().node());
        return Stream.concat(Stream.of(Source.stream(task.stream())), read)
                .flatMap(source -> Stream.concat(Stream.of(source), graph.upstreamOf(source).stream()))
                .distinct()
                .toList();
    }

    /** Empty unless it is a user's stream or table. */
    private static Stream<StreamEntry> streamOf(Source source, ClusterMap map) {
        return map.stream(source.name()).stream()
                .filter(stream -> source.kind() == Source.Kind.STREAM && !stream.derived());
    }

    /** Inner steps come and go with the queries that need them. A task's id outlasts its revisions. */
    private static List<Long> idsOf(List<Source> sources, ClusterMap map) {
        return sources.stream()
                .flatMap(source -> source.kind() == Source.Kind.TASK && !Upstream.isInner(source.name())
                        ? map.task(source.name()).stream().map(TaskEntry::taskId)
                        : streamOf(source, map).map(StreamEntry::id))
                .sorted()
                .toList();
    }

    private CompletableFuture<Boolean> requireClosed(StreamEntry stream, long until) {
        if (stream.start() == null) {
            throw new SuretyException(ErrorCode.CONFLICT, "the manual clock of " + stream.name() + " has not started");
        }
        return Async.map(loop, ClosedSeconds.find(services, stream, HashRange.ALL, until), found -> {
            if (found.through() < until) {
                throw new SuretyException(
                        ErrorCode.CONFLICT,
                        "until reaches a second of " + stream.name()
                                + " that is still open; the newest closed one ends at " + found.through());
            }
            return true;
        });
    }

    /** If the controller's answer is lost, the lease ends the task. */
    private CompletableFuture<Subscription> open(Queries.Question question, List<Long> inputIds) {
        return Async.then(loop, control.ask(QueryCalls.OPEN, question, ControlView.PATIENCE_MS), admission -> {
            if (admission.oldest() != null) {
                throw new ResultsGoneException(admission.oldest());
            }
            if (!admission.hasResults()) {
                return CompletableFuture.completedFuture(new NoResults(inputIds));
            }
            QueryReply reply = new QueryReply(services, question.name(), inputIds);
            return Async.recover(
                    loop,
                    Async.then(loop, control.reached(admission.version()), state -> subscribe(question, state))
                            .thenApply(reply::of),
                    reply::fail);
        });
    }

    private CompletableFuture<Subscription> subscribe(Queries.Question question, ControlState state) {
        TaskEntry task = state.map()
                .task(question.name())
                .orElseThrow(() -> new SuretyException(ErrorCode.NOT_FOUND, "the query has ended"));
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
