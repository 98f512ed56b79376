package io.surety.protocol;

/**
 * The failure of a change whose ticket is older than every receipt. It is not {@code STALE_TICKET}, after which clients take
 * a new ticket by themselves, and would make the change twice.
 */
public final class ExpiredTicket {
    private static final String DETAIL = "too many other changes were made while this one was on its way;"
            + " check whether it took effect, and if not, send it with a new ticket";

    private ExpiredTicket() {}

    /** For a caller whose next attempt will have a new ticket. */
    public static SuretyException unavailable() {
        return SuretyException.unavailable(DETAIL);
    }

    /** For one that would bring the same ticket for ever. */
    public static SuretyException conflict() {
        return new SuretyException(ErrorCode.CONFLICT, DETAIL);
    }

    public static boolean caused(SuretyException failure) {
        return failure.detail().contains(DETAIL);
    }
}
