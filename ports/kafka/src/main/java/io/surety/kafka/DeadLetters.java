package io.surety.kafka;

import java.util.concurrent.Future;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.ErrantRecordReporter;
import org.apache.kafka.connect.sink.SinkRecord;

/**
 * Where refused records go.
 *
 * @param toTopic false if they are only logged
 */
record DeadLetters(ErrantRecordReporter reporter, boolean toTopic) {
    /** A write that succeeds takes a round trip, and so is hardly ever done on return. */
    private static final int TRIES = 10;

    /** Why a record is a dead letter. It has no stack trace, since Connect would copy that into each one. */
    static final class Refused extends RuntimeException {
        Refused(String reasons) {
            super(reasons, null, false, false);
        }
    }

    /** The future succeeds only if the letter is written. Throws if it cannot be. */
    Future<Void> write(SinkRecord record, String reasons) {
        for (int tries = 0; tries < TRIES; tries++) {
            Future<Void> written = reporter.report(record, new Refused(reasons));
            // Connect gives a write that the producer turned down at once as a success.
            if (!toTopic || !written.isDone()) {
                return written;
            }
        }
        throw new ConnectException("cannot write the refused record at offset " + record.originalKafkaOffset() + " of "
                + Delivery.partitionOf(record) + " to the dead-letter topic. The worker's log says why. If it is too"
                + " large, raise producer.override.max.request.size and that topic's max.message.bytes. Then restart"
                + " the task.");
    }
}
