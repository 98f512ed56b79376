package io.surety.server.mqtt;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.channel.EventLoop;
import io.surety.api.Gateway;
import io.surety.api.StreamsView;
import io.surety.server.request.Arrival;
import io.surety.text.MessageReader;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What the connections of one loop share: buffers, turns, and the rounds that gather their messages. Used on that loop. */
final class Desk {
    private static final int MAX_SPARE_ROUNDS = 8;

    /** A larger message is worth objects of its own, and would leave a reader with large arrays. */
    private static final int MAX_GATHERED_BYTES = 16 << 10;

    /** One stream's reader and rounds. */
    private static final class Tray {
        final MessageReader reader;
        final ArrayDeque<Round> spare = new ArrayDeque<>();

        @Nullable
        Round open;

        Tray(StreamsView.Stream stream, Gateway gateway) {
            reader = new MessageReader(
                    stream.definition(), () -> gateway.streams().clockMs(stream.id()));
        }

        void keep(Round used) {
            if (spare.size() < MAX_SPARE_ROUNDS) {
                spare.push(used);
            }
        }
    }

    final MqttPort port;
    final EventLoop loop;
    final Turns turns;
    final Handshakes handshakes = new Handshakes(this::after, System::nanoTime);
    final DeviceChannel.Buffers buffers = new DeviceChannel.Buffers();
    final ByteBuffer answers = ByteBuffer.allocateDirect(1024);
    final byte[] bytes = new byte[4 * MqttPort.MAX_READ_BYTES];

    private final IdentityHashMap<StreamsView.Stream, Tray> trays = new IdentityHashMap<>();
    private final List<Tray> filling = new ArrayList<>();
    private Topics topics;

    /** Of the first message since the loop last looked at its sockets. */
    private @Nullable Arrival arrival;

    // A fleet often has one topic.
    private byte[] lastTopicBytes = {};
    private @Nullable String lastTopic;
    private @Nullable String routedTopic;
    private List<Topics.Destination> destinations = List.of();

    Desk(MqttPort port, EventLoop loop, long roomBytes) {
        this.port = port;
        this.loop = loop;
        turns = new Turns(roomBytes, this::after, System::nanoTime, stream -> {
            var _ = port.publisher.gateway.senderTurnedAway(stream);
        });
        topics = port.publisher.topicsOf(port.publisher.gateway.streams());
    }

    private void after(long delayMs, Runnable task) {
        var _ = loop.schedule(task, delayMs, TimeUnit.MILLISECONDS);
    }

    /** Null unless it is printable ASCII with no wildcard. */
    @Nullable
    String plainTopic(byte[] text, int from, int to) {
        if (!Arrays.equals(text, from, to, lastTopicBytes, 0, lastTopicBytes.length)) {
            boolean plain = from < to;
            for (int at = from; at < to; at++) {
                plain &= text[at] >= ' ' && text[at] <= '~' && text[at] != '+' && text[at] != '#';
            }
            lastTopicBytes = Arrays.copyOfRange(text, from, to);
            lastTopic = plain ? new String(lastTopicBytes, ISO_8859_1) : null;
        }
        return lastTopic;
    }

    /** Takes a message into a round if it holds only readings with their own times, for one stream. Its inbox then hears what becomes of it. */
    boolean gather(Inbox inbox, long number, String topic, byte[] payload) {
        Arrival since = arrival != null ? arrival : open();
        if (!topic.equals(routedTopic)) {
            routedTopic = topic;
            destinations = topics.destinationsOf(topic);
        }
        if (destinations.size() != 1
                || payload.length > MAX_GATHERED_BYTES
                || !inbox.caller().maySend(destinations.getFirst().stream().name())) {
            return false;
        }
        Topics.Destination destination = destinations.getFirst();
        Tray tray = trays.computeIfAbsent(destination.stream(), stream -> new Tray(stream, port.publisher.gateway));
        Round round = tray.open;
        if (round == null) {
            round = tray.spare.isEmpty()
                    ? new Round(this, destination.stream(), tray.reader, tray::keep)
                    : tray.spare.pop();
            round.begin(since);
            tray.open = round;
            filling.add(tray);
        }
        return round.add(inbox, number, topic, destination, payload);
    }

    /** A task runs only once all the sockets that are ready have been read. */
    private Arrival open() {
        Arrival now = Arrival.now(port.publisher.gateway);
        arrival = now;
        Topics current = port.publisher.topicsOf(now.streams());
        if (!current.readsAs(topics)) {
            trays.clear();
            routedTopic = null;
        }
        topics = current;
        loop.execute(this::close);
        return now;
    }

    private void close() {
        arrival = null;
        while (!filling.isEmpty()) {
            Tray tray = filling.removeLast();
            Round round = tray.open;
            tray.open = null;
            if (round != null) {
                round.leave(topics);
            }
        }
    }
}
