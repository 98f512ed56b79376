package io.surety.platform.sim;

import io.surety.platform.Disk;
import io.surety.platform.DiskFile;
import io.surety.platform.Loop;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One process's access to its machine's disk. Forces that are under way when it dies have no effect. */
final class ProcessDisk implements Disk {
    private final SimulatedDisk device;
    private final EventQueue events;
    private final BooleanSupplier alive;
    private final Loop completions;
    private long lastReplacementUs;

    ProcessDisk(SimulatedDisk device, EventQueue events, BooleanSupplier alive, Loop completions) {
        this.device = device;
        this.events = events;
        this.alive = alive;
        this.completions = completions;
    }

    @Override
    public DiskFile open(String path) {
        return new OpenFile(path, device().open(path));
    }

    @Override
    public DiskFile openUncached(String path) {
        StoredFile file = device().find(path);
        if (file == null || !file.nameDurable()) {
            throw new IllegalStateException("the name of " + path + " is not durable");
        }
        return open(path);
    }

    /** Smaller than a real disk's, since every byte is on the heap. */
    @Override
    public int writeUnitBytes() {
        return 32;
    }

    @Override
    public List<String> list(String directory) {
        return device().list(directory);
    }

    @Override
    public byte @Nullable [] read(String path) {
        StoredFile file = device().find(path);
        return file == null
                ? null
                : device.withoutUnreadable(path, file.content().toBytes());
    }

    @Override
    public CompletableFuture<Void> replace(String path, byte[]... content) {
        ByteArrayOutputStream whole = new ByteArrayOutputStream();
        Arrays.stream(content).forEach(whole::writeBytes);
        byte[] copy = whole.toByteArray();
        events.trace(Arrays.hashCode(copy));
        device().countWritten(copy.length);
        lastReplacementUs = Math.max(lastReplacementUs, device().forceDoneUs());
        return finishAt(lastReplacementUs, () -> {
            device.requireRoom(copy.length);
            device.replace(path, copy);
        });
    }

    @Override
    public void delete(String path) {
        device().delete(path);
    }

    @Override
    public void move(String from, String to) {
        device().move(from, to);
    }

    @Override
    public long freeBytes() {
        return device().freeBytes();
    }

    private CompletableFuture<Void> finishAt(long atUs, Runnable effect) {
        CompletableFuture<Void> done = new CompletableFuture<>();
        events.at(atUs, () -> {
            if (alive.getAsBoolean()) {
                try {
                    effect.run();
                    completions.execute(() -> done.complete(null));
                } catch (UncheckedIOException e) {
                    completions.execute(() -> done.completeExceptionally(e));
                }
            }
        });
        return done;
    }

    private SimulatedDisk device() {
        if (!alive.getAsBoolean()) {
            throw new UncheckedIOException(new IOException("the process is dead"));
        }
        return device;
    }

    private final class OpenFile implements DiskFile {
        private final String path;
        private final StoredFile file;
        private boolean closed;

        OpenFile(String path, StoredFile file) {
            this.path = path;
            this.file = file;
        }

        @Override
        public long size() {
            return file().content().size();
        }

        @Override
        public void read(long position, byte[] into, int offset, int length) {
            if (position + length > size()) {
                throw new UncheckedIOException(new IOException(path + " ends before byte " + (position + length)));
            }
            device().requireReadable(path, position, length);
            device().countRead(length);
            file.content().read(Math.toIntExact(position), into, offset, length);
        }

        @Override
        public void write(long position, byte[] from, int offset, int length) {
            Objects.checkFromIndexSize(offset, length, from.length);
            device().requireRoom(position + length - size());
            byte[] bytes = Arrays.copyOfRange(from, offset, offset + length);
            events.trace(Arrays.hashCode(bytes));
            device.countWritten(length);
            file.write(Math.toIntExact(position), bytes);
        }

        @Override
        public void truncate(long size) {
            file().truncate(Math.toIntExact(size));
        }

        @Override
        public CompletableFuture<Void> force() {
            long changeCount = file().changeCount();
            return finishAt(device().forceDoneUs(), () -> file.force(changeCount));
        }

        @Override
        public void close() {
            closed = true;
        }

        private StoredFile file() {
            if (closed || !alive.getAsBoolean()) {
                throw new UncheckedIOException(new IOException(path + " is closed, or its process is dead"));
            }
            return file;
        }
    }
}
