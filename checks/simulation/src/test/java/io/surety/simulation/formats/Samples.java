package io.surety.simulation.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.surety.platform.Crc32c;
import io.surety.simulation.formats.Forms.Form;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;

/** What a form makes of a fixed series of values. */
final class Samples {
    private static final int VALUES = 120;
    private static final int ATTEMPTS = 40 * VALUES;
    private static final int LARGEST_KEPT_BYTES = 6_000;

    private Samples() {}

    /** A checksum of the whole series, and the largest sample that is small enough to keep. */
    static String of(Form form) {
        List<byte[]> samples = new ArrayList<>();
        RuntimeException refusal = null;
        for (int seed = 0; seed < ATTEMPTS && samples.size() < VALUES; seed++) {
            // Neighbouring seeds begin with like numbers.
            Object value = new Values(seed * 0x9E3779B97F4A7C15L).of(form.type());
            try {
                samples.add(settled(form, form.writer().apply(value)));
            } catch (RuntimeException senseless) {
                refusal = senseless;
            }
        }
        if (samples.isEmpty()) {
            throw new Values.Unmade("it takes no value, or cannot read what it wrote: " + refusal);
        }
        byte[] kept = samples.stream()
                .filter(sample -> sample.length <= LARGEST_KEPT_BYTES)
                .max(Comparator.comparingInt(sample -> sample.length))
                .orElseGet(samples::getFirst);
        return "%08x %s".formatted(Crc32c.ofAll(samples), Base64.getEncoder().encodeToString(kept));
    }

    /** Whether a kept sample is read, and written again as it was. */
    static boolean passesThrough(Form form, String recorded) {
        byte[] sample = Base64.getDecoder().decode(recorded.substring(recorded.indexOf(' ') + 1));
        try {
            return Arrays.equals(again(form, sample), sample);
        } catch (RuntimeException unread) {
            return false;
        }
    }

    /** A reader may tidy a value that no node would have made. */
    private static byte[] settled(Form form, byte[] written) {
        byte[] once = again(form, written);
        if (!Arrays.equals(again(form, once), once)) {
            throw new IllegalArgumentException("it changes each time that it is read: " + new String(once, UTF_8));
        }
        return once;
    }

    private static byte[] again(Form form, byte[] bytes) {
        Function<byte[], Object> reader = form.reader();
        return reader == null ? bytes : form.writer().apply(reader.apply(bytes));
    }
}
