package example.floodlight;

final class R {
    enum string { check, starting, tap, turn_off, no_web_view }

    enum color { ground, raised, text, amber }
}
