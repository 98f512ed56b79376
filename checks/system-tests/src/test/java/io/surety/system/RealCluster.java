package io.surety.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.bench.Scenario;
import io.surety.bench.Settings;
import io.surety.bench.Site;
import io.surety.cli.local.ProcessCluster;
import io.surety.client.Results;
import io.surety.workload.Profile;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Three node processes and a small fleet. Set surety.test.seed for another trace. */
final class RealCluster {
    private RealCluster() {}

    static Site start(Path dir) throws IOException, InterruptedException {
        return Site.local(ProcessCluster.suretyCommand(), dir, 3, freePorts(), 0, true, false);
    }

    static ProcessBuilder surety(Path dir, String arguments) throws IOException {
        List<String> command = new ArrayList<>(ProcessCluster.suretyCommand());
        command.addAll(List.of(arguments.split(" ", -1)));
        return new ProcessBuilder(command).directory(dir.toFile()).redirectErrorStream(true);
    }

    /** With the secrets that `init` puts in s. */
    static ProcessBuilder securedNode(Path dir, int firstPort, int node) throws IOException {
        String arguments = "node --id n" + node + " --dir n" + node + " --port " + (firstPort + 10 * node);
        return surety(dir, arguments + " --secrets s/nodes/127.0.0.1")
                .redirectOutput(dir.resolve(node + ".log").toFile());
    }

    static long seed() {
        long seed = Long.getLong("surety.test.seed", 1);
        System.out.println("surety.test.seed=" + seed);
        return seed;
    }

    static Settings settings(Scenario scenario, Profile profile, int plugs, int windowSeconds, int seconds) {
        int homes = plugs / 4;
        return new Settings(
                scenario,
                seed(),
                profile,
                homes,
                plugs,
                windowSeconds,
                scenario == Scenario.REPLAY ? 0 : windowSeconds,
                seconds,
                0,
                Settings.Protocol.NATIVE,
                Math.max(20, plugs / 50),
                Results.RowMode.CHANGES,
                1,
                1,
                homes,
                false);
    }

    /** Below the range that the kernel hands out, so that no outgoing connection takes one meanwhile. */
    static int freePorts() {
        for (int first = Integer.getInteger("surety.test.port", 8_130); ; first += 30) {
            try {
                for (int port = first; port < first + 30; port++) {
                    new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
                }
                return first;
            } catch (IOException taken) {
                assertThat(first).as("no free ports: %s", taken).isLessThan(30_000);
            }
        }
    }
}
