package io.surety.control.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The senders that declare their progress on a stream. That progress is the controller's to know, and is not committed.
 *
 * @param enrolments how many there have ever been, which numbers them
 */
public record Roster(long enrolments, List<Sender> senders) {
    public static final int MOST_SENDERS = 4_096;

    /** For the senders of all streams, which every node holds and every status lists. One stream's always fit. */
    public static final long MOST_BYTES = 4 << 20;

    private static final int BYTES_BESIDE_ID = 100;

    public static final Roster EMPTY = new Roster(0, List.of());

    /**
     * One enrolment.
     *
     * @param through its progress when this was committed
     * @param silentMs it has been silent for at least so long, while the cluster served
     * @param heldThrough null unless it was dropped for that: the last slide that was held for it
     */
    public record Sender(
            String id,
            long number,
            long through,
            long silentMs,
            @Nullable Long heldThrough) {
        public boolean dropped() {
            return heldThrough != null;
        }
    }

    /** Without those that were dropped. */
    public Stream<Sender> enrolled() {
        return senders.stream().filter(sender -> !sender.dropped());
    }

    /** About what a sender takes as JSON. */
    public static long bytesOf(String id) {
        return (long) BYTES_BESIDE_ID + id.getBytes(UTF_8).length;
    }

    public boolean enrols(String id) {
        return enrolled().anyMatch(sender -> sender.id.equals(id));
    }

    /** Enrols a sender, or ends its silence. */
    public Roster hearing(String id, long through) {
        Optional<Sender> known =
                senders.stream().filter(sender -> sender.id.equals(id)).findFirst();
        if (known.isEmpty() && senders.size() >= MOST_SENDERS) {
            throw new SuretyException(
                    ErrorCode.CONFLICT,
                    "a stream can have " + MOST_SENDERS + " senders; delete some, or let several share an id");
        }
        long number =
                known.filter(sender -> !sender.dropped()).map(Sender::number).orElse(enrolments + 1);
        Sender heard = new Sender(
                id, number, Math.max(through, known.map(Sender::through).orElse(through)), 0, null);
        List<Sender> all = new ArrayList<>(senders);
        known.ifPresentOrElse(old -> all.set(all.indexOf(old), heard), () -> all.add(heard));
        return new Roster(Math.max(enrolments, number), List.copyOf(all));
    }

    /** An enrolment past {@code lastNumber} is newer than the request, and stays. */
    public Roster without(String id, long lastNumber) {
        return new Roster(
                enrolments,
                senders.stream()
                        .filter(sender -> !sender.id.equals(id) || sender.number > lastNumber)
                        .toList());
    }
}
