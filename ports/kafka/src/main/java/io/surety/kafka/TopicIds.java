package io.surety.kafka;

import static io.surety.kafka.Internals.fieldOf;

import java.util.Map;
import java.util.Objects;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** Names a partition so that a table compares only its own offsets. A topic that is made again starts from 0, under a new id. */
final class TopicIds {
    private final @Nullable Consumer<?, ?> consumer;
    private @Nullable Metadata metadata;
    private boolean sought;

    TopicIds(@Nullable Consumer<?, ?> consumer) {
        this.consumer = consumer;
    }

    /** By the topic's name, if its id is unknown. The table then refuses a record that an old topic's would make void. */
    String sourceOf(TopicPartition partition) {
        if (consumer != null && !sought) {
            sought = true;
            metadata = Internals.orWarn("a table may refuse the first records of a topic that is made again", () ->
                    (Metadata) fieldOf(fieldOf(consumer, "delegate"), "metadata"));
        }
        Map<String, Uuid> ids = metadata == null ? Map.of() : metadata.topicIds();
        return Objects.toString(ids.get(partition.topic()), partition.topic()) + "/" + partition.partition();
    }
}
