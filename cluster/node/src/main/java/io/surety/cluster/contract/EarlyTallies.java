package io.surety.cluster.contract;

import io.surety.cluster.services.NodeServices;
import io.surety.cluster.services.PartitionCalls;
import io.surety.control.ResultHeader;
import io.surety.control.catalog.PartitionEntry;
import io.surety.control.catalog.StreamEntry;
import io.surety.dataflow.feed.FeedId;
import io.surety.mesh.Async;
import io.surety.operators.EarlyGlobals;
import io.surety.operators.early.Proposal;
import io.surety.platform.Loop;
import io.surety.protocol.HashRange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Asks the partitions what a result would cover if it went without the silent homes. Rows are written once, so that must be known
 * before the globals are decided.
 */
public record EarlyTallies(NodeServices services, Loop loop, long taskId, RowProgress rows) {
    /**
     * Globals that can be decided, and the coverage that their result will have.
     */
    record Offer(byte[] globals, double coverage) {}

    /** A partition that does not answer in time is withheld whole. Empty if nothing is known of its rows. */
    CompletableFuture<Optional<Offer>> weigh(StreamEntry stream, Proposal proposal, long patienceMs) {
        List<PartitionEntry> owners = stream.ownersOf(proposal.windowEnd());
        List<CompletableFuture<Optional<Proposal.Outcome>>> outcomes = owners.stream()
                .map(owner -> ask(
                        new PartitionCalls.EarlyRequest(FeedId.blocks(stream.id(), owner.number()), taskId, proposal),
                        owner,
                        patienceMs))
                .toList();
        return Async.map(loop, Async.all(loop, outcomes), all -> offerOf(proposal, owners, all));
    }

    /** Every replica is asked, since each then has its rows ready for the decision. */
    private CompletableFuture<Optional<Proposal.Outcome>> ask(
            PartitionCalls.EarlyRequest request, PartitionEntry owner, long patienceMs) {
        CompletableFuture<Optional<Proposal.Outcome>> outcome = services.links()
                .rpc()
                .askAny(owner.placement().computing(), 0, PartitionCalls.EARLY_ROWS, request)
                .thenApply(answer -> Optional.of(answer.value()).filter(sure -> !sure.doubtful()));
        return Async.orElse(Async.within(loop, patienceMs, "a count of rows", outcome), Optional.empty());
    }

    private Optional<Offer> offerOf(
            Proposal proposal, List<PartitionEntry> owners, List<Optional<Proposal.Outcome>> outcomes) {
        if (outcomes.stream()
                .allMatch(outcome -> outcome.filter(Proposal.Outcome::closed).isPresent())) {
            return Optional.of(new Offer(proposal.globals().encode(), 1));
        }
        int numbers = 1 + owners.stream().mapToInt(PartitionEntry::number).max().orElseThrow();
        List<Long> counts = new ArrayList<>(Collections.nCopies(numbers, 0L));
        List<ResultHeader.Withheld> withheld = new ArrayList<>();
        List<ResultHeader.Withheld> early = new ArrayList<>();
        SortedMap<Integer, ResultHeader.Inherited> inherited = new TreeMap<>();
        long silentRows = 0;
        long readings = 0;
        long keys = 0;
        long uncountedKeys = 0;
        long answeredWidth = 0;
        long uncountedWidth = 0;
        for (int index = 0; index < owners.size(); index++) {
            int number = owners.get(index).number();
            ResultHeader.Withheld part =
                    new ResultHeader.Withheld(number, owners.get(index).keys());
            Proposal.Outcome outcome = outcomes.get(index).orElse(null);
            if (outcome != null) {
                counts.set(number, outcome.rows() + outcome.silentRows());
                silentRows += outcome.silentRows();
                readings += outcome.slideReadings();
                keys += outcome.keys().all();
                uncountedKeys += outcome.keys().uncounted();
                answeredWidth += part.keys().width();
                if (outcome.early()) {
                    early.add(part);
                }
                continue;
            }
            ResultHeader.Inherited known = rows.lastKnown(number);
            if (known == null) {
                return Optional.empty();
            }
            withheld.add(part);
            uncountedWidth += known.rows() == 0 ? part.keys().width() : 0;
            counts.set(number, known.ancestor() == number ? known.rows() : RowCounts.UNKNOWN);
            if (known.ancestor() != number) {
                inherited.put(number, known);
            }
        }
        long knownRows = outcomes.stream()
                .flatMap(Optional::stream)
                .mapToLong(each -> each.rows() + each.silentRows())
                .sum();
        // A partition that does not answer is taken to have keys by its share of the hashes.
        double uncounted =
                (uncountedWidth + answeredWidth * shareOfRows(uncountedKeys, keys, knownRows)) / HashRange.ALL.width();
        Tally tally = new Tally(
                ResultHeader.Coverage.of(
                        withheld, counts, inherited, new ResultHeader.Silent(early, silentRows), uncounted),
                readings);
        return Optional.of(new Offer(
                new EarlyGlobals(proposal.globals(), proposal.asOf(), tally.encode()).encode(),
                tally.coverage().share()));
    }

    /** That some keys may have: a row each, or as many as the others if that is more. A part of a row counts as one. */
    private static double shareOfRows(long keys, long allKeys, long rowsOfOthers) {
        long rows = Math.max(keys, Math.ceilDiv(Math.multiplyExact(keys, rowsOfOthers), Math.max(1, allKeys - keys)));
        return (double) rows / Math.max(1, rows + rowsOfOthers);
    }
}
