package io.surety.server.access;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RevokedTokenTest {
    @Test
    void aNodesSecondCertificateDoesNotBringItBack(@TempDir Path directory) throws IOException {
        ClusterSecrets secrets = new ClusterSecrets(directory);
        Path node = secrets.provide("127.0.0.1");
        String rsa = NodeSecrets.NODE + NodeSecrets.RSA;
        Files.delete(NodeSecrets.certificate(node, rsa));
        Files.delete(NodeSecrets.key(node, rsa));
        Path hashes = node.resolve(NodeSecrets.TOKEN_HASHES);
        List<String> left = Files.readAllLines(hashes).stream().skip(1).toList();
        Files.write(hashes, left);

        var _ = secrets.provide("127.0.0.1");

        assertThat(NodeSecrets.certificate(node, rsa)).exists();
        assertThat(Files.readAllLines(hashes)).isEqualTo(left);
    }
}
