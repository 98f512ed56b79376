package io.surety.server.mqtt;

import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.mqtt.MqttReasonCodes;
import io.surety.query.Json;
import io.surety.server.access.Role;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import tools.jackson.databind.node.ObjectNode;

/** The clients that are connected to this node, and their subscriptions to rejections. Thread-safe. */
final class Devices {
    private static final String EVERYONES_REJECTIONS = "rejections/#";
    private static final int MAX_WATCHERS = 16;
    private static final WriteBufferWaterMark WATCHER_UNSENT_BYTES = new WriteBufferWaterMark(1 << 20, 1 << 20);

    private final Map<String, Device> byId = new ConcurrentHashMap<>();
    private final Set<Device> watchers = ConcurrentHashMap.newKeySet();

    void add(Device device) {
        Device earlier = byId.put(device.id, device);
        if (earlier != null) {
            earlier.disconnect(MqttReasonCodes.Disconnect.SESSION_TAKEN_OVER, "another client connected with this id");
        }
    }

    void remove(Device device) {
        byId.remove(device.id, device);
        watchers.remove(device);
    }

    MqttReasonCodes.SubAck subscribe(Device device, String filter) {
        if (filter.equals(device.rejectionTopic())) {
            device.hearsRejections = true;
        } else if (!filter.equals(EVERYONES_REJECTIONS)) {
            return MqttReasonCodes.SubAck.TOPIC_FILTER_INVALID;
        } else if (device.role == Role.INGEST) {
            return MqttReasonCodes.SubAck.NOT_AUTHORIZED;
        } else if (watchers.size() >= MAX_WATCHERS) {
            return MqttReasonCodes.SubAck.QUOTA_EXCEEDED;
        } else {
            device.channel.config().setWriteBufferWaterMark(WATCHER_UNSENT_BYTES);
            watchers.add(device);
        }
        return MqttReasonCodes.SubAck.GRANTED_QOS_0;
    }

    void unsubscribe(Device device, String filter) {
        if (filter.equals(device.rejectionTopic())) {
            device.hearsRejections = false;
        } else if (filter.equals(EVERYONES_REJECTIONS)) {
            watchers.remove(device);
        }
    }

    /** Publishes a rejection, and returns whether its sender hears of it. */
    boolean announce(Device sender, ObjectNode document) {
        byte[] payload = Json.MAPPER.writeValueAsBytes(document);
        for (Device watcher : watchers) {
            if (watcher.channel.isWritable()) {
                watcher.deliver(sender.rejectionTopic(), payload);
            } else {
                watcher.disconnect(
                        MqttReasonCodes.Disconnect.QUOTA_EXCEEDED, "rejections come faster than you read them");
            }
        }
        if (sender.hearsRejections && !watchers.contains(sender)) {
            sender.deliver(sender.rejectionTopic(), payload);
        }
        return sender.hearsRejections || watchers.contains(sender);
    }
}
