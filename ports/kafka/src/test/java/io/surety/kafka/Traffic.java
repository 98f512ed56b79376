package io.surety.kafka;

import io.surety.client.ClusterApi;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Produces readings, and closes each second as soon as the sink has committed past its records. So a reading whose offset
 * is committed before its verdict goes missing from a result.
 */
final class Traffic {
    static final long START = 1_700_000_000;
    static final int HOMES = 60_000;

    private static final int SECONDS_AHEAD = 8;
    private static final int TURNS = 20;

    /** The records that must be refused, with the reason. */
    final Map<String, String> bad = new ConcurrentHashMap<>();

    /** The last offsets of each second that is produced and not yet closed. */
    private final BlockingQueue<Map<TopicPartition, Long>> open = new ArrayBlockingQueue<>(SECONDS_AHEAD);

    private volatile boolean stopping;

    static long id(int home) {
        return Long.MAX_VALUE - 1_000_003L * home;
    }

    /** Every home reports in the first second, and then in turns. */
    static boolean reports(int home, long second) {
        return second == START || (home + second) % TURNS == 0;
    }

    static int load(int home, long second) {
        return (int) ((31L * home + second) % 997);
    }

    void stop() {
        stopping = true;
    }

    /** Returns the last window_end. */
    long produce() throws Exception {
        Map<String, Object> settings = Map.of("bootstrap.servers", Deployment.BROKER);
        try (KafkaProducer<String, String> producer =
                new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            long second = START;
            for (; !stopping; second++) {
                List<Future<RecordMetadata>> sent = new ArrayList<>();
                for (String value : values(second)) {
                    sent.add(producer.send(new ProducerRecord<>("readings", sent.size() % 3, null, value)));
                }
                Map<TopicPartition, Long> last = new HashMap<>();
                for (Future<RecordMetadata> each : sent) {
                    last.put(
                            new TopicPartition("readings", each.get().partition()),
                            each.get().offset());
                }
                open.put(last);
                Thread.sleep(200);
            }
            open.put(Map.of());
            return second;
        }
    }

    Void closeSeconds(ClusterApi cluster) throws Exception {
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", Deployment.BROKER))) {
            long windowEnd = START + 1;
            for (Map<TopicPartition, Long> last = open.take(); !last.isEmpty(); last = open.take()) {
                while (!committedPast(admin, last)) {
                    Thread.sleep(20);
                }
                cluster.advanceClock("readings", 1000 * (windowEnd++ + 1));
            }
            return null;
        }
    }

    private static boolean committedPast(Admin admin, Map<TopicPartition, Long> last) throws Exception {
        Map<TopicPartition, OffsetAndMetadata> committed = admin.listConsumerGroupOffsets("connect-in")
                .partitionsToOffsetAndMetadata()
                .get();
        return last.entrySet().stream()
                .allMatch(end -> committed.get(end.getKey()) != null
                        && committed.get(end.getKey()).offset() > end.getValue());
    }

    private List<String> values(long second) {
        List<String> values = new ArrayList<>();
        for (int home = 0; home < HOMES; home++) {
            if (reports(home, second)) {
                values.add(reading(second, id(home), Integer.toString(load(home, second))));
            }
        }
        Map<String, String> refused = Map.of(
                reading(second - 86_400, 1, "1"),
                "late",
                reading(second + 86_400, 1, "1"),
                "future",
                reading(second, 1, "\"high\""),
                "invalid",
                "not JSON at " + second,
                "invalid");
        bad.putAll(refused);
        values.addAll(values.size() / 2, refused.keySet());
        return values;
    }

    private static String reading(long second, long home, String load) {
        return "{\"ts\": " + second + ", \"home\": " + home + ", \"load\": " + load + "}";
    }
}
