package io.surety.api;

import io.surety.protocol.HoldUp;
import io.surety.protocol.Sighting;

/** Since when a batch may have waited. Its sender may have been told `future` by another node meanwhile. */
public sealed interface Waited {
    /**
     * As this node saw it.
     *
     * @param since what {@link Gateway#streams} gave as the first of its rows came in
     * @param whole whether all of them came in then
     */
    record InNode(StreamsView since, boolean whole) implements Waited {}

    /**
     * As its sender says.
     *
     * @param whole whether the sender had all of its rows by then
     * @param holdUp the id of the sender's {@link HoldUp}
     */
    record OnTheWay(Sighting since, boolean whole, long holdUp) implements Waited {
        public OnTheWay(Sighting since, boolean whole) {
            this(since, whole, HoldUp.UNTOLD.id());
        }
    }

    /** As its request's ticket says. Every copy has that one, so a row that it is too old for gets {@code STALE_TICKET}. */
    record SinceTicket(Sighting taken) implements Waited {}
}
