package io.surety.protocol;

/**
 * How far a sender has got through one spell of being held up. It lets the seconds that were kept open for the sender close
 * as soon as it has passed them.
 *
 * @param id drawn by the sender for this spell
 * @param passedMs by the stream's clock. The sender is owed no wait by a second that is due by then.
 */
public record HoldUp(long id, long passedMs) {
    /** Of a sender that does not say how far it has got. Its seconds wait until the notices lapse. */
    public static final HoldUp UNTOLD = begun(0);

    public static HoldUp begun(long id) {
        return new HoldUp(id, Long.MIN_VALUE);
    }

    public static HoldUp ended(long id) {
        return new HoldUp(id, Long.MAX_VALUE);
    }
}
