package io.surety.consensus.replica;

import io.surety.consensus.model.Entry;
import io.surety.consensus.model.Message;
import io.surety.consensus.model.MessageCodec;
import io.surety.consensus.store.Round;
import io.surety.platform.Loop;
import io.surety.platform.Network.Lane;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.MalformedBytesException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Packs what all groups say to a node into one envelope, which leaves after this turn of the main loop. An envelope costs
 * far more than its letters, so those that can wait go along with the next one.
 */
public final class Mail {
    private static final int FORMAT_VERSION = 4;
    private static final int FULL_ENVELOPE_BYTES = 256 << 10;

    /** How long a {@link Round} may wait for the entries of the other groups that this node leads. */
    private static final int LINGER_MS = 3;

    /** Has an envelope written at once, into a buffer of its own. */
    public interface Carrier {
        void send(String node, Lane lane, Consumer<ByteWriter> envelope);
    }

    public record Letter(String group, Message message) {}

    /** What one node says to another at once. */
    public static final class Envelope {
        private final List<Letter> letters = new ArrayList<>();
        private long entryBytes;
        private boolean due;
        private boolean hasQuietEntries;

        /** Whether its sender is beating at the {@link LeaderWatch}'s rate. */
        boolean quick;

        /** Its sender's {@link Ticker#stallMs}. */
        long stallMs;

        boolean hasBeat;
        boolean asksForVote;

        public List<Letter> letters() {
            return letters;
        }

        private Envelope add(String group, Message message) {
            letters.add(new Letter(group, message));
            hasBeat |= message instanceof Message.Beat;
            asksForVote |= message instanceof Message.VoteRequest;
            if (message instanceof Message.Append append) {
                hasQuietEntries |= append.quiet();
                for (Entry entry : append.entries()) {
                    entryBytes += entry.sizeBytes();
                }
            }
            return this;
        }
    }

    private final Loop mainLoop;
    private final Carrier carrier;
    private final Ticker ticker;
    private final Round round;
    private final Map<String, Envelope> envelopes = new LinkedHashMap<>();
    private final Contacts contacts = new Contacts();
    private boolean flushQueued;
    private boolean quick;
    private long stallMs;

    public Mail(Loop mainLoop, Ticker ticker, Carrier carrier) {
        this.ticker = ticker;
        this.mainLoop = mainLoop;
        this.carrier = carrier;
        this.round = new Round(mainLoop, ticker::nowMs, LINGER_MS, this::sendQuietEntries);
    }

    public static Envelope open(ByteReader in) {
        int version = in.getByte();
        if (version != FORMAT_VERSION) {
            throw new MalformedBytesException("Raft messages have format " + version + ", not " + FORMAT_VERSION);
        }
        Envelope envelope = new Envelope();
        envelope.quick = in.getBoolean();
        envelope.hasBeat = in.getBoolean();
        envelope.stallMs = in.getVarint();
        while (in.remaining() > 0) {
            envelope.add(in.getString(), MessageCodec.read(in));
        }
        return envelope;
    }

    void setQuick(boolean quick) {
        this.quick = quick;
    }

    void setStallMs(long stallMs) {
        this.stallMs = stallMs;
    }

    /** Sends the node an envelope after this turn, even an empty one. */
    void touch(String node) {
        makeDue(envelopeFor(node));
    }

    void send(String node, String group, Message message) {
        if (message instanceof Message.SnapshotPart) {
            post(node, Lane.BULK, new Envelope().add(group, message));
            return;
        }
        Envelope envelope = envelopeFor(node).add(group, message);
        boolean quiet = message instanceof Message.Append append && append.quiet();
        if (quiet) {
            round.add(group);
        }
        if (envelope.entryBytes >= FULL_ENVELOPE_BYTES) {
            envelopes.remove(node);
            post(node, Lane.URGENT, envelope);
        } else if (!quiet || quick || !round.isOpen()) {
            makeDue(envelope);
        }
    }

    private void sendQuietEntries() {
        for (Envelope envelope : envelopes.values()) {
            if (envelope.hasQuietEntries) {
                makeDue(envelope);
            }
        }
    }

    /** The letter leaves with the next envelope, or at the next tick. */
    void sendWithNext(String node, String group, Message message) {
        envelopeFor(node).add(group, message);
    }

    public void heard(String node) {
        contacts.of(node).heardAtMs = ticker.nowMs();
    }

    Contacts.Contact contact(String node) {
        return contacts.of(node);
    }

    public void tick() {
        for (Contacts.Contact contact : contacts.all()) {
            if (contact.expectsBeat || contact.expectsPulse) {
                envelopeFor(contact.node).hasBeat |= contact.expectsBeat;
            }
            contact.expectsBeat = false;
            contact.expectsPulse = false;
        }
        envelopes.values().forEach(this::makeDue);
    }

    private Envelope envelopeFor(String node) {
        return envelopes.computeIfAbsent(node, _ -> new Envelope());
    }

    private void makeDue(Envelope envelope) {
        envelope.due = true;
        if (!flushQueued) {
            flushQueued = true;
            mainLoop.execute(this::flush);
        }
    }

    private void flush() {
        if (!quick && hasQuietEntries()) {
            // Batches come about as often as beats, so the beats need no envelopes of their own.
            ticker.tickIfNear();
        }
        flushQueued = false;
        envelopes.entrySet().removeIf(waiting -> {
            if (waiting.getValue().due) {
                post(waiting.getKey(), Lane.URGENT, waiting.getValue());
            }
            return waiting.getValue().due;
        });
    }

    private boolean hasQuietEntries() {
        for (Envelope envelope : envelopes.values()) {
            if (envelope.due && envelope.hasQuietEntries) {
                return true;
            }
        }
        return false;
    }

    private void post(String node, Lane lane, Envelope envelope) {
        carrier.send(node, lane, out -> {
            // A bulk one may arrive long after later ones, so it promises nothing.
            out.putByte(FORMAT_VERSION)
                    .putBoolean(quick && lane == Lane.URGENT)
                    .putBoolean(envelope.hasBeat)
                    .putVarint(stallMs);
            for (Letter letter : envelope.letters) {
                MessageCodec.write(letter.message, out.putString(letter.group));
            }
        });
    }
}
