package io.surety.control.catalog;

import io.surety.api.Applied;
import io.surety.protocol.SuretyException;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Names a user's request, of which several copies may reach the controller, some long after it was answered. All of them
 * get the outcome of the first.
 *
 * @param madeAfter a version that was committed before the request was made
 */
public record Request(long id, long madeAfter) {
    static final Applied NO_CHANGES = new Applied(List.of(), List.of());

    /** Makes the request's change unless an earlier copy has, and returns what the change returned then. */
    Applied once(Draft draft, Supplier<Applied> change) {
        CatalogHistory.Receipt earlier = receiptIn(draft).orElse(null);
        if (earlier == null) {
            Applied changes = change.get();
            draft.keep(new CatalogHistory.Receipt(id, draft.version(), changes, null));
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
                    id, draft.version(), NO_CHANGES, new CatalogHistory.Refusal(refusal.code(), refusal.detail())));
        } else if (earlier.refusal() == null) {
            throw SuretyException.unavailable("another copy of the request has just been carried out");
        }
    }

    private Optional<CatalogHistory.Receipt> receiptIn(Draft draft) {
        return draft.map().history().receiptOf(id, madeAfter);
    }
}
