package io.surety.cluster.sessions;

import static io.surety.api.StreamsView.UNKNOWN_CLOCK;

import io.surety.api.MqttSessions.Action;
import io.surety.api.MqttSessions.Adopt;
import io.surety.api.MqttSessions.Answer;
import io.surety.api.MqttSessions.Bind;
import io.surety.api.MqttSessions.Caller;
import io.surety.api.MqttSessions.Close;
import io.surety.api.MqttSessions.Connection;
import io.surety.api.MqttSessions.Export;
import io.surety.api.MqttSessions.Exported;
import io.surety.api.MqttSessions.Finding;
import io.surety.api.MqttSessions.Guess;
import io.surety.api.MqttSessions.Guessed;
import io.surety.api.MqttSessions.InSession;
import io.surety.api.MqttSessions.Kept;
import io.surety.api.MqttSessions.Open;
import io.surety.api.MqttSessions.Opened;
import io.surety.api.MqttSessions.Packet;
import io.surety.api.MqttSessions.Refuse;
import io.surety.api.MqttSessions.Release;
import io.surety.api.MqttSessions.Reply;
import io.surety.api.MqttSessions.Setbacks;
import io.surety.api.MqttSessions.Stamp;
import io.surety.api.MqttSessions.Stamped;
import io.surety.api.MqttSessions.Status;
import io.surety.api.MqttSessions.Step;
import io.surety.api.MqttSessions.TakeTime;
import io.surety.api.MqttSessions.Touch;
import io.surety.api.MqttSessions.Wish;
import io.surety.mesh.Codec;
import io.surety.mesh.Method;
import io.surety.platform.Network;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import java.util.BitSet;
import java.util.List;

/** What nodes ask of a group of sessions. Steps go into its log in this form too, and stamps into its snapshots. */
final class SessionCalls {
    private static final int MAX_PACKET_ID = 0xFFFF;

    static final Codec<Integer> PACKET_ID =
            new Codec<>((out, id) -> out.putVarint(id), in -> in.getCount(MAX_PACKET_ID));
    static final Codec<List<Integer>> KEYS = new Codec<>(ByteWriter::putInt, ByteReader::getInt).list();
    static final Codec<List<Stamp>> STAMPS = stamps(Format.CURRENT);
    static final Codec<List<Step>> STEPS = steps(Format.CURRENT);

    static final Method<List<Step>, List<Reply>> TAKE = new Method<>(
            "sessions.take",
            Network.Lane.BULK,
            STEPS,
            new Codec<>(SessionCalls::writeReply, SessionCalls::readReply).list());

    private static final Codec<List<Integer>> PACKET_IDS = PACKET_ID.list();

    private SessionCalls() {}

    /** Reads that format, and writes the current one. */
    static Codec<List<Step>> steps(Format format) {
        return new Codec<Step>(SessionCalls::writeStep, in -> readStep(in, format)).list();
    }

    static Codec<List<Stamp>> stamps(Format format) {
        return new Codec<Stamp>(SessionCalls::writeStamp, in -> readStamp(in, format)).list();
    }

    static void writeStamp(ByteWriter out, Stamp stamp) {
        out.putSigned(stamp.streamId()).putBytes(stamp.rows().toByteArray());
        out.putSigned(stamp.timeMs()).putBoolean(stamp.saved());
    }

    static Stamp readStamp(ByteReader in, Format format) {
        return new Stamp(in.getSigned(), BitSet.valueOf(in.getBytes()), in.getSigned(), format.addedFlag(in));
    }

    static void writeConnection(ByteWriter out, Connection connection) {
        out.putLong(connection.client()).putLong(connection.nonce());
        out.putVarint(connection.expiryMs()).putSigned(connection.token());
    }

    static Connection readConnection(ByteReader in, Format format) {
        return new Connection(in.getLong(), in.getLong(), in.getVarint(), format.added(in, 0));
    }

    private static void writeWish(ByteWriter out, Wish wish) {
        KEYS.write(out.putSigned(wish.streamId()).putBytes(wish.rows().toByteArray()), wish.keys());
        out.putSigned(wish.wantedMs()).putSigned(wish.latestMs());
    }

    private static Wish readWish(ByteReader in, Format format) {
        return new Wish(
                in.getSigned(),
                BitSet.valueOf(in.getBytes()),
                KEYS.read(in),
                in.getSigned(),
                format.added(in, Long.MAX_VALUE));
    }

    private static void writePacket(ByteWriter out, Packet packet) {
        out.putVarint(packet.id()).putVarint(packet.number()).putLong(packet.digest());
        out.putBoolean(packet.repeated()).putSigned(packet.earliestMs()).putBoolean(packet.qos1());
    }

    private static Packet readPacket(ByteReader in, Format format) {
        return new Packet(
                PACKET_ID.read(in),
                in.getVarint(),
                in.getLong(),
                in.getBoolean(),
                format.added(in, UNKNOWN_CLOCK),
                format.addedFlag(in));
    }

    private static void writeOpen(ByteWriter out, Open open) {
        writeConnection(out, open.connection());
        out.putBoolean(open.mayResume()).putSigned(open.earliestMs()).putSigned(open.latestMs());
    }

    private static Open readOpen(ByteReader in, Format format) {
        return new Open(
                readConnection(in, format),
                in.getBoolean(),
                format.added(in, UNKNOWN_CLOCK),
                format.added(in, UNKNOWN_CLOCK));
    }

