package io.surety.platform.host;

import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** A directory's forces that have begun and not succeeded. Only those can leave the {@link PageCache} with bytes that the disk lacks. */
final class Forces {
    private final Semaphore permits = new Semaphore(Integer.MAX_VALUE, true);

    /** One that throws counts for ever. */
    void run(Runnable force) {
        permits.acquireUninterruptibly();
        force.run();
        permits.release();
    }

    /** Says whether all have succeeded in time. If so, no other ever begins. */
    boolean end(long patienceMs) throws InterruptedException {
        return permits.tryAcquire(Integer.MAX_VALUE, patienceMs, TimeUnit.MILLISECONDS);
    }
}
