package io.surety.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdmissionTest {
    private final List<EmbeddedChannel> clients = new ArrayList<>();
    private long ownFiles = 200;
    private final ClientFiles files = new ClientFiles(1024, this::countAsTheJdkDoes);
    private final EmbeddedChannel port = new EmbeddedChannel(new Admission("test", ClientFiles.Kind.OTHER, files));
    private final EmbeddedChannel mqtt = new EmbeddedChannel(new Admission("MQTT", ClientFiles.Kind.DEVICE, files));

    private long countAsTheJdkDoes() {
        if (ownFiles + open() >= 1024) {
            throw new InternalError("errno: 24 error: Unable to open directory /proc/self/fd");
        }
        return ownFiles + open();
    }

    private long open() {
        return clients.stream().filter(EmbeddedChannel::isOpen).count();
    }

    private void connect(int count) {
        connect(port, count);
    }

    private void connect(EmbeddedChannel to, int count) {
        for (int client = 0; client < count; client++) {
            clients.add(new EmbeddedChannel());
            to.writeInbound(clients.getLast());
        }
    }

    @ParameterizedTest
    @CsvSource({"200,505", "300,505", "400,392", "500,242"})
    void aFleetLeavesRoomForOthersWhenTheNodesOwnFilesGrow(long grownTo, long devicesLeft) {
        connect(mqtt, 1000);
        assertThat(open()).isEqualTo(505);
        ownFiles = grownTo;
        files.measure();
        connect(mqtt, 100);
        connect(32);
        assertThat(open()).isEqualTo(devicesLeft + 32);
        files.measure();
        assertThat(clients.subList(1100, 1132)).allMatch(EmbeddedChannel::isOpen);
    }

    @Test
    void underAHigherLimitDevicesGetAllButTwoSmallReserves() {
        ClientFiles many = new ClientFiles(8_000, () -> ownFiles);
        connect(new EmbeddedChannel(new Admission("MQTT", ClientFiles.Kind.DEVICE, many)), 8_000);
        assertThat(open()).isEqualTo(8_000 - 200 - 2 * 512);
        connect(new EmbeddedChannel(new Admission("test", ClientFiles.Kind.OTHER, many)), 1_000);
        assertThat(open()).isEqualTo(8_000 - 200 - 512);
    }

    @Test
    void devicesPastTheirShareMakeWayBeforeNewerClients() {
        connect(mqtt, 1000);
        connect(40);
        ownFiles = 400;
        files.measure();
        assertThat(open()).isEqualTo(1024 - 400 - 200);
        assertThat(clients.subList(1000, 1040)).allMatch(EmbeddedChannel::isOpen);
    }

    @Test
    void closesConnectionsPastTheLimitUntilOneEnds() {
        connect(1000);
        assertThat(open()).isEqualTo(1024 - 200 - 256);
        assertThat(port.inboundMessages()).containsExactlyElementsOf(clients.subList(0, 568));
        var _ = clients.getFirst().close();
        connect(2);
        assertThat(clients.get(1000).isOpen()).isTrue();
        assertThat(clients.get(1001).isOpen()).isFalse();
    }

    @Test
    void connectionsMakeWayEvenWhenNoFileIsLeftToCountWith() {
        connect(1000);
        ownFiles = 1024 - open();
        files.measure();
        assertThat(ownFiles + open()).isLessThan(1024 - 200);
    }

    @Test
    void theNewestConnectionsMakeWayForTheNodesOwnFiles() {
        connect(1000);
        ownFiles = 400;
        files.measure();
        assertThat(open()).isEqualTo(1024 - 400 - 200);
        assertThat(clients.getFirst().isOpen()).isTrue();
    }
}
