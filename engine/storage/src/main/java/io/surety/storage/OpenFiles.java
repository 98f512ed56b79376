package io.surety.storage;

import io.surety.platform.Disk;
import io.surety.platform.DiskFile;
import java.util.LinkedHashMap;

/** Keeps the few most recently used files open. A file stays open until the next call, at least. */
final class OpenFiles {
    private static final int MAX_OPEN = 8;

    private final Disk disk;
    private final LinkedHashMap<String, DiskFile> byLastUse = new LinkedHashMap<>(16, 0.75f, true);
    private boolean closed;

    OpenFiles(Disk disk) {
        this.disk = disk;
    }

    DiskFile get(String path) {
        DiskFile file = byLastUse.get(path);
        if (file == null) {
            if (closed) {
                throw new IllegalStateException("the log of " + path + " is closed");
            }
            if (byLastUse.size() == MAX_OPEN) {
                byLastUse.pollFirstEntry().getValue().close();
            }
            file = disk.open(path);
            byLastUse.put(path, file);
        }
        return file;
    }

    void delete(String path) {
        DiskFile file = byLastUse.remove(path);
        if (file != null) {
            file.close();
        }
        disk.delete(path);
    }

    boolean closed() {
        return closed;
    }

    void close() {
        closed = true;
        byLastUse.values().forEach(DiskFile::close);
        byLastUse.clear();
    }
}
