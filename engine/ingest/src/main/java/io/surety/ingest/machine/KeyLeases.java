package io.surety.ingest.machine;

import io.surety.ingest.Extract;
import io.surety.ingest.Formats;
import io.surety.protocol.HashRange;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.block.BlockStore;
import io.surety.storage.block.HashKeyTable;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Shares a child's key ids out between its own senders and its parent's, which both add keys until the parent's last slide
 * has closed. The parent logs what it grants before the child takes it, so every import finds ids. Replicated.
 */
public final class KeyLeases {
    /** A parent's senders leave so many ids in any case, so a child need not ask for the first. */
    private static final int STEP = HashKeyTable.MAX_IDS - HashKeyTable.MAX_KEYS;

    /** What a parent has granted to one child, and how many keys of that child's range it may still add itself. */
    private static final class Grant {
        final HashRange keys;
        int granted;
        int left;

        Grant(HashRange keys, int granted, int left) {
            this.keys = keys;
            this.granted = granted;
            this.left = left;
        }
    }

    private final BlockStore store;
    private final Tenure tenure;
    private final List<Grant> grants = new ArrayList<>();

    /** As a child: the keys that its senders have added, and may. */
    private int added;

    private int leased = STEP;

    KeyLeases(BlockStore store, Tenure tenure) {
        this.store = store;
        this.tenure = tenure;
    }

    /** The lease that a child should ask its parent for, or 0 if it has enough. */
    public int wanted() {
        return imports() && leased - added < STEP / 4 * 3 ? added + STEP : 0;
    }

    /** Whether a sender may add a row's key. */
    boolean allow(ReadingBatch batch, int row) {
        Grant grant = grantFor(batch, row);
        return (!imports() || added < leased) && (grant == null || grant.left > 0);
    }

    void noteAdded(ReadingBatch batch, int row) {
        added += imports() ? 1 : 0;
        Grant grant = grantFor(batch, row);
        if (grant != null) {
            grant.left--;
        }
    }

    /** Returns the child's whole lease, which never shrinks. */
    int grant(HashRange keys, int wanted) {
        Grant grant = grants.stream()
                .filter(earlier -> earlier.keys.equals(keys))
                .findAny()
                .orElse(null);
        if (grant == null) {
            grant = new Grant(keys, STEP, Math.max(0, HashKeyTable.MAX_KEYS - countIn(keys)));
            grants.add(grant);
        }
        int more = Math.clamp((long) wanted - grant.granted, 0, grant.left);
        grant.left -= more;
        grant.granted += more;
        return grant.granted;
    }

    void take(int lease) {
        leased = Math.max(leased, lease);
    }

    void write(ByteWriter out) {
        Formats.writeList(
                out.putVarint(added).putVarint(leased),
                grants,
                grant -> grant.keys.write(out).putVarint(grant.granted).putVarint(grant.left));
    }

    void restore(ByteReader in, int version) {
        boolean stored = version >= Formats.KEY_LEASES;
        added = stored ? readCount(in) : 0;
        leased = stored ? readCount(in) : STEP;
        grants.clear();
        if (stored) {
            grants.addAll(Formats.readList(in, _ -> new Grant(HashRange.read(in), readCount(in), readCount(in))));
        }
    }

    private static int readCount(ByteReader in) {
        return in.getCount(HashKeyTable.MAX_IDS);
    }

    private boolean imports() {
        return store.closedThrough() < tenure.after();
    }

    private @Nullable Grant grantFor(ReadingBatch batch, int row) {
        for (Grant grant : grants) {
            if (grant.keys.contains(batch.hashOf(row))) {
                return grant;
            }
        }
        return null;
    }

    private int countIn(HashRange range) {
        int count = 0;
        for (int id = 0; id < store.keys().idLimit(); id++) {
            count +=
                    store.keys().hasReadingPast(id, store.floor()) && range.contains(Extract.hashOf(store, id)) ? 1 : 0;
        }
        return count;
    }
}
