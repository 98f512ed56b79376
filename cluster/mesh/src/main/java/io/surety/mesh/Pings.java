package io.surety.mesh;

import io.surety.platform.Network;
import io.surety.platform.Platform;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Writes and reads pings and their answers. Used on the main loop. */
final class Pings {
    private static final Codec<List<String>> IDS = Codec.STRING.list();

    private final Platform platform;
    private final Messenger messenger;
    private final long run;
    /** Of the neighbours that know other members than this node does, as happens while news of a change spreads. */
    private final Map<String, Roster> otherRosters = new HashMap<>();

    /** An answer to the ping that was sent at {@code askedAtMs}. It has no ages unless they were asked for. */
    record Pong(
            long askedAtMs, long wallMs, CatalogLease.Versions versions, Roster roster, byte[] ages, BitSet starting) {}

    Pings(Platform platform, Messenger messenger) {
        this.platform = platform;
        this.messenger = messenger;
        this.run = platform.random().nextLong();
    }

    void membersChanged() {
        otherRosters.clear();
    }

    void send(String node, Roster own, boolean askForAges) {
        messenger.send(node, Network.Lane.URGENT, Messenger.Kind.PING, out -> {
            out.putLong(run).putSigned(platform.clock().monotonicMs()).putBoolean(askForAges);
            if (askForAges) {
                out.putLong(otherRosters.getOrDefault(node, own).fingerprint());
            }
        });
    }

    void answer(String from, ByteReader ping, Hearsay hearsay, CatalogLease.Versions versions) {
        messenger.send(from, Network.Lane.URGENT, Messenger.Kind.PONG, out -> {
            out.putLong(ping.getLong())
                    .putSigned(ping.getSigned())
                    .putSigned(platform.clock().wallMs())
                    .putVarint(versions.held())
                    .putVarint(versions.catalog())
                    .putBoolean(versions.joined());
            if (ping.getBoolean()) {
                writeAges(out, hearsay, ping.getLong());
            }
        });
    }

    /** Null for an answer to an earlier run of this node. */
    @Nullable
    Pong read(String from, ByteReader pong, Roster own) {
        if (pong.getLong() != run) {
            return null;
        }
        Pong bare = new Pong(
                pong.getSigned(),
                pong.getSigned(),
                new CatalogLease.Versions(pong.getVarint(), pong.getVarint(), pong.getBoolean()),
                own,
                new byte[0],
                new BitSet());
        if (pong.remaining() == 0) {
            return bare;
        }
        long fingerprint = pong.getLong();
        List<String> ids = IDS.read(pong);
        if (fingerprint == own.fingerprint()) {
            otherRosters.remove(from);
        } else if (!ids.isEmpty()) {
            otherRosters.put(from, new Roster(ids));
        }
        Roster theirs = otherRosters.getOrDefault(from, own);
        return theirs.fingerprint() == fingerprint
                ? new Pong(
                        bare.askedAtMs,
                        bare.wallMs,
                        bare.versions,
                        theirs,
                        pong.getBytes(),
                        BitSet.valueOf(pong.getBytes()))
                : bare;
    }

    private void writeAges(ByteWriter out, Hearsay hearsay, long expectedFingerprint) {
        Roster roster = hearsay.roster();
        out.putLong(roster.fingerprint());
        IDS.write(out, roster.fingerprint() == expectedFingerprint ? List.of() : roster.ids());
        out.putBytes(hearsay.ages(platform.clock().monotonicMs())).putBytes(hearsay.starting());
    }
}
