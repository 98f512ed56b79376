package io.surety.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.connect.storage.OffsetStorageReader;
import org.jspecify.annotations.Nullable;

/** Stores packed {@link TopicKeys} that are too long for one offset in the offsets of further source partitions. */
final class SpreadKeys {
    /** An offset is a record too, and Kafka takes none over 1 MB. */
    static final int PART_BYTES = 500_000;

    static final String PART = "keys_part";

    private static final String KEYS = "keys";
    private static final String DIGEST = "digest";

    private SpreadKeys() {}

    /** By partition. */
    static Map<Map<String, String>, Map<String, String>> offsetsOf(String task, String keys) {
        Map<Map<String, String>, Map<String, String>> offsets = new LinkedHashMap<>();
        String digest = digestOf(keys);
        for (int at = 0; at < keys.length(); at += PART_BYTES) {
            offsets.put(
                    partition(task, offsets.size()),
                    Map.of(DIGEST, digest, KEYS, keys.substring(at, Math.min(keys.length(), at + PART_BYTES))));
        }
        return offsets;
    }

    /** None unless all parts are there, which only a worker with transactions ensures. */
    static String read(OffsetStorageReader offsets, String task, @Nullable Object digest) {
        StringBuilder keys = new StringBuilder();
        for (int part = 0; digest != null; part++) {
            Map<String, Object> offset = offsets.offset(partition(task, part));
            if (offset == null || !digest.equals(offset.get(DIGEST))) {
                break;
            }
            keys.append(offset.get(KEYS));
        }
        return digestOf(keys.toString()).equals(digest) ? keys.toString() : TopicKeys.NONE;
    }

    static String digestOf(String keys) {
        return UUID.nameUUIDFromBytes(keys.getBytes(UTF_8)).toString();
    }

    private static Map<String, String> partition(String task, int part) {
        // Connect looks a partition up by its JSON, so with two fields their order would matter.
        return Map.of(PART, task + "/" + part);
    }
}
