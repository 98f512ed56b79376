package io.surety.api;

import static io.surety.api.StreamsView.UNKNOWN_CLOCK;

import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The replicated sessions of MQTT clients, which give a message with no time of its own its arrival time once. A few
 * groups share the clients. Any thread may call it.
 */
public interface MqttSessions {
    /** The longest that a session outlasts its connection. */
    long MAX_EXPIRY_MS = 86_400_000;

    /** A connection whose session is to outlast it must take a step this often. */
    long TOUCH_PERIOD_MS = 240_000;

    /** How far ahead of the clock a time may be given. */
    long MAX_LEAD_MS = 1_000;

    /**
     * One connection of a client.
     *
     * @param nonce tells it from the client's other connections
     * @param expiryMs for how long the client may resume the session once it has ended
     * @param token 0 in the client's one persistent session. A connection whose session ends with it has a digest of
     *     its token, so that no other token can cut it off.
     */
    record Connection(long client, long nonce, long expiryMs, long token) {
        public Connection(long client, long nonce, long expiryMs) {
            this(client, nonce, expiryMs, 0);
        }

        public Connection withNoToken() {
            return new Connection(client, nonce, expiryMs);
        }
    }

    /**
     * Who takes a step.
     *
     * @param turn from {@link Opened}
     * @param sequence rises with each step of a connection, so that one which is repeated or held up has no effect
     * @param unsureFromMs the group's age at its CONNECT or before, if it was opened only after its CONNACK. Its turn then
     *     does not show that it is the client's latest, so it yields to any other that has bound a message since.
     */
    record Caller(Connection connection, long turn, long sequence, long unsureFromMs) {
        public static final long SURE = Long.MAX_VALUE;

        public Caller(Connection connection, long turn, long sequence) {
            this(connection, turn, sequence, SURE);
        }
    }

    /**
     * A PUBLISH at QoS 1 or 2.
     *
     * @param number its place among the messages of its connection, from 1
     * @param digest of its topic and payload
     * @param repeated its DUP flag
     * @param earliestMs the cluster's time from before it can have reached its node
     * @param qos1 whether nothing but its DUP flag can show it to be a resend
     */
    record Packet(int id, long number, long digest, boolean repeated, long earliestMs, boolean qos1) {
        public Packet(int id, long number, long digest, boolean repeated) {
            this(id, number, digest, repeated, UNKNOWN_CLOCK, false);
        }
    }

    /**
     * Asks for a time for some of a message's rows in one stream.
     *
     * @param keys hashes of their keys, none of which may have had that time before. With none, the time is as wanted.
     * @param latestMs past which it would rather have none
     */
    record Wish(long streamId, BitSet rows, List<Integer> keys, long wantedMs, long latestMs) {
        public Wish(long streamId, BitSet rows, List<Integer> keys, long wantedMs) {
            this(streamId, rows, keys, wantedMs, Long.MAX_VALUE);
        }

        public Wish noLaterThan(long timeMs) {
            return new Wish(streamId, rows, keys, wantedMs, timeMs);
        }
    }

    /** The time of some rows, and whether a {@link Finding} has shown them to be saved under it. */
    record Stamp(long streamId, BitSet rows, long timeMs, boolean saved) {
        public Stamp(long streamId, BitSet rows, long timeMs) {
            this(streamId, rows, timeMs, false);
        }
    }

    sealed interface Step {}

    /**
     * Comes before the CONNACK, and shuts out the client's earlier connections. One with a token also ends the persistent session.
     *
     * @param mayResume false for Clean Start, or if the client has been told that there is no session
     * @param earliestMs with {@code latestMs}, the cluster's times between which the CONNECT reached its node. It yields to
     *     a connection that may have come later.
     */
    record Open(Connection connection, boolean mayResume, long earliestMs, long latestMs) implements Step {
        public Open(Connection connection, boolean mayResume) {
            this(connection, mayResume, UNKNOWN_CLOCK, UNKNOWN_CLOCK);
        }
    }

    /**
     * Tells a group of what may have made it forget steps. Each number rises at each such event, and is 0 before the first.
     *
     * @param doubt any message that it holds may have been released
     * @param loss besides, it may lack messages that are saved
     * @param declaredReturn an operator says that it has gone back
     */
    record Setbacks(long doubt, long loss, long declaredReturn) implements Step {}

    /** Asks for a session that an earlier release knew by another name. It is {@link Exported} if it can be resumed. */
    record Export(long client) implements Step {}

    /** Gives such a session to a connection that is about to open. */
    record Adopt(Open next, Exported session) implements Step {}

