package io.surety.postgres.node;

import io.surety.api.Gateway;
import io.surety.api.ResultQuery;
import io.surety.api.ResultsGoneException;
import io.surety.api.Subscription;
import io.surety.postgres.link.ResultSource;
import io.surety.postgres.link.Slice;
import io.surety.postgres.link.SqlTable;
import io.surety.postgres.wire.SqlState;
import io.surety.protocol.HashRange;
import io.surety.protocol.ScopedId;
import io.surety.protocol.SuretyException;
import io.surety.query.Json;
import io.surety.query.manifest.Manifest;
import io.surety.server.request.Failures;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Reads results as any subscriber does, and so under the same limits. */
record GatewayResults(Gateway gateway, Predicate<List<String>> mayAskFor) implements ResultSource {
    private static final long PATIENCE_SECONDS = 30;

    @Override
    public List<SqlTable> tables() {
        Manifest manifest = told(() -> await(gateway.manifest()));
        // A name that a task also has means the task.
        Map<String, SqlTable> tables = new LinkedHashMap<>();
        manifest.tasks().forEach(task -> tables.put(task.name(), SqlTable.of(task.name(), task.plan())));
        manifest.streams()
                .forEach(stream -> tables.putIfAbsent(stream.name(), SqlTable.of(stream.name(), stream.schema())));
        return List.copyOf(tables.values());
    }

    @Override
    public Task find(SqlTable table) {
        Task found = table.kind() == SqlTable.Kind.TASK ? findTask(table) : SavedRows.find(gateway, table);
        // Asked after the id was: if this is yet another task, nothing can be read under that id.
        if (!tables().contains(table)) {
            throw SqlState.UNAVAILABLE.because(table.name() + " has just been replaced; try again");
        }
        return found;
    }

    private Task findTask(SqlTable table) {
        JsonNode start = startOf(table.name(), null, null);
        long id = ScopedId.resolve(
                gateway.clusterId(),
                Long.parseUnsignedLong(start.path("task_id").asString(), 16));
        return new Task(
                table.name(),
                table.kind(),
                id,
                start.path("from").isNumber() ? start.path("from").longValue() : NONE);
    }

    @Override
    public void requireRetained(Task task, long from) {
        var _ = startOf(task.name(), task.id(), from);
    }

    /** Where a subscription would start. This one ends before any result, so none is read. */
    private JsonNode startOf(String task, @Nullable Long id, @Nullable Long from) {
        ResultQuery query = new ResultQuery(
                from,
                Long.MIN_VALUE,
                ResultQuery.Rows.NONE,
                1,
                1,
                List.of(),
                false,
                HashRange.ALL,
                new ResultQuery.Tracking(gateway.clusterId(), id, true));
        Subscription subscription = told(() -> await(gateway.subscribe(task, query)));
        try {
            return Json.MAPPER.readTree(told(() -> await(subscription.next())));
        } finally {
            subscription.close();
        }
    }

    @Override
    public Lines read(Task task, Slice slice) {
        if (!mayAskFor.test(slice.key())) {
            // As if the table had only the token's own rows, which is what any other filter finds.
            return new Lines() {
                @Override
                public byte[] next() {
                    return new byte[0];
                }

                @Override
                public void close() {}
            };
        }
        if (task.kind() != SqlTable.Kind.TASK) {
            return new SavedRows(gateway, task, slice);
        }
        return new Lines() {
            private volatile @Nullable Subscription subscription;
            private Runnable letGo = () -> {};

            @Override
            public void whenDropped(Runnable action) {
                letGo = action;
            }

            @Override
            public byte[] next() {
                Subscription begun = subscription;
                return told(() -> begun == null ? begin() : await(begun.next()));
            }

            /** The oldest result may be dropped at any moment until it has been read. */
            private byte[] begin() {
                for (long from = slice.from(); ; ) {
                    try {
                        ResultQuery query = new ResultQuery(
                                from,
                                slice.until(),
                                ResultQuery.Rows.ALL,
                                Long.MAX_VALUE,
                                1,
                                slice.key(),
                                true,
                                HashRange.ALL,
                                new ResultQuery.Tracking(gateway.clusterId(), task.id(), false));
                        Subscription begun = await(gateway.subscribe(task.name(), query.inBackground()));
                        subscription = begun;
                        var _ = begun.dropped().thenRun(letGo);
                        return await(begun.next());
                    } catch (ResultsGoneException gone) {
                        close();
                        if (slice.from() == Slice.OLDEST
                                && gone.oldest() > slice.until()
                                && slice.until() < task.newest()) {
                            // It ends before what is retained.
                            return new byte[0];
                        }
                        if (slice.from() != Slice.OLDEST || gone.oldest() <= from || gone.oldest() > slice.until()) {
                            throw gone;
                        }
                        from = gone.oldest();
                    }
                }
            }

            @Override
            public void close() {
                Optional.ofNullable(subscription).ifPresent(Subscription::close);
            }
        };
    }

    static <T> T await(CompletableFuture<T> reply) {
        try {
            return reply.get(PATIENCE_SECONDS, TimeUnit.SECONDS);
        } catch (ExecutionException e) {
            throw Failures.explain(Objects.requireNonNullElse(e.getCause(), e));
        } catch (InterruptedException | TimeoutException _) {
            throw SuretyException.unavailable("this node did not read the results in time; try another");
        }
    }

    /** Puts a failure in a client's terms. */
    static <T> T told(Supplier<T> call) {
        try {
            return call.get();
        } catch (ResultsGoneException gone) {
            throw SqlState.GONE.because("results before " + Instant.ofEpochSecond(gone.oldest())
                    + " are no longer retained: ask for a later window_end. A longer retain keeps more from now on");
        } catch (SuretyException failure) {
            SqlState state = switch (failure.code()) {
                case NOT_FOUND -> SqlState.NO_TABLE;
                case UNAUTHORIZED, FORBIDDEN -> SqlState.FORBIDDEN;
                case CONFLICT -> SqlState.STILL_OPEN;
                case GONE -> SqlState.GONE;
                case QUERY_FAILED, BAD_REQUEST -> SqlState.BAD_DATA;
                case OVERLOADED, UNAVAILABLE -> SqlState.UNAVAILABLE;
                default -> SqlState.INTERNAL;
            };
            throw state.because(failure.detail());
        }
    }
}
