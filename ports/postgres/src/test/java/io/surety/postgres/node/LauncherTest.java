package io.surety.postgres.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.postgres.link.RemoteResults;
import java.nio.file.Path;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class LauncherTest {
    @Test
    @Timeout(600)
    void aProcessThatLostItsSocketsIsReplaced(@TempDir Path dir) throws Exception {
        Launcher launcher = new Launcher(pass -> new RemoteResults(dir.resolve("unused"), pass), "exec \"$@\"");
        for (int round = 0; round < 2; round++) {
            Path socket = launcher.socket().get();
            assertThat(socket).exists();
            FileUtils.deleteQuietly(socket.toFile().getParentFile());
            while (launcher.isRunning()) {
                Thread.sleep(50);
            }
        }
    }
}
