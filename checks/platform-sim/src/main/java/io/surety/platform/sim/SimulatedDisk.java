package io.surety.platform.sim;

import io.surety.platform.DiskFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A machine's storage device, and the faults that can strike it. Unforced writes never become durable by waiting. */
public final class SimulatedDisk {
    private static final long ROOMY_BYTES = 1L << 40;
    private static final long DELETES_SETTLE_US = 30_000_000;

    /** A backup of the whole disk. */
    public static final class Copy {
        private final SortedMap<String, byte[]> files = new TreeMap<>();

        private Copy() {}

        /** This copy with one directory taken from another, as a backup of a running node may be. */
        public Copy with(String directory, Copy other) {
            Copy mixed = new Copy();
            mixed.files.putAll(files);
            mixed.files.keySet().removeIf(path -> path.startsWith(directory));
            mixed.files.putAll(other.files.subMap(directory, directory + Character.MAX_VALUE));
            return mixed;
        }

        /** One directory of this copy, whose name ends in a slash, as a disk of its own. */
        public Copy only(String directory) {
            Copy part = new Copy();
            files.subMap(directory, directory + Character.MAX_VALUE)
                    .forEach((path, content) -> part.files.put(path.substring(directory.length()), content));
            return part;
        }
    }

    private record Deleted(String path, StoredFile file, long atUs) {}

    private final EventQueue events;
    private final RandomGenerator random;
    private final NavigableMap<String, StoredFile> files = new TreeMap<>();
    private final ArrayDeque<Deleted> unsettledDeletes = new ArrayDeque<>();
    private final Map<String, Long> unreadable = new TreeMap<>();
    private long capacityBytes = ROOMY_BYTES;
    private long minForceUs;
    private long maxForceUs;
    private long hungUntilUs;
    private long bytesRead;
    private long bytesWritten;
    private long forces;

    SimulatedDisk(EventQueue events, RandomGenerator random) {
        this.events = events;
        this.random = random;
        heal();
    }

    /** The sorted paths of all files. */
    public List<String> paths() {
        return List.copyOf(files.keySet());
    }

    public long size(String path) {
        return existing(path).content().size();
    }

    public byte[] content(String path) {
        return existing(path).content().toBytes();
    }

    public long usedBytes() {
        return files.values().stream().mapToLong(file -> file.content().size()).sum();
    }

    /** How much has been read through open files, ever. */
    public long bytesRead() {
        return bytesRead;
    }

    public long bytesWritten() {
        return bytesWritten;
    }

    /** How many forces and replacements have begun, ever. */
    public long forces() {
        return forces;
    }

    /** Empties the disk. Do it while the machine is down. */
    public void wipe() {
        files.clear();
        unsettledDeletes.clear();
    }

    public Copy copy() {
        Copy copy = new Copy();
        files.forEach((path, file) -> copy.files.put(path, file.content().toBytes()));
        return copy;
    }

    /** Puts a copy in place of everything. Do it while the machine is down. */
    public void restore(Copy copy) {
        wipe();
        copy.files.forEach(this::replace);
    }

    /** Declares that the directory has gone back, as an operator does. Do it while the machine is down. */
    public void breakSeal() {
        replace("seal.broken", new byte[0]);
    }

    /** Fails every read that covers one byte of a file, until the file is replaced. */
    public void makeUnreadable(String path, long position) {
        unreadable.put(path, position);
    }

    void requireReadable(String path, long position, int length) {
        long bad = unreadable.getOrDefault(path, -1L);
        if (position <= bad && bad < position + length) {
            throw new UncheckedIOException(new IOException("cannot read " + path + ": Input/output error"));
        }
    }

    byte[] withoutUnreadable(String path, byte[] content) {
        long bad = unreadable.getOrDefault(path, Long.MAX_VALUE);
        if (bad < content.length) {
            int page = (int) bad / DiskFile.PAGE_BYTES * DiskFile.PAGE_BYTES;
            Arrays.fill(content, page, Math.min(content.length, page + DiskFile.PAGE_BYTES), (byte) 0);
        }
        return content;
    }

    /** Changes one byte of a file, silently and for good. */
    public void flipByte(String path, long position) {
        existing(path).flip(Math.toIntExact(position), random.nextInt(1, 256));
    }

