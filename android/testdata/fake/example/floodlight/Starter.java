package example.floodlight;

/** Takes the place of the app's, since the fake has no services. */
final class Starter {
    static boolean on;

    static void turnOn(Object context) { on = true; }
    static void turnOff(Object context) { on = false; }
}
