package io.surety.control.controller;

import io.surety.api.NodeAddress;
import io.surety.api.ResultsGoneException;
import io.surety.control.QueryCalls;
import io.surety.control.catalog.Draft;
import io.surety.control.catalog.TaskEntry;
import io.surety.control.catalog.edits.CatalogEdits;
import io.surety.control.catalog.requests.Queries;
import io.surety.mesh.Async;
import io.surety.platform.Clock;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Admits one-off queries, and ends those that nobody reads. Leases are not committed: a new controller gives each query a
 * whole one. Used on the control replica's loop.
 */
final class QueryDesk {
    private final ControlReplica replica;
    private final Clock clock;
    private final Map<String, Long> heardAtMs = new HashMap<>();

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
        CatalogEdits.closeQueries(
                draft,
                query ->
                        diskIsLow || nowMs - heardAtMs.computeIfAbsent(query.name(), _ -> nowMs) > QueryCalls.LEASE_MS);
    }
}
