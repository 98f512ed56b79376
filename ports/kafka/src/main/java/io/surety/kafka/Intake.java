package io.surety.kafka;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTaskContext;

/**
 * The records that a task has been given and cannot send yet. Its partitions are paused meanwhile, so these are one poll's.
 * Connect offers to keep such a batch, but at a rebalance it goes by the topics that transforms gave them, and so keeps
 * records of revoked partitions or drops those of others.
 */
final class Intake {
    private static final System.Logger LOG = System.getLogger(Intake.class.getName());

    private final SinkTaskContext context;
    private final List<SinkRecord> records = new ArrayList<>();
    private boolean paused;

    Intake(SinkTaskContext context) {
        this.context = context;
    }

    void add(Collection<SinkRecord> given) {
        records.addAll(given);
    }

    boolean isEmpty() {
        return records.isEmpty();
    }

    /** Has Connect bring no more until {@link #take}. */
    void pause(String reason) {
        if (!paused) {
            LOG.log(System.Logger.Level.WARNING, "The sink is " + reason);
            paused = true;
            steer(context.assignment());
        }
    }

    List<SinkRecord> take() {
        if (paused) {
            LOG.log(System.Logger.Level.INFO, "The sink goes on");
            paused = false;
            steer(context.assignment());
        }
        List<SinkRecord> taken = List.copyOf(records);
        records.clear();
        return taken;
    }

    /** Needed for newly assigned partitions too, since Connect remembers a pause through a rebalance. */
    void steer(Collection<TopicPartition> partitions) {
        TopicPartition[] each = partitions.toArray(TopicPartition[]::new);
        if (paused) {
            context.pause(each);
        } else {
            context.resume(each);
        }
    }

    void revoke(Collection<TopicPartition> partitions) {
        records.removeIf(record -> partitions.contains(Delivery.partitionOf(record)));
    }
}
