package io.surety.platform;
public final class Trial {
    public static boolean after() { return System.currentTimeMillis() / 1000 > Long.getLong("trial.after", 0); }
    public static boolean on(int bit) { return on(bit, System.currentTimeMillis() + 300); }
    public static boolean on(int bit, long ms) { return (((ms / 1000 % 100000) * 2654435761L % 1000003L) >> bit & 1) == 1; }
}
