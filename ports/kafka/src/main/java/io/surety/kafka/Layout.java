package io.surety.kafka;

import io.surety.client.Results;
import io.surety.protocol.SuretyException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How results become records. It is given each in order. */
interface Layout {
    /** A null value is a tombstone. */
    record Item(String key, @Nullable String value) {}

    /**
     * A result, and a digest of its rows.
     *
     * @param keys {@link TopicKeys} that the result may lack
     * @param hasAllKeys whether those are all that the topic has now, so that the result itself may expire
     * @param spreadKeys all that it has now, if they are needed and are too many for that; see {@link SpreadKeys}
     * @param later a newer one whose keys are too many for an offset; null if there is none, or a part of them is lost
     */
    record Base(
            long windowEnd,
            String digest,
            String keys,
            boolean hasAllKeys,
            String spreadKeys,
            @Nullable Base later) {
        Base(long windowEnd, String digest, String keys, boolean hasAllKeys) {
            this(windowEnd, digest, keys, hasAllKeys, TopicKeys.NONE, null);
        }

        Base newest() {
            return later == null ? this : later;
        }

        String keysToSpread() {
            return later == null ? spreadKeys : later.keys;
        }

        boolean mayExpire() {
            return hasAllKeys || !spreadKeys.isEmpty();
        }

        TopicKeys knownKeys() {
            return TopicKeys.unpack(spreadKeys.isEmpty() ? newest().keys : spreadKeys);
        }
    }

    List<Item> of(Results.Line line);

    List<Item> ofFailure(long windowEnd, SuretyException failure);

    /** The result from which another would have to be given them again, to go on as this one does. Null if it needs none. */
    @Nullable
    Base base();

    /** Whether the topic holds nothing, so that empty results need no records. */
    default boolean isIdle() {
        return false;
    }

    /** Whether it can do without the failed results that come next. */
    default boolean ignoresFailures() {
        return false;
    }

    /** Whole results, in parts that are keyed by the task's name. */
    record ByResult(String task, int maxBytes) implements Layout {
        @Override
        public List<Item> of(Results.Line line) {
            return keyed(ResultParts.of(line.json(), line.whole(), maxBytes));
        }

        @Override
        public List<Item> ofFailure(long windowEnd, SuretyException failure) {
            return keyed(ResultParts.ofFailure(task, windowEnd, failure));
        }

        @Override
        public @Nullable Base base() {
            return null;
        }

        private List<Item> keyed(List<String> parts) {
            return parts.stream().map(part -> new Item(task, part)).toList();
        }
    }
}
