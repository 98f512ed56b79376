package io.surety.cluster.sessions;

import io.surety.api.MqttSessions.Bind;
import io.surety.api.MqttSessions.Connection;
import io.surety.api.MqttSessions.Finding;
import io.surety.api.MqttSessions.Guess;
import io.surety.api.MqttSessions.Packet;
import io.surety.api.MqttSessions.Stamp;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/** The message that a packet id stands for, and the times of its rows. */
final class Binding {
    private static final int BYTES = 160;
    private static final int STAMP_BYTES = 96;
    private static final int DOUBT_BYTES = 64;

    /** What its last connection may have sent. They are stored by position. */
    enum Answered {
        NOTHING,
        /** A PUBACK, or a PUBREC with an error. A client that has it may use the id again. */
        FREEING_THE_ID,
        /** A PUBREC that a PUBREL must follow. */
        HOLDING_THE_ID
    }

    final long digest;

    /** The connection that last carried it, that one's turn, and its number there. */
    long nonce;

    long turn;
    long number;

    /** That of the last step by which that connection bound it. */
    long sequence;

    long boundAtMs;

    /** When a later connection took the place of that one, if any has. */
    long leftAtMs;

    Answered answered = Answered.NOTHING;

    /** Whether a connection that is over may have sent a PUBREC for it. */
    boolean received;

    boolean settled;
    String keptFor = "";

    /** Whether the client has since been told that there is no session. */
    boolean orphaned;

    /** Any but the first has each send of it kept. */
    Guess guess = Guess.NONE;

    /** Whether its times are final, since it may have been kept as refused. */
    boolean refused;

    /** No row has two. */
    private List<Stamp> stamps = List.of();

    /** At most one for each stream. */
    List<Doubt> doubts = List.of();

    Binding(long digest) {
        this.digest = digest;
    }

    boolean isCarriedBy(Connection connection, Packet packet) {
        return nonce == connection.nonce() && number == packet.number();
    }

    boolean mayHaveBeenReceived() {
        return received || answered == Answered.HOLDING_THE_ID;
    }

    void passTo(Connection connection, long itsTurn, Packet packet) {
        nonce = connection.nonce();
        turn = itsTurn;
        number = packet.number();
        received = mayHaveBeenReceived();
        answered = Answered.NOTHING;
        orphaned = false;
    }

    List<Stamp> stampsIn(long streamId) {
        return stamps.stream().filter(stamp -> stamp.streamId() == streamId).toList();
    }

    /** Its rows lose the times that they had. */
    void add(Doubt added) {
        Stamp stamp = added.stamp();
        replace(stamp.rows(), stamp);
        doubts = Stream.concat(doubtsOutside(stamp), Stream.of(added))
                .filter(doubt -> doubt.readings().length > 0)
                .toList();
    }

    /** Rows that missed their second are left with no time, so that a resend gives them one, unless it is refused. */
    void learn(Finding finding) {
        Stamp stamp = finding.stamp();
        if (doubts.stream().anyMatch(doubt -> doubt.stamp().equals(stamp))) {
            BitSet known = refused ? new BitSet() : (BitSet) finding.missed().clone();
            known.or(finding.saved());
            replace(known, new Stamp(stamp.streamId(), finding.saved(), stamp.timeMs(), true));
            doubts = doubtsOutside(stamp).toList();
        }
    }

    private Stream<Doubt> doubtsOutside(Stamp stamp) {
        return doubts.stream().filter(doubt -> doubt.stamp().streamId() != stamp.streamId());
    }

    /** Whether an earlier send gave times to just these readings. */
    boolean wasReadAs(Bind bind) {
        return doubts.stream()
                .anyMatch(doubt -> doubt.stamp().streamId() == bind.wish().streamId()
                        && doubt.stamp().rows().equals(bind.wish().rows())
                        && Arrays.equals(doubt.readings(), bind.readings()));
    }

    private void replace(BitSet replaced, Stamp added) {
        List<Stamp> all = new ArrayList<>();
        for (Stamp stamp : stamps) {
            BitSet rows = (BitSet) stamp.rows().clone();
            if (stamp.streamId() == added.streamId()) {
                rows.andNot(replaced);
            }
            all.add(new Stamp(stamp.streamId(), rows, stamp.timeMs(), stamp.saved()));
        }
        all.add(added);
        all.removeIf(stamp -> stamp.rows().isEmpty());
        stamps = List.copyOf(all);
    }

    /** About how much heap it takes. */
    long bytes() {
        return BYTES
                + 2L * keptFor.length()
                + doubts.stream()
                        .mapToLong(doubt -> DOUBT_BYTES + (long) doubt.readings().length)
                        .sum()
                + stamps.stream()
                        .mapToLong(stamp -> STAMP_BYTES + (long) stamp.rows().length() / Byte.SIZE)
                        .sum();
    }

    void write(ByteWriter out) {
        out.putLong(digest)
                .putLong(nonce)
                .putVarint(number)
                .putVarint(sequence)
                .putSigned(boundAtMs)
                .putSigned(leftAtMs)
                .putVarint(answered.ordinal());
        SessionCalls.STAMPS.write(out.putBoolean(received).putBoolean(settled).putBoolean(orphaned), stamps);
        Doubt.CODEC.list().write(out.putString(keptFor).putSigned(turn), doubts);
        out.putBoolean(refused).putVarint(guess.ordinal());
    }

    Binding copy() {
        ByteWriter out = new ByteWriter();
        write(out);
        return read(new ByteReader(out.finish()), Format.CURRENT);
    }

    static Binding read(ByteReader in, Format format) {
        Binding binding = new Binding(in.getLong());
        binding.nonce = in.getLong();
        binding.number = in.getVarint();
        binding.sequence = in.getVarint();
        binding.boundAtMs = in.getSigned();
        binding.leftAtMs = in.getSigned();
        binding.answered = Answered.values()[in.getCount(Answered.values().length - 1)];
        binding.received = in.getBoolean();
        binding.settled = in.getBoolean();
        binding.orphaned = in.getBoolean();
        binding.stamps = List.copyOf(SessionCalls.stamps(format).read(in));
        binding.keptFor = format.addedText(in);
        binding.turn = format.added(in, 0);
        binding.doubts = format == Format.FIRST
                ? List.of()
                : List.copyOf(Doubt.CODEC.list().read(in));
        binding.refused = format.addedFlag(in);
        binding.guess = format == Format.CURRENT ? SessionCalls.readGuess(in) : Guess.NONE;
        return binding;
    }
}
