package io.surety.control.catalog.requests;

import io.surety.api.Applied;
import io.surety.api.Ticket;
import io.surety.control.catalog.CatalogHistory;
import io.surety.control.catalog.Draft;
import io.surety.protocol.SuretyException;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * A user's request, of which several copies may reach the controller, some long after it was answered. All of them get the
 * outcome of the first, and none acts on a stream or task that got its name after the request was made.
 */
public record Request(Ticket ticket) {
    public static final Applied NO_CHANGES = new Applied(List.of(), List.of());

    /** Makes the request's change unless an earlier copy has, and returns what the change returned then. */
    Applied once(Draft draft, Supplier<Applied> change) {
        CatalogHistory.Receipt earlier = receiptIn(draft).orElse(null);
        if (earlier == null) {
            Applied changes = change.get();
            draft.keep(new CatalogHistory.Receipt(ticket.id(), draft.version(), changes, null));
            return changes;
        }
        CatalogHistory.Refusal refusal = earlier.refusal();
        if (refusal != null) {
            throw new SuretyException(refusal.code(), refusal.detail());
        }
        return earlier.changes();
    }

    /** Makes a refusal final. It needs a draft of its own, since the one that refused is dropped. */
    public void keepRefusal(Draft draft, SuretyException refusal) {
        CatalogHistory.Receipt earlier = receiptIn(draft).orElse(null);
        if (earlier == null) {
            draft.keep(new CatalogHistory.Receipt(
                    ticket.id(),
                    draft.version(),
                    NO_CHANGES,
                    new CatalogHistory.Refusal(refusal.code(), refusal.detail())));
        } else if (earlier.refusal() == null) {
            throw SuretyException.unavailable("another copy of the request has just been carried out");
        }
    }

    /** What other requests have done since this one was made. */
    Applied overtakenBy(Draft draft) {
        return historyIn(draft).changesAfter(ticket.madeAfter());
    }

    private Optional<CatalogHistory.Receipt> receiptIn(Draft draft) {
        return historyIn(draft).receiptOf(ticket.id(), ticket.madeAfter());
    }

    private CatalogHistory historyIn(Draft draft) {
        if (ticket.madeAfter() >= draft.version()) {
            throw SuretyException.unavailable("the ticket is newer than anything that the controller knows");
        }
        return draft.map().history();
    }
}
