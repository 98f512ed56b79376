package io.surety.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Damages samples, the same way for the same seed. */
final class Mutator {
    private static final int MAX_BYTES = 1 << 13;
    private static final List<byte[]> EXTREME_VARINTS = Stream.of(
                    "00", "ff7f", "ffffff7f", "ffffffff07", "8080808008", "ffffffffffffffff7f", "ffffffffffffffffff01")
            .map(HexFormat.of()::parseHex)
            .toList();
    private static final List<byte[]> EXTREME_WORDS = Decoders.utf8(
            "0",
            "-1",
            "2147483648",
            "9223372036854775807",
            "-9223372036854775808",
            "99999999999999999999",
            "1e999999999",
            "1e-999999999",
            "0.0000000000000000000001",
            "NULL",
            "null",
            "[]",
            "{}",
            "\"",
            "'",
            "(",
            ")",
            "%",
            "\n",
            "\uFEFF");

    private final SplittableRandom random;
    private final List<byte[]> samples;

    Mutator(long seed, List<byte[]> samples) {
        this.random = new SplittableRandom(seed);
        this.samples = samples;
    }

    byte[] next() {
        byte[] input = any(samples);
        do {
            input = mutate(input);
        } while (input.length < MAX_BYTES && random.nextInt(5) < 2);
        return input;
    }

    private byte[] mutate(byte[] input) {
        int at = random.nextInt(input.length + 1);
        int next = Math.min(at + 1, input.length);
        int end = Math.min(at + random.nextInt(16), input.length);
        return switch (random.nextInt(10)) {
            case 0 -> replace(input, at, next, new byte[] {(byte) random.nextInt()});
            case 1 ->
                at == next ? input : replace(input, at, next, new byte[] {(byte) (input[at] ^ 1 << random.nextInt(8))});
            case 2 -> replace(input, at, random.nextInt(4) == 0 ? input.length : end, new byte[0]);
            case 3 -> replace(input, at, next, any(EXTREME_VARINTS));
            case 4 -> replace(input, at, end, piece(any(samples)));
            case 5 ->
                replace(
                        input,
                        at,
                        at,
                        new String(input, at, end - at, ISO_8859_1)
                                .repeat(1 << random.nextInt(11))
                                .getBytes(ISO_8859_1));
            case 6 -> overwrite(input, at, any(EXTREME_VARINTS));
            case 7 -> replace(input, wordStart(input, at), wordEnd(input, at), any(EXTREME_WORDS));
            default -> replace(input, wordStart(input, at), wordEnd(input, at), word(any(samples)));
        };
    }

    private byte[] piece(byte[] from) {
        int at = random.nextInt(from.length + 1);
        return Arrays.copyOfRange(from, at, Math.min(at + random.nextInt(64), from.length));
    }

    private byte[] word(byte[] from) {
        int at = random.nextInt(from.length + 1);
        return Arrays.copyOfRange(from, wordStart(from, at), wordEnd(from, at));
    }

    private byte[] any(List<byte[]> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private static int wordStart(byte[] text, int at) {
        int start = at;
        while (start > 0 && inWord(text[start - 1])) {
            start--;
        }
        return start;
    }

    private static int wordEnd(byte[] text, int at) {
        int end = at;
        while (end < text.length && inWord(text[end])) {
            end++;
        }
        return end;
    }

    private static boolean inWord(byte character) {
        return character == '_' || Character.isLetterOrDigit(character);
    }

    private static byte[] overwrite(byte[] input, int at, byte[] with) {
        return replace(input, at, Math.min(at + with.length, input.length), with);
    }

    private static byte[] replace(byte[] input, int from, int to, byte[] with) {
        return ByteBuffer.allocate(input.length - (to - from) + with.length)
                .put(input, 0, from)
                .put(with)
                .put(input, to, input.length - to)
                .array();
    }
}
