package io.surety.platform.sim;

import java.util.Arrays;

/** A file's bytes. A write past the end leaves zeros before it. */
final class FileContent {
    private byte[] bytes;
    private int size;

    FileContent(byte[] content) {
        bytes = content.clone();
        size = content.length;
    }

    int size() {
        return size;
    }

    void read(int position, byte[] into, int offset, int length) {
        System.arraycopy(bytes, position, into, offset, length);
    }

    void write(int position, byte[] from, int offset, int length) {
        int end = Math.addExact(position, length);
        if (end > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(end, bytes.length + bytes.length / 2));
        }
        System.arraycopy(from, offset, bytes, position, length);
        size = Math.max(size, end);
    }

    void truncate(int newSize) {
        if (newSize < size) {
            Arrays.fill(bytes, newSize, size, (byte) 0);
            size = newSize;
        }
    }

    void flip(int position, int mask) {
        if (position < size) {
            bytes[position] = (byte) (bytes[position] ^ mask);
        }
    }

    byte[] toBytes() {
        return Arrays.copyOf(bytes, size);
    }
}
