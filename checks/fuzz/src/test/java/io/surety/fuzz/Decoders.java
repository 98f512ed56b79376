package io.surety.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Several decoders as one target. An input's first byte picks the decoder, which may allocate only so much. */
final class Decoders implements Target {
    private static final long MAX_ALLOCATED_BYTES = 128 << 20;
    /** Packed columns hold up to 128 values in a byte, and a row is an object. */
    private static final long MORE_FOR_EACH_BYTE = 16 << 10;

    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    private final List<Class<? extends RuntimeException>> refusals;
    private final List<Consumer<byte[]>> decoders = new ArrayList<>();
    private final List<byte[]> samples = new ArrayList<>();

    /** For decoders that may refuse nothing. */
    Decoders() {
        refusals = List.of();
    }

    Decoders(Class<? extends RuntimeException> refusal) {
        refusals = List.of(refusal);
    }

    /** The samples must be accepted, or damaging them would reach little. */
    Decoders add(List<byte[]> valid, Consumer<byte[]> decoder) {
        for (byte[] sample : valid) {
            decoder.accept(sample);
            samples.add(ByteBuffer.allocate(1 + sample.length)
                    .put((byte) decoders.size())
                    .put(sample)
                    .array());
        }
        decoders.add(decoder);
        return this;
    }

    static List<byte[]> utf8(String... texts) {
        return Stream.of(texts).map(text -> text.getBytes(UTF_8)).toList();
    }

    @Override
    public List<byte[]> samples() {
        return samples;
    }

    @Override
    public void take(byte[] input) {
        if (input.length == 0) {
            return;
        }
        long before = THREADS.getCurrentThreadAllocatedBytes();
        try {
            decoders.get(Byte.toUnsignedInt(input[0]) % decoders.size())
                    .accept(Arrays.copyOfRange(input, 1, input.length));
        } catch (RuntimeException e) {
            if (refusals.stream().noneMatch(refusal -> refusal.isInstance(e))) {
                throw e;
            }
        }
        assertThat(THREADS.getCurrentThreadAllocatedBytes() - before)
                .as("bytes allocated")
                .isLessThan(MAX_ALLOCATED_BYTES + MORE_FOR_EACH_BYTE * input.length);
    }
}
