package io.surety.consensus.replica;

import io.surety.consensus.model.Message;
import io.surety.consensus.model.MessageCodec;
import io.surety.platform.Loop;
import io.surety.platform.Network.Lane;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.MalformedBytesException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Packs what all groups say to a node in one turn of the main loop into one envelope. */
public final class Mail {
    private static final int FORMAT_VERSION = 2;
    private static final int FULL_ENVELOPE_BYTES = 64 << 10;

    /** Takes a finished envelope. */
    public interface Carrier {
        void send(String node, Lane lane, byte[] envelope);
    }

    public record Letter(String group, Message message) {}

    /** It is quick if its sender is beating at the {@link LeaderWatch}'s rate. */
    public record Envelope(boolean quick, List<Letter> letters) {
        boolean hasBeat() {
            return letters.stream().anyMatch(letter -> letter.message instanceof Message.Beat);
        }

        boolean asksForVote() {
            return letters.stream().anyMatch(letter -> letter.message instanceof Message.VoteRequest);
        }
    }

    private final Loop mainLoop;
    private final Carrier carrier;
    private Map<String, ByteWriter> envelopes = new LinkedHashMap<>();
    private boolean quick;

    public Mail(Loop mainLoop, Carrier carrier) {
        this.mainLoop = mainLoop;
        this.carrier = carrier;
    }

    public static Envelope open(ByteReader in) {
        int version = in.getByte();
        if (version != FORMAT_VERSION) {
            throw new MalformedBytesException("Raft messages have format " + version + ", not " + FORMAT_VERSION);
        }
        boolean quick = in.getBoolean();
        List<Letter> letters = new ArrayList<>();
        while (in.remaining() > 0) {
            letters.add(new Letter(in.getString(), MessageCodec.read(in)));
        }
        return new Envelope(quick, letters);
    }

    void setQuick(boolean quick) {
        this.quick = quick;
    }

    /** Sends the node an envelope in this turn, even an empty one. */
    void touch(String node) {
        envelopeFor(node);
    }

    void send(String node, String group, Message message) {
        if (message instanceof Message.SnapshotPart) {
            // It may arrive long after later envelopes, so it promises nothing.
            ByteWriter alone = newEnvelope(false);
            MessageCodec.write(message, alone.putString(group));
            carrier.send(node, Lane.BULK, alone.toBytes());
            return;
        }
        ByteWriter envelope = envelopeFor(node);
        if (message instanceof Message.Append append) {
            envelope.reserve(append.entries().stream()
                            .mapToInt(entry -> entry.sizeBytes())
                            .sum()
                    + group.length()
                    + 64);
        }
        MessageCodec.write(message, envelope.putString(group));
        if (envelope.size() >= FULL_ENVELOPE_BYTES) {
            envelopes.remove(node);
            carrier.send(node, Lane.URGENT, envelope.toBytes());
        }
    }

    private ByteWriter envelopeFor(String node) {
        if (envelopes.isEmpty()) {
            mainLoop.execute(this::flush);
        }
        return envelopes.computeIfAbsent(node, _ -> newEnvelope(quick));
    }

    private void flush() {
        Map<String, ByteWriter> ready = envelopes;
        envelopes = new LinkedHashMap<>();
        ready.forEach((node, envelope) -> carrier.send(node, Lane.URGENT, envelope.toBytes()));
    }

    private static ByteWriter newEnvelope(boolean quick) {
        return new ByteWriter(256).putByte(FORMAT_VERSION).putBoolean(quick);
    }
}
