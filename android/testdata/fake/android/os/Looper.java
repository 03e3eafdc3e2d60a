package android.os;

import java.util.ArrayDeque;
import java.util.Queue;

public record Looper(Queue<Runnable> waiting) {
    private static final Looper MAIN = new Looper(new ArrayDeque<>());

    public static Looper getMainLooper() { return MAIN; }

    public void drain() {
        while (!waiting.isEmpty()) {
            waiting.remove().run();
        }
    }
}