    private static void writeStep(ByteWriter out, Step step) {
        switch (step) {
            case Open open -> writeOpen(out.putByte(0), open);
            case Setbacks setbacks ->
                out.putByte(6)
                        .putSigned(setbacks.doubt())
                        .putSigned(setbacks.loss())
                        .putSigned(setbacks.declaredReturn());
            case Export export -> out.putByte(3).putLong(export.client());
            case Adopt adopt -> {
                writeOpen(out.putByte(5), adopt.next());
                out.putBytes(adopt.session().encoded());
            }
            case Finding finding -> {
                writeConnection(out.putByte(4), finding.connection());
                writeStamp(out.putVarint(finding.packetId()), finding.stamp());
                out.putBytes(finding.saved().toByteArray())
                        .putBytes(finding.missed().toByteArray());
            }
            case TakeTime take -> writeWish(out.putByte(1), take.wish());
            case InSession(Caller caller, Action action) -> {
                writeConnection(out.putByte(2), caller.connection());
                writeAction(
                        out.putVarint(caller.turn())
                                .putVarint(caller.sequence())
                                .putSigned(caller.unsureFromMs()),
                        action);
            }
        }
    }

    private static Step readStep(ByteReader in, Format format) {
        return switch (in.getCount(6)) {
            case 0 -> readOpen(in, format);
            case 6 -> new Setbacks(in.getSigned(), in.getSigned(), in.getSigned());
            case 1 -> new TakeTime(readWish(in, format));
            case 3 -> new Export(in.getLong());
            case 5 -> new Adopt(readOpen(in, format), new Exported(in.getBytes()));
            case 4 ->
                new Finding(
                        readConnection(in, format),
                        PACKET_ID.read(in),
                        readStamp(in, format),
                        BitSet.valueOf(in.getBytes()),
                        BitSet.valueOf(in.getBytes()));
            default ->
                new InSession(
                        new Caller(readConnection(in, format), in.getVarint(), in.getVarint(), in.getSigned()),
                        readAction(in, format));
        };
    }

    private static void writeAction(ByteWriter out, Action action) {
        switch (action) {
            case Bind bind -> {
                writePacket(out.putByte(0), bind.packet());
                writeWish(out, bind.wish());
                out.putBoolean(bind.renew()).putBytes(bind.readings());
            }
            case Answer answer -> {
                writePacket(out.putByte(1), answer.packet());
                out.putBoolean(answer.releaseFollows())
                        .putBoolean(answer.success())
                        .putString(answer.keptFor());
            }
            case Release release -> out.putByte(2).putVarint(release.packetId()).putVarint(release.throughNumber());
            case Close close ->
                out.putByte(3).putVarint(close.answeredThroughNumber()).putSigned(close.expiryMs());
            case Touch touch -> out.putByte(4).putByte(touch.subscriptions());
            case Refuse refuse -> writePacket(out.putByte(5), refuse.packet());
        }
    }

    private static Action readAction(ByteReader in, Format format) {
        return switch (in.getCount(5)) {
            case 0 -> new Bind(readPacket(in, format), readWish(in, format), in.getBoolean(), format.addedBytes(in));
            case 1 -> new Answer(readPacket(in, format), in.getBoolean(), in.getBoolean(), format.addedText(in));
            case 2 -> new Release(PACKET_ID.read(in), in.getVarint());
            case 3 -> new Close(in.getVarint(), format.added(in, Close.SAME_EXPIRY));
            case 5 -> new Refuse(readPacket(in, format));
            default -> new Touch(in.getByte());
        };
    }

    private static void writeReply(ByteWriter out, Reply reply) {
        switch (reply) {
            case Opened opened -> {
                PACKET_IDS.write(
                        out.putByte(0)
                                .putVarint(opened.turn())
                                .putBoolean(opened.resumed())
                                .putByte(opened.subscriptions()),
                        opened.packetIds());
                out.putSigned(opened.ageMs());
            }
            case Stamped stamped -> {
                STAMPS.write(out.putByte(1), stamped.stamps());
                out.putBoolean(stamped.inherited())
                        .putBoolean(stamped.sameValues())
                        .putBoolean(stamped.refused());
            }
            case Exported session -> out.putByte(4).putBytes(session.encoded());
            case Guessed guessed ->
                writeReply(out.putByte(5).putVarint(guessed.guess().ordinal()), guessed.reply());
            case Kept kept -> out.putByte(3).putString(kept.reason());
            case Status status -> out.putByte(2).putVarint(status.ordinal());
        }
    }

    static Guess readGuess(ByteReader in) {
        return Guess.values()[in.getCount(Guess.values().length - 1)];
    }

    private static Reply readReply(ByteReader in) {
        return switch (in.getCount(5)) {
            case 0 -> new Opened(in.getVarint(), in.getBoolean(), in.getByte(), PACKET_IDS.read(in), in.getSigned());
            case 1 -> new Stamped(STAMPS.read(in), in.getBoolean(), in.getBoolean(), in.getBoolean());
            case 3 -> new Kept(in.getString());
            case 4 -> new Exported(in.getBytes());
            case 5 -> new Guessed(readGuess(in), readReply(in));
            default -> Status.values()[in.getCount(Status.values().length - 1)];
        };
    }
}
