package io.surety.bench.events;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * The benchmark breaks only a network of its own. So it runs itself again in a new network namespace, which vanishes
 * with all its devices and rules however the run ends.
 */
public final class Isolation {
    private static final String INSIDE = "surety.bench.isolated";

    private Isolation() {}

    static boolean isInside() {
        return Boolean.getBoolean(INSIDE);
    }

    /** Whether this process has yet to be isolated, and can be. */
    public static boolean isWanted() throws InterruptedException {
        return !isInside()
                && Tools.works(
                        "unshare",
                        "--net",
                        "sh",
                        "-c",
                        "ip link add type veth && nft list ruleset && tc -V && ss -V && nsenter -V");
    }

    /** Returns the exit status. */
    public static int runAgain(Class<?> main, List<String> arguments) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of("unshare", "--net"));
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
        command.addAll(List.of("-D" + INSIDE + "=true", "--enable-native-access=ALL-UNNAMED"));
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), main.getName()));
        command.addAll(arguments);
        Process inner = new ProcessBuilder(command).inheritIO().start();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            inner.destroy();
            inner.onExit().join();
        }));
        return inner.waitFor();
    }
}
