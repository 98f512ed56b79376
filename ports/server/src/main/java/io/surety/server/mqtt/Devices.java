package io.surety.server.mqtt;

import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.mqtt.MqttReasonCodes;
import io.surety.query.Json;
import io.surety.server.access.Role;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** The clients that are connected to this node, and their subscriptions to rejections. Thread-safe. */
final class Devices {
    private static final String EVERYONES_REJECTIONS = "rejections/#";
    private static final Pattern MIGHT_MEAN_REJECTIONS =
            Pattern.compile("(rejections|[+#]|\\$share)(/.*)?", Pattern.DOTALL);
    private static final int MAX_WATCHERS = 16;
    private static final WriteBufferWaterMark WATCHER_UNSENT_BYTES = new WriteBufferWaterMark(1 << 20, 1 << 20);

    /** A client's id, within a token or a role. It is empty where there are no tokens. */
    record Name(String id, String scope) {
        long digest() {
            return Digests.of(id, scope.getBytes(StandardCharsets.UTF_8));
        }
    }

    private final Map<Name, Device> byName = new ConcurrentHashMap<>();
    private final Set<Device> watchers = ConcurrentHashMap.newKeySet();

    /** It replaces any client of its id that has its token, and any that holds their session. */
    void add(Device device) {
        if (!device.sessionName.equals(device.name)) {
            replace(
                    device.sessionExpiryMs == 0
                            ? byName.remove(device.sessionName)
                            : byName.put(device.sessionName, device),
                    device);
        }
        replace(byName.put(device.name, device), device);
    }

    private static void replace(@Nullable Device earlier, Device device) {
        if (earlier != null) {
            // What it sent at QoS 0 may still be unread, and will not come again.
            earlier.disconnectGently(
                    MqttReasonCodes.Disconnect.SESSION_TAKEN_OVER, "another client connected with this id");
            device.earlierStamping = CompletableFuture.allOf(device.earlierStamping, earlier.stamping);
        }
    }

    void remove(Device device) {
        byName.remove(device.name, device);
        byName.remove(device.sessionName, device);
        watchers.remove(device);
    }

    /** In the form that a session stores. A client that has said nothing has 0. */
    int subscriptionsOf(Device device) {
        return 2 * device.ownRejections.ordinal() + (watchers.contains(device) ? 1 : 0);
    }

    void resume(Device device, int subscriptions) {
        if (device.ownRejections == Device.OwnRejections.NOT_MENTIONED) {
            device.ownRejections = Device.OwnRejections.values()[subscriptions / 2];
        }
        if (subscriptions % 2 == 1 && subscribe(device, EVERYONES_REJECTIONS) != MqttReasonCodes.SubAck.GRANTED_QOS_0) {
            device.disconnect(MqttReasonCodes.Disconnect.QUOTA_EXCEEDED, "too many clients subscribe to rejections/#");
        }
    }

    MqttReasonCodes.SubAck subscribe(Device device, String filter) {
        if (filter.equals(device.rejectionTopic())) {
            device.ownRejections = Device.OwnRejections.SUBSCRIBED;
        } else if (!filter.equals(EVERYONES_REJECTIONS)) {
            // Devices listen for commands, and some stop if they may not. None will come.
            return MIGHT_MEAN_REJECTIONS.matcher(filter).matches()
                    ? MqttReasonCodes.SubAck.TOPIC_FILTER_INVALID
                    : MqttReasonCodes.SubAck.GRANTED_QOS_0;
        } else if (!device.caller.has(Role.READ)) {
            return MqttReasonCodes.SubAck.NOT_AUTHORIZED;
        } else if (watchers.size() >= MAX_WATCHERS && !watchers.contains(device)) {
            return MqttReasonCodes.SubAck.QUOTA_EXCEEDED;
        } else {
            device.channel.config().setWriteBufferWaterMark(WATCHER_UNSENT_BYTES);
            watchers.add(device);
        }
        return MqttReasonCodes.SubAck.GRANTED_QOS_0;
    }

    MqttReasonCodes.UnsubAck unsubscribe(Device device, String filter) {
        boolean existed;
        if (filter.equals(device.rejectionTopic())) {
            existed = device.ownRejections == Device.OwnRejections.SUBSCRIBED;
            device.ownRejections = Device.OwnRejections.UNSUBSCRIBED;
        } else {
            existed = filter.equals(EVERYONES_REJECTIONS) && watchers.remove(device);
        }
        return existed ? MqttReasonCodes.UnsubAck.SUCCESS : MqttReasonCodes.UnsubAck.NO_SUBSCRIPTION_EXISTED;
    }

    /**
     * Publishes a rejection.
     *
     * @param unasked whether to send it to a sender that has not subscribed, as the standard lets a server do
     */
    void announce(Device sender, String topic, int packetId, Refusal refusal, boolean unasked) {
        boolean due = sender.ownRejections == Device.OwnRejections.SUBSCRIBED
                || watchers.contains(sender)
                || (unasked && sender.ownRejections == Device.OwnRejections.NOT_MENTIONED);
        if (!due && watchers.isEmpty()) {
            return;
        }
        ObjectNode document = Json.MAPPER.createObjectNode().put("topic", topic).put("packet_id", packetId);
        byte[] payload = Json.MAPPER.writeValueAsBytes(document.setAll(refusal.document()));
        for (Device watcher : watchers) {
            if (!watcher.channel.isWritable()) {
                watcher.disconnect(
                        MqttReasonCodes.Disconnect.QUOTA_EXCEEDED, "rejections come faster than you read them");
            } else if (!watcher.equals(sender)) {
                watcher.deliver(sender.rejectionTopic(), payload);
            }
        }
        if (due) {
            sender.deliver(sender.rejectionTopic(), payload);
        }
    }
}
