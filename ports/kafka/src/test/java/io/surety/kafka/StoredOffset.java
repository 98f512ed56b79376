package io.surety.kafka;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.metrics.PluginMetrics;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.source.SourceTaskContext;
import org.apache.kafka.connect.source.TransactionContext;
import org.apache.kafka.connect.storage.OffsetStorageReader;

/** A worker that has stored the offsets of these records, and then one of the task, or with null, none. */
record StoredOffset(List<SourceRecord> written, Map<String, Object> committed, TransactionContext transactionContext)
        implements SourceTaskContext, OffsetStorageReader {
    @Override
    public Map<String, String> configs() {
        return Map.of();
    }

    @Override
    public OffsetStorageReader offsetStorageReader() {
        return this;
    }

    @Override
    public PluginMetrics pluginMetrics() {
        throw new UnsupportedOperationException();
    }

    @Override
    public <T> Map<String, Object> offset(Map<String, T> partition) {
        return partition.containsKey(SuretySourceTask.TASK)
                ? committed
                : written.reversed().stream()
                        .filter(record -> record.sourcePartition().equals(partition))
                        .findFirst()
                        .map(record -> Map.<String, Object>copyOf(record.sourceOffset()))
                        .orElse(null);
    }

    @Override
    public <T> Map<Map<String, T>, Map<String, Object>> offsets(Collection<Map<String, T>> partitions) {
        throw new UnsupportedOperationException();
    }
}
