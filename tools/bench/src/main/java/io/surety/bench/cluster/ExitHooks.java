package io.surety.bench.cluster;

/** Shutdown hooks that are withdrawn once their work has been done in the ordinary way. */
public final class ExitHooks {
    private ExitHooks() {}

    public static void remove(Thread hook) {
        try {
            Runtime.getRuntime().removeShutdownHook(hook);
        } catch (IllegalStateException _) {
            // The JVM is already exiting, and is running the hook.
        }
    }
}
