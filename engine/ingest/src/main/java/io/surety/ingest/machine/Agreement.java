package io.surety.ingest.machine;

import io.surety.ingest.Formats;
import io.surety.ingest.log.Command;
import io.surety.ingest.log.Outcome;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.block.BlockStore;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Compares what recent entries did at this replica with what they did at the leader. Only {@link #isUnchecked} is replicated. */
final class Agreement {
    /** Far more than a leader has in flight. */
    private static final int MOST_REMEMBERED = 64;

    private final BlockStore store;
    private final Deque<Outcome> recent = new ArrayDeque<>();
    private long toldThrough = Long.MIN_VALUE;
    private boolean unchecked;
    private volatile @Nullable String flaw;

    Agreement(BlockStore store) {
        this.store = store;
    }

    /** How readings are laid out is left out, since release 0.3.0 could leave that unequal with no harm done. */
    void note(long index, int version, long savedRows) {
        unchecked |= version < Formats.WITNESSES;
        long digest = 0;
        for (long part : new long[] {savedRows, store.floor(), store.keys().digest()}) {
            digest = HashCommon.murmurHash3(digest + part);
        }
        if (recent.size() == MOST_REMEMBERED) {
            recent.removeFirst();
        }
        recent.addLast(new Outcome(index, store.closedThrough(), digest));
    }

    /** At the leader, the outcomes that it has yet to log, or null. */
    @Nullable
    Command testimony() {
        // The check after an upgrade cannot rely on an earlier entry, which may not have been committed.
        List<Outcome> untold = recent.stream()
                .filter(own -> own.index() > toldThrough || (unchecked && own.equals(recent.getLast())))
                .toList();
        if (untold.isEmpty()) {
            return null;
        }
        toldThrough = untold.getLast().index();
        return new Command.Witness(untold);
    }

    void compare(Outcome leaders) {
        for (Outcome own : recent.reversed()) {
            if (own.index() == leaders.index() && own.digest() != leaders.digest()) {
                part("has had other readings or keys than its leader's since entry " + own.index());
            }
            if (own.index() <= leaders.index()) {
                return;
            }
        }
    }

    void part(String how) {
        if (flaw == null) {
            flaw = how;
        }
    }

    /** Safe on any loop. */
    @Nullable
    String flaw() {
        return flaw;
    }

    boolean isUnchecked() {
        return unchecked;
    }

    void agreed() {
        unchecked = false;
    }

    void write(ByteWriter out) {
        out.putBoolean(unchecked);
    }

    void restore(ByteReader in, int version) {
        unchecked = version < Formats.WITNESSES || in.getBoolean();
        recent.clear();
    }
}