    /** For a message that will not be sent again. */
    record TakeTime(Wish wish) implements Step {}

    /** Says which of an unanswered message's rows are saved under a time, and which can never be. */
    record Finding(Connection connection, int packetId, Stamp stamp, BitSet saved, BitSet missed) implements Step {}

    record InSession(Caller caller, Action action) implements Step {}

    sealed interface Action {}

    /**
     * Comes before rows are sent to be saved. They get the times that an earlier send of the message gave them, if any.
     *
     * @param renew whether they can never be saved under the times that they have
     * @param readings those rows, encoded with no times, so that their fate can be found out. Empty if no resend may come late.
     */
    record Bind(Packet packet, Wish wish, boolean renew, byte[] readings) implements Action {
        public Bind(Packet packet, Wish wish, boolean renew) {
            this(packet, wish, renew, new byte[0]);
        }
    }

    /** Comes before a message is kept as refused. Its rows never get other times, under which a resend would count. */
    record Refuse(Packet packet) implements Action {}

    /**
     * Comes before the PUBACK or PUBREC.
     *
     * @param releaseFollows whether the packet id stays taken until a PUBREL
     * @param success whether a resend may simply be acknowledged
     * @param keptFor the reason that goes with such an acknowledgement, or else empty
     */
    record Answer(Packet packet, boolean releaseFollows, boolean success, String keptFor) implements Action {
        public Answer(Packet packet, boolean releaseFollows, boolean success) {
            this(packet, releaseFollows, success, "");
        }
    }

    /** Comes after the PUBACK, or before the PUBCOMP. It spares a message of this connection with a later number. */
    record Release(int packetId, long throughNumber) implements Action {}

    /**
     * Says that the connection sent no answer to messages with a later number, and never will.
     *
     * @param expiryMs what its DISCONNECT put in place of the connection's
     */
    record Close(long answeredThroughNumber, long expiryMs) implements Action {
        public static final long SAME_EXPIRY = -1;

        public Close(long answeredThroughNumber) {
            this(answeredThroughNumber, SAME_EXPIRY);
        }
    }

    /** Keeps the session alive, and stores a byte of flags for a connection that resumes it. */
    record Touch(int subscriptions) implements Action {}

    sealed interface Reply {}

    /**
     * The reply to {@link Open}.
     *
     * @param turn orders the connections of a group's clients
     * @param packetIds those that stand for messages
     * @param ageMs for how long the group has run
     */
    record Opened(long turn, boolean resumed, int subscriptions, List<Integer> packetIds, long ageMs)
            implements Reply {}

    /**
     * A message's times in one stream.
     *
     * @param inherited whether rows may have been saved under them already
     * @param sameValues whether any such rows are known to have been read as they are now
     * @param refused whether a {@link Refuse} has made them final
     */
    record Stamped(List<Stamp> stamps, boolean inherited, boolean sameValues, boolean refused) implements Reply {
        public Stamped(List<Stamp> stamps, boolean inherited) {
            this(stamps, inherited, !inherited, false);
        }
    }

    record Exported(byte[] encoded) implements Reply {}

    /** Like {@link Status#SETTLED}, for a message that was kept since it was not all saved. */
    record Kept(String reason) implements Reply {}

    /** What a message was taken for, where {@link Setbacks} leave that unknown. They are stored by position. */
    enum Guess {
        NONE,
        RESEND,
        NEW_MESSAGE
    }

    /** The reply to a {@link Bind} whose message must be kept before it is acknowledged. */
    record Guessed(Guess guess, Reply reply) implements Reply {}

    /** They are sent by position. */
    enum Status implements Reply {
        DONE,
        /** An earlier send of the message succeeded. */
        SETTLED,
        /** The client has made a later connection. */
        SUPERSEDED,
        /** Nothing was done, and the step may be taken again shortly. So it is with the next two. */
        AGAIN,
        FULL,
        /** A key has had every time that the group can give it for now. */
        NO_TIME_FREE
    }

    /** How many groups there are. That is 0 until they are placed, and never changes afterwards. */
    CompletableFuture<Integer> groups(boolean place);

    /** Commits steps in order, and gives a reply for each. After a failure they may still take effect. */
    CompletableFuture<List<Reply>> take(int group, List<Step> steps);

    /**
     * Leaves clean starts of sessions that end with their connections to the control group, for a group that cannot take
     * them. Each comes before any {@link Open} of its client from a node that has updated its streams since. If too many
     * wait already, the group has a {@link Setbacks#doubt} instead.
     */
    CompletableFuture<Void> defer(int group, List<Open> cleanStarts);
}
