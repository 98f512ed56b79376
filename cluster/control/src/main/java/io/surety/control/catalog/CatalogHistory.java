package io.surety.control.catalog;

import io.surety.api.Applied;
import io.surety.api.Ticket;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.ExpiredTicket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What is needed to answer a change to the streams and tasks.
 *
 * @param version the control state's version when one of them was last created, changed or deleted
 * @param membersKnownToAll how many of the first members every node has heard of
 * @param receipts of the newest {@code Request}s
 * @param forgottenThrough the version of the newest receipt that was dropped
 * @param deleted the latest streams to go, oldest first. A node that was away may have yet to report their refusals.
 */
public record CatalogHistory(
        long version, int membersKnownToAll, List<Receipt> receipts, long forgottenThrough, List<Deleted> deleted) {
    private static final int MAX_RECEIPTS = 256;
    private static final int MAX_CHANGES = 1_024;
    private static final int MAX_DELETED = 64;

    public CatalogHistory {
        deleted = Objects.requireNonNullElse(deleted, List.of());
    }

    /** A stream or table that is gone. */
    public record Deleted(long id, String name) {}

    /** What a request did, without the streams and tasks that it left as they were. */
    public record Receipt(
            long requestId,
            long version,
            Applied changes,
            @Nullable Refusal refusal) {
        int size() {
            return changes.streams().size()
                    + changes.tasks().size()
                    + changes.webhooks().size();
        }
    }

    /** Why a request did nothing. */
    public record Refusal(ErrorCode code, String detail) {}

    static CatalogHistory empty(int members) {
        return new CatalogHistory(0, members, List.of(), 0, List.of());
    }

    /** Empty if the request, which was made after the given version, has not been carried out. */
    public Optional<Receipt> receiptOf(long requestId, long madeAfter) {
        Optional<Receipt> found = receipts.stream()
                .filter(receipt -> receipt.requestId == requestId)
                .findFirst();
        if (found.isEmpty()) {
            requireAllAfter(madeAfter);
        }
        return found;
    }

    /** What a request did that has been carried out. */
    public Applied changesOf(Ticket ticket) {
        return receiptOf(ticket.id(), ticket.madeAfter()).orElseThrow().changes();
    }

    public Ticket.Since since(Ticket ticket) {
        Optional<Receipt> own = receiptOf(ticket.id(), ticket.madeAfter()).filter(receipt -> receipt.refusal == null);
        return new Ticket.Since(
                changesAfter(ticket.madeAfter()), own.map(Receipt::changes).orElse(null));
    }

    /** Every change that users have made to streams and tasks since a version. */
    public Applied changesAfter(long since) {
        requireAllAfter(since);
        List<Applied> later = receipts.stream()
                .filter(receipt -> receipt.version > since)
                .map(Receipt::changes)
                .toList();
        return new Applied(
                later.stream().flatMap(changes -> changes.streams().stream()).toList(),
                later.stream().flatMap(changes -> changes.tasks().stream()).toList(),
                later.stream().flatMap(changes -> changes.webhooks().stream()).toList());
    }

    private void requireAllAfter(long since) {
        if (since < forgottenThrough) {
            throw ExpiredTicket.unavailable();
        }
    }

    CatalogHistory with(Receipt newest) {
        List<Receipt> kept = new ArrayList<>(
                Stream.concat(receipts.stream(), Stream.of(newest)).toList());
        long forgotten = forgottenThrough;
        while (kept.size() > MAX_RECEIPTS
                || kept.stream().mapToInt(Receipt::size).sum() > MAX_CHANGES) {
            forgotten = kept.removeFirst().version;
        }
        return new CatalogHistory(version, membersKnownToAll, List.copyOf(kept), forgotten, deleted);
    }

    /** By id. */
    public Map<Long, String> deletedNames() {
        return deleted.stream().collect(Collectors.toMap(Deleted::id, Deleted::name));
    }

    CatalogHistory without(StreamEntry stream) {
        List<Deleted> latest = Stream.concat(deleted.stream(), Stream.of(new Deleted(stream.id(), stream.name())))
                .skip(deleted.size() < MAX_DELETED ? 0 : 1)
                .toList();
        return new CatalogHistory(version, membersKnownToAll, receipts, forgottenThrough, latest);
    }

    CatalogHistory changedAt(long newVersion) {
        return new CatalogHistory(newVersion, membersKnownToAll, receipts, forgottenThrough, deleted);
    }

    CatalogHistory withMembersKnownToAll(int members) {
        return new CatalogHistory(version, members, receipts, forgottenThrough, deleted);
    }
}
