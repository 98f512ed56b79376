package io.surety.control;

import io.surety.ingest.SenderProgress;
import io.surety.mesh.Codec;
import io.surety.mesh.Method;
import io.surety.platform.Network;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What nodes tell and ask the controller of senders that declare their progress. */
public final class SenderCalls {
    /** All of a sender's readings before an epoch second have verdicts. */
    public record Declare(long streamId, String sender, long through) {}

    /**
     * The controller's answer to that.
     *
     * @param through the most that the sender is known to have declared
     * @param number that of its enrolment
     * @param enrolments how many the stream has had by {@code version} of the control state
     */
    public record Declared(long through, long number, long enrolments, long version) {}

    /** A declaration that enrols only with the present stamp, which every dismissal of its sender changes. */
    public record Stamped(Declare declare, long stamp) {}

    /**
     * The controller's answer to that.
     *
     * @param declared null if the sender is not enrolled
     */
    public record StampedAnswer(@Nullable Declared declared, long stamp) {}

    /** Ends a sender's enrolment, unless that is numbered past {@code lastNumber}. */
    public record Dismiss(long streamId, String sender, long lastNumber) {}

    /**
     * How far a stream's senders have got.
     *
     * @param version of the control state whose roster it speaks of
     * @param enrolments how many that roster has had
     * @param slowest null if nobody is enrolled
     */
    public record Standing(long version, long enrolments, SenderProgress.@Nullable Slowest slowest) {
        public static final Standing UNKNOWN = new Standing(0, 0, null);

        /** Which of several equally slow senders is named changes too often to count. */
        public boolean saysTheSameAs(Standing other) {
            if (enrolments != other.enrolments) {
                return false;
            }
            if (slowest == null || other.slowest == null) {
                return Objects.equals(slowest, other.slowest);
            }
            return slowest.through() == other.slowest.through() && slowest.heard() == other.slowest.heard();
        }
    }

    /** Answered once the standing says something else, or after a short while. */
    public record Watch(long streamId, Standing known) {}

    public static final Method<Declare, Declared> DECLARE =
            new Method<>("senders.declare", Network.Lane.URGENT, Codec.json(Declare.class), Codec.json(Declared.class));
    /** From the second level on. */
    public static final Method<Stamped, StampedAnswer> DECLARE_STAMPED = new Method<>(
            "senders.declare_stamped", Network.Lane.URGENT, Codec.json(Stamped.class), Codec.json(StampedAnswer.class));
    /** Replies with a version of the control state that includes the change. */
    public static final Method<Dismiss, Long> DISMISS =
            new Method<>("senders.dismiss", Network.Lane.URGENT, Codec.json(Dismiss.class), Codec.LONG);

    public static final Method<Watch, Standing> WATCH =
            new Method<>("senders.watch", Network.Lane.URGENT, Codec.json(Watch.class), Codec.json(Standing.class));

    private SenderCalls() {}
}
