package io.surety.platform.sim;

/** Running totals of one machine's messages in one direction. */
public final class Traffic {
    private long messages;
    private long bytes;

    void count(byte[] message) {
        messages++;
        bytes += message.length;
    }

    public long messages() {
        return messages;
    }

    public long bytes() {
        return bytes;
    }
}
