package io.surety.control.controller;

import io.surety.api.NodeAddress;
import io.surety.api.ResultsGoneException;
import io.surety.control.QueryCalls;
import io.surety.control.catalog.Draft;
import io.surety.control.catalog.TaskEntry;
import io.surety.control.catalog.edits.CatalogEdits;
import io.surety.control.catalog.requests.Queries;
import io.surety.dataflow.host.Lacks;
import io.surety.mesh.Async;
import io.surety.platform.Clock;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Admits one-off queries, and ends those that nobody reads or that do not fit. Leases are not committed: a new controller gives each query a
 * whole one. Used on the control replica's loop.
 */
final class QueryDesk {
    /** Longer than a reply may go unread. */
    private static final long STARVED_MEMORY_MS = 90_000;

    private final ControlReplica replica;
    private final Clock clock;
    private final Map<String, Long> heardAtMs = new HashMap<>();

    /** When each query was ended for want of heap, for as long as its node may ask. */
    private final Map<String, Long> starvedAtMs = new HashMap<>();

    QueryDesk(ControlReplica replica, Clock clock) {
        this.replica = replica;
        this.clock = clock;
    }

    CompletableFuture<QueryCalls.Admission> open(Queries.Question question) {
        AtomicBoolean hasResults = new AtomicBoolean();
        return Async.recover(
                replica.loop(),
                replica.edit(draft -> hasResults.set(Queries.open(draft, question)))
                        .thenApply(version -> new QueryCalls.Admission(version, hasResults.get(), null)),
                refusal -> {
                    if (refusal instanceof ResultsGoneException gone) {
                        return CompletableFuture.completedFuture(new QueryCalls.Admission(0, false, gone.oldest()));
                    }
                    throw refusal;
                });
    }

    CompletableFuture<Boolean> renew(String name) {
        if (starvedAtMs.containsKey(name)) {
            throw new SuretyException(
                    ErrorCode.TOO_LARGE,
                    "the query needs more heap than the running tasks leave; ask for fewer aggregates, groups or"
                            + " seconds in a window, or give the nodes more memory");
        }
        heardAtMs.computeIfPresent(name, (_, _) -> clock.monotonicMs());
        return CompletableFuture.completedFuture(true);
    }

    CompletableFuture<Long> close(String name) {
        return replica.edit(
                draft -> CatalogEdits.closeQueries(draft, query -> query.name().equals(name)));
    }

    /** Called after every survey, before the floors move. What a query pins or writes must never be what fills a disk. */
    void review(Draft draft, Survey survey) {
        long nowMs = clock.monotonicMs();
        boolean diskIsLow = draft.map().nodes().stream().map(NodeAddress::id).anyMatch(survey::diskIsLow);
        heardAtMs
                .keySet()
                .retainAll(draft.map().queries().stream().map(TaskEntry::name).toList());
        starvedAtMs.values().removeIf(atMs -> nowMs - atMs > STARVED_MEMORY_MS);
        for (TaskEntry query : draft.map().queries()) {
            if (lacksHeap(query, survey)) {
                starvedAtMs.put(query.name(), nowMs);
            }
        }
        CatalogEdits.closeQueries(
                draft,
                query -> diskIsLow
                        || starvedAtMs.containsKey(query.name())
                        || nowMs - heardAtMs.computeIfAbsent(query.name(), _ -> nowMs) > QueryCalls.LEASE_MS);
    }

    /** A task would wait for room, but somebody waits for a query. The name of each of its steps contains its own. */
    private static boolean lacksHeap(TaskEntry query, Survey survey) {
        return survey.lacks().values().stream()
                .flatMap(List::stream)
                .anyMatch(cause -> cause.startsWith(Lacks.HEAP) && cause.contains(query.name()));
    }
}
