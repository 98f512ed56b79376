package io.surety.platform.sim;

/** The bytes of one machine's messages in one direction. */
public final class Traffic {
    private long bytes;

    void count(byte[] message) {
        bytes += message.length;
    }

    public long bytes() {
        return bytes;
    }
}
