package io.surety.kafka;

import static io.surety.kafka.Internals.fieldOf;

import java.lang.reflect.Field;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;

/** What the brokers have at present. A consumer's API gives its partitions as of minutes ago, and hides open transactions. */
interface Brokers {
    /**
     * Asks for all partitions of the connector's topics. The consumer hears the answer too, so its group takes up new ones.
     *
     * @return empty until the answer has come, which it does while the consumer is used
     */
    Supplier<Optional<Set<TopicPartition>>> askForPartitions();

    /** Past all their records, committed or not. It throws as {@link Consumer#endOffsets} does. */
    Map<TopicPartition, Long> endsOf(Set<TopicPartition> partitions, Duration patience);

    static Brokers of(Consumer<?, ?> consumer) throws ReflectiveOperationException {
        Object delegate = fieldOf(consumer, "delegate");
        Metadata metadata = (Metadata) fieldOf(delegate, "metadata");
        Object fetcher = fieldOf(delegate, "offsetFetcher");
        Field isolation = Internals.field(fetcher, "isolationLevel");
        Object usualIsolation = isolation.get(fetcher);
        isolation.set(fetcher, usualIsolation);
        return new Brokers() {
            @Override
            public Supplier<Optional<Set<TopicPartition>>> askForPartitions() {
                long before = metadata.lastSuccessfulUpdate();
                var _ = metadata.requestUpdate(true);
                return () -> metadata.lastSuccessfulUpdate() == before
                        ? Optional.empty()
                        : Optional.of(partitionsOf(metadata.fetch()));
            }

            @Override
            public Map<TopicPartition, Long> endsOf(Set<TopicPartition> partitions, Duration patience) {
                try {
                    isolation.set(fetcher, IsolationLevel.READ_UNCOMMITTED);
                    try {
                        return consumer.endOffsets(partitions, patience);
                    } finally {
                        isolation.set(fetcher, usualIsolation);
                    }
                } catch (IllegalAccessException e) {
                    throw new ConnectException(e);
                }
            }
        };
    }

    /** A consumer keeps only the topics that it subscribes to, by name or by pattern. */
    private static Set<TopicPartition> partitionsOf(Cluster cluster) {
        return cluster.topics().stream()
                .flatMap(topic -> cluster.partitionsForTopic(topic).stream())
                .map(partition -> new TopicPartition(partition.topic(), partition.partition()))
                .collect(Collectors.toSet());
    }
}
