import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Assertions, and waiting on conditions. */
final class Check {
    /** How long anything may take. It ends a hung test, and is no limit on speed. */
    static final int PATIENCE_SECONDS = 90;

    interface Action {
        void run() throws Exception;
    }

    static void that(boolean holds, String otherwise) {
        if (!holds) {
            throw new AssertionError(otherwise);
        }
    }

    static void equal(Object expected, Object actual) {
        that(Objects.equals(expected, actual), "expected " + expected + " but got " + actual);
    }

    static void refused(Class<? extends Exception> expected, Action action) throws Exception {
        try {
            action.run();
        } catch (Exception refusal) {
            if (expected.isInstance(refusal)) {
                return;
            }
            throw refusal;
        }
        throw new AssertionError("succeeded, but should have met " + expected.getSimpleName());
    }

    static void eventually(String what, Callable<Boolean> condition) throws Exception {
        long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(PATIENCE_SECONDS);
        while (!condition.call()) {
            that(System.nanoTime() < deadline, "gave up waiting until " + what);
            Thread.sleep(5);
        }
    }

    static <T> T await(CompletableFuture<T> future) throws Exception {
        return future.get(PATIENCE_SECONDS, TimeUnit.SECONDS);
    }
}
