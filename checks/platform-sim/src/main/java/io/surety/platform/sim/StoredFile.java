package io.surety.platform.sim;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A file as readers see it, as the device holds it, and the changes between the two. */
final class StoredFile {
    private static final int SECTOR_BYTES = 512;

    /** A write, or with no bytes a truncation. */
    private record Change(int position, byte @Nullable [] bytes) {
        void applyTo(FileContent content) {
            if (bytes == null) {
                content.truncate(position);
            } else {
                content.write(position, bytes, 0, bytes.length);
            }
        }
    }

    private final ArrayDeque<Change> unforced = new ArrayDeque<>();
    private final FileContent durable;
    private FileContent cached;
    private long changeCount;
    private boolean nameDurable;

    StoredFile(byte[] content, boolean nameDurable) {
        this.durable = new FileContent(content);
        this.cached = new FileContent(content);
        this.nameDurable = nameDurable;
    }

    FileContent content() {
        return cached;
    }

    boolean nameDurable() {
        return nameDurable;
    }

    long changeCount() {
        return changeCount;
    }

    void write(int position, byte[] bytes) {
        add(new Change(position, bytes));
    }

    void truncate(int size) {
        add(new Change(size, null));
    }

    private void add(Change change) {
        change.applyTo(cached);
        unforced.add(change);
        changeCount++;
    }

    /** Makes the name and the first {@code count} changes durable. */
    void force(long count) {
        while (changeCount - unforced.size() < count) {
            unforced.remove().applyTo(durable);
        }
        nameDurable = true;
    }

    void flip(int position, int mask) {
        cached.flip(position, mask);
        durable.flip(position, mask);
    }

    /** Keeps none of the unforced changes, all of them, those up to a torn one, or a scattering of sectors. */
    void losePower(RandomGenerator random) {
        if (!unforced.isEmpty()) {
            switch (random.nextInt(6)) {
                case 0 -> force(changeCount);
                case 1, 2 -> keepPrefix(random);
                case 3 -> unforced.forEach(change -> keepSomeSectors(change, random));
                default -> {}
            }
            unforced.clear();
            cached = new FileContent(durable.toBytes());
        }
        nameDurable = true;
    }

    private void keepPrefix(RandomGenerator random) {
        force(changeCount - 1 - random.nextInt(unforced.size()));
        Change torn = unforced.remove();
        if (torn.bytes != null) {
            byte[] start = Arrays.copyOf(torn.bytes, random.nextInt(torn.bytes.length + 1));
            new Change(torn.position, start).applyTo(durable);
        }
    }

    private void keepSomeSectors(Change change, RandomGenerator random) {
        if (change.bytes == null) {
            if (random.nextBoolean()) {
                change.applyTo(durable);
            }
            return;
        }
        int offset = 0;
        while (offset < change.bytes.length) {
            int position = change.position + offset;
            int length = Math.min(SECTOR_BYTES - position % SECTOR_BYTES, change.bytes.length - offset);
            if (random.nextInt(4) > 0) {
                durable.write(position, change.bytes, offset, length);
            }
            offset += length;
        }
    }
}