    /** Changes a random byte of a file, unless it is empty. */
    public void flipByte(String path) {
        if (size(path) > 0) {
            flipByte(path, random.nextLong(size(path)));
        }
    }

    public void slowForces(long minMs, long maxMs) {
        minForceUs = minMs * 1_000;
        maxForceUs = maxMs * 1_000;
    }

    /** No force or replacement that starts from now on completes until this time has passed. */
    public void hangForces(long ms) {
        hungUntilUs = events.usAfter(ms);
    }

    /** Leaves this much room. A write that needs more fails. */
    public void fill(long freeBytes) {
        capacityBytes = usedBytes() + freeBytes;
    }

    /** Makes the disk fast and roomy again. Forces that have started keep their times. */
    public void heal() {
        capacityBytes = ROOMY_BYTES;
        minForceUs = 200;
        maxForceUs = 3_000;
        hungUntilUs = 0;
    }

    void losePower() {
        files.values().removeIf(file -> !file.nameDurable() && random.nextBoolean());
        settleDeletes();
        for (Deleted deleted : unsettledDeletes) {
            StoredFile successor = files.get(deleted.path);
            if ((successor == null || !successor.nameDurable()) && random.nextBoolean()) {
                files.put(deleted.path, deleted.file);
            }
        }
        unsettledDeletes.clear();
        files.values().forEach(file -> file.losePower(random));
    }

    long forceDoneUs() {
        forces++;
        return Math.max(events.nowUs(), hungUntilUs) + random.nextLong(minForceUs, maxForceUs + 1);
    }

    long freeBytes() {
        return Math.max(0, capacityBytes - usedBytes());
    }

    void requireRoom(long bytes) {
        if (capacityBytes != ROOMY_BYTES && bytes > freeBytes()) {
            throw new UncheckedIOException(new IOException("No space left on device"));
        }
    }

    void countWritten(int bytes) {
        bytesWritten += bytes;
    }

    void countRead(int bytes) {
        bytesRead += bytes;
    }

    @Nullable
    StoredFile find(String path) {
        return files.get(path);
    }

    StoredFile open(String path) {
        return files.computeIfAbsent(path, unused -> new StoredFile(new byte[0], false));
    }

    void replace(String path, byte[] content) {
        files.put(path, new StoredFile(content, true));
        unreadable.remove(path);
    }

    List<String> list(String directory) {
        int nameStart = directory.isEmpty() ? 0 : directory.length() + 1;
        return under(directory).keySet().stream()
                .map(path -> {
                    int slash = path.indexOf('/', nameStart);
                    return path.substring(nameStart, slash < 0 ? path.length() : slash);
                })
                .distinct()
                .sorted()
                .toList();
    }

    void delete(String path) {
        settleDeletes();
        List.copyOf(under(path).keySet()).forEach(this::deleteFile);
        deleteFile(path);
    }

    void move(String from, String to) {
        Predicate<String> moving = path -> path.equals(from) || path.startsWith(from + "/");
        unsettledDeletes.removeIf(deleted -> moving.test(deleted.path));
        for (String path : paths().stream().filter(moving).toList()) {
            files.put(to + path.substring(from.length()), files.remove(path));
        }
    }

    private void deleteFile(String path) {
        StoredFile file = files.remove(path);
        if (file != null) {
            if (file.nameDurable()) {
                // This name was forced after any earlier file of the same name had gone, so that one is gone for good.
                unsettledDeletes.removeIf(earlier -> earlier.path.equals(path));
            }
            unsettledDeletes.add(new Deleted(path, file, events.nowUs()));
        }
    }

    private void settleDeletes() {
        while (!unsettledDeletes.isEmpty() && unsettledDeletes.element().atUs + DELETES_SETTLE_US < events.nowUs()) {
            unsettledDeletes.remove();
        }
    }

    private SortedMap<String, StoredFile> under(String directory) {
        return directory.isEmpty() ? files : files.subMap(directory + '/', directory + (char) ('/' + 1));
    }

    private StoredFile existing(String path) {
        StoredFile file = files.get(path);
        if (file == null) {
            throw new IllegalArgumentException("there is no file " + path);
        }
        return file;
    }
}
